package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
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
  private static final int PAGE_SIZE = 1 << 20;

  private final ProofDimensions dimensions;
  private final Transcript transcript;

  /** A proof may exceed the size of one array. */
  private final List<byte[]> pages = new ArrayList<>();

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

  /** Writes {@code kF}, which follows the last challenge and may be too long for one array. */
  void writeLongVector(ScalarArray vector) {
    RecordSource records = RecordCodec.encodeScalars(vector);
    for (IndexRange batch : IndexRange.splitIntoBatches(vector.size())) {
      appendToPages(records.readRecords(batch.from(), batch.size()));
    }
  }

  RecordSource toRecords() {
    if (byteCount != dimensions.getFieldByteCount()) {
      throw new IllegalStateException(
          "the fields have %s bytes, expected %s"
              .formatted(byteCount, dimensions.getFieldByteCount()));
    }
    List<byte[]> finalPages = List.copyOf(pages);
    return RecordSource.of(
        ProofDimensions.RECORD_SIZE,
        dimensions.getRecordCount(),
        range -> copyRecords(finalPages, range));
  }

  private void writeBytes(byte[] bytes) {
    transcript.absorb(bytes);
    appendToPages(bytes);
  }

  private void appendToPages(byte[] bytes) {
    int offset = 0;
    while (offset < bytes.length) {
      int pageOffset = (int) (byteCount % PAGE_SIZE);
      if (pageOffset == 0) {
        long paddedSize = (long) dimensions.getRecordCount() * ProofDimensions.RECORD_SIZE;
        pages.add(new byte[(int) Math.min(PAGE_SIZE, paddedSize - byteCount)]);
      }
      int length = Math.min(bytes.length - offset, PAGE_SIZE - pageOffset);
      System.arraycopy(bytes, offset, pages.getLast(), pageOffset, length);
      offset += length;
      byteCount += length;
    }
  }

  private static byte[] copyRecords(List<byte[]> pages, IndexRange range) {
    byte[] records = new byte[Math.multiplyExact(range.size(), ProofDimensions.RECORD_SIZE)];
    int offset = 0;
    while (offset < records.length) {
      long position = (long) range.from() * ProofDimensions.RECORD_SIZE + offset;
      int pageOffset = (int) (position % PAGE_SIZE);
      int length = Math.min(records.length - offset, PAGE_SIZE - pageOffset);
      System.arraycopy(
          pages.get((int) (position / PAGE_SIZE)), pageOffset, records, offset, length);
      offset += length;
    }
    return records;
  }
}
