package org.mixvote.crypto.shuffle;

import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** Gives a shuffle that was made without a commitment the two proofs that Verificatum checks. */
public final class WitnessProver {
  private WitnessProver() {}

  /**
   * Commits to the permutation of {@code witness}, and proves the output that {@code witness} makes
   * of {@code input}. The commitment's randomness and all nonces are fresh in each call, so no mask
   * answers two challenges. The caller must release nothing unless the output is the published one.
   */
  public static ShuffleTranscript proveShuffle(
      ProtocolParameters parameters,
      Hash authorContext,
      Point electionKey,
      CiphertextList input,
      ShuffleWitness witness) {
    int size = input.size();
    if (witness.permutation().length != size) {
      throw new IllegalArgumentException(
          "witness has %s elements, but input has %s"
              .formatted(witness.permutation().length, size));
    }
    SecretSeed secrets = SecretSeed.generate();
    ShuffleSession session = new ShuffleSession(parameters, size, PointCache.NONE);
    PointArray h = session.getGenerators();
    CommitmentOpening opening = CommitmentOpening.commitTo(witness.permutation(), secrets, h);
    ProvenCommitment commitment =
        CommitmentProver.proveCommitment(session, opening, secrets, authorContext);
    ShuffleFactors factors =
        new ShuffleFactors(secrets, h, electionKey, /* generation= */ 0, witness.factors());
    CiphertextList output = factors.computeOutput(opening, input);
    OracleInput statement =
        session
            .hashShufflePrefix(opening.getCommitment())
            .appendInput(electionKey, input)
            .append(writer -> writer.writeCiphertexts(output));
    return new ShuffleTranscript(
        electionKey,
        commitment,
        opening.createKeepList(size).toRecords(),
        input,
        factors.proveOutput(session, opening, output, statement));
  }
}
