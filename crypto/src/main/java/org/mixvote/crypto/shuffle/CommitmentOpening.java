package org.mixvote.crypto.shuffle;

import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

/** A permutation commitment {@code u_pi(i) = r_i·G + h_i} with its secrets pi and r. */
final class CommitmentOpening {
  /** The multiples of G for each roll entry: u, B, B' and the re-encryption factor. */
  private static final long GENERATOR_MULTIPLICATIONS_PER_ENTRY = 4;

  private final int[] permutation;
  private final ScalarArray r;
  private final PointArray u;

  private CommitmentOpening(int[] permutation, ScalarArray r, PointArray u) {
    this.permutation = permutation;
    this.r = r;
    this.u = u;
  }

  static CommitmentOpening derive(SecretSeed seed, PointArray h) {
    return commitTo(BulkSecrets.derivePermutation(seed, "permutation", h.size()), seed, h);
  }

  /** Commits to {@code permutation} with randomness from {@code seed}. */
  static CommitmentOpening commitTo(int[] permutation, SecretSeed seed, PointArray h) {
    ScalarArray r = BulkSecrets.deriveScalars(seed, "commitment-randomness", h.size());
    PointArray blindedGenerators = h.copy();
    FixedBaseTable.forGenerator(GENERATOR_MULTIPLICATIONS_PER_ENTRY * h.size())
        .multiplyAndAdd(r, blindedGenerators);
    return new CommitmentOpening(permutation, r, blindedGenerators.scatter(permutation));
  }

  PointArray getCommitment() {
    return u;
  }

  ScalarArray getRandomness() {
    return r;
  }

  KeepList createKeepList(int ballotCount) {
    return KeepList.fromPermutation(permutation, ballotCount);
  }

  /** Returns the opening of the entries that this opening's {@code keepList} selects. */
  CommitmentOpening applyKeepList(KeepList keepList) {
    int[] shrunkPermutation = keepList.shrinkPermutation(permutation);
    return new CommitmentOpening(
        shrunkPermutation, r.slice(0, shrunkPermutation.length), keepList.shrinkCommitment(u));
  }

  /** Returns {@code f_i = e_pi(i)}. */
  ScalarArray permuteExponents(ScalarArray e) {
    return e.gather(permutation);
  }

  /** Returns {@code points_pi(i) + addends_i}. */
  PointArray permuteAndAdd(PointArray points, PointArray addends) {
    PointArray result = points.gather(permutation);
    result.addInPlace(addends.slice(0, result.size()));
    return result;
  }
}
