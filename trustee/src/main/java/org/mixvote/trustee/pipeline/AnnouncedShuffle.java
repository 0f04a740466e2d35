package org.mixvote.trustee.pipeline;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.tlog.blob.BlobReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the verification of a step from what its holder announces. An announcement is not
 * evidence, so no method reports a defect or a failed read, and all of them stop when the step is
 * cancelled. Only the Terelius-Wikström proof has sums before its entry.
 */
public final class AnnouncedShuffle {
  private static final Logger LOGGER = LoggerFactory.getLogger(AnnouncedShuffle.class);

  private final CascadeStep step;
  private final StepTable steps;
  private final StepVerifier verifier;

  AnnouncedShuffle(CascadeStep step, StepTable steps, StepVerifier verifier) {
    this.step = step;
    this.steps = steps;
    this.verifier = verifier;
  }

  /**
   * Decodes and hashes {@code output} as it arrives. Returns it, if the step still needs it then.
   */
  public Optional<ListHandle> decodeOutput(BlobReference output) {
    return computeSpeculatively(List.of(output), () -> verifier.decodeOutput(step, output))
        .filter(_ -> step.needsBlob(output));
  }

  /**
   * Computes the sums over the commitment and the input, as if the statement hashed to {@code
   * seed}.
   */
  public void sumInput(Hash seed) {
    if (verifier instanceof TereliusWikstromStepVerifier sums) {
      computeSpeculatively(List.of(), () -> sums.sumInput(step, seed));
    }
  }

  /** Computes the sums over {@code reply} as it arrives, at most until the next lease. */
  public void sumReply(BlobReference output, BlobReference reply) {
    BooleanSupplier isStopped = () -> !step.needsBlob(output) || steps.hasLaterLease(step);
    if (verifier instanceof TereliusWikstromStepVerifier sums) {
      computeSpeculatively(
          List.of(output, reply), () -> sums.sumReply(step, output, reply, isStopped));
    }
  }

  private <T> Optional<T> computeSpeculatively(List<BlobReference> blobs, Supplier<T> computation) {
    if (!step.isOpen() || !blobs.stream().allMatch(step::needsBlob)) {
      return Optional.empty();
    }
    try {
      return Optional.of(computation.get());
    } catch (MalformedDataException
        | VerificationException
        | UncheckedIOException
        | CancellationException exception) {
      LOGGER.info(
          "discarded the work on an announcement of {}: {}",
          step.getLease().holder(),
          exception.getMessage());
      return Optional.empty();
    }
  }
}
