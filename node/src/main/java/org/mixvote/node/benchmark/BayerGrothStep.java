package org.mixvote.node.benchmark;

import static org.mixvote.node.benchmark.PublishedBlob.publishRecords;

import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.DecodedProof;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.bayergroth.StepProver;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.elgamal.SegmentedList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.verification.BlobRecords;

/** One shuffle, proved and then verified by itself: a run of several steps costs less for each. */
final class BayerGrothStep {
  private record Publication(RecordSource output, RecordSource proof) {}

  private final Hash author = Hash.generateNonce();
  private final CascadeParameters parameters;
  private final StepTimer timer;

  BayerGrothStep(CascadeParameters parameters, StepTimer timer) {
    this.parameters = parameters;
    this.timer = timer;
  }

  /** Returns the verified output. The input was decoded as the previous step's output. */
  ListHandle mixBallots(CiphertextList input) {
    Hash inputId = BlobRecords.toBlob(input.toRecords()).getReference().id();
    Publication step = publishShuffle(inputId, input);
    return timer.measureStep(
        Step.VERIFY_SHUFFLE,
        () -> {
          StepStatement statement =
              new StepStatement(parameters, author, inputId, step.output().computeContentHash());
          DecodedProof proof =
              DecodedProof.decode(statement, step.proof().computeContentHash(), step.proof());
          ListHandle output = SegmentedList.decode(step.output());
          VerificationRun.startWithSecretWeights().append(proof, input).close(output);
          return output;
        });
  }

  private Publication publishShuffle(Hash inputId, CiphertextList input) {
    StepProver prover =
        timer.measureStep(
            Step.PRECOMPUTE,
            () -> {
              StepProver prepared =
                  Shuffler.prepare(parameters, SecretSeed.generate(), author, inputId)
                      .prepareProver(Hash.generateNonce());
              prepared.commitMasks();
              return prepared;
            });
    return timer.measureStep(
        Step.SHUFFLE,
        () -> {
          RecordSource output = publishRecords(prover.shuffle(input).toRecords());
          return new Publication(output, publishRecords(prover.prove(output.computeContentHash())));
        });
  }
}
