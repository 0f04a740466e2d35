package org.mixvote.crypto.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.BiConsumer;
import org.mixvote.math.Parallelism;

/**
 * Decodes records in the order of their arrival, so that a late chunk delays no other. Only the
 * calling thread reads, because a read may block for as long as another party likes.
 */
public final class ArrivalReader {
  /** One chunk of points. */
  private static final int BATCH_SIZE = 1 << 14;

  /** Between rounds, workers may start long background tasks, so a backlog takes few rounds. */
  private static final int ROUND_BATCHES_PER_THREAD = 8;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record Batch(IndexRange range, byte[] records) {}

  private final RecordSource source;

  /** Sources that send nothing unrequested are fastest in ascending order. */
  private final BlockingQueue<IndexRange> arrivedRanges =
      new PriorityBlockingQueue<>(1, Comparator.comparingInt(IndexRange::from));

  private int unreadBatchCount;
  private List<Batch> nextRound = List.of();

  private ArrivalReader(RecordSource source) {
    this.source = source;
    for (IndexRange range : IndexRange.split(source.getRecordCount(), BATCH_SIZE)) {
      unreadBatchCount++;
      var _ = source.watchRecords(range).whenComplete((_, _) -> arrivedRanges.add(range));
    }
  }

  /**
   * Passes each record to {@code decoder} once, in batches and from several threads.
   *
   * @throws CancellationException if the calling thread is interrupted while it waits
   */
  public static void decodeRecords(RecordSource source, BiConsumer<IndexRange, byte[]> decoder) {
    ArrivalReader reader = new ArrivalReader(source);
    do {
      List<Batch> round = reader.nextRound;
      Parallelism.runConcurrently(
          () ->
              Parallelism.forEachIndex(
                  round.size(),
                  index -> decoder.accept(round.get(index).range(), round.get(index).records())),
          reader::readNextRound);
    } while (!reader.nextRound.isEmpty());
  }

  private void readNextRound() {
    List<IndexRange> ranges = new ArrayList<>();
    if (unreadBatchCount > 0) {
      try {
        ranges.add(arrivedRanges.take());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for records");
      }
      arrivedRanges.drainTo(ranges, ROUND_BATCHES_PER_THREAD * Parallelism.getThreadCount() - 1);
    }
    unreadBatchCount -= ranges.size();
    nextRound =
        ranges.stream()
            .map(range -> new Batch(range, source.readRecords(range.from(), range.size())))
            .toList();
  }
}
