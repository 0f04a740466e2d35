package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

class BlobRecoveryDutyTest extends TrusteeFixture {
  @Test
  void authorRecomputesEachBlobThatWasLostBeforeItsEntry() throws Exception {
    Set<BlobReference> lostBlobs = ConcurrentHashMap.newKeySet();
    Interceptor mixer = getInterceptor(MIXERS.getFirst());
    mixer.messageFault =
        message -> {
          for (StoredBlob blob : message.getBlobs()) {
            lostBlobs.add(blob.reference());
            board.deleteBlob(blob.reference());
          }
          return message;
        };
    startTrusteesExcept();
    runVoting();

    awaitCorrectResult();

    assertThat(getCascade().getStatus(MIXERS.getFirst())).isEqualTo(CascadeStatus.ACCEPTED);
    assertThat(lostBlobs).hasSize(5).containsAll(mixer.uploads);
  }

  @Test
  void runningTrusteesRestoreEveryBlobThatIsLostAfterTheResult() throws Exception {
    shortenRecheckInterval();
    startTrusteesExcept();
    runVoting();
    awaitCorrectResult();
    List<BlobReference> lostBlobs = new ArrayList<>(board.getSnapshot().blobs());
    lostBlobs.remove(election.getRoll().toBlob().getReference());

    lostBlobs.forEach(board::deleteBlob);

    waitUntil(() -> lostBlobs.stream().allMatch(board::hasBlob));
    awaitCorrectResult();
  }

  @Test
  void anotherReplicaRestoresLostPlaintextsWhoseAuthorCannot() throws Exception {
    shortenRecheckInterval();
    Interceptor author = getInterceptor(REPLICAS.getFirst());
    author.messageFault =
        message -> {
          if (message instanceof PlaintextsMessage claim) {
            author.isTransferFailing = () -> true;
            board.deleteBlob(claim.plaintexts().reference());
          }
          return message;
        };
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> !board.getSnapshot().count().getClaims(0).isEmpty());

    waitUntil(
        () -> {
          expireTimeout();
          return board.getSnapshot().getOutcome().isPresent();
        });

    awaitCorrectResult();
    assertThat(board.getSnapshot().count().getClaims(0)).hasSize(1);
  }

  @Test
  void mixersResendTheirSharesOfPlaintextsThatAreLostAfterBeingRead() throws Exception {
    shortenRecheckInterval();
    REPLICAS.forEach(
        replica -> getInterceptor(replica).isWithheld = ResultMessage.class::isInstance);
    startTrusteesExcept();
    runVoting();
    waitUntil(
        () -> !getInterceptor(REPLICAS.getFirst()).getMessages(ResultMessage.class).isEmpty());
    waitUntil(
        () ->
            board.getSnapshot().count().claims().stream()
                .allMatch(claim -> MIXERS.stream().allMatch(claim::hasShare)));
    // After the combination timeout, the mixers check the plaintexts and cache their findings.
    expireTimeout();
    awaitNextViews();
    awaitNextViews();

    REPLICAS.forEach(this::stopTrustee);
    board.deleteReceivedBlobs();
    for (PlaintextClaim claim : board.getSnapshot().count().claims()) {
      board.deleteBlob(claim.entry().message().plaintexts().reference());
    }
    for (TrusteeId replica : REPLICAS) {
      getInterceptor(replica).isWithheld = _ -> false;
      startTrustee(replica);
    }

    waitUntil(
        () -> {
          expireTimeout();
          return board.getSnapshot().getOutcome().isPresent();
        });
    awaitCorrectResult();
  }

  private void shortenRecheckInterval() {
    Timeouts timeouts = MANIFEST.getTimeouts();
    election =
        new TestElection(
            4,
            4,
            13,
            builder ->
                builder.setTimeouts(
                    new Timeouts(
                        timeouts.roundTimeoutMs(),
                        timeouts.censorshipTimeoutMs(),
                        timeouts.clockSkewMs(),
                        /* tickIntervalMs= */ 1,
                        timeouts.maximumTickGapMs(),
                        timeouts.ceremonyTimeoutMs(),
                        timeouts.leaseBaseMs(),
                        timeouts.leaseMicrosecondsPerBallot(),
                        timeouts.graceMs())));
    board = new InMemoryBoard(election);
  }
}
