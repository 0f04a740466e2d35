package org.mixvote.node.benchmark;

import static org.mixvote.node.benchmark.PublishedBlob.publishRecords;

import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.crypto.shuffle.CommitmentVerifier;
import org.mixvote.crypto.shuffle.KeepList;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.crypto.shuffle.ShuffleProver;
import org.mixvote.crypto.shuffle.ShuffleSession;
import org.mixvote.crypto.shuffle.ShuffleVerifier;
import org.mixvote.crypto.verificatum.ProtocolParameters;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** One permutation commitment and one shuffle, each proved and verified. */
final class TereliusWikstromStep {
  private final Hash electionId;
  private final Point electionKey;
  private final int ballotCount;
  private final StepTimer timer;
  private final ShuffleSession session;
  private final ShuffleProver prover;

  TereliusWikstromStep(Hash electionId, Point electionKey, int ballotCount, StepTimer timer) {
    this.electionId = electionId;
    this.electionKey = electionKey;
    this.ballotCount = ballotCount;
    this.timer = timer;
    this.session =
        new ShuffleSession(
            ProtocolParameters.fromElectionId(electionId), ballotCount, PointCache.NONE);
    this.prover = new ShuffleProver(session, SecretSeed.generate());
  }

  /** Returns the verified output. {@code input} is created late, which lowers the peak memory. */
  CiphertextList mixBallots(Supplier<CiphertextList> input) {
    return runShuffle(runCommitment(), input.get());
  }

  private PointArray runCommitment() {
    ProvenCommitment commitment = timer.measureStep(Step.PRECOMPUTE, this::publishCommitment);
    return timer.measureStep(
        Step.VERIFY_COMMITMENT,
        () -> CommitmentVerifier.verifyCommitment(session, commitment, electionId));
  }

  private ProvenCommitment publishCommitment() {
    ProvenCommitment proven = prover.proveCommitment(electionId);
    return new ProvenCommitment(
        publishRecords(proven.commitment()), publishRecords(proven.proofRecords()), proven.proof());
  }

  private CiphertextList runShuffle(PointArray commitment, CiphertextList input) {
    RecordSource keepList =
        timer.measureStep(Step.SHUFFLE, () -> publishRecords(prover.createKeepList(ballotCount)));
    ProvenShuffle shuffle = publishShuffle(input);
    return timer.measureStep(
        Step.VERIFY_SHUFFLE,
        () -> {
          PointArray u =
              KeepList.decode(keepList, ballotCount, ballotCount).shrinkCommitment(commitment);
          ShuffleVerifier verifier =
              new ShuffleVerifier(
                  session, session.hashShufflePrefix(u), u, electionKey, input, shuffle.output());
          verifier.verifyProof(shuffle.proof(), shuffle.reply());
          return verifier.getOutput();
        });
  }

  private ProvenShuffle publishShuffle(CiphertextList input) {
    ShuffleFactors factors =
        timer.measureStep(Step.PRECOMPUTE, () -> prover.precomputeFactors(electionKey, 0));
    return timer.measureStep(
        Step.SHUFFLE,
        () -> {
          ProvenShuffle proven = prover.shuffle(factors, input).prove();
          return new ProvenShuffle(
              publishRecords(proven.output()), publishRecords(proven.reply()), proven.proof());
        });
  }
}
