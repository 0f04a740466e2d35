package org.mixvote.client.voting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.client.voting.MockReplicas.ELECTION;
import static org.mixvote.client.voting.MockReplicas.TIMEOUT;
import static org.mixvote.client.voting.MockReplicas.saveBallot;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.mixvote.client.statement.AbsenceStatement;
import org.mixvote.client.statement.AnswerBody;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;

class VoterClientTest {
  private final MockReplicas replicas = new MockReplicas();
  private final MockLog log = replicas.getLog();
  private final VoterClient client = replicas.connectClient();

  @AfterEach
  void closeReplicas() {
    replicas.close();
  }

  @Test
  void neverReportsSavedWithoutQuorumReceiptForExactlyThisBallot() {
    BallotEntry ballot = log.callDriver(driver -> driver.castBallot(0, 1));
    int ownIndex = log.findIndex(ballot.computeHash());
    int otherIndex = log.findIndex(log.callDriver(driver -> driver.castBallot(1, 1)).computeHash());

    replicas.setBehavior((_, request, _) -> log.buildReceipt(request, otherIndex, 0, 1, 2, 3, 4));
    assertStaysUnconfirmed(ballot.ballot(), "invalid_response");
    replicas.setBehavior((_, request, _) -> log.buildReceipt(request, ownIndex, 0, 1, 2, 3));
    assertStaysUnconfirmed(ballot.ballot(), "invalid_response");
    replicas.setBehavior((_, request, _) -> log.buildReceipt(request, ownIndex, 0, 0, 0, 0, 0));
    assertStaysUnconfirmed(ballot.ballot(), "invalid_response");
    replicas.setBehavior((_, _, _) -> Response.ofJson("{}".getBytes(UTF_8)));
    assertStaysUnconfirmed(ballot.ballot(), "invalid_response");
    replicas.setBehavior((_, _, _) -> Response.ofJson("null".getBytes(UTF_8)));
    assertStaysUnconfirmed(ballot.ballot(), "invalid_response");
    replicas.setBehavior((_, _, _) -> Response.of(422, "application/json", "null".getBytes(UTF_8)));
    assertStaysUnconfirmed(ballot.ballot(), "http_error");

    replicas.setBehavior((_, request, _) -> log.buildReceipt(request, ownIndex, 0, 1, 2, 3, 4));
    assertThat(saveBallot(client, ballot.ballot()).getBallotHash()).isEqualTo(ballot.computeHash());
  }

  @Test
  void refusalIsFinalOnlyFromThreeDistinctSigners() {
    Ballot ballot = replicas.createBallot(0);
    replicas.setBehavior(
        (index, request, _) -> log.refuseBallot(index % 2, request, RejectionCode.POLLS_CLOSED));
    assertStaysUnconfirmed(ballot, "polls_closed");
    replicas.setBehavior(
        (_, _, _) -> new HttpStatusException(422, "polls_closed", "unsigned").toResponse());
    assertStaysUnconfirmed(ballot, "polls_closed");
    Statement refusal =
        new AbsenceStatement(
            new BallotEntry(ballot).computeHash(), Optional.of(RejectionCode.POLLS_CLOSED));
    replicas.setBehavior(
        (index, request, _) -> {
          SignedStatement signed = log.signStatement((index + 1) % 7, request, refusal);
          return AnswerBody.ofStatement(
                  new SignedStatement(
                      signed.context(),
                      refusal,
                      new ReplicaSignature(index, signed.signature().signature())))
              .toResponse();
        });
    assertStaysUnconfirmed(ballot, "invalid_response");

    replicas.setBehavior(
        (index, request, _) -> log.refuseBallot(index % 3, request, RejectionCode.POLLS_CLOSED));
    assertThat(client.castBallot(ballot, TIMEOUT).join())
        .isEqualTo(new CastOutcome.Refused("polls_closed", "polls have closed"));
  }

  @Test
  void hedgesOnlyABoundedNumberOfQueriesOnASilentBoard() throws InterruptedException {
    Map<String, Integer> requestCounts = new ConcurrentHashMap<>();
    CountDownLatch secondHedges = new CountDownLatch(256);
    replicas.setBehavior(
        (_, request, _) -> {
          if (requestCounts.merge(request.getPathParameter("hash"), 1, Integer::sum) == 3) {
            secondHedges.countDown();
          }
          return null;
        });
    for (int index = 0; index < 400; index++) {
      var _ = client.findBallot(new ByteWriter().writeUint32(index).toHash(), TIMEOUT);
    }
    secondHedges.await();

    assertThat(requestCounts.values()).filteredOn(count -> count > 1).hasSize(256);
  }

  @Test
  void hedgesSilentReplicaAndFailsOverWithTheSameBytes() {
    List<Hash> bodyHashes = new CopyOnWriteArrayList<>();
    Set<Integer> replicaIndexes = ConcurrentHashMap.newKeySet();
    replicas.setBehavior(
        (index, request, honestResponse) -> {
          bodyHashes.add(MerkleHash.hashLeaf(request.getBody()));
          replicaIndexes.add(index);
          return switch (bodyHashes.size()) {
            case 1 -> null;
            case 2 -> log.refuseBallot(index, request, RejectionCode.INVALID_PROOF);
            case 3, 4 -> new HttpStatusException(503, "overloaded", "busy").toResponse();
            default -> honestResponse.get();
          };
        });

    BallotReceipt receipt = saveBallot(client, replicas.createBallot(0));
    assertThat(bodyHashes).containsOnly(receipt.getBallotHash());
    assertThat(replicaIndexes).hasSizeGreaterThanOrEqualTo(5);
  }

  @Test
  void timeoutReportsThatBallotMayStillCountAndRetryFindsIt() {
    Ballot ballot = replicas.createBallot(0);
    CompletableFuture<Response> lostResponse = new CompletableFuture<>();
    replicas.setBehavior(
        (_, _, honestResponse) -> {
          lostResponse.complete(honestResponse.get());
          return null;
        });
    assertThat(client.castBallot(ballot, Duration.ofMillis(500)).join())
        .isEqualTo(new CastOutcome.Unconfirmed("no verified answer within 500 ms (no response)"));
    long logIndex =
        AnswerBody.fromResponse(lostResponse.join())
            .parseReceipt(ELECTION.getManifest().getLogIdentity())
            .getIndex();

    replicas.setBehavior(MockReplicas.HONEST);
    assertThat(saveBallot(client, ballot).getLogIndex()).isEqualTo(logIndex);
  }

  @Test
  void refusesAnswersFromLogThatDoesNotExtendTheOneSeen() {
    MockLog fork = log.createFork();
    saveBallot(client, replicas.createBallot(0));
    replicas.setLog(fork);
    Ballot ballot = replicas.createBallot(1);
    saveBallot(replicas.connectClient(), ballot);

    assertThatThrownBy(client.fetchCredential(0, TIMEOUT)::join)
        .hasCauseInstanceOf(ForkException.class);
    assertStaysUnconfirmed(client, ballot, "invalid_response");
  }

  @Test
  void ignoresReplayedAndMinorityCredentialStatements() {
    Queue<Response> oldResponses = new ConcurrentLinkedQueue<>();
    replicas.setBehavior(
        (_, _, honestResponse) -> {
          Response response = honestResponse.get();
          oldResponses.add(response);
          return response;
        });
    assertThat(client.fetchCredential(0, TIMEOUT).join().credential().getCurrentBallot()).isEmpty();
    MockLog oldLog = log.createFork();
    saveBallot(client, replicas.createBallot(0));

    replicas.setBehavior(
        (_, _, honestResponse) ->
            Objects.requireNonNullElseGet(oldResponses.poll(), honestResponse));
    assertNewClientSeesBallot();
    AtomicInteger requestCount = new AtomicInteger();
    replicas.setBehavior(
        (_, request, honestResponse) -> {
          int requestIndex = requestCount.getAndIncrement();
          return requestIndex < 4
              ? oldLog.readCredentials(requestIndex % 2, request, 1)
              : honestResponse.get();
        });
    assertNewClientSeesBallot();
  }

  @Test
  void lookupAcceptsWhatOneReplicaHasCollected() {
    saveBallot(client, replicas.createBallot(0));
    replicas.setBehavior(
        (index, request, _) ->
            index == 0 && request.getQueryParameter("collect").isPresent()
                ? collectStatements(
                    IntStream.of(0, 1, 2).mapToObj(signer -> stateCredential(log, signer, request)))
                : new HttpStatusException(503, "overloaded", "busy").toResponse());
    assertNewClientSeesBallot();
  }

  @Test
  void lyingCollectorsNeverHideABallot() {
    Queue<SignedStatement> replayed = new ConcurrentLinkedQueue<>();
    replicas.setBehavior(
        (_, request, honestResponse) -> {
          replayed.add(stateCredential(log, 2, request));
          return honestResponse.get();
        });
    client.fetchCredential(0, TIMEOUT).join();
    replicas.setBehavior(MockReplicas.HONEST);
    MockLog oldLog = log.createFork();
    saveBallot(client, replicas.createBallot(0));

    // Replicas 0 and 1 sign the old state. Each case supplies the third statement differently.
    List<Function<Request, SignedStatement>> forgeries =
        List.of(
            _ -> replayed.element(),
            request -> stateCredential(oldLog, 1, request),
            request -> {
              SignedStatement signed = stateCredential(oldLog, 1, request);
              return new SignedStatement(
                  signed.context(),
                  signed.statement(),
                  new ReplicaSignature(2, signed.signature().signature()));
            });
    for (Function<Request, SignedStatement> forgery : forgeries) {
      AtomicInteger requestCount = new AtomicInteger();
      replicas.setBehavior(
          (_, request, honestResponse) ->
              requestCount.getAndIncrement() < 2
                  ? collectStatements(
                      Stream.of(
                          stateCredential(oldLog, 0, request),
                          stateCredential(oldLog, 1, request),
                          forgery.apply(request)))
                  : honestResponse.get());
      assertNewClientSeesBallot();
    }
  }

  private static SignedStatement stateCredential(
      MockLog source, int replicaIndex, Request request) {
    return SignedStatement.fromBase64(
        Objects.requireNonNull(
            AnswerBody.fromResponse(source.readCredentials(replicaIndex, request, 1)).statement()));
  }

  private static Response collectStatements(Stream<SignedStatement> source) {
    List<SignedStatement> statements = source.toList();
    return AnswerBody.ofStatements(statements.getFirst(), statements.subList(1, statements.size()))
        .toResponse();
  }

  @Test
  void refusesManifestThatDiffersFromThePinnedId() {
    List<Manifest> substitutes =
        List.of(
            ELECTION
                .createBuilder()
                .setMinimumBallotCount(2)
                .setQuestions(List.of(Question.of("bridge", List.of("no", "yes"))))
                .build(),
            ELECTION
                .createBuilder()
                .setMinimumBallotCount(2)
                .setMixers(List.of(KeyFile.generate(Role.MIXER, "mixer 0").getIdentity()))
                .build(),
            new TestElection(7, 1, 20, builder -> builder.setMinimumBallotCount(2)).getManifest());
    for (Manifest substitute : substitutes) {
      replicas.setBehavior((_, _, _) -> Response.ofJson(substitute.toBytes()));
      assertThatThrownBy(replicas.fetchManifest()::join)
          .hasCauseInstanceOf(VerificationException.class)
          .hasMessageContaining("manifest.election_id");
    }

    replicas.setBehavior(
        (index, _, honestResponse) ->
            index == 3 ? honestResponse.get() : Response.ofJson(substitutes.getFirst().toBytes()));
    assertThat(replicas.fetchManifest().join()).isEqualTo(ELECTION.getManifest());
  }

  @Test
  void otherManifestOfOneReplicaDoesNotEndTheRetries() {
    Set<Integer> requestedIndexes = ConcurrentHashMap.newKeySet();
    replicas.setBehavior(
        (index, _, honestResponse) -> {
          if (index == 0) {
            return Response.ofJson(new byte[] {'{', '}'});
          }
          return requestedIndexes.add(index) || requestedIndexes.size() < 6
              ? new HttpStatusException(503, "overloaded", "busy").toResponse()
              : honestResponse.get();
        });
    assertThat(replicas.fetchManifest().join()).isEqualTo(ELECTION.getManifest());
  }

  private void assertNewClientSeesBallot() {
    CredentialView view = replicas.connectClient().fetchCredential(0, TIMEOUT).join();
    assertThat(view.credential().getCurrentBallot()).isPresent();
  }

  private void assertStaysUnconfirmed(Ballot ballot, String expectedAttemptOutcome) {
    assertStaysUnconfirmed(replicas.connectClient(), ballot, expectedAttemptOutcome);
  }

  /** Casts until all seven replicas have answered, and then closes {@code castingClient}. */
  private static void assertStaysUnconfirmed(
      VoterClient castingClient, Ballot ballot, String expectedAttemptOutcome) {
    Map<URI, String> outcomes = new ConcurrentHashMap<>();
    CastOutcome outcome =
        castingClient
            .castBallot(
                ballot,
                TIMEOUT,
                attempt -> {
                  outcomes.putIfAbsent(attempt.replicaUrl(), attempt.outcome());
                  if (outcomes.size() == 7) {
                    castingClient.close();
                  }
                })
            .join();
    assertThat(outcome).isInstanceOf(CastOutcome.Unconfirmed.class);
    assertThat(outcomes.values()).hasSize(7).containsOnly(expectedAttemptOutcome);
  }
}
