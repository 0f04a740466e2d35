package org.mixvote.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import org.mixvote.board.state.DueEntries;
import org.mixvote.board.state.Entry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.Speculation;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.tlog.entry.Tick;

/**
 * Puts a stored postponement before the tick that would close the polls, or open them before its
 * opening time. It reads the files of {@link PendingPostponements}, which starts only after the
 * board has begun to vote.
 */
record DuePostponements(Path dataDirectory, ElectionState state) implements DueEntries {
  @Override
  public boolean isDue(Entry entry, long earliestMillis, long latestMillis) {
    return RescheduleEntry.isReschedule(entry.getBytes())
        && ElectionEntry.fromEntry(entry.getBytes()) instanceof RescheduleEntry postponement
        && ((isCloseDue(latestMillis) && postponement.reschedule().closingTimeMs() > earliestMillis)
            || (isOpeningDue(latestMillis)
                && postponement.reschedule().openingTimeMs() > earliestMillis));
  }

  @Override
  public Optional<Entry> findDueEntry(long timeMillis) {
    if (isCloseDue(timeMillis)
        && speculateTick(timeMillis + 1).getSnapshot().schedule().hasClosed()) {
      return findPostponement(schedule -> schedule.closingTimeMs() > timeMillis);
    }
    if (isOpeningDue(timeMillis)
        && speculateTick(timeMillis + 1).getSnapshot().schedule().hasOpened()) {
      return findPostponement(schedule -> schedule.openingTimeMs() > timeMillis);
    }
    return Optional.empty();
  }

  /**
   * Returns the next stored postponement, if it is valid and gives a schedule that {@code isLater}.
   */
  private Optional<Entry> findPostponement(Predicate<Schedule> isLater) {
    Speculation speculation = speculateTick(state.getSnapshot().clock().timeMs() + 1);
    return readNextPostponement()
        .filter(RescheduleEntry::isReschedule)
        .filter(
            entry ->
                speculation.tryAppend(entry).isEmpty()
                    && isLater.test(speculation.getSnapshot().schedule()))
        .map(Entry::of);
  }

  /** The block after a tick at {@code timeMillis} is at least 1 ms later. */
  private boolean isCloseDue(long timeMillis) {
    ElectionSnapshot snapshot = state.getSnapshot();
    return snapshot.manifest().getRules().suspensionWindowMs() > 0
        && !snapshot.schedule().hasClosed()
        && timeMillis + 1 >= snapshot.schedule().closingTimeMs();
  }

  private boolean isOpeningDue(long timeMillis) {
    ElectionSnapshot snapshot = state.getSnapshot();
    return snapshot.manifest().getRules().allowsCourtOrders()
        && !snapshot.schedule().hasOpened()
        && !snapshot.schedule().hasClosed()
        && timeMillis + 1 >= snapshot.schedule().openingTimeMs();
  }

  private Speculation speculateTick(long timeMillis) {
    Speculation speculation = state.beginSpeculation();
    var _ = speculation.tryAppend(new Tick(timeMillis).toEntry());
    return speculation;
  }

  private Optional<byte[]> readNextPostponement() {
    int sequenceNumber = state.getSnapshot().schedule().rescheduleCount();
    try {
      return Optional.of(
          Files.readAllBytes(
              PendingPostponements.getFile(
                  PendingPostponements.getDirectory(dataDirectory), sequenceNumber)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
