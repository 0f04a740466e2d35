package org.mixvote.administration.draft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.mixvote.administration.input.CsvTable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.Role;

/** Settings that the protocol can run, but on which a binding election must not rely. */
public final class SafetyRules {
  private static final int MINIMUM_COMMITTEE_SIZE = 4;
  private static final Duration SHORT_POLLING_DURATION = Duration.ofHours(1);
  private static final Duration LONG_POLLING_DURATION = Duration.ofDays(60);

  private SafetyRules() {}

  /**
   * Refuses an unsafe draft with every reason, unless it is a rehearsal. The choices of a stored
   * draft may differ in invisible characters alone.
   */
  public static void requireSafe(ElectionDraft draft) {
    requireNoViolation(draft, listViolations(draft, UnaryOperator.identity()));
  }

  private static void requireNoViolation(ElectionDraft draft, List<String> violations) {
    if (!violations.isEmpty() && !draft.rules().rehearsal()) {
      throw new MalformedDataException(
          "unsafe for a binding election: %s. Only a rehearsal may use such settings"
              .formatted(String.join("; ", violations)));
    }
  }

  /** Also refuses a draft whose polls would already have closed at {@code now}. */
  public static void requireFeasible(ElectionDraft draft, Instant now) {
    requireNoViolation(draft, listViolations(draft));
    if (draft.rules().closingTime().toInstant().isBefore(now)) {
      throw new MalformedDataException(
          "closing_time %s has passed".formatted(draft.rules().closingTime()));
    }
  }

  /** Returns the reasons why {@code draft} is unsafe for a binding election. */
  public static List<String> listViolations(ElectionDraft draft) {
    return listViolations(
        draft, text -> text.replaceAll("\\p{Cf}", "").replaceAll("(?U)\\s+", " "));
  }

  private static List<String> listViolations(
      ElectionDraft draft, UnaryOperator<String> choiceNormalizer) {
    List<String> violations = listParticipantViolations(draft.participants());
    violations.addAll(LanguageRules.listViolations(draft));
    int minimumBallotCount = draft.rules().minimumBallotCount();
    if (minimumBallotCount < ManifestBuilder.DEFAULT_MINIMUM_BALLOT_COUNT) {
      violations.add(
          "minimum_ballot_count is %s, expected at least %s, because the totals of so few ballots reveal individual choices"
              .formatted(minimumBallotCount, ManifestBuilder.DEFAULT_MINIMUM_BALLOT_COUNT));
    }
    if (minimumBallotCount > draft.rollSize()) {
      violations.add(
          "minimum_ballot_count %s exceeds roll_size %s, so there could never be a result"
              .formatted(minimumBallotCount, draft.rollSize()));
    }
    for (Question question : draft.questions()) {
      for (String tag : LanguageRules.listLanguageTags(draft)) {
        findRepeatedText(
                question.choices().stream()
                    .map(choice -> choice.text().getText(tag))
                    .map(choiceNormalizer))
            .ifPresent(
                text ->
                    violations.add(
                        "question %s has two choices that read \"%s\" in language %s"
                            .formatted(question.id(), text, tag)));
      }
    }
    return violations;
  }

  /** Returns settings that are allowed, but often a mistake. */
  public static List<String> listWarnings(ElectionDraft draft) {
    List<String> warnings = new ArrayList<>();
    Duration duration = Duration.between(draft.rules().openingTime(), draft.rules().closingTime());
    if (duration.compareTo(SHORT_POLLING_DURATION) < 0
        || duration.compareTo(LONG_POLLING_DURATION) > 0) {
      warnings.add(
          "polls are open for %s; check both times"
              .formatted(ElectionPreview.formatDuration(duration)));
    }
    if (!draft.rules().timeouts().equals(Timeouts.DEFAULT)) {
      warnings.add(
          "the timeouts are not the defaults: "
              + new String(Json.encode(draft.rules().timeouts()), UTF_8));
    }
    findCascadeWarning(draft).ifPresent(warnings::add);
    draft.questions().stream()
        .filter(question -> question.choices().size() == 1)
        .forEach(
            question -> warnings.add("question %s has only one choice".formatted(question.id())));
    warnings.addAll(LanguageRules.listWarnings(draft));
    return warnings;
  }

  /** Returns a warning for each participant who has a key of {@code earlier}, in any role. */
  public static List<String> listReusedKeys(ElectionDraft draft, Manifest earlier) {
    List<Identity> earlierIdentities =
        Stream.of(Role.values()).flatMap(role -> earlier.getParticipants(role).stream()).toList();
    ElectionDraft.Participants participants = draft.participants();
    List<String> warnings = new ArrayList<>();
    for (List<Identity> members :
        List.of(participants.replicas(), participants.mixers(), participants.registrars())) {
      for (int index = 0; index < members.size(); index++) {
        Identity member = members.get(index);
        if (earlierIdentities.stream()
            .anyMatch(
                other ->
                    other.signingKey().equals(member.signingKey())
                        || other.encryptionKey().equals(member.encryptionKey()))) {
          warnings.add(
              "%s %s (%s) has its key of the earlier election %s; that key should have been destroyed, because it helps to unmask that election's ballots"
                  .formatted(member.role(), index, member.name(), earlier.getElectionId()));
        }
      }
    }
    return warnings;
  }

  private static Optional<String> findCascadeWarning(ElectionDraft draft) {
    RuleSettings settings = draft.rules().settings();
    if (settings == null) {
      return Optional.empty();
    }
    CascadeSettings cascade = settings.cascade();
    if (!cascade.equals(CascadeSettings.createDefault(draft.rollSize()))) {
      boolean canOmitMixers =
          cascade.deadlineMs() < CascadeSettings.NO_DEADLINE_MS || cascade.commitmentLeadMs() > 0;
      return Optional.of(
          "the cascade's times are not the defaults: "
              + new String(Json.encode(cascade), UTF_8)
              + (canOmitMixers
                  ? "; deadline_ms or commitment_lead_ms can omit a running mixer"
                  : ""));
    }
    Timeouts timeouts = draft.rules().timeouts();
    return timeouts.leaseBaseMs() > Timeouts.DEFAULT.leaseBaseMs()
            || timeouts.leaseMicrosecondsPerBallot() > Timeouts.DEFAULT.leaseMicrosecondsPerBallot()
        ? Optional.of(
            "lease_base_ms and lease_microseconds_per_ballot do not lengthen a mixer's turns; set first_turn_ms and second_turn_ms under [cascade]")
        : Optional.empty();
  }

  private static List<String> listParticipantViolations(ElectionDraft.Participants participants) {
    List<String> violations = new ArrayList<>();
    if (participants.replicas().size() < MINIMUM_COMMITTEE_SIZE) {
      violations.add(
          "replica count is %s, expected at least %s, because one operator could stop the election or drop ballots"
              .formatted(participants.replicas().size(), MINIMUM_COMMITTEE_SIZE));
    }
    if (participants.mixers().size() < MINIMUM_COMMITTEE_SIZE) {
      violations.add(
          "mixer count is %s, expected at least %s, because decryption would need every mixer and one lost key would void the election"
              .formatted(participants.mixers().size(), MINIMUM_COMMITTEE_SIZE));
    }
    if (participants.registrars().size() == 1) {
      violations.add(
          "registrar count is 1, expected at least 2, because one registrar could vote in every voter's name");
    }
    for (List<Identity> members :
        List.of(participants.replicas(), participants.mixers(), participants.registrars())) {
      findRepeatedText(members.stream().map(Identity::name))
          .ifPresent(
              name ->
                  violations.add(
                      "two %ss are named \"%s\", but the thresholds assume independent operators"
                          .formatted(members.getFirst().role(), name)));
    }
    return violations;
  }

  private static Optional<String> findRepeatedText(Stream<String> texts) {
    Set<String> distinctTexts = new HashSet<>();
    return texts.filter(text -> !distinctTexts.add(CsvTable.normalizeValue(text))).findFirst();
  }
}
