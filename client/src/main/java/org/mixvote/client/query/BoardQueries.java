package org.mixvote.client.query;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mixvote.client.query.AnswerCollector.Expectation;
import org.mixvote.client.statement.AbsenceStatement;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.LogSizeStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.client.statement.StatementContext;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;

/**
 * The voter's requests, with verified answers. Thread-safe.
 *
 * <p>Each request names the size of the newest checkpoint seen, and its response carries the
 * consistency proof from that size. So no answer is older than an earlier one, and the check needs
 * no round trip of its own.
 */
public final class BoardQueries {
  /** A replica's reply if its log holds the outcome, but is shorter than the client's. */
  public static final String FINAL_LOG_ERROR_CODE = "behind_after_outcome";

  /** Longer than a replica holds a request, so that the replica normally ends an attempt. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(25);

  private static final int MAXIMUM_RESPONSE_BYTE_COUNT = 256 * 1024;

  /** A request that can be sent with any base checkpoint. */
  private record Query(
      QueryKind kind,
      Function<Expectation, Function<HttpEndpoint, CompletableFuture<Response>>> senderFactory,
      int initialRequestCount,
      Duration timeout,
      Consumer<Attempt> attemptListener) {}

  private final ReplicaPool pool;
  private final CheckpointVerifier verifier;
  private volatile Optional<CertifiedCheckpoint> newestCheckpoint = Optional.empty();

  public BoardQueries(ReplicaPool pool, CheckpointVerifier verifier) {
    this.pool = pool;
    this.verifier = verifier;
  }

  /** Sends a ballot entry until it has a receipt or f + 1 replicas refuse it permanently. */
  public CompletableFuture<Answer> submitBallot(
      byte[] entry, Duration timeout, Consumer<Attempt> attemptListener) {
    Hash ballotHash = MerkleHash.hashLeaf(entry);
    // A permanent refusal never becomes outdated, so it needs no nonce.
    Expectation expectation =
        new Expectation(
            newestCheckpoint,
            StatementContext.DEFAULT_NONCE,
            receipt -> Arrays.equals(receipt.getEntry(), entry),
            signed ->
                signed.statement() instanceof AbsenceStatement absence
                    && absence.ballotHash().equals(ballotHash)
                    && absence.refusal().isPresent());
    return runQuery(
        new Query(
            QueryKind.SUBMISSION,
            expected -> {
              String path = "/v1/ballots?log_size=" + expected.getLogSize();
              return endpoint ->
                  endpoint.post(path, entry, MAXIMUM_RESPONSE_BYTE_COUNT, ATTEMPT_TIMEOUT);
            },
            1,
            timeout,
            attemptListener),
        expectation);
  }

  /**
   * Looks up a ballot's receipt or absence.
   *
   * @param knownCheckpoint a verified checkpoint that the answer must not be older than
   */
  public CompletableFuture<Answer> lookUpBallot(
      Hash ballotHash, Optional<CertifiedCheckpoint> knownCheckpoint, Duration timeout) {
    Statement absence = new AbsenceStatement(ballotHash, Optional.empty());
    Expectation expectation =
        createExpectation(
            knownCheckpoint,
            receipt -> receipt.getLeafHash().equals(ballotHash),
            signed -> signed.statement().equals(absence));
    return fetchAnswer("/v1/ballots/" + ballotHash.toHex(), expectation, 1, timeout);
  }

  /** Looks up the receipt at {@code logIndex}, or statements that the log is shorter. */
  public CompletableFuture<Answer> lookUpEntry(long logIndex, Duration timeout) {
    Expectation expectation =
        createExpectation(
            Optional.empty(),
            receipt -> receipt.getIndex() == logIndex,
            signed ->
                (signed.statement() instanceof LogSizeStatement || signed.statement().isFinal())
                    && signed.context().logSize() <= logIndex);
    return fetchAnswer("/v1/receipts/" + logIndex, expectation, 1, timeout);
  }

  /**
   * Looks up a {@link CredentialStatement} on a range within the roll.
   *
   * @param knownCheckpoint a verified checkpoint that the answer must not be older than
   */
  public CompletableFuture<Answer.Agreed> lookUpCredentials(
      int firstRollIndex,
      int count,
      Optional<CertifiedCheckpoint> knownCheckpoint,
      Duration timeout) {
    Expectation expectation =
        createExpectation(
            knownCheckpoint,
            _ -> false,
            signed ->
                signed.statement() instanceof CredentialStatement range
                    && range.firstRollIndex() == firstRollIndex
                    && range.credentials().size() == count);
    // A replica collects its peers' statements on one credential, but not on a range.
    String path =
        "/v1/credentials/" + firstRollIndex + (count == 1 ? "?collect=true" : "/" + count);
    int requestCount = count == 1 ? 1 : verifier.getIdentity().getWeakQuorumSize();
    return fetchAnswer(path, expectation, requestCount, timeout)
        .thenApply(Answer.Agreed.class::cast);
  }

  private Expectation createExpectation(
      Optional<CertifiedCheckpoint> knownCheckpoint,
      Predicate<Receipt> receiptFilter,
      Predicate<SignedStatement> statementFilter) {
    return new Expectation(
        selectNewer(knownCheckpoint, newestCheckpoint),
        Hash.generateNonce(),
        receiptFilter,
        statementFilter);
  }

  private CompletableFuture<Answer> fetchAnswer(
      String resourcePath, Expectation expectation, int initialRequestCount, Duration timeout) {
    return runQuery(createLookup(resourcePath, initialRequestCount, timeout), expectation);
  }

  private static Query createLookup(
      String resourcePath, int initialRequestCount, Duration timeout) {
    return new Query(
        QueryKind.LOOKUP,
        expectation -> {
          String path =
              resourcePath
                  + (resourcePath.contains("?") ? "&log_size=" : "?log_size=")
                  + expectation.getLogSize()
                  + "&nonce="
                  + expectation.nonce().toHex();
          return endpoint -> endpoint.get(path, MAXIMUM_RESPONSE_BYTE_COUNT, ATTEMPT_TIMEOUT);
        },
        initialRequestCount,
        timeout,
        _ -> {});
  }

  /**
   * At most f replicas can lag behind a checkpoint, so f + 1 such replies start the rollback check.
   */
  private CompletableFuture<Answer> runQuery(Query query, Expectation expectation) {
    Set<URI> laggingReplicas = ConcurrentHashMap.newKeySet();
    CompletableFuture<CertifiedCheckpoint> missingCheckpoint = new CompletableFuture<>();
    CompletableFuture<Void> finalLogReply = new CompletableFuture<>();
    Consumer<Attempt> lagListener =
        attempt -> {
          if (attempt.outcome().equals(FINAL_LOG_ERROR_CODE)) {
            finalLogReply.complete(null);
          } else if (attempt.outcome().equals("behind")
              && laggingReplicas.add(attempt.replicaUrl())
              && laggingReplicas.size() >= verifier.getIdentity().getWeakQuorumSize()) {
            expectation.baseCheckpoint().ifPresent(missingCheckpoint::complete);
          }
        };
    CompletableFuture<Answer> answer = sendQuery(query, expectation, lagListener);
    var _ =
        missingCheckpoint.thenAccept(
            checkpoint -> failOnRollback(answer, checkpoint, query.timeout()));
    var _ = finalLogReply.thenRun(() -> completeFromFinalLog(answer, query, expectation));
    return answer.thenApply(this::recordCheckpoint);
  }

  private CompletableFuture<Answer> sendQuery(
      Query query, Expectation expectation, Consumer<Attempt> lagListener) {
    return pool.runQuery(
        query.kind(),
        query.senderFactory().apply(expectation),
        new AnswerCollector(verifier, expectation, query.initialRequestCount()),
        query.timeout(),
        query.attemptListener().andThen(lagListener));
  }

  /** Sends a lookup without a base checkpoint, and cancels it once {@code answer} is complete. */
  private CompletableFuture<Answer.Agreed> collectStatements(
      CompletableFuture<Answer> answer,
      String resourcePath,
      Hash nonce,
      Predicate<SignedStatement> statementFilter,
      Duration timeout) {
    CompletableFuture<Answer> statements =
        sendQuery(
            createLookup(resourcePath, verifier.getIdentity().getWeakQuorumSize(), timeout),
            new Expectation(Optional.empty(), nonce, _ -> false, statementFilter),
            _ -> {});
    var _ = answer.whenComplete((_, _) -> statements.cancel(false));
    return statements.thenApply(Answer.Agreed.class::cast);
  }

  /**
   * Each copy of a finished log ends at another tick, possibly before the base checkpoint. Once f +
   * 1 replicas have signed that the election is over, the query is repeated without that base.
   */
  private void completeFromFinalLog(
      CompletableFuture<Answer> answer, Query query, Expectation expectation) {
    var _ =
        collectStatements(
                answer,
                "/v1/credentials/0",
                Hash.generateNonce(),
                signed -> signed.statement().isFinal(),
                query.timeout())
            .thenAccept(
                outcome -> {
                  CompletableFuture<Answer> finalAnswer =
                      sendQuery(query, expectation.afterOutcome(outcome), _ -> {});
                  var _ = finalAnswer.thenAccept(answer::complete);
                  var _ = answer.whenComplete((_, _) -> finalAnswer.cancel(false));
                });
  }

  /** Asks for retractions of {@code checkpoint} until {@code answer} is complete; f + 1 fail it. */
  private void failOnRollback(
      CompletableFuture<Answer> answer, CertifiedCheckpoint checkpoint, Duration timeout) {
    var _ =
        collectStatements(
                answer,
                "/v1/receipts/" + (checkpoint.getSize() - 1),
                Rollback.computeNonce(checkpoint),
                signed -> Rollback.isRetraction(checkpoint, signed),
                timeout)
            .thenAccept(
                agreed ->
                    answer.completeExceptionally(new SignedForkException(checkpoint, agreed)));
  }

  private synchronized Answer recordCheckpoint(Answer answer) {
    Optional<CertifiedCheckpoint> checkpoint =
        switch (answer) {
          case Answer.Included included -> Optional.of(included.receipt().getCheckpoint());
          case Answer.Agreed agreed ->
              agreed.conflictingCheckpoint().isEmpty()
                  ? Optional.of(agreed.getCheckpoint())
                  : Optional.empty();
        };
    newestCheckpoint = selectNewer(newestCheckpoint, checkpoint);
    return answer;
  }

  private static Optional<CertifiedCheckpoint> selectNewer(
      Optional<CertifiedCheckpoint> first, Optional<CertifiedCheckpoint> second) {
    return first.isEmpty() || (second.isPresent() && second.get().getSize() > first.get().getSize())
        ? second
        : first;
  }
}
