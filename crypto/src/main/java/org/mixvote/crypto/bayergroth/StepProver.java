package org.mixvote.crypto.bayergroth;

import java.util.concurrent.atomic.AtomicBoolean;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;

/** One attempt to prove a {@link Shuffler}'s step. A retry needs a new prover and a new salt. */
public final class StepProver {
  private final Shuffler shuffler;
  private final Masks masks;
  private final BlockSums blockSums;
  private final AtomicBoolean isUsed = new AtomicBoolean();

  StepProver(Shuffler shuffler, Masks masks) {
    this.shuffler = shuffler;
    this.masks = masks;
    blockSums = shuffler.createBlockSums(masks);
  }

  /** Like {@link Shuffler#shuffle}, but idle cores meanwhile start on the proof. */
  public ListHandle shuffle(ListHandle input) {
    try {
      return shuffler.shuffle(input, blockSums::scheduleSegment);
    } catch (RuntimeException exception) {
      blockSums.cancelScheduled();
      throw exception;
    } finally {
      blockSums.endScheduling();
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
    try {
      return Parallelism.callInterruptibly(() -> shuffler.prove(outputId, masks, blockSums));
    } finally {
      blockSums.cancelScheduled();
    }
  }
}
