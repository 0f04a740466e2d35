package org.mixvote.election.state;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.math.Parallelism;

/**
 * Like {@link ElectionState#verifyAndApply}, but applies each batch, which takes one thread, while
 * the other threads verify the next. Not thread-safe, and unusable after a failure.
 */
public final class VerificationPipeline {
  private record Batch(List<DecodedEntry> entries, Runnable callback) {}

  private final ElectionState state;
  private final List<Batch> verifiedBatches = new ArrayList<>();

  public VerificationPipeline(ElectionState state) {
    this.state = state;
  }

  /**
   * Verifies the next entries of the log. This or the next call applies them, and then runs {@code
   * callback} on the same thread, which may be a worker.
   *
   * @throws InvalidLogException at the first invalid entry; those before it stay applied
   */
  public void addEntries(List<byte[]> entries, Runnable callback) {
    // The stateless checks depend on the state only until the election key is final.
    if (state.getSnapshot().getBallotContext().isEmpty()) {
      state.verifyAndApply(entries);
      callback.run();
      return;
    }
    List<Batch> previous = takeBatches();
    Runnable verification =
        () -> verifiedBatches.add(new Batch(state.verifyEntries(entries), callback));
    if (previous.isEmpty()) {
      verification.run();
    } else {
      Parallelism.runConcurrently(() -> applyBatches(previous), verification);
    }
  }

  /** Applies the entries that are still pending. */
  public void flushEntries() {
    applyBatches(takeBatches());
  }

  private List<Batch> takeBatches() {
    List<Batch> batches = List.copyOf(verifiedBatches);
    verifiedBatches.clear();
    return batches;
  }

  private void applyBatches(List<Batch> batches) {
    for (Batch batch : batches) {
      state.applyEntries(batch.entries());
      batch.callback().run();
    }
  }
}
