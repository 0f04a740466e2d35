package org.mixvote.administration.draft;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.administration.output.Language;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Presentation;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.StallBound;
import org.mixvote.election.participant.Identity;

/** States in words what officials, registrars and operators should check before they commit. */
public final class ElectionPreview {
  private ElectionPreview() {}

  public static String formatManifest(Manifest manifest) {
    return formatElectionFile(ElectionFile.from(ElectionDraft.from(manifest)))
        + "\nElection id: "
        + manifest.getElectionId()
        + "\n";
  }

  public static String formatElectionFile(ElectionFile file) {
    ElectionDraft draft = file.draft();
    return Stream.of(
            "Title\n" + formatTranslations("  ", draft.title()),
            draft.rules().rehearsal()
                ? "REHEARSAL: the replicas can open and close polls early.\n"
                : "",
            formatSchedule(file)
                + formatDeadlines(file)
                + formatStalling(draft)
                + formatRules(draft),
            draft.questions().stream()
                .map(ElectionPreview::formatQuestion)
                .collect(Collectors.joining()),
            formatPresentation(draft.getPresentationOrEmpty()),
            formatParticipants(draft.participants()),
            Coalitions.of(draft).formatText() + SharedOperators.formatText(draft.participants()),
            formatFindings("UNSAFE", SafetyRules.listViolations(draft))
                + formatFindings("Warning", SafetyRules.listWarnings(draft)))
        .filter(section -> !section.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  /** Returns a non-negative duration such as "1 day 2 hours". */
  public static String formatDuration(Duration duration) {
    String text =
        formatQuantity(duration.toDays(), "day")
            + formatQuantity(duration.toHoursPart(), "hour")
            + formatQuantity(duration.toMinutesPart(), "minute")
            + formatQuantity(duration.toSecondsPart(), "second");
    return text.isEmpty() ? "less than a second" : text.strip();
  }

  private static String formatQuantity(long count, String unit) {
    return count == 0 ? "" : " " + count + " " + unit + (count == 1 ? "" : "s");
  }

  private static String formatSchedule(ElectionFile file) {
    ZonedDateTime openingTime =
        file.draft().rules().openingTime().atZoneSameInstant(file.openingZone());
    ZonedDateTime closingTime =
        file.draft().rules().closingTime().atZoneSameInstant(file.closingZone());
    return "Polls open:  %s\nPolls close: %s\nDuration:    %s%s\n"
        .formatted(
            Language.EN.formatTime(openingTime),
            Language.EN.formatTime(closingTime),
            formatDuration(Duration.between(openingTime, closingTime)),
            openingTime.getOffset().equals(closingTime.getOffset())
                ? ""
                : " (the two UTC offsets differ)");
  }

  private static String formatDeadlines(ElectionFile file) {
    RuleSettings settings = file.draft().rules().settings();
    if (settings == null) {
      return "";
    }
    OffsetDateTime embargoTime = settings.embargoTime();
    return "Ceremony:    absent trustees are awaited until %s\nOutage:      across the close, it leaves %s to postpone\nEmbargo:     %s\n"
        .formatted(
            Language.EN.formatTime(settings.keyDeadline()),
            formatDuration(Duration.ofMillis(settings.suspensionWindowMs())),
            embargoTime == null
                ? "none"
                : "nothing is decrypted before "
                    + Language.EN.formatTime(embargoTime.atZoneSameInstant(file.closingZone())));
  }

  private static String formatStalling(ElectionDraft draft) {
    return Optional.ofNullable(draft.rules().settings())
        .flatMap(
            settings ->
                StallBound.find(
                    settings,
                    draft.rules().timeouts(),
                    Committee.ofMixers(draft.participants().mixers().size()),
                    Committee.ofReplicas(draft.participants().replicas().size())))
        .map(ElectionPreview::formatStallBound)
        .orElse("");
  }

  private static String formatStallBound(StallBound bound) {
    String allowance =
        "Allowance:   a running mixer may take %s to shuffle\n"
            .formatted(formatDuration(bound.allowance()));
    if (bound.mixerCount() == 0) {
      return allowance + "Stalling:    one mixer can delay the count without limit\n";
    }
    return allowance
        + "Stalling:   %s can delay the count by %s, or by %s if every block is late too\n"
            .formatted(
                formatQuantity(bound.mixerCount(), "mixer")
                    + (bound.replicaCount() == 0
                        ? ""
                        : " and" + formatQuantity(bound.replicaCount(), "replica")),
                formatWholeMinutes(bound.delay()),
                formatWholeMinutes(bound.delayWithFaultyLeaders()));
  }

  private static String formatWholeMinutes(Duration duration) {
    return formatDuration(duration.plusMinutes(1).minusMillis(1).truncatedTo(ChronoUnit.MINUTES));
  }

  private static String formatRules(ElectionDraft draft) {
    return String.format(
        Locale.ROOT,
        "Voters:      %,d\nRevoting:    %s\nNo result:   with fewer than %,d ballots, nothing is decrypted\n",
        draft.rollSize(),
        draft.rules().revotingAllowed()
            ? "allowed; the last ballot counts; rate limit "
                + draft.rules().revoteIntervalMs()
                + " ms"
            : "not allowed; the first ballot is final",
        draft.rules().minimumBallotCount());
  }

  private static String formatQuestion(Question question) {
    return "Question "
        + question.id()
        + "\n"
        + formatTranslations("  ", question.text())
        + (question.explanation() == null
            ? ""
            : formatTranslations("  explanation: ", question.explanation()))
        + question.choices().stream()
            .map(choice -> formatTranslations("    " + choice.id() + ": ", choice.text()))
            .collect(Collectors.joining());
  }

  /** Hundreds of texts would hide the questions, so a translation is only counted. */
  private static String formatPresentation(Presentation presentation) {
    LocalizedText helpline = presentation.helpline();
    StringBuilder text =
        new StringBuilder(
            helpline == null ? "" : "Helpline\n" + formatTranslations("  ", helpline));
    presentation
        .translations()
        .forEach(
            (tag, texts) ->
                text.append(
                    "Translation [%s]: %s texts of the page and the letters; proofread them in the draft file\n"
                        .formatted(tag, texts.size())));
    return text.toString();
  }

  /** Shows every translation, because swapped choices in one language would reverse its votes. */
  private static String formatTranslations(String prefix, LocalizedText text) {
    StringBuilder lines = new StringBuilder();
    text.translations()
        .forEach(
            (tag, translation) ->
                lines.append(
                    "%s[%s] %s\n"
                        .formatted(prefix, tag, translation.replace("\n", "\n" + prefix + "| "))));
    return lines.toString();
  }

  private static String formatParticipants(ElectionDraft.Participants participants) {
    StringBuilder text = new StringBuilder();
    for (List<Identity> members :
        List.of(participants.replicas(), participants.mixers(), participants.registrars())) {
      for (int index = 0; index < members.size(); index++) {
        Identity member = members.get(index);
        text.append(
            "%-12s %s %s\n"
                .formatted(
                    member.role() + " " + index, member.signingKey().toHex(), member.name()));
      }
    }
    return text.toString();
  }

  public static String formatFindings(String label, List<String> findings) {
    return findings.stream()
        .map(finding -> label + ": " + finding + "\n")
        .collect(Collectors.joining());
  }
}
