package org.mixvote.administration.proposal;

import java.util.List;
import java.util.OptionalLong;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.time.Schedule;

/**
 * What a proposal must know of the board. Times are epoch milliseconds.
 *
 * @param suspendedTimeMs the time of the suspending tick, while polls are suspended
 * @param embargoTimeMs the end of the embargo, if a replica has reported one
 * @param hasOpened whether polls are known to have opened
 * @param admitsOrders false once decryption has begun or there is an outcome
 */
public record CurrentSchedule(
    long openingTimeMs,
    long closingTimeMs,
    int rescheduleCount,
    OptionalLong suspendedTimeMs,
    boolean hasClosed,
    OptionalLong embargoTimeMs,
    boolean hasOpened,
    boolean admitsOrders) {
  static CurrentSchedule from(ElectionStatus status) {
    boolean isSuspended = status.phase().equals("suspended");
    return new CurrentSchedule(
        status.scheduledOpenTimeMs(),
        status.closeTimeMs(),
        status.rescheduleCount(),
        isSuspended ? OptionalLong.of(status.waiting().sinceTimeMs()) : OptionalLong.empty(),
        !isSuspended && status.boardTimeMs() >= status.closeTimeMs(),
        status.embargoTimeMs() == null
            ? OptionalLong.empty()
            : OptionalLong.of(status.embargoTimeMs()),
        !List.of("key_ceremony", "awaiting_opening", "suspended").contains(status.phase()),
        !List.of("decryption", "finished").contains(status.phase()));
  }

  void requireNoDecryption(String checkName) {
    if (!admitsOrders) {
      throw new VerificationException(checkName, "decryption has begun, or the election has ended");
    }
  }

  /** Returns the schedule of a board that has logged no postponement. */
  public static CurrentSchedule createInitial(Manifest manifest) {
    Schedule schedule = Schedule.createInitial(manifest);
    return new CurrentSchedule(
        schedule.openingTimeMs(),
        schedule.closingTimeMs(),
        0,
        OptionalLong.empty(),
        /* hasClosed= */ false,
        OptionalLong.empty(),
        /* hasOpened= */ false,
        /* admitsOrders= */ true);
  }

  /** Returns the schedule of a board whose last postponement is {@code entry}. */
  public static CurrentSchedule createAfter(ElectionEntry entry) {
    if (!(entry instanceof RescheduleEntry(Reschedule last, _))) {
      throw new MalformedDataException("the receipt is not that of a postponement");
    }
    return new CurrentSchedule(
        last.openingTimeMs(),
        last.closingTimeMs(),
        last.sequenceNumber() + 1,
        OptionalLong.empty(),
        /* hasClosed= */ false,
        OptionalLong.empty(),
        /* hasOpened= */ false,
        /* admitsOrders= */ true);
  }
}
