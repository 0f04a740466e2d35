package org.mixvote.trustee.duty;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;

/**
 * Holds this trustee's one running or finished {@link ShuffleJob}. Thread-safe; no method blocks.
 */
public final class ShuffleCache implements AutoCloseable {
  private final DutyContext context;
  private final ShufflePreparation preparation;
  private @Nullable ShuffleJob job;
  private boolean isClosed;

  public ShuffleCache(DutyContext context, ShufflePreparation preparation) {
    this.context = context;
    this.preparation = preparation;
  }

  /** Returns the job for this trustee's {@code lease}, after replacing any other or failed one. */
  synchronized ShuffleJob startLeasedShuffle(Lease lease) {
    ShuffleJob leased = startJob(lease.inputHash(), lease.generation());
    leased.supplyInput(openLoggedList(lease.inputHash()));
    return leased;
  }

  /**
   * Starts on a list that is not leased yet, unless this trustee is no longer one of the next two
   * holders.
   */
  synchronized Optional<ShuffleJob> startEarlyShuffle(Hash inputHash) {
    Cascade cascade = context.getNewestSnapshot().cascade().orElseThrow();
    return isUpcomingHolder(cascade)
        ? Optional.of(startJob(inputHash, cascade.getGeneration(context.self(), inputHash)))
        : Optional.empty();
  }

  ListHandle openLoggedList(Hash listHash) {
    return new LazyList(
        context.getNewestSnapshot().cascade().orElseThrow().getInput().getBallotCount(),
        () -> context.pipeline().getList(context.getNewestSnapshot(), listHash));
  }

  /**
   * Stops a job that this trustee started early, once other trustees have passed it in the queue.
   */
  synchronized void discardSupersededShuffle() {
    Cascade cascade = context.getNewestSnapshot().cascade().orElseThrow();
    if (job != null
        && !isUpcomingHolder(cascade)
        && !job.getInputHash().equals(cascade.getNewestListHash())) {
      discardShuffle();
    }
  }

  /** Also stops the job, so that it does not delay the next one. */
  synchronized void discardShuffle() {
    if (job != null) {
      job.cancelJob();
      job = null;
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    discardShuffle();
  }

  private boolean isUpcomingHolder(Cascade cascade) {
    return context.isNextHolder(cascade) || context.isSecondHolder(cascade);
  }

  private ShuffleJob startJob(Hash inputHash, int generation) {
    if (isClosed) {
      throw new CancellationException("the trustee has stopped");
    }
    if (job == null || !job.isUsableFor(inputHash, generation)) {
      discardShuffle();
      job = ShuffleJob.start(context, preparation, inputHash, generation);
    }
    return job;
  }
}
