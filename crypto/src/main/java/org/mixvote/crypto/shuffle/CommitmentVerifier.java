package org.mixvote.crypto.shuffle;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Verifies that a commitment hides a permutation (PoSC), and who made it. */
public final class CommitmentVerifier {
  /** The values that a verifier derives from the statement and the proof's commitment. */
  record DerivedValues(Hash seed, Scalar v, ScalarArray e, Point c, Point d) {}

  private final ShuffleSession session;
  private final PointArray h;
  private final PointArray u;
  private final Hash seed;
  private final OracleInput challenge;
  private final CommitmentProof proof;
  private final CommitmentProofLists lists;
  private final OracleInput weightPrefix;

  /** Decodes {@code published} and starts to hash it. */
  CommitmentVerifier(ShuffleSession session, ProvenCommitment published) {
    int size = session.getCapacity();
    RecordLayout.PERMUTATION_COMMITMENT.requireLayout(published.commitment(), size);
    this.session = session;
    this.h = session.getGenerators();
    this.u = PointArray.allocate(size);
    OracleInput statement =
        session.startCommitmentStatement().decodeAndAppend(published.commitment(), 0, u);
    this.proof = published.proof();
    this.lists = CommitmentProofLists.decode(published.proofRecords(), size);
    this.weightPrefix = startWeightSeed(session, lists);
    this.seed = statement.computeOutput();
    this.challenge = session.startChallenge(seed).append(lists.createCommitmentTree(proof));
  }

  /**
   * Returns the commitment {@code u} if its proofs hold for the author {@code authorContext}.
   *
   * @throws org.mixvote.common.MalformedDataException if a record is not canonical
   * @throws org.mixvote.common.VerificationException naming the first equation that fails
   */
  public static PointArray verifyCommitment(
      ShuffleSession session, ProvenCommitment published, Hash authorContext) {
    CommitmentVerifier verifier = new CommitmentVerifier(session, published);
    verifier.verifyAuthorship(verifier.verifyEquations(), authorContext);
    return verifier.u;
  }

  PointArray getCommitment() {
    return u;
  }

  ScalarArray getReply() {
    return lists.kE();
  }

  /**
   * Hashes {@code k_B} and {@code k_E}, and through {@code v} the statement and the other lists.
   */
  Hash hashLists() {
    Scalar v = challenge.computeChallenge();
    return weightPrefix.append(writer -> writer.writeScalar(v)).computeOutput();
  }

  DerivedValues deriveValues() {
    Point c = u.sum().subtract(h.sum());
    ScalarArray e = session.deriveExponents(seed, u.size());
    Point d = lists.b().get(u.size() - 1).subtract(h.get(0).multiplyVariableTime(e.product()));
    return new DerivedValues(seed, challenge.computeChallenge(), e, c, d);
  }

  DerivedValues verifyEquations() {
    // This sum needs no hash, so it runs while the challenge is still being hashed.
    Point replySum = MultiScalarMultiplication.compute(h, lists.kE());
    DerivedValues values = deriveValues();
    Point a = MultiScalarMultiplication.compute(u, values.e());
    Equation.POSC_OPENING.requireEqual(
        a.multiplyVariableTime(values.v()).add(proof.aPrime()),
        Point.multiplyGenerator(proof.kA()).add(replySum));
    verifyPermutation(values);
    return values;
  }

  void verifyAuthorship(DerivedValues values, Hash authorContext) {
    Hash context = CommitmentProof.computeAuthorshipContext(authorContext, seed);
    proof.authorship().verify("commitment.authorship", context, values.c());
  }

  /** Verifies the equations whose points occur in no other proof. */
  void verifyPermutation(DerivedValues values) {
    Scalar v = values.v();
    verifyChain(v);
    Equation.POSC_SUM.requireEqual(
        values.c().multiplyVariableTime(v).add(proof.cPrime()),
        Point.multiplyGenerator(proof.kC()));
    Equation.POSC_PRODUCT.requireEqual(
        values.d().multiplyVariableTime(v).add(proof.dPrime()),
        Point.multiplyGenerator(proof.kD()));
  }

  /**
   * Checks the sum of the N0 chain equations under weights {@code z_i}, with the terms in each
   * {@code B_i} collected. The weights hash every value in the equations, so errors cannot be made
   * to cancel and every node reaches the same verdict.
   */
  private void verifyChain(Scalar v) {
    int size = u.size();
    ScalarArray z = session.deriveExponents(hashLists(), size);
    ScalarArray weightedReplies = z.multiply(lists.kE());
    // B_i has the coefficient z_(i+1)·k_E,(i+1) - v·z_i on the right side.
    ScalarArray coefficients =
        ScalarArray.concatenate(List.of(weightedReplies.slice(1, size), ScalarArray.allocate(1)))
            .addScaled(v.negate(), z);
    Equation.POSC_CHAIN.requireEqual(
        MultiScalarMultiplication.compute(lists.bPrime(), z),
        Point.multiplyGenerator(z.innerProduct(lists.kB()))
            .add(h.get(0).multiplyVariableTime(weightedReplies.get(0)))
            .add(MultiScalarMultiplication.compute(lists.b(), coefficients)));
  }

  /** Returns {@code rho || node(label, k_B, k_E, ...)}, to which {@code v} must be appended. */
  private static OracleInput startWeightSeed(ShuffleSession session, CommitmentProofLists lists) {
    return OracleInput.of(session.getRho())
        .append(writer -> writer.writeNodeHeader(4).writeText("mixvote/v1/posc-chain-weights"))
        .append(writer -> writer.writeScalars(lists.kB()).writeScalars(lists.kE()));
  }
}
