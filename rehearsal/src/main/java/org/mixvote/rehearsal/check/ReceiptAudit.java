package org.mixvote.rehearsal.check;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.mixvote.client.receipt.ReceiptCheck;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.voting.SavedBallot;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.load.LoadResults;
import org.mixvote.rehearsal.load.RowPlan;
import org.mixvote.transport.Futures;

/** Checks the receipt of every saved cast against the finished board, as its voter would. */
public final class ReceiptAudit {
  private static final int BATCH_SIZE = 65_536;

  /** A batch has 4 ranges in flight, and a replica admits 8 of one client. */
  private static final int PENDING_BATCH_COUNT = 2;

  private record Batch(int start, CompletableFuture<List<ReceiptCheck>> checks) {}

  /** The number of receipts with each status, and of those whose status the workload refutes. */
  public record Summary(Map<ReceiptStatus, Long> counts, long wrongStatusCount) {
    long getCount(ReceiptStatus status) {
      return counts.getOrDefault(status, 0L);
    }
  }

  private final VoterClient client;
  private final Duration timeout;
  private final Progress progress;

  public ReceiptAudit(VoterClient client, Duration timeout, Progress progress) {
    this.client = client;
    this.timeout = timeout;
    this.progress = progress;
  }

  public Summary checkReceipts(LoadResults results) throws IOException {
    RowPlan plan = results.getPlan();
    Futures.await(client.waitForOutcome(timeout));
    // In roll order, one signed statement answers for many receipts.
    int[] rows =
        RowPlan.sortRows(
            plan.streamCastRows().filter(results::isSaved), plan.getWorkload()::getVoter);
    Map<ReceiptStatus, Long> counts = new EnumMap<>(ReceiptStatus.class);
    long wrongStatusCount = 0;
    Queue<Batch> batches = new ArrayDeque<>();
    int start = 0;
    while (start < rows.length || !batches.isEmpty()) {
      while (start < rows.length && batches.size() < PENDING_BATCH_COUNT) {
        int end = Math.min(rows.length, start + BATCH_SIZE);
        List<SavedBallot> ballots =
            Arrays.stream(rows, start, end).mapToObj(results::getSavedBallot).toList();
        batches.add(new Batch(start, new ReceiptChecker(client).checkReceipts(ballots, timeout)));
        start = end;
      }
      Batch batch = batches.remove();
      int index = batch.start();
      for (ReceiptCheck check : Futures.await(batch.checks())) {
        counts.merge(check.status(), 1L, Long::sum);
        wrongStatusCount +=
            isExpectedStatus(check.status(), plan.shouldBeCounted(rows[index++])) ? 0 : 1;
      }
      progress.reportPeriodically(
          () -> "checked %s of %s receipts".formatted(batch.start(), rows.length));
    }
    return new Summary(counts, wrongStatusCount);
  }

  private static boolean isExpectedStatus(ReceiptStatus status, boolean isLatestBallot) {
    return switch (status) {
      case COUNTED, NOT_COUNTED, CANCELLED -> isLatestBallot;
      case REPLACED -> !isLatestBallot;
      case SAVED, CONTRADICTED -> false;
    };
  }
}
