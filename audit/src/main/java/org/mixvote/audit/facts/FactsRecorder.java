package org.mixvote.audit.facts;

import static org.mixvote.audit.facts.ElectionFacts.MAXIMUM_SAMPLE_SIZE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.mixvote.audit.facts.ElectionFacts.Availability;
import org.mixvote.audit.facts.ElectionFacts.EmbargoExtension;
import org.mixvote.audit.facts.ElectionFacts.LateComplaint;
import org.mixvote.audit.facts.ElectionFacts.Outage;
import org.mixvote.audit.facts.ElectionFacts.PollingTimes;
import org.mixvote.audit.facts.ElectionFacts.Revocations;
import org.mixvote.audit.facts.ElectionFacts.RollKeys;
import org.mixvote.audit.facts.ElectionFacts.ScheduleChange;
import org.mixvote.audit.facts.ElectionFacts.Suspension;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.EntryObserver;
import org.mixvote.election.state.ballots.RollChanges;
import org.mixvote.election.state.time.Schedule;

/** Computes {@link ElectionFacts} from the entries up to the outcome. Not thread-safe. */
public final class FactsRecorder implements EntryObserver {
  private final Manifest manifest;
  private final RollKeys rollKeys;
  private final ReissueCounter reissues = new ReissueCounter();
  private final List<ScheduleChange> changes = new ArrayList<>();
  private final List<Suspension> suspensions = new ArrayList<>();
  private final List<Outage> longestOutages = new ArrayList<>();
  private final List<LateComplaint> lateComplaints = new ArrayList<>();
  private final List<EmbargoExtension> embargoExtensions = new ArrayList<>();
  private long uptimeMs;
  private long outageCount;
  private long outageDurationMs;
  private ElectionSnapshot current;

  /** Creates a recorder for a log whose empty state is {@code initial}. */
  public FactsRecorder(ElectionSnapshot initial, Roll roll) {
    manifest = initial.manifest();
    rollKeys = RepeatedKeys.findRepeatedKeys(roll);
    current = initial;
  }

  @Override
  public void acceptEntry(Optional<ElectionEntry> entry, ElectionSnapshot next) {
    if (current.getOutcome().isEmpty()) {
      entry.ifPresentOrElse(present -> recordEntry(present, next), () -> recordTime(next));
      current = next;
    }
  }

  /** Returns the state just after the entry that fixed the outcome. */
  public ElectionSnapshot getOutcomeSnapshot() {
    if (current.getOutcome().isEmpty()) {
      throw new IllegalStateException("no outcome after " + current.logSize() + " entries");
    }
    return current;
  }

  /** Returns the facts, given the root of the entries of {@link #getOutcomeSnapshot}. */
  public ElectionFacts buildFacts(Hash outcomeLogRoot) {
    Schedule initial = Schedule.createInitial(manifest);
    Schedule last = getOutcomeSnapshot().schedule();
    RollChanges rollChanges = current.rollChanges();
    return new ElectionFacts(
        manifest.isRehearsal(),
        manifest.getTitle(),
        manifest.getQuestions(),
        current.logSize(),
        outcomeLogRoot.toHex(),
        rollKeys,
        new PollingTimes(
            initial.openingTimeMs(),
            initial.closingTimeMs(),
            List.copyOf(changes),
            List.copyOf(suspensions),
            last.hasOpened() ? Long.valueOf(last.openedTimeMs().orElseThrow()) : null,
            last.closedTimeMs().orElseThrow(),
            List.copyOf(embargoExtensions)),
        new Availability(
            last.closingTimeMs() - last.openingTimeMs(),
            uptimeMs,
            manifest.getTimeouts().maximumTickGapMs(),
            outageCount,
            outageDurationMs,
            List.copyOf(longestOutages)),
        reissues.toReissues(rollChanges),
        manifest.getRules().allowsRevocations()
            ? new Revocations(
                rollChanges.paperCount(),
                rollChanges.ineligibleCount(),
                current.getEligibleVoterCount())
            : null,
        last.cancellation().orElse(null),
        List.copyOf(lateComplaints));
  }

  private void recordEntry(ElectionEntry entry, ElectionSnapshot next) {
    long timeMs = next.clock().timeMs();
    switch (entry) {
      case BallotEntry ballot -> reissues.recordBallot(ballot.ballot().getRollIndex());
      case ReissueEntry reissue -> reissues.recordReissue(reissue.rollIndex(), timeMs);
      case RevocationEntry _ -> {}
      case CancellationEntry _ -> recordSuspensionEnd(next, "cancellation");
      case RescheduleEntry _ -> {
        Schedule schedule = next.schedule();
        changes.add(
            new ScheduleChange(
                current.logSize(), timeMs, schedule.openingTimeMs(), schedule.closingTimeMs()));
        recordSuspensionEnd(next, "reschedule");
      }
      case CloseConfirmationEntry _ -> recordSuspensionEnd(next, "close_confirmation");
      case EmbargoExtensionEntry extension ->
          embargoExtensions.add(
              new EmbargoExtension(
                  current.logSize(),
                  timeMs,
                  extension.embargoTimeMs(),
                  current.schedule().embargoTimeMs() == 0 ? true : null));
      case TrusteeEntry signed -> {
        TrusteeId author = signed.author();
        if (signed.message() instanceof ComplaintMessage message
            && manifest.getRules().isConfirmedKeyFinal()
            && current.getCeremony(author.role()).getKey().isPresent()) {
          TrusteeId dealer = new TrusteeId(author.role(), message.complaint().dealerIndex());
          lateComplaints.add(
              new LateComplaint(current.logSize(), timeMs, author.toString(), dealer.toString()));
        }
      }
    }
  }

  private void recordTime(ElectionSnapshot next) {
    Schedule schedule = current.schedule();
    long maximumGapMs = manifest.getTimeouts().maximumTickGapMs();
    long startTimeMs = Math.max(current.clock().timeMs(), schedule.openingTimeMs());
    long durationMs = Math.min(next.clock().timeMs(), schedule.closingTimeMs()) - startTimeMs;
    if (durationMs > 0 && schedule.isOpen()) {
      uptimeMs += Math.min(durationMs, maximumGapMs);
    }
    if (durationMs > 0 && next.clock().timeMs() - current.clock().timeMs() > maximumGapMs) {
      outageCount++;
      outageDurationMs += durationMs;
      longestOutages.add(new Outage(startTimeMs, durationMs));
      longestOutages.sort(Comparator.comparingLong(Outage::durationMs).reversed());
      if (longestOutages.size() > MAXIMUM_SAMPLE_SIZE) {
        longestOutages.removeLast();
      }
    }
    recordSuspensionEnd(next, "timeout");
  }

  private void recordSuspensionEnd(ElectionSnapshot next, String cause) {
    if (current.schedule().isSuspended() && !next.schedule().isSuspended()) {
      long startTimeMs = current.schedule().suspendedTimeMs().orElseThrow();
      suspensions.add(new Suspension(startTimeMs, next.clock().timeMs(), cause));
    }
  }
}
