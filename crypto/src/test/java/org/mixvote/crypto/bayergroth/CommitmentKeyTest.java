package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class CommitmentKeyTest {
  private static final BigInteger FIELD_PRIME =
      new BigInteger("ffffffff00000001000000000000000000000000ffffffffffffffffffffffff", 16);

  /** A generator with a known logarithm would let a prover cancel a plaintext in its masks. */
  @Test
  void generatorsAreHashesWhateverTheOrderOfRequests() {
    CommitmentKey key = new CommitmentKey(TestCascade.ELECTION_ID);
    List<Point> expected =
        IntStream.range(0, 300).mapToObj(this::liftCandidate).flatMap(Optional::stream).toList();

    for (int count : new int[] {1, 40, 3, expected.size()}) {
      PointArray generators = key.getGenerators(count);
      assertThat(IntStream.range(0, generators.size()).mapToObj(generators::get))
          .isEqualTo(expected.subList(0, count));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 51, 100, 101})
  void tableDoesNotChangeACommitment(int size) {
    CommitmentKey key = new CommitmentKey(TestCascade.ELECTION_ID);
    key.prepareProving(64 * 100);
    ScalarArray values = BulkSecrets.deriveScalars(TestCascade.SEED, "values", size);

    assertThat(key.commit(values, Scalar.ONE))
        .isEqualTo(key.commitWithoutTable(values, Scalar.ONE));
  }

  private Optional<Point> liftCandidate(int index) {
    Hash x =
        ByteWriter.withLabel("mixvote/v1/bg-generator")
            .writeHash(TestCascade.ELECTION_ID)
            .writeUint32(index)
            .toHash();
    return Point.tryDecode(new ByteWriter().writeUint8(2).writeHash(x).toBytes())
        .map(
            point -> {
              byte[] coordinates = new byte[64];
              point.encodeAffine(coordinates, 0, 32);
              BigInteger y = new BigInteger(1, coordinates, 32, 32);
              return y.shiftLeft(1).compareTo(FIELD_PRIME) < 0 ? point : point.negate();
            });
  }
}
