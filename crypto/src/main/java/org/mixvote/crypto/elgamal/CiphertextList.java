package org.mixvote.crypto.elgamal;

import java.util.List;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/** ElGamal ciphertexts in two packed arrays, which their holders share and must not modify. */
public record CiphertextList(PointArray first, PointArray second) implements ListHandle {
  public CiphertextList {
    if (first.size() != second.size()) {
      throw new IllegalArgumentException(
          "first has " + first.size() + " points, second has " + second.size());
    }
  }

  /** Returns {@code size} pairs of identities. Decoding errors name the index of the record. */
  public static CiphertextList allocate(int size) {
    return splitPoints(PointArray.allocate(RecordLayout.CIPHERTEXT_LIST.getRecordCount(size)));
  }

  /** Returns {@code (s_i·G, s_i·publicKey)}, the encryptions of the identity with randomness s. */
  public static CiphertextList encryptIdentities(Point publicKey, ScalarArray randomness) {
    return new CiphertextList(
        FixedBaseTable.forGenerator(randomness.size()).multiply(randomness),
        FixedBaseTable.create(publicKey, randomness.size()).multiply(randomness));
  }

  /** Decodes {@link RecordLayout#CIPHERTEXT_LIST} records. */
  public static CiphertextList decode(RecordSource source) {
    RecordLayout.CIPHERTEXT_LIST.requireLayout(source, source.getRecordCount() / 2);
    return splitPoints(RecordCodec.decodePoints(source));
  }

  @Override
  public int size() {
    return first.size();
  }

  @Override
  public CiphertextList slice(IndexRange range) {
    return new CiphertextList(range.slice(first), range.slice(second));
  }

  @Override
  public PointArray readPoints(Component component, IndexRange range) {
    return range.slice(component == Component.FIRST ? first : second);
  }

  @Override
  public CiphertextList readAll() {
    return this;
  }

  /** Returns the sum of {@code scalars[i]} times ciphertext i, in time that depends on them. */
  public Ciphertext sumProducts(ScalarArray scalars) {
    List<Point> sums = MultiScalarMultiplication.computeAll(List.of(first, second), scalars);
    return new Ciphertext(sums.get(0), sums.get(1));
  }

  private static CiphertextList splitPoints(PointArray points) {
    int size = points.size() / 2;
    return new CiphertextList(points.slice(0, size), points.slice(size, 2 * size));
  }
}
