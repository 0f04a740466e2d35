package org.mixvote.rehearsal.check;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Parallelism;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.load.History;
import org.mixvote.rehearsal.load.LoadResults;
import org.mixvote.rehearsal.load.RowPlan;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.transport.Futures;

/** Checks the receipt of every saved cast against the finished board, as its voter would. */
public final class ReceiptAudit {
  private static final int BATCH_SIZE = 4096;

  /** Batches that await the replicas' statements while the next one is parsed. */
  private static final int PENDING_BATCH_COUNT = 3;

  /** In roll order, receipts visit the checkpoints of the whole election at random. */
  private static final int CHECKPOINT_CACHE_CAPACITY = 1 << 18;

  private record Batch(int start, CompletableFuture<List<ReceiptCheck>> checks) {}

  /** The number of receipts with each status, and of those whose status the workload refutes. */
  public record Summary(Map<ReceiptStatus, Long> counts, long wrongStatusCount) {
    long getCount(ReceiptStatus status) {
      return counts.getOrDefault(status, 0L);
    }
  }

  private final VoterClient client;
  private final CheckpointVerifier checkpoints;
  private final Duration timeout;
  private final Progress progress;

  public ReceiptAudit(VoterClient client, Manifest manifest, Duration timeout, Progress progress) {
    this.client = client;
    this.timeout = timeout;
    this.progress = progress;
    checkpoints = new CheckpointVerifier(manifest.getLogIdentity(), CHECKPOINT_CACHE_CAPACITY);
  }

  public Summary checkReceipts(RowPlan plan, LoadResults results, History history)
      throws IOException {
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
        batches.add(
            new Batch(start, checkBatch(Arrays.copyOfRange(rows, start, end), plan, history)));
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

  private CompletableFuture<List<ReceiptCheck>> checkBatch(
      int[] rows, RowPlan plan, History history) throws IOException {
    BallotReceipt[] receipts = new BallotReceipt[rows.length];
    try {
      Parallelism.forEachIndex(
          rows.length, index -> receipts[index] = parseReceipt(rows[index], plan, history));
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
    return new ReceiptChecker(client).checkReceipts(List.of(receipts), timeout);
  }

  private BallotReceipt parseReceipt(int row, RowPlan plan, History history) {
    try {
      BallotReceipt receipt = BallotReceipt.parse(history.readReceipt(row), checkpoints);
      receipt.requireRollIndex(plan.getWorkload().getVoter(row));
      return receipt;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static boolean isExpectedStatus(ReceiptStatus status, boolean isLatestBallot) {
    return switch (status) {
      case COUNTED, NOT_COUNTED, CANCELLED -> isLatestBallot;
      case REPLACED -> !isLatestBallot;
      case SAVED, CONTRADICTED -> false;
    };
  }
}
