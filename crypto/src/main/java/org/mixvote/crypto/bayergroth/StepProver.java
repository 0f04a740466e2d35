package org.mixvote.crypto.bayergroth;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;

/** One attempt to prove a {@link Shuffler}'s step. A retry needs a new prover and a new salt. */
public final class StepProver {
  /** A list of less than this fraction of a segment is not worth a thread. */
  private static final int SEGMENT_FRACTION_FOR_THREAD = 16;

  private final Shuffler shuffler;
  private final boolean usesBackground;
  private final Masks masks;
  private final BlockSums blockSums;
  private final AtomicBoolean isUsed = new AtomicBoolean();

  /** Starts its thread with the first task. */
  private final ExecutorService background =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("proof-preparation").factory());

  StepProver(CascadeParameters parameters, Shuffler shuffler, Masks masks) {
    usesBackground =
        Parallelism.getThreadCount() > 1
            && parameters.dimensions().getBallotCount()
                > parameters.segmentSize() / SEGMENT_FRACTION_FOR_THREAD;
    this.shuffler = shuffler;
    this.masks = masks;
    blockSums = shuffler.createBlockSums(masks);
  }

  /** Commits to the masks now, which is otherwise left to idle cores and to {@link #prove}. */
  public void commitMasks() {
    Parallelism.runInterruptibly(masks::commitAll);
  }

  /** Like {@link #commitMasks}, for the masked sums of the output, which must be complete. */
  public void sumBlocks() {
    shuffler.requireComplete();
    Parallelism.runInterruptibly(blockSums::finish);
  }

  /** Like {@link Shuffler#shuffle}, but idle cores work on the proof until {@link #prove}. */
  public ListHandle shuffle(ListHandle input) {
    try {
      scheduleTask(masks::commitAll);
      return shuffler.shuffle(
          input,
          (component, segment) -> scheduleTask(() -> blockSums.sumSegment(component, segment)));
    } catch (RuntimeException exception) {
      background.shutdownNow();
      throw exception;
    } finally {
      background.shutdown();
    }
  }

  /**
   * Returns the proof for the output, whose blob id is {@code outputId}.
   *
   * @throws IllegalStateException on a second call, even if the first has failed: two responses
   *     under one mask reveal the permutation
   * @throws java.util.concurrent.CancellationException once the calling thread is interrupted
   */
  public RecordSource prove(Hash outputId) {
    if (isUsed.getAndSet(true)) {
      throw new IllegalStateException("the masks have already been used for a proof");
    }
    background.shutdownNow();
    return Parallelism.callInterruptibly(() -> shuffler.prove(outputId, masks, blockSums));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // prove() repeats the work of a failed task.
  private void scheduleTask(Runnable task) {
    if (usesBackground && !background.isShutdown()) {
      background.submit(
          () -> Parallelism.runAtLowPriority(() -> Parallelism.runInterruptibly(task)));
    }
  }
}
