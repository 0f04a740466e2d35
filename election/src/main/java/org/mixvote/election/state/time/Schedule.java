package org.mixvote.election.state.time;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_CLOSED;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_NOT_OPEN;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_SUSPENDED;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.manifest.ElectionRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.rejection.Rejection;

/**
 * The planned and the actual polling times, in epoch milliseconds.
 *
 * @param suspendedTimeMs the time of the suspending tick, while polls are suspended
 * @param windowEndUptimeMs the uptime at which the suspension window of the last outage ends
 * @param embargoTimeMs the time before which nothing is decrypted, or 0 without an embargo
 * @param cancellation present once the election is cancelled, which also closes the polls
 */
public record Schedule(
    long openingTimeMs,
    long closingTimeMs,
    int rescheduleCount,
    OptionalLong openedTimeMs,
    OptionalLong suspendedTimeMs,
    OptionalLong closedTimeMs,
    long windowEndUptimeMs,
    long embargoTimeMs,
    Optional<Cancellation> cancellation) {
  public static Schedule createInitial(Manifest manifest) {
    return new Schedule(
        manifest.getOpeningTime().toInstant().toEpochMilli(),
        manifest.getClosingTime().toInstant().toEpochMilli(),
        0,
        OptionalLong.empty(),
        OptionalLong.empty(),
        OptionalLong.empty(),
        0,
        manifest.getRules().embargoTimeMs(),
        Optional.empty());
  }

  public boolean hasOpened() {
    return openedTimeMs.isPresent();
  }

  public boolean isSuspended() {
    return suspendedTimeMs.isPresent();
  }

  public boolean hasClosed() {
    return closedTimeMs.isPresent();
  }

  public boolean isOpen() {
    return hasOpened() && !isSuspended() && !hasClosed();
  }

  /** Returns the rejection of every ballot while polls are not open. */
  public Rejection createBallotRejection() {
    if (cancellation.isPresent()) {
      return new Rejection(
          POLLS_CLOSED,
          "the election was cancelled at " + Instant.ofEpochMilli(cancellation.get().timeMs()));
    }
    if (hasClosed()) {
      return new Rejection(
          POLLS_CLOSED, "polls closed at " + Instant.ofEpochMilli(closedTimeMs.getAsLong()));
    }
    if (isSuspended()) {
      return new Rejection(
          POLLS_SUSPENDED,
          "polls are suspended after an outage, and reopen if the close is postponed");
    }
    return new Rejection(
        POLLS_NOT_OPEN,
        "polls open at %s, once the election key is confirmed"
            .formatted(Instant.ofEpochMilli(openingTimeMs)));
  }

  public void requireNotClosed() {
    if (hasClosed()) {
      throw new RejectedEntryException(createBallotRejection());
    }
  }

  /** Applies the tick that advanced {@code previousClock} to {@code clock}, before the close. */
  public Schedule withTick(
      BoardClock previousClock, BoardClock clock, ElectionRules rules, boolean isKeyConfirmed) {
    long timeMs = clock.timeMs();
    if (isSuspended()) {
      return clock.uptimeMs() < windowEndUptimeMs ? this : withClose(timeMs);
    }
    boolean isOutage =
        previousClock.firstEntryHash().isPresent()
            && timeMs - previousClock.timeMs() > rules.outageThresholdMs();
    long windowEndMs = isOutage ? clock.uptimeMs() + rules.suspensionWindowMs() : windowEndUptimeMs;
    if (timeMs < closingTimeMs) {
      boolean isOpening = !hasOpened() && isKeyConfirmed && timeMs >= openingTimeMs;
      return withProgress(
          isOpening ? OptionalLong.of(timeMs) : openedTimeMs, OptionalLong.empty(), windowEndMs);
    }
    // Only a rehearsal's early close sets a closing time that an earlier tick has reached.
    boolean isEarlyClose = previousClock.timeMs() >= closingTimeMs;
    return clock.uptimeMs() < windowEndMs && !isEarlyClose
        ? withProgress(openedTimeMs, OptionalLong.of(timeMs), windowEndMs)
        : withClose(timeMs);
  }

  /** Applies {@code reschedule} at the board time {@code timeMs}. It ends a suspension. */
  public Schedule withReschedule(Reschedule reschedule, long timeMs, Manifest manifest) {
    requireNotClosed();
    RejectedEntryException.requireSequenceNumber(
        "reschedule", reschedule.sequenceNumber(), rescheduleCount);
    if (!manifest.isRehearsal()) {
      requireOpeningTime(reschedule, manifest.getRules());
      requirePostponement(reschedule, timeMs);
    }
    long delayMs = Math.max(0, reschedule.closingTimeMs() - closingTimeMs);
    Schedule next =
        new Schedule(
            reschedule.openingTimeMs(),
            reschedule.closingTimeMs(),
            rescheduleCount + 1,
            openedTimeMs,
            OptionalLong.empty(),
            closedTimeMs,
            windowEndUptimeMs,
            embargoTimeMs == 0 ? 0 : embargoTimeMs + delayMs,
            cancellation);
    return isSuspended() && next.closingTimeMs <= timeMs ? next.withClose(timeMs) : next;
  }

  /** Closes the polls at {@code timeMs}, if the tick at {@code tickTimeMs} holds them suspended. */
  public Schedule withCloseConfirmation(long tickTimeMs, long timeMs) {
    requireNotClosed();
    rejectIf(
        !suspendedTimeMs.equals(OptionalLong.of(tickTimeMs)),
        tickTimeMs > timeMs ? PREMATURE : OBSOLETE,
        () -> "no current suspension began at " + Instant.ofEpochMilli(tickTimeMs));
    return withClose(timeMs);
  }

  /** Moves the end of the embargo to {@code timeMs}, before decryption has begun. */
  public Schedule withEmbargoExtension(long timeMs, long boardTimeMs, ElectionRules rules) {
    rejectIf(
        (embargoTimeMs == 0 && !rules.allowsCourtOrders()) || timeMs > Reschedule.MAXIMUM_TIME_MS,
        INVALID_CONTENT,
        () -> "the election has no embargo, or the time is after the year 9999");
    rejectIf(
        timeMs <= embargoTimeMs,
        OBSOLETE,
        () -> "the embargo already lasts until " + Instant.ofEpochMilli(embargoTimeMs));
    rejectIf(
        rules.allowsCourtOrders() && timeMs <= boardTimeMs,
        OBSOLETE,
        () -> "the embargo time %s has passed".formatted(Instant.ofEpochMilli(timeMs)));
    return new Schedule(
        openingTimeMs,
        closingTimeMs,
        rescheduleCount,
        openedTimeMs,
        suspendedTimeMs,
        closedTimeMs,
        windowEndUptimeMs,
        timeMs,
        cancellation);
  }

  /** Cancels the election before decryption has begun, and closes polls that have not closed. */
  public Schedule withCancellation(Cancellation logged) {
    return new Schedule(
        openingTimeMs,
        closingTimeMs,
        rescheduleCount,
        openedTimeMs,
        OptionalLong.empty(),
        OptionalLong.of(closedTimeMs.orElse(logged.timeMs())),
        windowEndUptimeMs,
        embargoTimeMs,
        Optional.of(logged));
  }

  /** A delay of the opening never shortens the polling period. */
  private void requireOpeningTime(Reschedule reschedule, ElectionRules rules) {
    long delayMs = reschedule.openingTimeMs() - openingTimeMs;
    if (delayMs == 0) {
      return;
    }
    rejectIf(
        delayMs < 0 || !rules.allowsCourtOrders(),
        INVALID_CONTENT,
        () ->
            "outside a rehearsal the opening time %s cannot change to %s"
                .formatted(
                    Instant.ofEpochMilli(openingTimeMs),
                    Instant.ofEpochMilli(reschedule.openingTimeMs())));
    rejectIf(
        hasOpened(),
        OBSOLETE,
        () -> "polls opened at " + Instant.ofEpochMilli(openedTimeMs.orElseThrow()));
    rejectIf(
        reschedule.closingTimeMs() - closingTimeMs < delayMs,
        INVALID_CONTENT,
        () -> "the opening is delayed by %s ms, but the close by less".formatted(delayMs));
  }

  private void requirePostponement(Reschedule reschedule, long timeMs) {
    rejectIf(
        reschedule.closingTimeMs() <= closingTimeMs,
        INVALID_CONTENT,
        () ->
            "outside a rehearsal the closing time must be after "
                + Instant.ofEpochMilli(closingTimeMs));
    rejectIf(
        reschedule.closingTimeMs() <= timeMs,
        OBSOLETE,
        () ->
            "the new closing time %s has passed"
                .formatted(Instant.ofEpochMilli(reschedule.closingTimeMs())));
  }

  private Schedule withProgress(OptionalLong opened, OptionalLong suspended, long windowEndMs) {
    return new Schedule(
        openingTimeMs,
        closingTimeMs,
        rescheduleCount,
        opened,
        suspended,
        closedTimeMs,
        windowEndMs,
        embargoTimeMs,
        cancellation);
  }

  private Schedule withClose(long timeMs) {
    return new Schedule(
        openingTimeMs,
        closingTimeMs,
        rescheduleCount,
        openedTimeMs,
        OptionalLong.empty(),
        OptionalLong.of(timeMs),
        windowEndUptimeMs,
        embargoTimeMs,
        cancellation);
  }
}
