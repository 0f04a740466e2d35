package org.mixvote.crypto.shuffle;

import java.util.List;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The secrets of one shuffle and all that can be computed from them before the input is known.
 *
 * <p>Publishing results for two different inputs with the factors of one generation reveals the
 * permutation. The randomness {@code s} is indexed like the output, so that a shuffle of N
 * ciphertexts uses the first N elements of each list.
 */
public final class ShuffleFactors {
  /** Bounds the part of A' that depends on the ballot count, and so is left until after close. */
  private static final int SEGMENT_SIZE = 1 << 19;

  private final Point electionKey;
  private final int generation;
  private final Scalar alpha;
  private final Scalar beta;
  private final ScalarArray epsilon;
  private final ScalarArray s;
  private final CiphertextList encryptedIdentities;
  private final SegmentedProductSum nonceSum;

  /** Takes the randomness {@code s} as given, and derives the nonces from {@code secrets}. */
  ShuffleFactors(
      SecretSeed secrets, PointArray h, Point electionKey, int generation, ScalarArray s) {
    this.electionKey = electionKey;
    this.generation = generation;
    this.alpha = secrets.deriveScalar("ccpos-alpha");
    this.beta = secrets.deriveScalar("ccpos-beta");
    this.epsilon = BulkSecrets.deriveScalars(secrets, "ccpos-epsilon", h.size());
    this.s = s;
    this.encryptedIdentities = CiphertextList.encryptIdentities(electionKey, s);
    this.nonceSum = new SegmentedProductSum(h, epsilon, SEGMENT_SIZE);
  }

  static ShuffleFactors derive(SecretSeed parent, PointArray h, Point electionKey, int generation) {
    byte[] generationBytes = new ByteWriter().writeUint32(generation).toBytes();
    SecretSeed secrets = parent.deriveSeed("generation", electionKey.toBytes(), generationBytes);
    ScalarArray s = BulkSecrets.deriveScalars(secrets, "reencryption-randomness", h.size());
    return new ShuffleFactors(secrets, h, electionKey, generation, s);
  }

  public Point getElectionKey() {
    return electionKey;
  }

  public int getGeneration() {
    return generation;
  }

  /** Returns {@code w'_i = w_pi(i) + s_i·PK}. */
  CiphertextList computeOutput(CommitmentOpening opening, CiphertextList input) {
    return new CiphertextList(
        opening.permuteAndAdd(input.first(), encryptedIdentities.first()),
        opening.permuteAndAdd(input.second(), encryptedIdentities.second()));
  }

  /** Creates the CCPoS for {@code output}, while {@code statement} is still being hashed. */
  ProvenShuffle proveOutput(
      ShuffleSession session,
      CommitmentOpening opening,
      CiphertextList output,
      OracleInput statement) {
    int size = output.size();
    ScalarArray nonces = epsilon.slice(0, size);
    Point aPrime = Point.multiplyGenerator(alpha).add(nonceSum.sumPrefix(size));
    List<Point> sums =
        MultiScalarMultiplication.computeAll(List.of(output.first(), output.second()), nonces);
    Ciphertext bPrime =
        new Ciphertext(
            sums.get(0).subtract(Point.multiplyGenerator(beta)),
            sums.get(1).subtract(electionKey.multiply(beta)));

    Hash seed = statement.computeOutput();
    ScalarArray f = opening.permuteExponents(session.deriveExponents(seed, size));
    Scalar v =
        session
            .startChallenge(seed)
            .append(ShuffleProof.createCommitmentTree(aPrime, bPrime))
            .computeChallenge();

    Scalar kA = alpha.add(v.multiply(opening.getRandomness().innerProduct(f)));
    Scalar kB = beta.add(v.multiply(s.slice(0, size).innerProduct(f)));
    ScalarArray kE = nonces.addScaled(v, f);
    return new ProvenShuffle(
        output.toRecords(),
        RecordCodec.encodeScalars(kE),
        new ShuffleProof(aPrime, bPrime, kA, kB));
  }
}
