package org.mixvote.crypto.bayergroth;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The random values of one proof that depend on no challenge, and their commitments. They must
 * answer only one set of challenges. The names follow section 7.
 */
final class Masks {
  /** Element {@code index} of {@code commitments} commits to {@code values}. */
  record CommittedRow(
      ScalarArray values, Scalar randomness, LazyCommitments commitments, int index) {
    Point commitment() {
      return commitments.computePoint(index);
    }
  }

  final List<Scalar> rA;
  final LazyCommitments cA;

  /** {@code L_0}. */
  final CommittedRow left;

  /** {@code R_m}. */
  final CommittedRow right;

  /** {@code d}, committed in {@code cV_0}. */
  final CommittedRow d;

  final ScalarArray delta;

  /** {@code -delta_j·d_(j+1)}, committed in {@code cV_1}. */
  final CommittedRow constantTerms;

  final ScalarArray c;
  final ScalarArray rF;
  final LazyCommitments cF;

  private final SecretSeed seed;

  Masks(CascadeParameters parameters, Witness witness, Hash salt) {
    seed = witness.seed().deriveSeed("bg-masks", salt.toBytes());
    ProofDimensions dimensions = parameters.dimensions();
    CommitmentKey key = parameters.commitmentKey();
    key.prepareProving(dimensions.getBallotCount());
    int m = dimensions.getRowCount();
    int n = dimensions.getColumnCount();
    List<Scalar> indexRandomness = deriveVector("rA", m).toList();
    rA = indexRandomness;
    cA =
        new LazyCommitments(
            m, k -> key.commitWithoutTable(witness.getIndexRow(k, n), indexRandomness.get(k)));

    ScalarArray valueMasks = deriveVector("d", n);
    delta = deriveVector("delta", n);
    delta.set(0, valueMasks.get(0));
    delta.set(n - 1, Scalar.ZERO);
    List<ScalarArray> rows =
        List.of(
            deriveVector("L0", n),
            deriveVector("Rm", n),
            valueMasks,
            delta.slice(0, n - 1).multiply(valueMasks.slice(1, n)).multiply(Scalar.of(-1)));
    List<Scalar> randomness = deriveVector("rL0 rRm rV0 rV1", rows.size()).toList();
    LazyCommitments commitments =
        new LazyCommitments(rows.size(), k -> key.commit(rows.get(k), randomness.get(k)));
    left = new CommittedRow(rows.get(0), randomness.get(0), commitments, 0);
    right = new CommittedRow(rows.get(1), randomness.get(1), commitments, 1);
    d = new CommittedRow(rows.get(2), randomness.get(2), commitments, 2);
    constantTerms = new CommittedRow(rows.get(3), randomness.get(3), commitments, 3);

    c = deriveVector("c", dimensions.getBlockSize());
    rF = deriveVector("rF", dimensions.getBlockRowCount());
    List<ScalarArray> baseRows = Vectors.splitRows(c, rF.size());
    List<Scalar> baseRandomness = rF.toList();
    cF = new LazyCommitments(rF.size(), j -> key.commit(baseRows.get(j), baseRandomness.get(j)));
  }

  /** Computes the commitments that are still missing. */
  void commitAll() {
    // The short rows of cA come last, to fill the cores that the long ones leave idle.
    LazyCommitments.computeTogether(List.of(cF, left.commitments(), cA));
  }

  /** Returns the seed of the random values that are drawn once the output is fixed. */
  SecretSeed deriveNonceSeed(StepStatement statement) {
    return seed.deriveSeed("bg-nonces", statement.computeHash().toBytes());
  }

  private ScalarArray deriveVector(String purpose, int size) {
    return BulkSecrets.deriveScalars(seed, purpose, size);
  }
}
