package org.mixvote.trustee.duty;

import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.shuffle.ProvenShuffle;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.trustee.prover.ShuffleDraft;

/** Holds this trustee's newest shuffle, computed under its lease or ahead of it. Thread-safe. */
public final class ShuffleCache {
  /** A shuffle in this process's memory, whose proof runs on its own thread. */
  record ComputedShuffle(
      Hash inputHash,
      int generation,
      Blob output,
      Supplier<Hash> seed,
      Future<ProvenShuffle> proof) {}

  private final DutyContext context;
  private final FactorCache factorCache;
  private @Nullable ComputedShuffle computedShuffle;

  public ShuffleCache(DutyContext context, FactorCache factorCache) {
    this.context = context;
    this.factorCache = factorCache;
  }

  /**
   * Returns the shuffle of this trustee's {@code lease}, after replacing any other one. Throws
   * {@link CancellationException} if the lease ends before its input is decoded.
   */
  synchronized ComputedShuffle computeLeasedShuffle(Lease lease) {
    return computeShuffle(lease.inputHash(), lease.generation(), () -> awaitInput(lease));
  }

  /** Shuffles a list that is not accepted yet, unless this trustee is no longer the next holder. */
  synchronized void computeEarlyShuffle(Hash inputHash, CiphertextList input) {
    Cascade cascade = context.getNewestSnapshot().cascade().orElseThrow();
    if (context.isNextHolder(cascade)) {
      computeShuffle(inputHash, cascade.getGeneration(context.self(), inputHash), () -> input);
    }
  }

  /** Also stops the proof, so that it does not delay the next one. */
  synchronized void discardShuffle() {
    if (computedShuffle != null) {
      computedShuffle.proof().cancel(true);
      computedShuffle = null;
    }
  }

  /** Reads on another thread, so that a slow input of a voided lease cannot delay the next one. */
  private CiphertextList awaitInput(Lease lease) {
    FutureTask<CiphertextList> input =
        new FutureTask<>(
            () -> context.pipeline().getList(context.getNewestSnapshot(), lease.inputHash()));
    Thread.ofPlatform().name("trustee-shuffle-input").daemon().start(input);
    try {
      return context.awaitUnderLease(input, lease);
    } catch (InterruptedException _) {
      input.cancel(true);
      Thread.currentThread().interrupt();
      throw new CancellationException("the trustee has stopped");
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("reading list " + lease.inputHash() + " failed", exception);
    }
  }

  private ComputedShuffle computeShuffle(
      Hash inputHash, int generation, Supplier<CiphertextList> inputLoader) {
    if (computedShuffle != null
        && computedShuffle.inputHash().equals(inputHash)
        && computedShuffle.generation() == generation) {
      return computedShuffle;
    }
    discardShuffle();
    StepTimer timer = context.startStep("compute_output", context.self());
    ShuffleFactors factors =
        factorCache.prepareFactors(
            context.getNewestSnapshot().getElectionKey().orElseThrow(), generation);
    timer.endPhase("prepare_factors");
    CiphertextList input = inputLoader.get();
    timer.endPhase("load_input");
    ShuffleDraft draft = context.prover().shuffleList(factors, input);
    timer.endPhase("reencrypt");
    Blob output = BlobRecords.toBlob(draft.output());
    timer.endStep("encode");
    FutureTask<ProvenShuffle> proof =
        new FutureTask<>(() -> Parallelism.callInterruptibly(draft.prover()));
    Thread.ofPlatform().name("trustee-shuffle-proof").daemon().start(proof);
    computedShuffle = new ComputedShuffle(inputHash, generation, output, draft.seed(), proof);
    return computedShuffle;
  }
}
