package org.mixvote.crypto.records;

import java.security.MessageDigest;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Converts between packed arrays and records of one compressed point or one scalar each. */
public final class RecordCodec {
  private RecordCodec() {}

  /** Returns a view that encodes {@code points} on demand. */
  public static RecordSource encodePoints(PointArray points) {
    return RecordSource.of(
        Point.BYTE_COUNT, points.size(), range -> compressPoints(range.slice(points)));
  }

  /** Encodes {@code points} now, so that the result does not keep them in memory. */
  public static RecordSource storePoints(PointArray points) {
    return RecordSource.wrap(Point.BYTE_COUNT, compressPoints(points));
  }

  /** Returns a view that encodes {@code scalars} on demand. */
  public static RecordSource encodeScalars(ScalarArray scalars) {
    return RecordSource.of(
        Scalar.BYTE_COUNT,
        scalars.size(),
        range -> {
          byte[] records = new byte[range.size() * Scalar.BYTE_COUNT];
          range.slice(scalars).encode(records, 0, Scalar.BYTE_COUNT);
          return records;
        });
  }

  public static byte[] compressPoints(PointArray points) {
    byte[] records = new byte[Math.multiplyExact(points.size(), Point.BYTE_COUNT)];
    points.encode(records, 0, Point.BYTE_COUNT);
    return records;
  }

  /** Returns SHA-256 of the concatenated records. */
  public static Hash hashRecords(RecordSource source) {
    MessageDigest digest = Hash.createDigest();
    source.consumeBatches(
        0, source.getRecordCount(), /* depth= */ 1, (_, records) -> digest.update(records));
    return Hash.fromBytes(digest.digest());
  }

  public static PointArray decodePoints(RecordSource source) {
    PointArray points = PointArray.allocate(source.getRecordCount());
    decodePoints(source, 0, points);
    return points;
  }

  /** Fills {@code target} from the records that start at {@code firstIndex}. */
  public static void decodePoints(RecordSource source, int firstIndex, PointArray target) {
    source.decodeBatches(
        firstIndex,
        target.size(),
        (batch, records) -> batch.slice(target).decode(records, 0, Point.BYTE_COUNT));
  }

  /**
   * Fills {@code target} from the records that start at {@code firstIndex}, which an error names.
   */
  public static void decodeSegment(RecordSource source, int firstIndex, PointArray target) {
    locateErrors(firstIndex, () -> decodePoints(source, firstIndex, target));
  }

  /** Runs {@code decoder}, whose errors count from the record {@code firstIndex}. */
  public static void locateErrors(int firstIndex, Runnable decoder) {
    try {
      decoder.run();
    } catch (MalformedDataException exception) {
      throw new MalformedDataException(
          "in the segment from record " + firstIndex + ": " + exception.getMessage(), exception);
    }
  }

  public static ScalarArray decodeScalars(RecordSource source) {
    ScalarArray scalars = ScalarArray.allocate(source.getRecordCount());
    source.decodeBatches(
        0,
        scalars.size(),
        (batch, records) -> batch.slice(scalars).decode(records, 0, Scalar.BYTE_COUNT));
    return scalars;
  }
}
