package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Writes a proof's fields. Every byte enters the transcript, so no message can be omitted. */
final class ProofWriter {
  private final ProofDimensions dimensions;
  private final Transcript transcript;

  /** The fields by their position, which may exceed the size of one array. */
  private final NavigableMap<Long, RecordSource> parts = new TreeMap<>();

  private long byteCount;

  ProofWriter(StepStatement statement) {
    dimensions = statement.parameters().dimensions();
    transcript = new Transcript(statement);
  }

  Scalar deriveChallenge(String name) {
    return transcript.deriveChallenge(name);
  }

  void writePoints(List<Point> points) {
    writeBytes(RecordCodec.compressPoints(PointArray.of(points)));
  }

  void writePair(Ciphertext pair) {
    writePoints(List.of(pair.first(), pair.second()));
  }

  void writeScalars(Scalar... scalars) {
    writeVector(ScalarArray.of(List.of(scalars)));
  }

  void writeVector(ScalarArray vector) {
    writeBytes(RecordCodec.encodeScalars(vector).readRecords(0, vector.size()));
  }

  /** Writes {@code kF}, which follows the last challenge, and is encoded only when it is read. */
  void writeLongVector(ScalarArray vector) {
    appendPart(RecordCodec.encodeScalars(vector));
  }

  RecordSource toRecords() {
    if (byteCount != dimensions.getFieldByteCount()) {
      throw new IllegalStateException(
          "the fields have %s bytes, expected %s"
              .formatted(byteCount, dimensions.getFieldByteCount()));
    }
    NavigableMap<Long, RecordSource> finalParts = new TreeMap<>(parts);
    return RecordSource.of(
        ProofDimensions.RECORD_SIZE,
        dimensions.getRecordCount(),
        range -> copyRecords(finalParts, range));
  }

  private void writeBytes(byte[] bytes) {
    transcript.absorb(bytes);
    appendPart(RecordSource.wrap(1, bytes));
  }

  private void appendPart(RecordSource part) {
    parts.put(byteCount, part);
    byteCount += (long) part.getRecordCount() * part.getRecordSize();
  }

  private static byte[] copyRecords(NavigableMap<Long, RecordSource> parts, IndexRange range) {
    byte[] records = new byte[Math.multiplyExact(range.size(), ProofDimensions.RECORD_SIZE)];
    long start = (long) range.from() * ProofDimensions.RECORD_SIZE;
    parts
        .headMap(start + records.length)
        .forEach((position, part) -> copyOverlap(part, start - position, records));
    return records;
  }

  /** Copies the bytes that {@code part} has for {@code target}, which starts at {@code offset}. */
  private static void copyOverlap(RecordSource part, long offset, byte[] target) {
    int size = part.getRecordSize();
    long from = Math.max(0, offset);
    long to = Math.min((long) part.getRecordCount() * size, offset + target.length);
    if (from < to) {
      int firstRecord = (int) (from / size);
      byte[] bytes = part.readRecords(firstRecord, (int) Math.ceilDiv(to, size) - firstRecord);
      System.arraycopy(
          bytes, (int) (from % size), target, (int) (from - offset), (int) (to - from));
    }
  }
}
