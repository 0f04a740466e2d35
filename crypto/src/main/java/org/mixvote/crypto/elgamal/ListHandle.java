package org.mixvote.crypto.elgamal;

import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/**
 * A list of ciphertexts that is read in segments, so that it may stay on disk or still be arriving.
 * {@link CiphertextList} is the implementation in memory. Implementations are thread-safe, and
 * readers must not modify the results.
 *
 * <p>A read may block. It throws {@link org.mixvote.common.MalformedDataException} if the list is
 * malformed, and {@link java.io.UncheckedIOException} if it is unavailable.
 */
public interface ListHandle {
  /** The two points of a ciphertext, in the order of a list's records. */
  enum Component {
    FIRST,
    SECOND
  }

  /** Receives one point of each ciphertext in {@code range}. */
  @FunctionalInterface
  interface BatchConsumer {
    void acceptBatch(Component component, IndexRange range, PointArray points);
  }

  /** Returns a handle that decodes {@link RecordLayout#CIPHERTEXT_LIST} records at every read. */
  static ListHandle decodeOnDemand(RecordSource records) {
    return new EncodedList(records);
  }

  /** Returns the number of ciphertexts. */
  int size();

  /** Returns one point of each ciphertext in {@code range}. */
  PointArray readPoints(Component component, IndexRange range);

  /** Passes every point to {@code consumer} once, in any order and from several threads. */
  default void forEachBatch(BatchConsumer consumer) {
    int segmentSize = 1 << 20;
    for (Component component : Component.values()) {
      for (IndexRange range : IndexRange.split(size(), segmentSize)) {
        consumer.acceptBatch(component, range, readPoints(component, range));
      }
    }
  }

  default CiphertextList readRange(IndexRange range) {
    return new CiphertextList(
        readPoints(Component.FIRST, range), readPoints(Component.SECOND, range));
  }

  /** Returns a view of the ciphertexts in {@code range}. */
  default ListHandle slice(IndexRange range) {
    return new ListSlice(this, range);
  }

  /** Returns the whole list in memory: 128 bytes for each ciphertext. */
  default CiphertextList readAll() {
    return readRange(new IndexRange(0, size()));
  }

  /** Reads every segment, so that it throws if the list is malformed. */
  default void requireWellFormed() {
    for (Component component : Component.values()) {
      IndexRange.splitIntoBatches(size()).forEach(range -> readPoints(component, range));
    }
  }

  /** Returns a view that encodes {@link RecordLayout#CIPHERTEXT_LIST} records on demand. */
  default RecordSource toRecords() {
    return RecordSource.of(
        Point.BYTE_COUNT, RecordLayout.CIPHERTEXT_LIST.getRecordCount(size()), this::encodeRange);
  }

  private byte[] encodeRange(IndexRange range) {
    byte[] records = new byte[Math.multiplyExact(range.size(), Point.BYTE_COUNT)];
    int size = size();
    IndexRange head = new IndexRange(Math.min(range.from(), size), Math.min(range.to(), size));
    IndexRange tail =
        new IndexRange(Math.max(range.from() - size, 0), Math.max(range.to() - size, 0));
    readPoints(Component.FIRST, head).encode(records, 0, Point.BYTE_COUNT);
    readPoints(Component.SECOND, tail)
        .encode(records, head.size() * Point.BYTE_COUNT, Point.BYTE_COUNT);
    return records;
  }
}
