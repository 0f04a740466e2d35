package org.mixvote.rehearsal.control;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.transport.Futures;

/** Opens and closes a rehearsal's polls with entries that a quorum of replica operators signs. */
public final class PollControl {
  /** The time that the board gets to log the schedule before the workload starts. */
  private static final long SCHEDULING_DELAY_MS = 2000;

  private final RehearsalElection election;
  private final Function<byte[], CompletableFuture<?>> submitter;
  private final BoardMonitor monitor;
  private volatile long openingTimeMs;
  private volatile long startTimeMs;
  private long closingTimeMs;
  private int rescheduleCount;

  public PollControl(
      RehearsalElection election,
      Function<byte[], CompletableFuture<?>> submitter,
      BoardMonitor monitor) {
    this.election = election;
    this.submitter = submitter;
    this.monitor = monitor;
  }

  public void openPolls() throws IOException, InterruptedException {
    openingTimeMs = System.currentTimeMillis();
    awaitEffect(
        submitReschedule(election.manifest().getClosingTime().toInstant().toEpochMilli()),
        status -> status.phase().equals("voting"));
  }

  public void closePolls() throws IOException, InterruptedException {
    long timeMs = System.currentTimeMillis();
    ElectionStatus next =
        awaitEffect(
            submitReschedule(timeMs),
            status -> hasClosed(status) || status.phase().equals("suspended"));
    if (!hasClosed(next)) {
      // The time was ahead of the board's, shortly after an outage. It has passed now.
      awaitEffect(submitReschedule(timeMs), PollControl::hasClosed);
    }
  }

  /** Returns at the moment from which the board's closing time is {@code closeTimeMs} away. */
  public void scheduleClose(int closeTimeMs) throws IOException, InterruptedException {
    startTimeMs = System.currentTimeMillis() + SCHEDULING_DELAY_MS;
    Futures.await(submitReschedule(startTimeMs + closeTimeMs));
    Thread.sleep(Math.max(0, startTimeMs - System.currentTimeMillis()));
  }

  /** Replaces the time of {@link #scheduleClose}, without waiting for the board. */
  public void postponeClose(int closeTimeMs) {
    var _ = submitReschedule(startTimeMs + closeTimeMs);
  }

  public void awaitScheduledClose() throws IOException, InterruptedException {
    monitor.waitUntil(
        status ->
            hasClosed(status)
                ? Optional.empty()
                : Optional.of(StatusText.describeTimedWait(status)));
  }

  /** Returns the newest argument of {@link #scheduleClose} or {@link #postponeClose}. */
  public synchronized long getScheduledCloseTimeMs() {
    return closingTimeMs - startTimeMs;
  }

  public void awaitOutcome() throws IOException, InterruptedException {
    monitor.waitUntil(
        status ->
            status.phase().equals("finished")
                ? Optional.empty()
                : Optional.of(StatusText.describeCount(status)));
  }

  private static boolean hasClosed(ElectionStatus status) {
    return Set.of("mixing", "embargoed", "decryption", "finished").contains(status.phase());
  }

  private synchronized CompletableFuture<?> submitReschedule(long timeMs) {
    closingTimeMs = timeMs;
    Reschedule reschedule = new Reschedule(rescheduleCount++, openingTimeMs, closingTimeMs);
    List<ReplicaSignature> signatures =
        election.replicaKeys().stream()
            .limit(election.manifest().getLogIdentity().getQuorumSize())
            .map(key -> reschedule.sign(election.manifest(), key))
            .toList();
    return submitter.apply(new RescheduleEntry(reschedule, signatures).toEntry());
  }

  private ElectionStatus awaitEffect(
      CompletableFuture<?> submission, Predicate<ElectionStatus> isApplied)
      throws IOException, InterruptedException {
    return monitor.waitUntil(
        status -> {
          if (isApplied.test(status)) {
            return Optional.empty();
          }
          if (submission.isCompletedExceptionally()) {
            submission.join();
          }
          return Optional.of("waiting for the board to apply the new schedule");
        });
  }
}
