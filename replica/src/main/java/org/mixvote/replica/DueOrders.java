package org.mixvote.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.mixvote.board.state.DueEntries;
import org.mixvote.board.state.Entry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Orders;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.Speculation;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.tlog.entry.Tick;

/**
 * Puts a stored postponement before the tick that would close the polls, or open them before its
 * opening time. Likewise it puts a stored cancellation or embargo before any block that could begin
 * decryption. It reads the files of {@link PendingOrders}, which starts only after the board has
 * begun to vote.
 */
record DueOrders(Path dataDirectory, ElectionState state) implements DueEntries {
  @Override
  public boolean isDue(Entry entry, long earliestMillis, long latestMillis) {
    if (Orders.stopsDecryption(entry.getBytes())) {
      return isDecryptionDue(latestMillis) && outlasts(entry.getBytes(), earliestMillis);
    }
    return RescheduleEntry.isReschedule(entry.getBytes())
        && ElectionEntry.fromEntry(entry.getBytes()) instanceof RescheduleEntry postponement
        && ((isCloseDue(latestMillis) && postponement.reschedule().closingTimeMs() > earliestMillis)
            || (isOpeningDue(latestMillis)
                && postponement.reschedule().openingTimeMs() > earliestMillis));
  }

  @Override
  public Optional<Entry> findDueEntry(long timeMillis) {
    if (isDecryptionDue(timeMillis)) {
      return Stream.of(PendingOrders.CANCELLATION_FILE_NAME, PendingOrders.EMBARGO_FILE_NAME)
          .flatMap(fileName -> readOrder(fileName).stream())
          .filter(Orders::stopsDecryption)
          .filter(
              entry ->
                  speculateNextTick().tryAppend(entry).isEmpty() && outlasts(entry, timeMillis))
          .findFirst()
          .map(Entry::of);
    }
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
    Speculation speculation = speculateNextTick();
    return readOrder(Integer.toString(state.getSnapshot().schedule().rescheduleCount()))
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

  /** While the cascade runs, any block may seal it. */
  private boolean isDecryptionDue(long timeMillis) {
    ElectionSnapshot snapshot = state.getSnapshot();
    return snapshot.manifest().getRules().allowsCourtOrders()
        && (snapshot.getPhase() == Phase.MIXING || snapshot.getPhase() == Phase.EMBARGOED)
        && timeMillis + 1 >= snapshot.schedule().embargoTimeMs();
  }

  private static boolean outlasts(byte[] order, long timeMillis) {
    return PendingOrders.getEndTimeMs((QuorumEntry) ElectionEntry.fromEntry(order)) > timeMillis;
  }

  private Speculation speculateNextTick() {
    return speculateTick(state.getSnapshot().clock().timeMs() + 1);
  }

  private Speculation speculateTick(long timeMillis) {
    Speculation speculation = state.beginSpeculation();
    var _ = speculation.tryAppend(new Tick(timeMillis).toEntry());
    return speculation;
  }

  private Optional<byte[]> readOrder(String fileName) {
    try {
      return Optional.of(
          Files.readAllBytes(PendingOrders.getDirectory(dataDirectory).resolve(fileName)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
