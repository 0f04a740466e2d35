package org.mixvote.administration.result;

import static java.util.Objects.requireNonNullElse;
import static org.mixvote.administration.output.PrintableHtml.escapeText;

import java.io.IOException;
import java.text.NumberFormat;
import java.time.Instant;
import java.time.ZoneId;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.PrintableHtml;
import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.state.time.Cancellation;

/** The result as a page for officials to print and sign. It states totals, not who has won. */
record ResultCertificate(
    ResultDocument result, Language language, ZoneId openingZone, ZoneId closingZone) {
  private static final String NO_VALUE = "–";

  String formatHtml() throws IOException {
    return PrintableHtml.formatDocumentStart(
            language.getTag(), language.formatMessage("result.title"))
        + "<main class=\"certificate\"><p>%s</p><h1>%s</h1>\n"
            .formatted(formatMessage("result.title"), formatTranslation(result.title()))
        + (result.rehearsal() ? "<p class=\"notice\">" + formatMessage("rehearsal") + "</p>\n" : "")
        + (result.outcome() == Outcome.TOO_FEW_BALLOTS
            ? "<p class=\"notice\">%s</p>\n"
                .formatted(
                    formatMessage(
                        "result.tooFewBallots",
                        formatCount(result.voterCount()),
                        formatCount(result.minimumBallotCount())))
            : "")
        + formatCancellation()
        + formatFacts()
        + result.questions().stream().map(this::formatQuestion).collect(Collectors.joining())
        + new ConductSection(result.facts(), language, openingZone, closingZone).formatHtml()
        + formatOtherTranslations()
        + formatVerification()
        + "<div class=\"signatures\"><p>%1$s</p><p>%2$s</p><p>%2$s</p></div></main>\n"
            .formatted(formatMessage("result.placeAndDate"), formatMessage("result.signature"))
        + PrintableHtml.DOCUMENT_END;
  }

  private String formatCancellation() {
    Cancellation cancellation = result.facts().cancellation();
    if (cancellation == null) {
      return "";
    }
    String time =
        language.formatTime(Instant.ofEpochMilli(cancellation.timeMs()).atZone(closingZone));
    return "<p class=\"notice\">%s <bdi>%s</bdi></p>\n"
        .formatted(formatMessage("result.cancelled", time), escapeText(cancellation.reason()));
  }

  private String formatFacts() {
    return "<dl class=\"facts\">\n"
        + formatFact(
            "opening",
            result.openedTime() == null
                ? NO_VALUE
                : language.formatTime(result.openedTime().atZoneSameInstant(openingZone)))
        + formatFact(
            "closing", language.formatTime(computeEffectiveClosingTime().atZone(closingZone)))
        + formatFact("result.reschedules", formatCount(result.rescheduleCount()))
        + formatFact("result.rollSize", formatCount(result.countEligibleVoters()))
        + formatFact("result.counted", formatCount(result.countedBallotCount()))
        + formatFact("result.invalid", formatCount(result.invalidBallotCount()))
        + formatFact(
            "result.turnout", formatShare(result.voterCount(), result.countEligibleVoters()))
        + formatFact("result.replaced", formatCount(result.replacedBallotCount()))
        + formatFact(
            "electionId", "<code>" + PrintableHtml.formatHash(result.electionId()) + "</code>")
        + "</dl>\n";
  }

  /**
   * Returns the board time after which no ballot was accepted. An outage or a suspension delays the
   * logged close beyond it.
   */
  private Instant computeEffectiveClosingTime() {
    ElectionFacts.PollingTimes schedule = result.facts().schedule();
    long closingTimeMs = schedule.closingTimeMs();
    for (ElectionFacts.ScheduleChange change : schedule.changes()) {
      // A rehearsal can set a past time, which neither removes ballots nor reopens the polls.
      closingTimeMs =
          change.closingTimeMs() > change.timeMs()
              ? change.closingTimeMs()
              : Math.min(closingTimeMs, change.timeMs());
    }
    Cancellation cancellation = result.facts().cancellation();
    return Instant.ofEpochMilli(
        cancellation == null ? closingTimeMs : Math.min(closingTimeMs, cancellation.timeMs()));
  }

  private String formatFact(String key, String markup) {
    return "<dt>%s</dt><dd>%s</dd>\n".formatted(formatMessage(key), markup);
  }

  private String formatQuestion(ResultDocument.QuestionResult question) {
    long answerCount =
        question.choices().stream()
            .mapToLong(choice -> requireNonNullElse(choice.count(), 0L))
            .sum();
    return "<h2>%s</h2><table>\n".formatted(formatTranslation(question.text()))
        + formatRow(
            "th",
            formatMessage("result.choice"),
            formatMessage("result.votes"),
            formatMessage("result.share"))
        + question.choices().stream()
            .map(
                choice ->
                    formatRow(
                        "td",
                        formatTranslation(choice.text()),
                        formatCount(choice.count()),
                        formatShare(requireNonNullElse(choice.count(), 0L), answerCount)))
            .collect(Collectors.joining())
        + formatRow(
            "td",
            "<i>" + formatMessage("result.blank") + "</i>",
            formatCount(question.blankCount()),
            "")
        + "</table>\n";
  }

  private static String formatRow(String cellTag, String... cells) {
    return Stream.of(cells)
        .map(cell -> "<%1$s>%2$s</%1$s>".formatted(cellTag, cell))
        .collect(Collectors.joining("", "<tr>", "</tr>\n"));
  }

  /** Swapped choices in one language would reverse its votes, so every text is certified. */
  private String formatOtherTranslations() {
    Stream<LocalizedText> questionTexts =
        result.questions().stream()
            .flatMap(
                question ->
                    Stream.concat(
                        Stream.of(question.text()),
                        question.choices().stream().map(ResultDocument.ChoiceResult::text)));
    String items =
        Stream.concat(Stream.of(result.title()), questionTexts)
            .filter(text -> text.translations().size() > 1)
            .map(ResultCertificate::formatAllTranslations)
            .collect(Collectors.joining());
    return items.isEmpty()
        ? ""
        : "<h2>%s</h2><ul>%s</ul>\n".formatted(formatMessage("result.translations"), items);
  }

  private static String formatAllTranslations(LocalizedText text) {
    return text.translations().entrySet().stream()
        .map(
            entry ->
                "%1$s: <bdi lang=\"%1$s\">%2$s</bdi>"
                    .formatted(escapeText(entry.getKey()), escapeText(entry.getValue())))
        .collect(Collectors.joining("<br>", "<li>", "</li>\n"));
  }

  private String formatVerification() {
    String findings =
        result.misconduct().stream()
            .map(finding -> "<li>" + escapeText(finding) + "</li>")
            .collect(Collectors.joining());
    return """
        <h2>%s</h2><p>%s</p>
        <pre>mixvote audit BOARD --election-id %s</pre>
        %s<p>%s<br><code>%s</code></p>
        """
        .formatted(
            formatMessage("result.verification"),
            result.outcome() == Outcome.CERTIFIED
                ? formatMessage("result.audit", result.shuffleCount())
                : formatMessage("result.auditWithoutTotals"),
            result.electionId(),
            findings.isEmpty()
                ? ""
                : "<p>%s</p><ol lang=\"en\">%s</ol>"
                    .formatted(formatMessage("result.misconduct"), findings),
            formatMessage("result.record", result.facts().outcomeLogSize()),
            PrintableHtml.formatHash(Hash.fromHex(result.facts().outcomeLogRoot())));
  }

  private String formatCount(@Nullable Number count) {
    return count == null ? NO_VALUE : language.formatCount(count.longValue());
  }

  private String formatShare(long count, long total) {
    NumberFormat format = NumberFormat.getPercentInstance(language.getLocale());
    format.setMinimumFractionDigits(2);
    return total == 0 ? NO_VALUE : format.format((double) count / total);
  }

  private String formatTranslation(LocalizedText text) {
    return escapeText(language.selectTranslation(text));
  }

  private String formatMessage(String key, Object... values) {
    return escapeText(language.formatMessage(key, values));
  }
}
