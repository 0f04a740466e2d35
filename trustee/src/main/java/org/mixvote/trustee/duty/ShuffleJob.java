package org.mixvote.trustee.duty;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.prover.ShuffleSecrets;

/**
 * One computation of a shuffle and its proof, in memory and on its own thread. Other trustees
 * control how long reading the input takes, so nothing waits for a job except under its lease.
 */
final class ShuffleJob {
  record Output(Blob list, Supplier<Optional<Hash>> seed) {}

  record Proof(Blob reply, InlineProof inline) {}

  private final Hash inputHash;
  private final int generation;
  private final CompletableFuture<ListHandle> input = new CompletableFuture<>();
  private final CompletableFuture<Output> output = new CompletableFuture<>();
  private final CompletableFuture<Proof> proof = new CompletableFuture<>();
  private final Thread thread;

  private ShuffleJob(
      DutyContext context, ShufflePreparation preparation, Hash inputHash, int generation) {
    this.inputHash = inputHash;
    this.generation = generation;
    this.thread =
        Thread.ofPlatform()
            .name("trustee-shuffle-job")
            .daemon()
            .unstarted(() -> runJob(context, preparation));
  }

  /** Starts the work that needs only the hash of the input. */
  static ShuffleJob start(
      DutyContext context, ShufflePreparation preparation, Hash inputHash, int generation) {
    ShuffleJob job = new ShuffleJob(context, preparation, inputHash, generation);
    job.thread.start();
    return job;
  }

  /** Supplies the blob {@code inputHash}, unless this job has it already. */
  void supplyInput(ListHandle list) {
    input.complete(list);
  }

  Hash getInputHash() {
    return inputHash;
  }

  /** Tells whether this job computes the shuffle with these arguments, and has not failed. */
  boolean isUsableFor(Hash expectedInputHash, int expectedGeneration) {
    return inputHash.equals(expectedInputHash)
        && generation == expectedGeneration
        && !proof.isCompletedExceptionally();
  }

  CompletableFuture<Output> getOutput() {
    return output.copy();
  }

  Future<Proof> getProof() {
    return proof;
  }

  /** Stops the computation at its next read or parallel loop. Its masks are never used again. */
  void cancelJob() {
    failJob(new CancellationException("the shuffle of list " + inputHash + " was cancelled"));
    thread.interrupt();
  }

  private void runJob(DutyContext context, ShufflePreparation preparation) {
    try {
      StepTimer timer = context.startStep("compute_output", context.self());
      ShuffleSecrets secrets = preparation.createSecrets(inputHash, generation);
      int ballotCount =
          context.getNewestSnapshot().cascade().orElseThrow().getInput().getBallotCount();
      ListHandle timedInput = new LazyList(ballotCount, () -> awaitInput(timer));
      ShuffleDraft draft =
          Parallelism.callInterruptibly(() -> context.prover().shuffleList(secrets, timedInput));
      timer.endPhase("reencrypt");
      Blob list = BlobRecords.toBlob(draft.output());
      timer.endStep("encode");
      output.complete(new Output(list, draft.seed()));
      StepTimer proofTimer = context.startStep("prove_shuffle", context.self());
      ShuffleDraft.Proof records =
          Parallelism.callInterruptibly(() -> draft.prover().apply(list.getReference().id()));
      proof.complete(new Proof(BlobRecords.toBlob(records.reply()), records.inline()));
      proofTimer.endStep("prove");
    } catch (RuntimeException | Error failure) {
      failJob(failure);
    }
  }

  private ListHandle awaitInput(StepTimer timer) {
    timer.endPhase("prepare_factors");
    ListHandle list = input.join();
    timer.endPhase("await_input");
    return list;
  }

  /** The proof fails first, so that whoever sees the output fail also finds the job unusable. */
  private void failJob(Throwable failure) {
    proof.completeExceptionally(failure);
    output.completeExceptionally(failure);
    input.completeExceptionally(failure);
  }
}
