package org.mixvote.testkit.simulation.coalition;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.election.testing.PlaceholderMessages;

/**
 * Stands for consensus under faulty leaders: it logs each honest entry as late as it may, and lets
 * the coalition act first. It applies the real cascade rules, without signatures.
 */
final class DelayingBoard {
  private record Submission(TrusteeId author, TrusteeMessage message) {}

  private record Pending(Submission submission, long dueTimeMs) {}

  private final ElectionSnapshot closed;
  private final long delayMs;
  private final Queue<Pending> pending = new ArrayDeque<>();
  private final Set<Submission> submissions = new HashSet<>();
  private Cascade cascade;
  private BoardClock clock = BoardClock.INITIAL;
  private long entryCount;

  DelayingBoard(ElectionSnapshot closed, long delayMs) {
    this.closed = closed;
    this.delayMs = delayMs;
    cascade = closed.cascade().orElseThrow();
  }

  Cascade getCascade() {
    return cascade;
  }

  long getBlockTimeMs() {
    return clock.timeMs();
  }

  ElectionSnapshot createSnapshot() {
    return new ElectionSnapshot(
        closed.manifest(),
        entryCount,
        clock,
        closed.schedule(),
        closed.mixerCeremony(),
        closed.replicaCeremony(),
        closed.turnout(),
        closed.rollChanges(),
        closed.commitments(),
        Optional.of(cascade),
        closed.count(),
        closed.blobs(),
        closed.ballotContext());
  }

  /** Ignores a repeated submission. */
  void submitMessage(TrusteeId author, TrusteeMessage message, long timeMs) {
    Submission submission = new Submission(author, message);
    if (submissions.add(submission)) {
      pending.add(new Pending(submission, timeMs + delayMs));
    }
  }

  /** Tells whether leaders can no longer withhold a block. */
  boolean isBlockDue(long timeMs) {
    long tickIntervalMs = closed.manifest().getTimeouts().tickIntervalMs();
    return hasDueEntry(timeMs) || timeMs - clock.timeMs() >= Math.max(delayMs, tickIntervalMs);
  }

  /**
   * Logs a tick and the due entries. Before each entry, {@code observer} gets it with the state
   * that it would cause.
   */
  void appendBlock(long timeMs, BiConsumer<TrusteeMessage, Cascade> observer) {
    long gapMs = timeMs - clock.timeMs();
    clock = new BoardClock(Optional.empty(), timeMs, timeMs);
    cascade = cascade.withTick(clock, gapMs);
    while (hasDueEntry(timeMs)) {
      Submission submission = pending.remove().submission();
      applyMessage(submission.author(), submission.message())
          .ifPresent(next -> observer.accept(submission.message(), next));
      appendMessage(submission.author(), submission.message());
    }
  }

  /** Logs {@code message} in the current block, unless the state rejects it. */
  void appendMessage(TrusteeId author, TrusteeMessage message) {
    cascade = applyMessage(author, message).orElse(cascade);
    entryCount++;
  }

  private boolean hasDueEntry(long timeMs) {
    return !pending.isEmpty() && pending.element().dueTimeMs() <= timeMs;
  }

  private Optional<Cascade> applyMessage(TrusteeId author, TrusteeMessage message) {
    try {
      return Optional.of(
          switch (message) {
            case ReadyMessage ready -> cascade.withReady(author, ready, clock);
            case OverdueMessage overdue ->
                cascade.withOverdue(author, overdue.leaseNumber(), clock);
            case ShuffleMessage shuffle -> cascade.withShuffle(createEntry(author, shuffle), clock);
            case VerdictMessage verdict -> cascade.withVerdict(createEntry(author, verdict), clock);
            default -> throw new IllegalArgumentException(message + " is not a cascade entry");
          });
    } catch (RejectedEntryException _) {
      return Optional.empty();
    }
  }

  private <M> Logged<M> createEntry(TrusteeId author, M message) {
    return new Logged<>(
        author,
        message,
        entryCount,
        PlaceholderMessages.hashName("entry " + entryCount),
        clock.timeMs());
  }
}
