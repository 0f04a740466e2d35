package org.mixvote.client.voting;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.mixvote.client.query.Answer;
import org.mixvote.client.query.Attempt;
import org.mixvote.client.query.BoardQueries;
import org.mixvote.client.query.ReplicaPool;
import org.mixvote.client.statement.AbsenceStatement;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.PollState;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;

/**
 * Casts and looks up ballots without trusting any single replica. Thread-safe, and meant to be
 * shared by all voters of a process.
 *
 * <p>Every call retries until its timeout. Futures complete on an event loop, which must not be
 * blocked. Reads fail with {@link IOException} at the timeout, and with {@code ForkException} if f
 * + 1 replicas describe a log that does not extend the one seen before.
 */
public final class VoterClient implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Manifest manifest;
  private final ReplicaPool pool;
  private final BoardQueries queries;

  private VoterClient(Manifest manifest, ReplicaPool pool) {
    this.manifest = manifest;
    this.pool = pool;
    this.queries = new BoardQueries(pool, new CheckpointVerifier(manifest.getLogIdentity()));
  }

  /** Creates a client for the public URLs of at least f + 1 replicas, in any order. */
  public static VoterClient connect(Vertx vertx, Manifest manifest, List<URI> replicaUrls) {
    int requiredCount = manifest.getLogIdentity().getWeakQuorumSize();
    if (replicaUrls.size() < requiredCount) {
      throw new MalformedDataException(
          "%s replica URLs were given, but answers must be confirmed by %s replicas"
              .formatted(replicaUrls.size(), requiredCount));
    }
    return new VoterClient(manifest, new ReplicaPool(vertx, replicaUrls));
  }

  public Manifest getManifest() {
    return manifest;
  }

  public BoardQueries getQueries() {
    return queries;
  }

  /** Sends the bytes of {@code ballot}, to one replica after another if necessary. Idempotent. */
  public CompletableFuture<CastOutcome> castBallot(Ballot ballot, Duration timeout) {
    return castBallot(ballot, timeout, _ -> {});
  }

  /** Casts {@code ballot} and reports each request, hedged ones possibly after the outcome. */
  public CompletableFuture<CastOutcome> castBallot(
      Ballot ballot, Duration timeout, Consumer<Attempt> attemptListener) {
    return castBallot(ballot, timeout, attemptListener, _ -> {});
  }

  /** Also reports, before the outcome, the statements on which a refusal is based. */
  public CompletableFuture<CastOutcome> castBallot(
      Ballot ballot,
      Duration timeout,
      Consumer<Attempt> attemptListener,
      Consumer<SignedStatement> statementListener) {
    return queries
        .submitBallot(new BallotEntry(ballot).toEntry(), timeout, attemptListener)
        .thenApply(answer -> convertToOutcome(answer, statementListener))
        .exceptionally(
            failure ->
                new CastOutcome.Unconfirmed(String.valueOf(Futures.unwrap(failure).getMessage())));
  }

  /** Returns a ballot's receipt, or nothing if f + 1 replicas state that it is absent so far. */
  public CompletableFuture<Optional<BallotReceipt>> findBallot(Hash ballotHash, Duration timeout) {
    return queries
        .lookUpBallot(ballotHash, Optional.empty(), timeout)
        .thenApply(this::extractReceipt);
  }

  /** Returns the receipt of the ballot with {@code trackingCode}, if there is one. */
  public CompletableFuture<Optional<BallotReceipt>> findBallot(
      TrackingCode trackingCode, Duration timeout) {
    return queries
        .lookUpEntry(trackingCode.getLogIndex(), timeout)
        .thenApply(
            answer ->
                extractReceipt(answer)
                    .filter(receipt -> receipt.getTrackingCode().equals(trackingCode)));
  }

  /**
   * Reads a credential; fails the check {@code voter.not_on_roll} for an index outside the roll.
   */
  public CompletableFuture<CredentialView> fetchCredential(int rollIndex, Duration timeout) {
    try {
      CredentialView.requireRollIndex(manifest, rollIndex);
    } catch (VerificationException exception) {
      return CompletableFuture.failedFuture(exception);
    }
    return queries
        .lookUpCredentials(rollIndex, 1, Optional.empty(), timeout)
        .thenApply(
            agreed -> {
              agreed.requireConsistentLog();
              return CredentialView.of((CredentialStatement) agreed.getStatement());
            });
  }

  /** Waits until polls have opened, and returns the election key, which is final from then on. */
  public CompletableFuture<BallotContext> fetchBallotContext(Duration timeout) {
    return waitForPollState(state -> state.electionKey().isPresent(), timeout)
        .thenApply(
            state ->
                new BallotContext(manifest.getElectionId(), state.electionKey().orElseThrow()));
  }

  /** Waits until the election has an outcome. Every later answer reflects it. */
  public CompletableFuture<PollState> waitForOutcome(Duration timeout) {
    return waitForPollState(PollState::hasOutcome, timeout);
  }

  /** Returns the unsigned status document of any replica that answers. */
  public CompletableFuture<ElectionStatus> fetchStatus(Duration timeout) {
    return pool.fetchDocument(
        ElectionStatus.PATH, ElectionStatus.MAXIMUM_BYTE_COUNT, ElectionStatus::fromJson, timeout);
  }

  @Override
  public void close() {
    pool.close();
  }

  /** Waits for a state that meets {@code condition}. No later answer is older than that state. */
  public CompletableFuture<PollState> waitForPollState(
      Predicate<PollState> condition, Duration timeout) {
    long startTime = System.nanoTime();
    return fetchCredential(0, timeout)
        .thenCompose(
            view -> {
              if (condition.test(view.pollState())) {
                return CompletableFuture.completedFuture(view.pollState());
              }
              Duration remaining =
                  timeout.minusNanos(System.nanoTime() - startTime).minus(POLL_INTERVAL);
              if (remaining.compareTo(POLL_INTERVAL) < 0) {
                return CompletableFuture.failedFuture(
                    new IOException(
                        "timed out while the poll stage was " + view.pollState().stage()));
              }
              return new CompletableFuture<Duration>()
                  .completeOnTimeout(remaining, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                  .thenCompose(nextTimeout -> waitForPollState(condition, nextTimeout));
            });
  }

  private CastOutcome convertToOutcome(Answer answer, Consumer<SignedStatement> statementListener) {
    if (answer instanceof Answer.Agreed agreed) {
      agreed.requireConsistentLog();
      agreed.statements().forEach(statementListener);
      return CastOutcome.Refused.of(
          ((AbsenceStatement) agreed.getStatement()).refusal().orElseThrow());
    }
    return new CastOutcome.Saved(extractReceipt(answer).orElseThrow());
  }

  private Optional<BallotReceipt> extractReceipt(Answer answer) {
    return switch (answer) {
      case Answer.Included(Receipt receipt) ->
          BallotEntry.isBallot(receipt.getEntry())
              ? Optional.of(new BallotReceipt(receipt, manifest.getLogIdentity()))
              : Optional.empty();
      case Answer.Agreed agreed -> {
        agreed.requireConsistentLog();
        yield Optional.empty();
      }
    };
  }
}
