package org.mixvote.crypto.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

class DistinctPointsTest {
  /** More than one batch of records, with the identity among three repeated points. */
  private static final PointArray POINTS =
      PointArray.of(List.of(Point.GENERATOR, Point.IDENTITY, Point.GENERATOR.add(Point.GENERATOR)))
          .gather(new Random(1).ints(40_000, 0, 3).toArray());

  private final byte[] records = RecordCodec.compressPoints(POINTS);

  @Test
  void decodesRepeatedPointsFromUnequalParts() {
    int splitOffset = 33_001 * Point.BYTE_COUNT;
    RecordSource source =
        RecordSource.concatenate(
            List.of(
                RecordSource.wrap(Point.BYTE_COUNT, Arrays.copyOf(records, splitOffset)),
                RecordSource.wrap(
                    Point.BYTE_COUNT, Arrays.copyOfRange(records, splitOffset, records.length))));

    assertThat(RecordCodec.compressPoints(DistinctPoints.decodePoints(source))).isEqualTo(records);
  }

  @Test
  void malformedPointHasTheErrorOfThePlainDecoder() {
    records[39_000 * Point.BYTE_COUNT] = 4;
    RecordSource source = RecordSource.wrap(Point.BYTE_COUNT, records);

    assertThatThrownBy(() -> DistinctPoints.decodePoints(source))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("39000")
        .hasMessage(catchThrowable(() -> RecordCodec.decodePoints(source)).getMessage());
  }
}
