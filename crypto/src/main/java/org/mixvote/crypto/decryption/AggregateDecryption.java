package org.mixvote.crypto.decryption;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.DistinctPoints;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.schnorr.ChaumPedersenProof;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

/**
 * Proves claimed plaintexts {@code M_i} with one threshold decryption: for random weights {@code
 * t_i}, the secret key times {@code sum t_i·first_i} must equal {@code sum t_i·(second_i - M_i)}.
 *
 * <p>An aggregate share is a linear function of its author's decryption share, so it reveals
 * nothing more, whatever the claim is. Thread-safe.
 */
public final class AggregateDecryption {
  private final ListHandle ciphertexts;
  private final WeightedSum weights;
  private final Hash seed;
  private final Point base;

  /**
   * Derives the weights from {@code claimHash}, which must bind the ciphertexts and the plaintexts.
   */
  public AggregateDecryption(ListHandle list, IndexRange shard, Hash claimHash) {
    this(list.slice(shard), claimHash, IndexRange.MAXIMUM_SEGMENT_SIZE);
  }

  AggregateDecryption(ListHandle ciphertexts, Hash claimHash, int segmentSize) {
    this.ciphertexts = ciphertexts;
    this.seed = ByteWriter.withLabel("mixvote/v1/aggregate-weights").writeHash(claimHash).toHash();
    this.weights = new WeightedSum(seed, ciphertexts.size(), segmentSize);
    this.base =
        weights.sumPoints(segment -> ciphertexts.readPoints(ListHandle.Component.FIRST, segment));
  }

  /** Returns a proven share. {@code authorContext} must hash the election and the trustee. */
  public AggregateShare createShare(Hash authorContext, Scalar keyShare) {
    return new AggregateShare(
        base.multiply(keyShare),
        ChaumPedersenProof.prove(computeContext(authorContext), keyShare, base));
  }

  /** Requires that {@code share} was computed with the logarithm of {@code verificationKey}. */
  public void verifyShare(Hash authorContext, Point verificationKey, AggregateShare share) {
    share
        .proof()
        .verify(
            "aggregate.proof", computeContext(authorContext), verificationKey, base, share.point());
  }

  /**
   * Returns {@code sum t_i·(second_i - M_i)}, which needs no share. {@code plaintextListener} gets
   * each decoded segment in order.
   *
   * @throws org.mixvote.common.MalformedDataException if {@code plaintexts} is malformed
   */
  public Point sumMasks(RecordSource plaintexts, Consumer<PointArray> plaintextListener) {
    RecordLayout.PLAINTEXTS.requireLayout(plaintexts, ciphertexts.size());
    return weights.sumPoints(
        segment -> {
          PointArray points = DistinctPoints.decodePoints(plaintexts, segment);
          plaintextListener.accept(points);
          return ciphertexts.readPoints(ListHandle.Component.SECOND, segment).subtract(points);
        });
  }

  /**
   * Requires that the ciphertexts decrypt to the plaintexts that gave {@code maskSum}.
   *
   * @param committees for each summand of the key, its threshold of verified shares by member index
   */
  public static void verifyMaskSum(
      Point maskSum, List<SortedMap<Integer, AggregateShare>> committees) {
    List<SortedMap<Integer, PointArray>> points =
        committees.stream().map(AggregateDecryption::getPoints).toList();
    if (!LagrangeCombination.combineShares(PointArray.of(List.of(maskSum)), points).isIdentity(0)) {
      throw new VerificationException(
          "plaintexts.aggregate",
          "the weighted sum of the ciphertexts does not decrypt to that of the plaintexts");
    }
  }

  private static SortedMap<Integer, PointArray> getPoints(
      SortedMap<Integer, AggregateShare> shares) {
    SortedMap<Integer, PointArray> points = new TreeMap<>();
    shares.forEach((index, share) -> points.put(index, PointArray.of(List.of(share.point()))));
    return points;
  }

  private Hash computeContext(Hash authorContext) {
    return ByteWriter.withLabel("mixvote/v1/aggregate-share")
        .writeHash(authorContext)
        .writeHash(seed)
        .toHash();
  }
}
