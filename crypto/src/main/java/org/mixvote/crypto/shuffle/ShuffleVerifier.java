package org.mixvote.crypto.shuffle;

import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * Verifies one commitment-consistent proof of a shuffle (CCPoS), in the order in which a prover
 * sends it: first the output list, then the proof. The commitment's PoSC must be verified
 * separately. Thread-safe.
 */
public final class ShuffleVerifier {
  private final ShuffleSession session;
  private final Point publicKey;
  private final PointArray u;
  private final CiphertextList input;
  private final CiphertextList output;
  private final OracleInput statement;

  /**
   * Decompresses and hashes {@code outputRecords} as they arrive.
   *
   * @param prefix the result of {@link ShuffleSession#hashShufflePrefix} for {@code u}
   * @param u the prover's commitment, shrunk to the size of {@code input}
   * @throws org.mixvote.common.MalformedDataException if the output has another size or a record is
   *     not canonical
   */
  public ShuffleVerifier(
      ShuffleSession session,
      ShufflePrefix prefix,
      PointArray u,
      Point publicKey,
      CiphertextList input,
      RecordSource outputRecords) {
    RecordLayout.CIPHERTEXT_LIST.requireLayout(outputRecords, input.size());
    this.session = session;
    this.publicKey = publicKey;
    this.u = u;
    this.input = input;
    this.output = CiphertextList.allocate(input.size());
    this.statement =
        prefix
            .appendInput(publicKey, input)
            .append(writer -> writer.writeNodeHeader(2))
            .decodeAndAppend(outputRecords, 0, output.first())
            .decodeAndAppend(outputRecords, input.size(), output.second());
  }

  /** Returns the decoded output, which is unproven until {@link #verifyProof} has returned. */
  public CiphertextList getOutput() {
    return output;
  }

  /** Returns the hash of the statement, from which the batching exponents are drawn. */
  public Hash computeSeed() {
    return statement.computeOutput();
  }

  BatchedInput batchInput() {
    return BatchedInput.compute(session, computeSeed(), u, input, DeferredSums.NONE, () -> false);
  }

  /**
   * Requires that the output is the input, re-encrypted and permuted as committed.
   *
   * @throws org.mixvote.common.MalformedDataException if {@code reply} is not canonical
   * @throws org.mixvote.common.VerificationException naming the first equation that fails
   */
  public void verifyProof(ShuffleProof proof, RecordSource reply) {
    // These sums need no hash, so they run while the statement is still being hashed.
    ProofSums sums = new ReplySums(session, output, reply, DeferredSums.NONE).computeSums();
    requireEquations(computeExpectedSums(proof, batchInput()), sums);
  }

  /**
   * Like {@link #verifyProof(ShuffleProof, RecordSource)}, with sums over this statement's lists
   * that were started earlier. Both must include the same deferred sums, which this then proves
   * too.
   */
  public void verifyProof(ShuffleProof proof, BatchedInput batched, ReplySums reply) {
    requireEquations(computeExpectedSums(proof, batched), reply.computeSums());
  }

  /** Verifies nothing, and returns what remains to be shown of this and the deferred shuffles. */
  public DeferredSums deferProof(ShuffleProof proof, BatchedInput batched, ReplySums reply) {
    return reply.deferSegments(computeChallenge(proof), proof, computeExpectedSums(proof, batched));
  }

  /** Solves each equation for its sum over the reply. */
  private ProofSums computeExpectedSums(ShuffleProof proof, BatchedInput batched) {
    if (!batched.seed().equals(computeSeed())) {
      throw new IllegalArgumentException(
          "batched has the seed %s, but the statement hashes to %s"
              .formatted(batched.seed(), computeSeed()));
    }
    return batched
        .toSums()
        .multiply(computeChallenge(proof))
        .add(proof.computeConstantTerms(publicKey));
  }

  private static void requireEquations(ProofSums expected, ProofSums actual) {
    Equation.CCPOS_OPENING.requireEqual(expected.opening(), actual.opening());
    Equation.CCPOS_FIRST_POINTS.requireEqual(expected.first(), actual.first());
    Equation.CCPOS_SECOND_POINTS.requireEqual(expected.second(), actual.second());
  }

  Scalar computeChallenge(ShuffleProof proof) {
    return session
        .startChallenge(statement.computeOutput())
        .append(ShuffleProof.createCommitmentTree(proof.aPrime(), proof.bPrime()))
        .computeChallenge();
  }

  ScalarArray deriveExponents() {
    return session.deriveExponents(statement.computeOutput(), u.size());
  }

  ScalarArray decodeReply(RecordSource reply) {
    RecordLayout.SHUFFLE_REPLY.requireLayout(reply, input.size());
    return RecordCodec.decodeScalars(reply);
  }
}
