package org.mixvote.administration.rollchange;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.mixvote.client.query.Answer;
import org.mixvote.client.query.BoardQueries;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.transport.Futures;

/**
 * Equal statements of f + 1 replicas on one credential, which show why the board refuses its
 * revocation. A revocation, a ballot and the close are permanent, so the statements' age does not
 * matter.
 *
 * @param statements each in base 64
 */
record RefusalProof(List<String> statements, CredentialView view) {
  private static final int CONCURRENT_LOOKUP_COUNT = 32;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /** Tells whether a change of {@code kind} can have {@code outcome} only with a proof. */
  static boolean isRequired(ChangeKind kind, ChangeOutcome outcome) {
    return kind != ChangeKind.REISSUE
        && (outcome == ChangeOutcome.ALREADY_REVOKED
            || outcome == ChangeOutcome.ALREADY_VOTED
            || outcome == ChangeOutcome.POLLS_CLOSED);
  }

  /** Throws unless {@code statements} prove {@code outcome} for {@code rollIndex}. */
  static RefusalProof verifyStatements(
      List<String> statements, int rollIndex, ChangeOutcome outcome, CheckpointVerifier verifier) {
    List<SignedStatement> decoded = statements.stream().map(SignedStatement::fromBase64).toList();
    decoded.forEach(signed -> signed.verify(verifier));
    if (decoded.stream().map(SignedStatement::statement).distinct().count() > 1) {
      throw new MalformedDataException("the statements differ");
    }
    long signerCount =
        decoded.stream().map(signed -> signed.signature().replicaIndex()).distinct().count();
    int requiredCount = verifier.getIdentity().getWeakQuorumSize();
    if (signerCount < requiredCount) {
      throw new MalformedDataException(
          "%s replicas signed the statements, expected %s".formatted(signerCount, requiredCount));
    }
    RefusalProof proof =
        new RefusalProof(statements, readView(decoded.getFirst().statement(), rollIndex));
    if (!proof.findOutcome().equals(Optional.of(outcome))) {
      throw new MalformedDataException("the statements do not prove the outcome " + outcome);
    }
    return proof;
  }

  /**
   * Passes a proof with an outcome for each of {@code rollIndexes} to {@code consumer}. A lookup is
   * repeated until {@code timeout} while its replicas are behind those that refused the revocation.
   */
  static void fetchProofs(
      BoardQueries queries,
      List<Integer> rollIndexes,
      Duration timeout,
      BiConsumer<Integer, RefusalProof> consumer)
      throws IOException {
    for (int start = 0; start < rollIndexes.size(); start += CONCURRENT_LOOKUP_COUNT) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      List<Integer> remaining =
          rollIndexes.subList(start, Math.min(start + CONCURRENT_LOOKUP_COUNT, rollIndexes.size()));
      remaining = lookUpProofs(queries, remaining, timeout, consumer);
      while (!remaining.isEmpty()) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "no statements confirmed the refusals of the voter numbers %s within %s s"
                  .formatted(remaining, timeout.toSeconds()));
        }
        Futures.sleep(RETRY_INTERVAL);
        remaining = lookUpProofs(queries, remaining, timeout, consumer);
      }
    }
  }

  /** Returns nothing if the credential could still be revoked. */
  Optional<ChangeOutcome> findOutcome() {
    if (view.credential().getRevocation().isPresent()) {
      return Optional.of(ChangeOutcome.ALREADY_REVOKED);
    }
    if (view.credential().getCurrentBallot().isPresent()) {
      return Optional.of(ChangeOutcome.ALREADY_VOTED);
    }
    return view.pollState().hasClosed()
        ? Optional.of(ChangeOutcome.POLLS_CLOSED)
        : Optional.empty();
  }

  /** Returns a suffix for the outcome's explanation, which names the logged revocation, if any. */
  String formatRevocation() {
    return view.credential()
        .getRevocation()
        .map(logged -> " (reason %s, log entry %s)".formatted(logged.reason(), logged.logIndex()))
        .orElse("");
  }

  /** Returns the roll indexes whose statements prove no outcome. */
  private static List<Integer> lookUpProofs(
      BoardQueries queries,
      List<Integer> rollIndexes,
      Duration timeout,
      BiConsumer<Integer, RefusalProof> consumer)
      throws IOException {
    List<CompletableFuture<Answer.Agreed>> answers =
        rollIndexes.stream()
            .map(rollIndex -> queries.lookUpCredentials(rollIndex, 1, Optional.empty(), timeout))
            .toList();
    List<Integer> unprovenIndexes = new ArrayList<>();
    for (int index = 0; index < answers.size(); index++) {
      int rollIndex = rollIndexes.get(index);
      Answer.Agreed answer = Futures.await(answers.get(index));
      answer.requireConsistentLog();
      RefusalProof proof =
          new RefusalProof(
              answer.statements().stream().map(SignedStatement::toBase64).toList(),
              readView(answer.getStatement(), rollIndex));
      if (proof.findOutcome().isPresent()) {
        consumer.accept(rollIndex, proof);
      } else {
        unprovenIndexes.add(rollIndex);
      }
    }
    return unprovenIndexes;
  }

  private static CredentialView readView(Statement statement, int rollIndex) {
    if (statement instanceof CredentialStatement range
        && range.firstRollIndex() == rollIndex
        && range.credentials().size() == 1) {
      return CredentialView.of(range);
    }
    throw new MalformedDataException("the statements are not on the voter number " + rollIndex);
  }
}
