package org.mixvote.crypto.shuffle;

import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.verificatum.OracleInput;
import org.mixvote.math.Point;

/**
 * One trustee's commitment and shuffles. Every result is a function of the seed, the session and
 * the arguments, so a restarted or duplicated trustee produces identical bytes. Thread-safe.
 */
public final class ShuffleProver {
  private record ShrunkCommitment(
      KeepList keepList, CommitmentOpening opening, ShufflePrefix prefix) {}

  private final ShuffleSession session;
  private final SecretSeed secrets;
  private @Nullable CommitmentOpening opening;
  private @Nullable ShrunkCommitment shrunkCommitment;

  /**
   * Creates a prover. {@code seed} must be specific to this trustee and this run of the election.
   */
  public ShuffleProver(ShuffleSession session, SecretSeed seed) {
    byte[] capacity = new ByteWriter().writeUint32(session.getCapacity()).toBytes();
    this.session = session;
    this.secrets = seed.deriveSeed("shuffle", session.getRho().toBytes(), capacity);
  }

  /** Commits to the permutation. {@code authorContext} must hash the election and the trustee. */
  public ProvenCommitment proveCommitment(Hash authorContext) {
    return CommitmentProver.proveCommitment(session, getOpening(), secrets, authorContext);
  }

  /** Does the work of a shuffle that needs neither the input nor its size. */
  public ShuffleFactors precomputeFactors(Point electionKey, int generation) {
    return ShuffleFactors.derive(secrets, session.getGenerators(), electionKey, generation);
  }

  /**
   * Shrinks the commitment to {@code ballotCount} entries and starts to hash it. A prover accepts
   * one count only, because two keep lists reveal part of the permutation.
   */
  public RecordSource createKeepList(int ballotCount) {
    return getShrunkCommitment(ballotCount).keepList().toRecords();
  }

  /**
   * Re-encrypts and permutes {@code input}. Before any byte of the result leaves the process, the
   * caller must have durably bound the generation of {@code factors} to this input.
   */
  public PendingShuffle shuffle(ShuffleFactors factors, CiphertextList input) {
    ShrunkCommitment shrunk = getShrunkCommitment(input.size());
    OracleInput inputStatement = shrunk.prefix().appendInput(factors.getElectionKey(), input);
    CiphertextList output = factors.computeOutput(shrunk.opening(), input);
    OracleInput statement = inputStatement.append(writer -> writer.writeCiphertexts(output));
    return new PendingShuffle(
        output, statement, () -> factors.proveOutput(session, shrunk.opening(), output, statement));
  }

  synchronized CommitmentOpening getOpening() {
    if (opening == null) {
      opening = CommitmentOpening.derive(secrets, session.getGenerators());
    }
    return opening;
  }

  private synchronized ShrunkCommitment getShrunkCommitment(int ballotCount) {
    if (ballotCount < 1 || ballotCount > session.getCapacity()) {
      throw new IllegalArgumentException(
          "ballotCount %s is not in 1..%s".formatted(ballotCount, session.getCapacity()));
    }
    if (shrunkCommitment == null) {
      KeepList keepList = getOpening().createKeepList(ballotCount);
      CommitmentOpening shrunk = getOpening().applyKeepList(keepList);
      shrunkCommitment =
          new ShrunkCommitment(keepList, shrunk, session.hashShufflePrefix(shrunk.getCommitment()));
    }
    int shrunkSize = shrunkCommitment.opening().getCommitment().size();
    if (shrunkSize != ballotCount) {
      throw new IllegalStateException(
          "ballotCount %s differs from the keep list's %s".formatted(ballotCount, shrunkSize));
    }
    return shrunkCommitment;
  }
}
