package org.mixvote.administration.result;

import static org.mixvote.administration.output.PrintableHtml.escapeText;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.administration.output.Language;
import org.mixvote.audit.facts.ElectionFacts;

/** The part of a certificate that states what a valid count does not rule out. */
record ConductSection(
    ElectionFacts facts, Language language, ZoneId openingZone, ZoneId closingZone) {
  String formatHtml() {
    return "<h2>%s</h2>\n".formatted(formatMessage("title"))
        + formatSchedule(facts.schedule())
        + formatAvailability(facts.availability())
        + formatRevocations()
        + formatReissues(facts.reissues())
        + formatParagraph("repeatedKeys", facts.roll().repeatedKeyCount());
  }

  private String formatSchedule(ElectionFacts.PollingTimes times) {
    return formatParagraph(
            "scheduled",
            formatOpeningTime(times.openingTimeMs()),
            formatTime(times.closingTimeMs()))
        + formatList(
            times.changes(),
            change ->
                formatMessage(
                    "change",
                    formatTime(change.timeMs()),
                    formatOpeningTime(change.openingTimeMs()),
                    formatTime(change.closingTimeMs())))
        + formatList(
            times.suspensions(),
            suspension ->
                formatMessage(
                    "suspension",
                    formatTime(suspension.startTimeMs()),
                    formatTime(suspension.endTimeMs())))
        + formatList(
            times.embargoExtensions(),
            extension ->
                formatMessage(
                    extension.imposed() == null ? "embargoExtension" : "embargoImposed",
                    formatTime(extension.timeMs()),
                    formatTime(extension.embargoTimeMs())));
  }

  private String formatAvailability(ElectionFacts.Availability availability) {
    return formatParagraph(
            "uptime",
            formatDuration(availability.uptimeMs()),
            formatDuration(availability.scheduledDurationMs()),
            availability.outageCount(),
            formatDuration(availability.outageDurationMs()))
        + formatList(
            availability.longestOutages(),
            outage ->
                formatMessage(
                    "outage",
                    formatTime(outage.startTimeMs()),
                    formatDuration(outage.durationMs())));
  }

  private String formatRevocations() {
    ElectionFacts.Revocations revocations = facts.revocations();
    return revocations == null
        ? ""
        : formatParagraph(
            "revocations",
            facts.roll().size(),
            revocations.ineligibleCount(),
            revocations.paperCount(),
            revocations.eligibleVoterCount(),
            revocations.eligibleVoterCount() + revocations.paperCount());
  }

  private String formatReissues(ElectionFacts.Reissues reissues) {
    return formatParagraph(
            "reissues", reissues.count(), reissues.credentialCount(), reissues.afterBallotCount())
        + formatParagraph(
            "reissuedBallots",
            reissues.ballotCount(),
            reissues.currentBallotCount(),
            reissues.replacedBallotCount());
  }

  private static <T> String formatList(List<T> items, Function<T, String> formatter) {
    return items.isEmpty()
        ? ""
        : items.stream()
            .map(formatter)
            .collect(Collectors.joining("</li>\n<li>", "<ul><li>", "</li></ul>\n"));
  }

  private String formatParagraph(String key, Object... values) {
    return "<p>" + formatMessage(key, values) + "</p>\n";
  }

  private String formatMessage(String key, Object... values) {
    Object[] texts =
        Stream.of(values)
            .map(
                value ->
                    value instanceof Number count ? language.formatCount(count.longValue()) : value)
            .toArray();
    return escapeText(language.formatMessage("conduct." + key, texts));
  }

  private String formatTime(long timeMs) {
    return language.formatTime(Instant.ofEpochMilli(timeMs).atZone(closingZone));
  }

  private String formatOpeningTime(long timeMs) {
    return language.formatTime(Instant.ofEpochMilli(timeMs).atZone(openingZone));
  }

  private static String formatDuration(long durationMs) {
    Duration duration = Duration.ofSeconds(Math.round(durationMs / 1000.0));
    return "%s h %s min %s s"
        .formatted(duration.toHours(), duration.toMinutesPart(), duration.toSecondsPart());
  }
}
