package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;
import static org.mixvote.replica.LocalElection.getError;
import static org.mixvote.replica.LocalElection.saveBallot;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.receipt.ReceiptCheck;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.statement.PollState;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.transport.http.HttpEndpoint;

/** Tests the public API of a board that consists of one real replica. */
class ReplicaTest {
  private static final int MAXIMUM_BYTE_COUNT = 1 << 20;

  private LocalElection local;
  private TestElection election;
  private VoterClient client;
  private HttpEndpoint endpoint;

  @BeforeEach
  void startElection(@TempDir Path directory) throws IOException {
    local = new LocalElection(directory, 1);
    local.startReplica(0);
    local.startMixer();
    election = local.getElection();
    client = local.connectClient();
    endpoint = local.openEndpoint(0);
    client.fetchBallotContext(TIMEOUT).join();
  }

  @AfterEach
  void closeElection() {
    local.close();
  }

  @Test
  void refusesEachBadBallotWithSpecificError() throws IOException {
    BallotDraft draft = local.encryptAnswer(client, 1);
    Ballot valid = draft.sign(0, election.getCredential(0), Optional.empty());
    byte[] entry = new BallotEntry(valid).toEntry();
    byte[] alteredSignature = entry.clone();
    alteredSignature[entry.length - 1] ^= 1;

    assertThat(postBallot(new byte[0])).isEqualTo("400 malformed");
    assertThat(postBallot(Arrays.copyOf(entry, entry.length - 1))).isEqualTo("400 malformed");
    assertThat(postBallot(new Tick(0).toEntry())).isEqualTo("400 malformed");
    assertThat(postBallot(Arrays.copyOf(entry, 1025))).isEqualTo("413 body_too_large");
    assertThat(postBallot(alteredSignature)).isEqualTo("422 invalid_signature");
    assertThat(postBallot(draft.sign(40, election.getCredential(0), Optional.empty())))
        .isEqualTo("422 not_on_roll");
    assertThat(postBallot(draft.sign(1, election.getCredential(0), Optional.empty())))
        .isEqualTo("409 unknown_credential");
    assertThat(postBallot(draft.sign(0, election.getCredential(0), Optional.of(Hash.compute()))))
        .isEqualTo("409 unknown_replaced_hash");
    assertThat(postBallot(valid)).isEqualTo("none");
    assertThat(postBallot(draft.sign(1, election.getCredential(1), Optional.empty())))
        .isEqualTo("422 reused_ephemeral_key");
    assertThat(
            postBallot(
                local
                    .encryptAnswer(client, 2)
                    .sign(0, election.getCredential(0), Optional.empty())))
        .isEqualTo("422 stale_replaced_hash");

    byte[] invalidScalar = new BallotEntry(local.buildBallot(client, 2, 1)).toEntry();
    Arrays.fill(invalidScalar, entry.length - 32, entry.length, (byte) 0xff);
    assertThat(client.castBallot(BallotEntry.fromEntry(invalidScalar).ballot(), TIMEOUT).join())
        .isEqualTo(new CastOutcome.Refused("malformed", "the ballot is not valid"));

    for (int revoteCount = 0; revoteCount < 20; revoteCount++) {
      saveBallot(client, local.buildBallot(client, 0, 1));
    }
    assertThat(postBallot(local.buildBallot(client, 0, 1))).isEqualTo("429 rate_limited");
    ElectionStatus status = client.fetchStatus(TIMEOUT).join();
    assertThat(status.turnout().ballotCount()).isEqualTo(21);
    assertThat(status.replica().counters())
        .containsEntry("rejected_ballots.invalid_signature", 1L)
        .containsEntry("refused_requests.ballot", 1L)
        .containsEntry("pending_ballots", 0L);
  }

  @Test
  void answersRetriesWithOneLogIndexThroughCloseAndResult() throws IOException {
    Ballot first = local.buildBallot(client, 0, 1);
    List<CompletableFuture<CastOutcome>> concurrentCasts =
        Stream.generate(() -> client.castBallot(first, TIMEOUT)).limit(50).toList();
    BallotReceipt replaced = saveBallot(client, first);
    assertThat(concurrentCasts)
        .extracting(cast -> ((CastOutcome.Saved) cast.join()).receipt().getLogIndex())
        .containsOnly(replaced.getLogIndex());
    BallotReceipt counted = saveBallot(client, local.buildBallot(client, 0, 2));
    Ballot late = local.buildBallot(client, 1, 1);

    assertThat(postEntry(election.signReschedule(new Reschedule(0, 0, 0)).toEntry()))
        .isEqualTo("none");
    client.waitForPollState(PollState::hasClosed, TIMEOUT).join();
    assertThat(client.castBallot(late, TIMEOUT).join())
        .isEqualTo(new CastOutcome.Refused("polls_closed", "polls have closed"));
    assertThat(client.findBallot(new BallotEntry(late).computeHash(), TIMEOUT).join()).isEmpty();
    assertThat(saveBallot(client, first).getLogIndex()).isEqualTo(replaced.getLogIndex());

    client.waitForOutcome(TIMEOUT).join();
    BallotReceipt tracked =
        client.findBallot(counted.getTrackingCode(), TIMEOUT).join().orElseThrow();
    assertThat(new ReceiptChecker(client).checkReceipts(List.of(replaced, tracked), TIMEOUT).join())
        .extracting(ReceiptCheck::status)
        .containsExactly(ReceiptStatus.REPLACED, ReceiptStatus.COUNTED);
    ElectionStatus status = client.fetchStatus(TIMEOUT).join();
    assertThat(status.phase()).isEqualTo("finished");
    assertThat(status.result().tally().get("bridge").choices())
        .isEqualTo(Map.of("yes", 0L, "no", 1L));
    assertThat(status.cascade().getLast().outcome()).isEqualTo("accepted");
    assertThat(status.turnout().history().getLast())
        .isEqualTo(new ElectionStatus.TurnoutSample(status.closeTimeMs(), 1));
  }

  @Test
  void acceptsReissueInPublicAndRefusesOtherEntriesAndBadLookups() throws IOException {
    Ballot revoked = local.buildBallot(client, 0, 1);
    assertThat(postEntry(election.createReissue(0, 0, 1).toEntry())).isEqualTo("none");
    assertThat(postEntry(election.createReissue(0, 0, 1).toEntry())).isEqualTo("none");
    assertThat(postBallot(revoked)).isEqualTo("422 revoked_credential");
    assertThat(postEntry(election.createReissue(0, 0, 2).toEntry()))
        .isEqualTo("422 revoked_credential");
    assertThat(postEntry(new BallotEntry(revoked).toEntry())).isEqualTo("400 malformed");
    assertThat(postEntry(new Tick(0).toEntry())).isEqualTo("400 malformed");
    TrusteeId mixer = TrusteeId.ofMixer(0);
    assertThat(postEntry(election.signEntry(mixer, election.createDeal(mixer))))
        .isEqualTo("403 wrong_listener");

    assertThat(getPath("/v1/credentials/39?log_size=1")).isEqualTo("none");
    assertThat(getPath("/v1/credentials/39?log_size=1000000")).isEqualTo("503 behind");
    assertThat(getPath("/v1/credentials/40")).isEqualTo("404 not_on_roll");
    assertThat(getPath("/v1/credentials/0/1024")).isEqualTo("none");
    assertThat(getPath("/v1/credentials/0/1025")).isEqualTo("400 malformed");
    assertThat(getPath("/v1/ballots/abc")).isEqualTo("400 malformed");
    assertThat(getPath("/v1/receipts/1000000")).isEqualTo("404 absent");
  }

  private String postBallot(Ballot ballot) {
    return postBallot(new BallotEntry(ballot).toEntry());
  }

  private String postBallot(byte[] body) {
    return getError(endpoint.post("/v1/ballots", body, MAXIMUM_BYTE_COUNT, TIMEOUT));
  }

  private String postEntry(byte[] body) {
    return getError(endpoint.post("/v1/entries", body, MAXIMUM_BYTE_COUNT, TIMEOUT));
  }

  private String getPath(String path) {
    return getError(endpoint.get(path, MAXIMUM_BYTE_COUNT, TIMEOUT));
  }
}
