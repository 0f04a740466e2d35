package org.mixvote.testkit.history;

import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Fields;
import org.mixvote.testkit.history.format.Rules;

/** The board's clock, and whether polls are open, suspended or closed. */
final class ScheduleModel {
  private static final long NOT_SUSPENDED = -1;

  long boardTimeMs;
  long uptimeMs;
  boolean opened;
  boolean closed;

  private final Archive archive;
  private final Violations violations;
  private int rescheduleCount;
  private long openingTimeMs;
  private long closingTimeMs;
  private long embargoTimeMs;
  private long windowEndUptimeMs;
  private long suspendedTimeMs = NOT_SUSPENDED;

  ScheduleModel(Archive archive, Violations violations) {
    this.archive = archive;
    this.violations = violations;
    openingTimeMs = Rules.parseTime(archive.manifest.required("opening_time"));
    closingTimeMs = Rules.parseTime(archive.manifest.required("closing_time"));
    embargoTimeMs = archive.rules.embargoTimeMs();
  }

  boolean hasEmbargoEnded() {
    return boardTimeMs >= embargoTimeMs;
  }

  boolean isPastCommitmentCutOff() {
    long leadMs = archive.rules.commitmentLeadMs();
    return leadMs > 0 && boardTimeMs >= closingTimeMs - leadMs;
  }

  boolean admitsBallots() {
    return !closed && suspendedTimeMs == NOT_SUSPENDED && boardTimeMs >= openingTimeMs;
  }

  void applyTick(Entry tick) {
    long previousTimeMs = boardTimeMs;
    boardTimeMs = tick.openBody().readLong();
    violations.require(boardTimeMs >= previousTimeMs, Check.TICK_ORDER, tick);
    long gapMs = tick.index() == 0 ? 0 : boardTimeMs - previousTimeMs;
    uptimeMs += Math.min(gapMs, archive.getTimeout("maximum_tick_gap_ms"));
    if (gapMs > archive.rules.outageThresholdMs() && suspendedTimeMs == NOT_SUSPENDED) {
      windowEndUptimeMs = uptimeMs + archive.rules.suspensionWindowMs();
    }
    if (!closed && boardTimeMs >= closingTimeMs) {
      if (previousTimeMs < closingTimeMs) {
        suspendedTimeMs = boardTimeMs;
      }
      closed = suspendedTimeMs == NOT_SUSPENDED || uptimeMs >= windowEndUptimeMs;
    }
  }

  void applyReschedule(Entry reschedule) {
    Fields body = reschedule.openBody();
    int sequenceNumber = body.readInteger(4);
    long nextOpeningTimeMs = body.readLong();
    long nextClosingTimeMs = body.readLong();
    boolean isAhead = nextClosingTimeMs > boardTimeMs;
    long delayMs = nextOpeningTimeMs - openingTimeMs;
    long extensionMs = nextClosingTimeMs - closingTimeMs;
    long maximumDelayMs = archive.rules.hasCourtOrders() && !opened ? extensionMs : 0;
    boolean isPostponement =
        extensionMs > 0 && delayMs >= 0 && delayMs <= maximumDelayMs && isAhead;
    violations.require(
        !closed
            && sequenceNumber == rescheduleCount
            && nextOpeningTimeMs <= nextClosingTimeMs
            && (isPostponement || archive.manifest.required("rehearsal").asBoolean()),
        Check.RESCHEDULE_INVALID,
        reschedule);
    if (embargoTimeMs > 0) {
      embargoTimeMs += Math.max(0, extensionMs);
    }
    rescheduleCount++;
    openingTimeMs = nextOpeningTimeMs;
    closingTimeMs = nextClosingTimeMs;
    closed |= suspendedTimeMs != NOT_SUSPENDED && !isAhead;
    suspendedTimeMs = NOT_SUSPENDED;
  }

  void applyCloseConfirmation(Entry confirmation) {
    violations.require(
        !closed && confirmation.openBody().readLong() == suspendedTimeMs,
        Check.CLOSE_CONFIRMATION_INVALID,
        confirmation);
    closed = true;
  }

  void applyEmbargoExtension(Entry extension, boolean isAdmitted) {
    long timeMs = extension.openBody().readLong();
    violations.require(
        isAdmitted
            && timeMs > embargoTimeMs
            && (archive.rules.hasCourtOrders() ? timeMs > boardTimeMs : embargoTimeMs > 0),
        Check.EMBARGO_EXTENSION_INVALID,
        extension);
    embargoTimeMs = timeMs;
  }
}
