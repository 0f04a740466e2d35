package org.mixvote.crypto.bayergroth;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * Reads a proof's fields, and each record only once. Throws {@link MalformedDataException} for
 * anything but the canonical encoding.
 */
final class ProofReader {
  private final RecordSource records;
  private final Iterator<IndexRange> batches;
  private final Transcript transcript;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  ProofReader(StepStatement statement, RecordSource records) {
    int recordCount = statement.parameters().dimensions().getRecordCount();
    if (records.getRecordSize() != ProofDimensions.RECORD_SIZE
        || records.getRecordCount() != recordCount) {
      throw new MalformedDataException(
          "the proof has %s records of %s bytes, expected %s records of %s bytes"
              .formatted(
                  records.getRecordCount(),
                  records.getRecordSize(),
                  recordCount,
                  ProofDimensions.RECORD_SIZE));
    }
    this.records = records;
    batches = IndexRange.splitIntoBatches(recordCount).iterator();
    transcript = new Transcript(statement);
  }

  Scalar deriveChallenge(String name) {
    return transcript.deriveChallenge(name);
  }

  List<Scalar> getChallenges() {
    return transcript.getChallenges();
  }

  List<Point> readPoints(int count) {
    PointArray points = PointArray.allocate(count);
    points.decode(readAbsorbedBytes(count * Point.BYTE_COUNT), 0, Point.BYTE_COUNT);
    return IntStream.range(0, count).mapToObj(points::get).toList();
  }

  Point readPoint() {
    return Point.decode(readAbsorbedBytes(Point.BYTE_COUNT));
  }

  Ciphertext readPair() {
    return new Ciphertext(readPoint(), readPoint());
  }

  Scalar readScalar() {
    return Scalar.decode(readAbsorbedBytes(Scalar.BYTE_COUNT));
  }

  ScalarArray readVector(int size) {
    ScalarArray vector = ScalarArray.allocate(size);
    vector.decode(readAbsorbedBytes(size * Scalar.BYTE_COUNT), 0, Scalar.BYTE_COUNT);
    return vector;
  }

  /** Reads {@code kF}, which follows the last challenge and may be too long for one array. */
  ScalarArray readLongVector(int size) {
    ScalarArray vector = ScalarArray.allocate(size);
    List<IndexRange> ranges = IndexRange.splitIntoBatches(size);
    Parallelism.runPipeline(
        ranges.size(),
        /* depth= */ 2,
        index -> {
          IndexRange range = ranges.get(index);
          byte[] bytes = readBytes(range.size() * Scalar.BYTE_COUNT);
          return () -> range.slice(vector).decode(bytes, 0, Scalar.BYTE_COUNT);
        });
    return vector;
  }

  /** Checks the rest of the last record. */
  void requireZeroPadding() {
    while (buffer.hasRemaining()) {
      if (buffer.get() != 0) {
        throw new MalformedDataException("a byte after the proof's last field is not zero");
      }
    }
  }

  private byte[] readAbsorbedBytes(int count) {
    byte[] bytes = readBytes(count);
    transcript.absorb(bytes);
    return bytes;
  }

  private byte[] readBytes(int count) {
    byte[] bytes = new byte[count];
    int offset = 0;
    while (offset < count) {
      if (!buffer.hasRemaining()) {
        IndexRange batch = batches.next();
        buffer = ByteBuffer.wrap(records.readRecords(batch.from(), batch.size()));
      }
      int length = Math.min(count - offset, buffer.remaining());
      buffer.get(bytes, offset, length);
      offset += length;
    }
    return bytes;
  }
}
