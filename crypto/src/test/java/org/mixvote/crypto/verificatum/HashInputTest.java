package org.mixvote.crypto.verificatum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.crypto.records.RecordCodec.compressPoints;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Compares the streaming and parallel routines with their definitions, beyond one block. */
class HashInputTest {
  private static final Hash SEED = Hash.compute(new byte[] {1});
  private static final BigInteger FIELD_PRIME =
      new BigInteger("ffffffff00000001000000000000000000000000ffffffffffffffffffffffff", 16);

  @ParameterizedTest
  @ValueSource(ints = {100, 152, 256})
  void drawsScalarsFromAnyIndexOfTheStream(int bitCount) {
    ScalarArray scalars = new PseudoRandomGenerator(SEED).drawScalars(7, 5000, bitCount);

    for (int index = 0; index < scalars.size(); index++) {
      assertThat(scalars.get(index))
          .isEqualTo(Scalar.fromBigInteger(computeDraw(SEED, 7 + index, bitCount)));
    }
  }

  @Test
  void derivesGeneratorsInStreamOrderWithTheSmallerRoot() {
    PointArray generators = IndependentGenerators.deriveGenerators(SEED, 2500);

    Hash streamSeed = IndependentGenerators.deriveSeed(SEED);
    List<Point> expected =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> computeDraw(streamSeed, index, 356).mod(FIELD_PRIME))
            .flatMap(x -> Point.tryDecode(x.setBit(257).toByteArray()).stream())
            .map(
                point ->
                    Collections.min(
                        List.of(point, point.negate()),
                        Comparator.comparing(HashInputTest::formatTree)))
            .limit(generators.size())
            .toList();
    assertThat(compressPoints(generators)).isEqualTo(compressPoints(PointArray.of(expected)));
  }

  @Test
  void writesIdentityAsMinusOneWithoutAffectingTheNextBlock() {
    List<Point> points =
        IntStream.range(0, 600)
            .mapToObj(index -> index % 7 == 0 ? Point.IDENTITY : Point.GENERATOR)
            .toList();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new ByteTreeWriter(output).writePoints(PointArray.of(points));

    String expectedElements =
        points.stream().map(HashInputTest::formatTree).collect(Collectors.joining());
    assertThat(HexFormat.of().formatHex(output.toByteArray()))
        .isEqualTo("0000000258" + expectedElements);
  }

  private static String formatTree(Point point) {
    if (point.isIdentity()) {
      return "0000000002" + ("0100000021" + "ff".repeat(33)).repeat(2);
    }
    byte[] coordinates = new byte[64];
    point.encodeAffine(coordinates, 0, 32);
    String hex = HexFormat.of().formatHex(coordinates);
    return "0000000002010000002100" + hex.substring(0, 64) + "010000002100" + hex.substring(64);
  }

  private static BigInteger computeDraw(Hash seed, int drawIndex, int bitCount) {
    int byteCount = Math.ceilDiv(bitCount, 8);
    int offset = drawIndex * byteCount;
    ByteWriter blocks = new ByteWriter();
    for (int counter = offset / 32; counter <= offset / 32 + 2; counter++) {
      blocks.writeHash(new ByteWriter().writeHash(seed).writeUint32(counter).toHash());
    }
    return new BigInteger(1, blocks.toBytes(), offset % 32, byteCount)
        .mod(BigInteger.TWO.pow(bitCount));
  }
}
