package org.mixvote.administration.draft;

import java.time.OffsetDateTime;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.ElectionRules;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.manifest.Presentation;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.tlog.key.Signature;

/**
 * A manifest that still lacks its roll: the public file from which registrars work. It is valid by
 * construction, so no code is issued for an election that cannot start.
 */
public record ElectionDraft(
    int formatVersion,
    Hash nonce,
    LocalizedText title,
    List<Question> questions,
    @Nullable Presentation presentation,
    int rollSize,
    Rules rules,
    Participants participants) {

  /**
   * When and how ballots are accepted and counted.
   *
   * @param settings absent in a draft of version 1, which yields a manifest of version 1
   */
  public record Rules(
      OffsetDateTime openingTime,
      OffsetDateTime closingTime,
      boolean revotingAllowed,
      long revoteIntervalMs,
      int minimumBallotCount,
      boolean rehearsal,
      Timeouts timeouts,
      @Nullable RuleSettings settings) {}

  /** The public identities of each role, in index order. */
  public record Participants(
      List<Identity> replicas, List<Identity> mixers, List<Identity> registrars) {}

  public ElectionDraft {
    ElectionRules.requireFormatVersion(formatVersion, rules.settings());
    presentation = Presentation.EMPTY.equals(presentation) ? null : presentation;
    createBuilder(nonce, title, questions, rules, participants)
        .setPresentation(Objects.requireNonNullElse(presentation, Presentation.EMPTY))
        .validateDraft(rollSize);
  }

  /** Creates a draft with a fresh nonce. */
  public static ElectionDraft create(
      LocalizedText title,
      List<Question> questions,
      int rollSize,
      Rules rules,
      Participants participants) {
    Hash nonce = Hash.generateNonce();
    return new ElectionDraft(
        ElectionRules.getFormatVersion(rules.settings()),
        nonce,
        title,
        questions,
        /* presentation= */ null,
        rollSize,
        rules,
        participants);
  }

  /** Returns the draft that {@code manifest} completes. */
  public static ElectionDraft from(Manifest manifest) {
    RuleSettings settings = manifest.getRuleSettings().orElse(null);
    return new ElectionDraft(
        ElectionRules.getFormatVersion(settings),
        manifest.getNonce(),
        manifest.getTitle(),
        manifest.getQuestions(),
        manifest.getPresentation(),
        manifest.getRollSize(),
        new Rules(
            manifest.getOpeningTime(),
            manifest.getClosingTime(),
            manifest.isRevotingAllowed(),
            manifest.getRevoteIntervalMs(),
            manifest.getMinimumBallotCount(),
            manifest.isRehearsal(),
            manifest.getTimeouts(),
            settings),
        new Participants(manifest.getReplicas(), manifest.getMixers(), manifest.getRegistrars()));
  }

  public ElectionDraft withPresentation(Presentation newPresentation) {
    return new ElectionDraft(
        formatVersion, nonce, title, questions, newPresentation, rollSize, rules, participants);
  }

  public Presentation getPresentationOrEmpty() {
    return Objects.requireNonNullElse(presentation, Presentation.EMPTY);
  }

  public int requireRegistrarIndex(KeyFile key) {
    int index = participants.registrars().indexOf(key.getIdentity());
    if (index < 0) {
      throw new VerificationException(
          "draft.participant",
          "the %s key \"%s\" is not among the draft's registrars"
              .formatted(key.getRole(), key.getName()));
    }
    return index;
  }

  /** Completes the manifest with the roll and the signatures on it, by registrar index. */
  public Manifest buildManifest(Roll roll, List<Signature> rollSignatures) {
    if (roll.getSize() != rollSize) {
      throw new VerificationException(
          "roll.size", "the roll has %s keys, the draft %s".formatted(roll.getSize(), rollSize));
    }
    return createBuilder(nonce, title, questions, rules, participants)
        .setPresentation(getPresentationOrEmpty())
        .setRoll(roll.getReference(), rollSignatures)
        .build();
  }

  private static ManifestBuilder createBuilder(
      Hash nonce,
      LocalizedText title,
      List<Question> questions,
      Rules rules,
      Participants participants) {
    return Manifest.builder()
        .setNonce(nonce)
        .setTitle(title)
        .setQuestions(questions)
        .setOpeningTime(rules.openingTime())
        .setClosingTime(rules.closingTime())
        .setRevotingAllowed(rules.revotingAllowed())
        .setRevoteIntervalMs(rules.revoteIntervalMs())
        .setMinimumBallotCount(rules.minimumBallotCount())
        .setRehearsal(rules.rehearsal())
        .setTimeouts(rules.timeouts())
        .setRuleSettings(rules.settings())
        .setReplicas(participants.replicas())
        .setMixers(participants.mixers())
        .setRegistrars(participants.registrars());
  }
}
