package org.mixvote.crypto.elgamal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class SegmentedListTest {
  private static final int SIZE = 11;
  private static final CiphertextList LIST =
      CiphertextList.encryptIdentities(
          Point.multiplyGenerator(Scalar.of(7)), ScalarArray.ofPowers(Scalar.of(3), SIZE));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 10, 11})
  void everyRangeHasThePointsOfTheRecords(int maximumSegmentSize) {
    ListHandle segmented = SegmentedList.decode(LIST.toRecords(), maximumSegmentSize);

    assertThat(segmented.size()).isEqualTo(SIZE);
    for (ListHandle.Component component : ListHandle.Component.values()) {
      for (int from = 0; from <= SIZE; from++) {
        for (int to = from; to <= SIZE; to++) {
          IndexRange range = new IndexRange(from, to);
          assertThat(RecordCodec.compressPoints(segmented.readPoints(component, range)))
              .isEqualTo(RecordCodec.compressPoints(LIST.readPoints(component, range)));
        }
      }
    }
  }

  @Test
  void decodingRefusesAMalformedLastRecordAndAnOddRecordCount() {
    byte[] records = LIST.toRecords().readRecords(0, 2 * SIZE);
    byte[] truncated = Arrays.copyOf(records, records.length - Point.BYTE_COUNT);
    Arrays.fill(records, truncated.length, records.length, (byte) 0xff);

    for (byte[] malformed : new byte[][] {records, truncated}) {
      assertThatThrownBy(
              () -> SegmentedList.decode(RecordSource.wrap(Point.BYTE_COUNT, malformed), 4))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
