package org.mixvote.crypto.records;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.mixvote.common.Hash;
import org.mixvote.math.Parallelism;

/**
 * A list of fixed-size records, as the board stores bulk data. Implementations are thread-safe. A
 * read may block until its records have arrived, and consumers read in ascending order, so that
 * their work overlaps with the transfer.
 */
public interface RecordSource {
  /** Produces the records of a range that is known to be in bounds. */
  @FunctionalInterface
  interface RangeReader {
    byte[] readRange(IndexRange range);
  }

  int getRecordSize();

  int getRecordCount();

  /**
   * Returns {@code count} consecutive records in a new array.
   *
   * @throws java.io.UncheckedIOException if they are unavailable, which says nothing about their
   *     validity
   */
  byte[] readRecords(int firstIndex, int count);

  /**
   * Returns a future that completes once {@code range} has arrived or failed, if it is sent
   * unrequested. Otherwise it is complete, although a read may still block.
   */
  default CompletableFuture<?> watchRecords(IndexRange range) {
    return CompletableFuture.allOf();
  }

  /**
   * Returns a collision-resistant hash of all records. A source that checks its reads against a
   * known hash returns that one without reading, so results are comparable within one kind only.
   */
  default Hash computeContentHash() {
    return RecordCodec.hashRecords(this);
  }

  /**
   * Passes {@code count} records to {@code decoder} in batches, with ranges relative to {@code
   * firstIndex}. The calling thread reads them in order, while earlier ones are decoded
   * concurrently.
   */
  default void decodeBatches(int firstIndex, int count, BiConsumer<IndexRange, byte[]> decoder) {
    // A decoder that runs alone leaves the workers idle at the end of each batch.
    consumeBatches(firstIndex, count, Math.max(2, Parallelism.getThreadCount() / 2), decoder);
  }

  /**
   * Like {@link #decodeBatches}, with at most {@code depth} concurrent calls of {@code consumer}.
   */
  default void consumeBatches(
      int firstIndex, int count, int depth, BiConsumer<IndexRange, byte[]> consumer) {
    List<IndexRange> batches = IndexRange.splitIntoBatches(count);
    Parallelism.runPipeline(
        batches.size(),
        depth,
        index -> {
          IndexRange batch = batches.get(index);
          byte[] records = readRecords(firstIndex + batch.from(), batch.size());
          return () -> consumer.accept(batch, records);
        });
  }

  /** Returns a source that calls {@code reader} for every read. */
  static RecordSource of(int recordSize, int recordCount, RangeReader reader) {
    return new RecordSource() {
      @Override
      public int getRecordSize() {
        return recordSize;
      }

      @Override
      public int getRecordCount() {
        return recordCount;
      }

      @Override
      public byte[] readRecords(int firstIndex, int count) {
        Objects.checkFromIndexSize(firstIndex, count, recordCount);
        return reader.readRange(new IndexRange(firstIndex, firstIndex + count));
      }
    };
  }

  /** Returns a view of {@code parts} in order. There must be one, and all have one record size. */
  static RecordSource concatenate(List<RecordSource> parts) {
    int recordSize = parts.getFirst().getRecordSize();
    return of(
        recordSize,
        parts.stream().mapToInt(RecordSource::getRecordCount).sum(),
        range -> {
          ByteBuffer records = ByteBuffer.allocate(Math.multiplyExact(range.size(), recordSize));
          int partStart = 0;
          for (RecordSource part : parts) {
            int from = Math.max(range.from() - partStart, 0);
            int to = Math.min(range.to() - partStart, part.getRecordCount());
            if (from < to) {
              records.put(part.readRecords(from, to - from));
            }
            partStart += part.getRecordCount();
          }
          return records.array();
        });
  }

  /** Returns a view of {@code records}, which must hold a whole number of them. */
  static RecordSource wrap(int recordSize, byte[] records) {
    if (records.length % recordSize != 0) {
      throw new IllegalArgumentException(
          records.length + " bytes are not a multiple of recordSize " + recordSize);
    }
    return of(
        recordSize,
        records.length / recordSize,
        range -> Arrays.copyOfRange(records, range.from() * recordSize, range.to() * recordSize));
  }
}
