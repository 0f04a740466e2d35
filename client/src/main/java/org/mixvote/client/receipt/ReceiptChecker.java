package org.mixvote.client.receipt;

import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.mixvote.client.query.Answer;
import org.mixvote.client.query.BoardQueries;
import org.mixvote.client.statement.CredentialStatement;
import org.mixvote.client.statement.PollState;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.SavedBallot;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** Compares receipts with the board, on the word of f + 1 replicas. Thread-safe. */
public final class ReceiptChecker {
  private static final int CONCURRENT_RANGE_COUNT = 4;
  private static final int CONCURRENT_LOOKUP_COUNT_PER_RANGE = 256;

  private final Manifest manifest;
  private final BoardQueries queries;

  public ReceiptChecker(VoterClient client) {
    this.manifest = client.getManifest();
    this.queries = client.getQueries();
  }

  /** Checks one receipt. The future fails as the reads of {@link VoterClient} do. */
  public CompletableFuture<ReceiptCheck> checkReceipt(BallotReceipt receipt, Duration timeout) {
    return checkRange(List.of(receipt), timeout).thenApply(List::getFirst);
  }

  /**
   * Checks many receipts with one statement for each range of credentials, and returns the results
   * in the order of {@code receipts}.
   */
  public CompletableFuture<List<ReceiptCheck>> checkReceipts(
      List<? extends SavedBallot> receipts, Duration timeoutPerRequest) {
    List<List<Integer>> indexesByRange =
        List.copyOf(
            IntStream.range(0, receipts.size())
                .boxed()
                .collect(
                    Collectors.groupingBy(
                        index ->
                            receipts.get(index).getRollIndex()
                                / CredentialStatement.MAXIMUM_CREDENTIAL_COUNT))
                .values());
    return ConcurrentMapping.mapInputs(
            indexesByRange,
            CONCURRENT_RANGE_COUNT,
            indexes -> checkRange(indexes.stream().map(receipts::get).toList(), timeoutPerRequest))
        .thenApply(
            checksByRange -> {
              ReceiptCheck[] checks = new ReceiptCheck[receipts.size()];
              Iterator<ReceiptCheck> iterator =
                  checksByRange.stream().flatMap(List::stream).iterator();
              indexesByRange.stream()
                  .flatMap(List::stream)
                  .forEach(index -> checks[index] = iterator.next());
              return List.of(checks);
            });
  }

  private CompletableFuture<List<ReceiptCheck>> checkRange(
      List<? extends SavedBallot> receipts, Duration timeout) {
    var rollIndexes = receipts.stream().mapToInt(SavedBallot::getRollIndex).summaryStatistics();
    Optional<CertifiedCheckpoint> newestCheckpoint =
        receipts.stream()
            .flatMap(ballot -> ballot.findReceipt().stream())
            .max(Comparator.comparingLong(BallotReceipt::getLogSize))
            .map(BallotReceipt::getCheckpoint);
    return queries
        .lookUpCredentials(
            rollIndexes.getMin(),
            rollIndexes.getMax() - rollIndexes.getMin() + 1,
            newestCheckpoint,
            timeout)
        .thenCompose(
            agreed ->
                ConcurrentMapping.mapInputs(
                    receipts,
                    CONCURRENT_LOOKUP_COUNT_PER_RANGE,
                    receipt -> classifyReceipt(receipt, agreed, timeout)));
  }

  private CompletableFuture<ReceiptCheck> classifyReceipt(
      SavedBallot receipt, Answer.Agreed credentials, Duration timeout) {
    CredentialStatement statement = (CredentialStatement) credentials.getStatement();
    Optional<LoggedBallot> currentBallot =
        statement.findCredential(receipt.getRollIndex()).orElseThrow().getCurrentBallot();
    if (Contradictions.findContradiction(manifest, receipt, credentials.statements().getFirst())
        .isPresent()) {
      return CompletableFuture.completedFuture(
          reportContradiction(receipt, currentBallot, credentials));
    }
    if (currentBallot.orElseThrow().ballotHash().equals(receipt.getBallotHash())) {
      credentials.requireConsistentLog();
      return CompletableFuture.completedFuture(
          new ReceiptCheck(
              getCurrentBallotStatus(statement.pollState()), currentBallot, Optional.empty()));
    }
    // A later ballot must not hide the loss of this one, so it has to be found in the log too.
    return queries
        .lookUpBallot(receipt.getBallotHash(), Optional.of(credentials.getCheckpoint()), timeout)
        .thenApply(
            answer -> {
              if (answer instanceof Answer.Agreed absence) {
                return reportContradiction(receipt, currentBallot, absence);
              }
              credentials.requireConsistentLog();
              return new ReceiptCheck(ReceiptStatus.REPLACED, currentBallot, Optional.empty());
            });
  }

  private ReceiptCheck reportContradiction(
      SavedBallot ballot, Optional<LoggedBallot> currentBallot, Answer.Agreed agreed) {
    return new ReceiptCheck(
        ReceiptStatus.CONTRADICTED,
        currentBallot,
        ballot
            .findReceipt()
            .map(receipt -> Evidence.of(manifest.getElectionId(), receipt, agreed.statements())));
  }

  public static ReceiptStatus getCurrentBallotStatus(PollState pollState) {
    return switch (pollState.stage()) {
      case NOT_OPEN, OPEN, SUSPENDED, CLOSED -> ReceiptStatus.SAVED;
      case COUNTED -> ReceiptStatus.COUNTED;
      case NOT_COUNTED -> ReceiptStatus.NOT_COUNTED;
      case CANCELLED -> ReceiptStatus.CANCELLED;
    };
  }
}
