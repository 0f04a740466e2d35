package org.mixvote.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.replica.LocalElection.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.CredentialRecord;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.status.LogStatus;
import org.mixvote.client.status.SignedStatus;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.state.ballots.LoggedRevocation;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;

/** Tests the statements and the signed status that one real replica serves. */
@Timeout(300)
class CollectedAnswersTest {
  private static final int MAXIMUM_BYTE_COUNT = 65_536;

  private final AtomicInteger forgeryCount = new AtomicInteger();
  @TempDir private Path directory;

  @Test
  void collectsSignaturesAlthoughItsSuccessorForgesThem() throws IOException {
    try (LocalElection local = new LocalElection(directory, 4)) {
      Replica first = local.startReplica(0);
      local.startReplica(1, Optional.empty(), Optional.empty(), createForger());
      List<Replica> others = List.of(local.startReplica(2), local.startReplica(3));
      local.startMixer();
      LogIdentity identity = local.getElection().getManifest().getLogIdentity();
      HttpEndpoint collector = local.openEndpoint(0);
      VoterClient client = local.connectClient();
      BallotReceipt receipt = LocalElection.saveBallot(client, local.buildBallot(client, 7, 1));

      assertCollectsStatements(collector, identity, receipt);
      waitUntil(() -> countCollectedLookups(collector, 40), count -> count == 40);
      LogStatus voting =
          waitForStatus(collector, identity, status -> status.turnout().voterCount() == 1);
      assertThat(voting.phase()).isEqualTo("voting");
      assertThat(voting.logSize()).isGreaterThan(receipt.getLogIndex());
      assertThat(forgeryCount).hasPositiveValue();
      assertRefusesAlteredStatus(fetchStatus(collector), identity);

      submitEntry(collector, local.getElection().signReschedule(new Reschedule(0, 0, 0)).toEntry());
      LogStatus finished = waitForStatus(collector, identity, status -> status.result() != null);
      assertThat(finished.result()).hasFieldOrPropertyWithValue("countedBallotCount", 1L);
      assertThat(waitForStatus(local.openEndpoint(3), identity, status -> status.result() != null))
          .isEqualTo(finished);
      others.forEach(Replica::close);
      assertThat(fetchStatus(collector).verifyStatus(identity)).contains(finished);

      // Only the forger still runs, so the signatures cannot be collected again.
      first.close();
      first = local.startReplica(0);
      SignedStatus restored = fetchStatus(local.openEndpoint(0));
      assertThat(restored.verifyStatus(identity)).contains(finished);
      assertThat(verifyOutcomeEntries(restored, identity))
          .map(TrusteeEntry.class::cast)
          .allSatisfy(entry -> assertThat(entry.message()).isInstanceOf(ResultMessage.class))
          .map(TrusteeEntry::author)
          .doesNotHaveDuplicates()
          .hasSize(identity.getQuorumSize());

      first.close();
      Path file = directory.resolve("replica-0/final-status.json");
      Files.writeString(file, Files.readString(file).replace("certified", "cancelled"));
      local.startReplica(0);
      assertThat(fetchStatus(local.openEndpoint(0)).status()).isNull();
      local.startReplica(2);
      assertThat(waitForStatus(local.openEndpoint(0), identity, status -> status.result() != null))
          .isEqualTo(finished);
    }
  }

  @Test
  void statesARevocationAndACancellation() throws IOException {
    try (LocalElection local =
        new LocalElection(
            directory,
            1,
            40,
            builder -> builder.setRuleSettings(TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS))) {
      local.startReplica(0);
      local.startMixer();
      TestElection election = local.getElection();
      HttpEndpoint replica = local.openEndpoint(0);
      VoterClient client = local.connectClient();
      BallotReceipt receipt = LocalElection.saveBallot(client, local.buildBallot(client, 7, 1));
      byte[] entry = election.createRevocation(8, 0, RevocationReason.INELIGIBLE).toEntry();
      submitEntry(replica, entry);

      LoggedRevocation revocation =
          client.fetchCredential(8, TIMEOUT).join().credential().getRevocation().orElseThrow();
      assertThat(revocation.reason()).isEqualTo(RevocationReason.INELIGIBLE);
      LogIdentity identity = election.getManifest().getLogIdentity();
      assertThat(
              AnswerBody.fromResponse(
                      replica
                          .get("/v1/receipts/" + revocation.logIndex(), MAXIMUM_BYTE_COUNT, TIMEOUT)
                          .join())
                  .parseReceipt(identity)
                  .getEntry())
          .isEqualTo(entry);
      assertThatThrownBy(() -> local.buildBallot(client, 8, 1))
          .hasMessageContainingAll(
              "voter.revoked", "ineligible", "log index " + revocation.logIndex());

      submitEntry(replica, election.signCancellation("Order 17").toEntry());
      assertThat(new ReceiptChecker(client).checkReceipt(receipt, TIMEOUT).join().status())
          .isEqualTo(ReceiptStatus.CANCELLED);
      assertThatThrownBy(() -> local.buildBallot(client, 9, 1))
          .hasMessageContaining("the election was cancelled");
      LogStatus status = waitForStatus(replica, identity, candidate -> candidate.result() != null);
      assertThat(status.result()).hasFieldOrPropertyWithValue("outcome", "cancelled");
      assertThat(status.cancellation()).hasFieldOrPropertyWithValue("reason", "Order 17");
      assertThat(status.rollChanges().ineligibleCount()).isEqualTo(1);
      assertThat(verifyOutcomeEntries(fetchStatus(replica), identity))
          .containsExactly(election.signCancellation("Order 17"));
    }
  }

  private static List<ElectionEntry> verifyOutcomeEntries(
      SignedStatus signed, LogIdentity identity) {
    List<ElectionEntry> entries = new ArrayList<>();
    for (String text : Objects.requireNonNull(signed.outcomeReceipts())) {
      Receipt receipt = Receipt.parseText(identity, text.getBytes(UTF_8));
      receipt.verify(new CheckpointVerifier(identity));
      entries.add(ElectionEntry.fromEntry(receipt.getEntry()));
    }
    return entries;
  }

  private static void submitEntry(HttpEndpoint replica, byte[] entry) throws IOException {
    waitUntil(
        () ->
            LocalElection.getError(replica.post("/v1/entries", entry, MAXIMUM_BYTE_COUNT, TIMEOUT)),
        "none"::equals);
  }

  private static void assertCollectsStatements(
      HttpEndpoint collector, LogIdentity identity, BallotReceipt receipt) throws IOException {
    Hash nonce = Hash.compute();
    String path =
        "/v1/credentials/7?collect=true&with_time=true&log_size=%s&nonce=%s"
            .formatted(receipt.getLogIndex() + 1, nonce.toHex());
    // On a busy machine, a collection can time out.
    AnswerBody body =
        waitUntil(
                () ->
                    collector
                        .get(path, MAXIMUM_BYTE_COUNT, TIMEOUT)
                        .handle((response, _) -> Optional.ofNullable(response))
                        .join()
                        .map(AnswerBody::fromResponse),
                answer -> answer.map(AnswerBody::peerStatements).map(List::size).orElse(0) == 1)
            .orElseThrow();
    SignedStatement own = SignedStatement.fromBase64(Objects.requireNonNull(body.statement()));
    SignedStatement peer =
        SignedStatement.fromBase64(Objects.requireNonNull(body.peerStatements()).getFirst());
    peer.verify(new CheckpointVerifier(identity));
    assertThat(peer.signature().replicaIndex()).isIn(2, 3);
    assertThat(peer.context().nonce()).isEqualTo(nonce);
    assertThat(peer.statement()).isEqualTo(own.statement());
    CredentialRecord credential = ((CredentialStatement) peer.statement()).credentials().getFirst();
    assertThat(credential.getCurrentBallot().orElseThrow().ballotHash())
        .isEqualTo(receipt.getBallotHash());
    assertThat(
            collector
                .get("/v1/times/" + receipt.getLogIndex(), MAXIMUM_BYTE_COUNT, TIMEOUT)
                .join()
                .getBody())
        .asString(UTF_8)
        .isEqualTo("{\"time_ms\":" + credential.getBallotTimeMs().orElseThrow() + "}");
  }

  /** Sends concurrent lookups, which share batches, and counts those with a peer's statement. */
  private static long countCollectedLookups(HttpEndpoint collector, int lookupCount) {
    List<CompletableFuture<Boolean>> lookups =
        IntStream.range(0, lookupCount)
            .mapToObj(
                index ->
                    collector
                        .get(
                            "/v1/credentials/" + index + "?collect=true",
                            MAXIMUM_BYTE_COUNT,
                            TIMEOUT)
                        .thenApply(response -> AnswerBody.fromResponse(response).peerStatements())
                        .handle((statements, _) -> statements != null && statements.size() == 1))
            .toList();
    return lookups.stream().filter(CompletableFuture::join).count();
  }

  private static void assertRefusesAlteredStatus(SignedStatus signed, LogIdentity identity) {
    assertThat(signed.verifyReport(identity).logSize()).isPositive();
    assertThat(signed.verifyReport(identity).boardTimeMs())
        .isGreaterThanOrEqualTo(signed.verifyStatus(identity).orElseThrow().boardTimeMs());
    String text = Objects.requireNonNull(signed.status());
    var first = Objects.requireNonNull(signed.signatures()).getFirst();
    for (SignedStatus altered :
        List.of(
            new SignedStatus(
                1, text.replace("voting", "mixing"), signed.signatures(), null, "", first),
            new SignedStatus(1, text, List.of(first), null, "", first),
            new SignedStatus(1, text, List.of(first, first), null, "", first))) {
      assertThatThrownBy(() -> altered.verifyStatus(identity))
          .isInstanceOf(VerificationException.class);
    }
    assertThatThrownBy(
            () -> new SignedStatus(1, null, null, null, text, first).verifyReport(identity))
        .isInstanceOf(VerificationException.class);
  }

  /** Flips a bit of the last signature in each answer to a peer. */
  private ReplicaDecorator createForger() {
    UnaryOperator<RouteHandler> decorator =
        handler ->
            request ->
                handler
                    .handle(request)
                    .thenCompose(
                        response -> {
                          byte[] body = response.getBody().clone();
                          body[body.length - 2] ^= 1;
                          forgeryCount.incrementAndGet();
                          return CompletableFuture.completedFuture(Response.ofBytes(body));
                        });
    return new ReplicaDecorator(
        ReplicaDecorator.NONE.trustee(),
        ReplicaDecorator.NONE.host(),
        router -> {
          router.decorateHandlers("/v1/statements", decorator);
          router.decorateHandlers("/v1/status-signatures", decorator);
        });
  }

  private static SignedStatus fetchStatus(HttpEndpoint endpoint) {
    return SignedStatus.fromJson(
        endpoint.get(SignedStatus.PATH, MAXIMUM_BYTE_COUNT, TIMEOUT).join().getBody());
  }

  private static LogStatus waitForStatus(
      HttpEndpoint endpoint, LogIdentity identity, Predicate<LogStatus> condition)
      throws IOException {
    return waitUntil(
            () -> fetchStatus(endpoint).verifyStatus(identity),
            status -> status.filter(condition).isPresent())
        .orElseThrow();
  }

  private static <T> T waitUntil(Supplier<T> source, Predicate<T> condition) throws IOException {
    T value = source.get();
    while (!condition.test(value)) {
      Futures.sleep(Duration.ofMillis(100));
      value = source.get();
    }
    return value;
  }
}
