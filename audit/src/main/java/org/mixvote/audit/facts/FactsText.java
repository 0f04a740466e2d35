package org.mixvote.audit.facts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.mixvote.audit.facts.ElectionFacts.Availability;
import org.mixvote.audit.facts.ElectionFacts.EmbargoExtension;
import org.mixvote.audit.facts.ElectionFacts.LateComplaint;
import org.mixvote.audit.facts.ElectionFacts.Outage;
import org.mixvote.audit.facts.ElectionFacts.PollingTimes;
import org.mixvote.audit.facts.ElectionFacts.ReissueHour;
import org.mixvote.audit.facts.ElectionFacts.Reissues;
import org.mixvote.audit.facts.ElectionFacts.Revocations;
import org.mixvote.audit.facts.ElectionFacts.RollKeys;
import org.mixvote.audit.facts.ElectionFacts.ScheduleChange;
import org.mixvote.audit.facts.ElectionFacts.Suspension;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.state.time.Cancellation;

/** Formats {@link ElectionFacts} as the lines that both verifiers print. */
public final class FactsText {
  private static final Instant LAST_CALENDAR_TIME = Instant.parse("9999-12-31T23:59:59.999Z");

  private final List<String> lines = new ArrayList<>();

  private FactsText() {}

  public static List<String> formatFacts(ElectionFacts facts) {
    FactsText text = new FactsText();
    text.addTexts(facts);
    text.addRoll(facts.roll());
    text.addSchedule(facts.schedule());
    Optional.ofNullable(facts.cancellation()).ifPresent(text::addCancellation);
    text.addAvailability(facts.availability());
    Optional.ofNullable(facts.revocations()).ifPresent(text::addRevocations);
    text.addReissues(facts.reissues());
    facts.lateComplaints().forEach(text::addLateComplaint);
    text.lines.add(
        "The outcome was final after %s entries, with the root %s"
            .formatted(facts.outcomeLogSize(), facts.outcomeLogRoot()));
    return List.copyOf(text.lines);
  }

  private void addTexts(ElectionFacts facts) {
    lines.add(facts.rehearsal() ? "REHEARSAL: this election is not binding" : "Binding election");
    lines.add("Title: " + formatText(facts.title()));
    for (Question question : facts.questions()) {
      lines.add("Question %s: %s".formatted(question.id(), formatText(question.text())));
      for (Choice choice : question.choices()) {
        lines.add("  Choice %s: %s".formatted(choice.id(), formatText(choice.text())));
      }
    }
  }

  private void addRoll(RollKeys roll) {
    lines.add(
        "Roll: %s credentials, %s with a repeated key"
            .formatted(roll.size(), roll.repeatedKeyCount()));
    if (roll.repeatedKeyCount() > 0) {
      lines.add("  First roll indexes with a repeated key: " + roll.firstRepeatedIndexes());
    }
  }

  private void addSchedule(PollingTimes times) {
    lines.add("Polls scheduled: " + formatPeriod(times.openingTimeMs(), times.closingTimeMs()));
    for (ScheduleChange change : times.changes()) {
      lines.add(
          "  Rescheduled at %s by log entry %s: %s"
              .formatted(
                  formatTime(change.timeMs()),
                  change.logIndex(),
                  formatPeriod(change.openingTimeMs(), change.closingTimeMs())));
    }
    Long openedTimeMs = times.openedTimeMs();
    lines.add("Polls opened: " + (openedTimeMs == null ? "never" : formatTime(openedTimeMs)));
    for (Suspension suspension : times.suspensions()) {
      lines.add(
          "Polls suspended: %s, ended by %s"
              .formatted(
                  formatPeriod(suspension.startTimeMs(), suspension.endTimeMs()),
                  suspension.endedBy()));
    }
    lines.add("Polls closed: " + formatTime(times.closedTimeMs()));
    for (EmbargoExtension extension : times.embargoExtensions()) {
      lines.add(
          "Embargo %s at %s by log entry %s: until %s"
              .formatted(
                  extension.imposed() == null ? "extended" : "imposed",
                  formatTime(extension.timeMs()),
                  extension.logIndex(),
                  formatTime(extension.embargoTimeMs())));
    }
  }

  private void addCancellation(Cancellation cancellation) {
    lines.add(
        "CANCELLED at %s by log entry %s: %s"
            .formatted(
                formatTime(cancellation.timeMs()),
                cancellation.logIndex(),
                quoteText(cancellation.reason())));
  }

  private void addRevocations(Revocations revocations) {
    lines.add(
        "Revocations: %s for paper, %s ineligible; %s eligible voters remain"
            .formatted(
                revocations.paperCount(),
                revocations.ineligibleCount(),
                revocations.eligibleVoterCount()));
  }

  private void addAvailability(Availability availability) {
    lines.add(
        "Uptime while polls were open: %s of %s scheduled"
            .formatted(
                formatDuration(availability.uptimeMs()),
                formatDuration(availability.scheduledDurationMs())));
    lines.add(
        "Outages (gaps between ticks above %s): %s, in total %s"
            .formatted(
                formatDuration(availability.maximumTickGapMs()),
                availability.outageCount(),
                formatDuration(availability.outageDurationMs())));
    for (Outage outage : availability.longestOutages()) {
      lines.add(
          "  %s from %s"
              .formatted(formatDuration(outage.durationMs()), formatTime(outage.startTimeMs())));
    }
  }

  private void addReissues(Reissues reissues) {
    lines.add(
        "Reissues: %s, of %s credentials; %s after the credential had voted"
            .formatted(reissues.count(), reissues.credentialCount(), reissues.afterBallotCount()));
    for (ReissueHour hour : reissues.hours()) {
      lines.add(
          "  %s from %s"
              .formatted(hour.count(), formatPeriod(hour.firstTimeMs(), hour.lastTimeMs())));
    }
    lines.add(
        "Ballots cast after a reissue: %s; %s current at the close; %s replaced a ballot of an earlier key"
            .formatted(
                reissues.ballotCount(),
                reissues.currentBallotCount(),
                reissues.replacedBallotCount()));
  }

  private void addLateComplaint(LateComplaint complaint) {
    lines.add(
        "Complaint after the key was final: %s against %s, at %s in log entry %s"
            .formatted(
                complaint.complainer(),
                complaint.dealer(),
                formatTime(complaint.timeMs()),
                complaint.logIndex()));
  }

  /** Quotes each translation, so that no text can pass for a line of the report. */
  private static String formatText(LocalizedText text) {
    return text.translations().entrySet().stream()
        .map(entry -> entry.getKey() + " " + quoteText(entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static String quoteText(String text) {
    return new String(Json.encode(text), UTF_8);
  }

  private static String formatPeriod(long startTimeMs, long endTimeMs) {
    return formatTime(startTimeMs) + " to " + formatTime(endTimeMs);
  }

  private static String formatTime(long timeMs) {
    Instant time = Instant.ofEpochMilli(timeMs);
    return time.isAfter(LAST_CALENDAR_TIME) ? "after the year 9999" : time.toString();
  }

  private static String formatDuration(long durationMs) {
    long minuteCount = durationMs / 60_000;
    return (minuteCount == 0 ? "" : "%s h %s min ".formatted(minuteCount / 60, minuteCount % 60))
        + BigDecimal.valueOf(durationMs % 60_000, 3).stripTrailingZeros().toPlainString()
        + " s";
  }
}
