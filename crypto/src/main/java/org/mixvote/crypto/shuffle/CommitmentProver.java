package org.mixvote.crypto.shuffle;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * Proves that a commitment hides a permutation (PoSC).
 *
 * <p>Instead of {@code b_i} and {@code beta_i} it draws {@code d_i = b_i + f_i·d_(i-1)} and {@code
 * t_i = beta_i + eps_i·d_(i-1)}. The map is a bijection, so the distribution is unchanged, but no
 * recurrence remains and the multiples of G do not wait for the hash of the statement.
 */
final class CommitmentProver {
  private CommitmentProver() {}

  /**
   * Creates the proof. {@code secrets} must determine the session and the opening, and so the
   * challenge: then its nonces answer one challenge only.
   */
  static ProvenCommitment proveCommitment(
      ShuffleSession session, CommitmentOpening opening, SecretSeed secrets, Hash authorContext) {
    PointArray h = session.getGenerators();
    PointArray u = opening.getCommitment();
    ScalarArray r = opening.getRandomness();
    int size = u.size();
    OracleInput statement =
        session.startCommitmentStatement().append(writer -> writer.writePoints(u));

    Scalar alpha = secrets.deriveScalar("posc-alpha");
    Scalar gamma = secrets.deriveScalar("posc-gamma");
    Scalar delta = secrets.deriveScalar("posc-delta");
    ScalarArray epsilon = BulkSecrets.deriveScalars(secrets, "posc-epsilon", size);
    ScalarArray d = BulkSecrets.deriveScalars(secrets, "posc-chain-randomness", size);
    ScalarArray t = BulkSecrets.deriveScalars(secrets, "posc-chain-nonces", size);
    Point aPrime =
        Point.multiplyGenerator(alpha).add(MultiScalarMultiplication.compute(h, epsilon));
    Point cPrime = Point.multiplyGenerator(gamma);
    Point dPrime = Point.multiplyGenerator(delta);
    PointArray b = FixedBaseTable.forGenerator(size).multiply(d);
    PointArray bPrime = FixedBaseTable.forGenerator(size).multiply(t);

    // B_i = d_i·G + (f_0···f_i)·h_0 and B'_i = t_i·G + eps_i·(f_0···f_(i-1))·h_0
    Hash seed = statement.computeOutput();
    ScalarArray f = opening.permuteExponents(session.deriveExponents(seed, size));
    ScalarArray products = f.computePrefixProducts();
    FixedBaseTable chainBase = FixedBaseTable.create(h.get(0), 2L * size);
    chainBase.multiplyAndAdd(products, b);
    OracleInput challenge =
        session.startChallenge(seed).append(CommitmentProofLists.createTreeHead(b));
    chainBase.multiplyAndAdd(epsilon.multiply(shiftRight(products, Scalar.ONE)), bPrime);

    challenge =
        challenge.append(CommitmentProofLists.createTreeTail(aPrime, bPrime, cPrime, dPrime));
    Scalar randomnessSum = r.sum();
    Scalar weightedRandomness = r.innerProduct(f);
    Scalar v = challenge.computeChallenge();
    ScalarArray kE = epsilon.addScaled(v, f);
    // k_B,i = beta_i + v·b_i = t_i + v·d_i - k_E,i·d_(i-1)
    ScalarArray kB = t.addScaled(v, d).subtract(kE.multiply(shiftRight(d, Scalar.ZERO)));
    Scalar kA = alpha.add(v.multiply(weightedRandomness));
    Scalar kC = gamma.add(v.multiply(randomnessSum));
    Scalar kD = delta.add(v.multiply(d.get(size - 1)));
    SchnorrProof authorship =
        SchnorrProof.prove(
            CommitmentProof.computeAuthorshipContext(authorContext, seed), randomnessSum);
    return new ProvenCommitment(
        RecordCodec.encodePoints(u),
        new CommitmentProofLists(b, bPrime, kB, kE).toRecords(),
        new CommitmentProof(aPrime, cPrime, dPrime, kA, kC, kD, authorship));
  }

  /** Returns the list whose element i is {@code values_(i-1)}, with {@code values_(-1) = first}. */
  private static ScalarArray shiftRight(ScalarArray values, Scalar first) {
    return ScalarArray.concatenate(
        List.of(ScalarArray.filled(1, first), values.slice(0, values.size() - 1)));
  }
}
