package org.mixvote.election.manifest;

import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.participant.Identity;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.key.Signature;

/** Assembles a {@link Manifest}. Thresholds follow from the participant counts. */
public final class ManifestBuilder {
  public static final long DEFAULT_REVOTE_INTERVAL_MS = 10_000;
  public static final int DEFAULT_MINIMUM_BALLOT_COUNT = 10;

  private @Nullable Hash nonce;
  private @Nullable LocalizedText title;
  private @Nullable OffsetDateTime openingTime;
  private @Nullable OffsetDateTime closingTime;
  private ManifestDocument.@Nullable SignedRoll roll;
  private @Nullable Presentation presentation;
  private List<Question> questions = List.of();
  private List<Identity> replicas = List.of();
  private List<Identity> mixers = List.of();
  private List<Identity> registrars = List.of();
  private boolean revotingAllowed = true;
  private long revoteIntervalMs = DEFAULT_REVOTE_INTERVAL_MS;
  private int minimumBallotCount = DEFAULT_MINIMUM_BALLOT_COUNT;
  private boolean rehearsal;
  private Timeouts timeouts = Timeouts.DEFAULT;
  private @Nullable RuleSettings ruleSettings;
  private boolean hasDefaultRuleSettings = true;

  ManifestBuilder() {}

  public ManifestBuilder setNonce(Hash nonce) {
    this.nonce = nonce;
    return this;
  }

  public ManifestBuilder setTitle(LocalizedText title) {
    this.title = title;
    return this;
  }

  public ManifestBuilder setQuestions(List<Question> questions) {
    this.questions = List.copyOf(questions);
    return this;
  }

  public ManifestBuilder setPresentation(Presentation presentation) {
    this.presentation = presentation.equals(Presentation.EMPTY) ? null : presentation;
    return this;
  }

  public ManifestBuilder setOpeningTime(OffsetDateTime openingTime) {
    this.openingTime = openingTime.truncatedTo(ChronoUnit.MILLIS);
    return this;
  }

  public ManifestBuilder setClosingTime(OffsetDateTime closingTime) {
    this.closingTime = closingTime.truncatedTo(ChronoUnit.MILLIS);
    return this;
  }

  public ManifestBuilder setReplicas(List<Identity> replicas) {
    this.replicas = List.copyOf(replicas);
    return this;
  }

  public ManifestBuilder setMixers(List<Identity> mixers) {
    this.mixers = List.copyOf(mixers);
    return this;
  }

  public ManifestBuilder setRegistrars(List<Identity> registrars) {
    this.registrars = List.copyOf(registrars);
    return this;
  }

  /** Sets the roll, with one signature from {@link RollSignatures} per registrar, in order. */
  public ManifestBuilder setRoll(BlobReference reference, List<Signature> signatures) {
    roll =
        new ManifestDocument.SignedRoll(
            reference.id(), reference.recordCount(), List.copyOf(signatures));
    return this;
  }

  public ManifestBuilder setRevotingAllowed(boolean revotingAllowed) {
    this.revotingAllowed = revotingAllowed;
    return this;
  }

  public ManifestBuilder setRevoteIntervalMs(long revoteIntervalMs) {
    this.revoteIntervalMs = revoteIntervalMs;
    return this;
  }

  public ManifestBuilder setMinimumBallotCount(int minimumBallotCount) {
    this.minimumBallotCount = minimumBallotCount;
    return this;
  }

  public ManifestBuilder setRehearsal(boolean rehearsal) {
    this.rehearsal = rehearsal;
    return this;
  }

  public ManifestBuilder setTimeouts(Timeouts timeouts) {
    this.timeouts = timeouts;
    return this;
  }

  /** Replaces {@link RuleSettings#createDefault}. Null selects version 1, for a stored draft. */
  public ManifestBuilder setRuleSettings(@Nullable RuleSettings ruleSettings) {
    this.ruleSettings = ruleSettings;
    hasDefaultRuleSettings = false;
    return this;
  }

  /**
   * Validates the settings and returns the manifest.
   *
   * @throws MalformedDataException if a setting is missing or invalid
   * @throws org.mixvote.common.VerificationException if a roll signature is invalid
   */
  public Manifest build() {
    return new Manifest(createDocument(requireSetting("roll", roll)));
  }

  /** Validates the settings for a roll of {@code rollSize} keys that does not exist yet. */
  public void validateDraft(int rollSize) {
    createDocument(new ManifestDocument.SignedRoll(Hash.compute(), rollSize, List.of()))
        .validateSettings();
  }

  private ManifestDocument createDocument(ManifestDocument.SignedRoll signedRoll) {
    OffsetDateTime opening = requireSetting("opening_time", openingTime);
    RuleSettings settings =
        hasDefaultRuleSettings
            ? RuleSettings.createDefault(opening)
                .withCascade(CascadeSettings.createDefault(signedRoll.size()))
            : ruleSettings;
    return new ManifestDocument(
        ElectionRules.getFormatVersion(settings),
        requireSetting("nonce", nonce),
        rehearsal,
        requireSetting("title", title),
        questions,
        presentation,
        opening,
        requireSetting("closing_time", closingTime),
        revotingAllowed,
        revoteIntervalMs,
        minimumBallotCount,
        timeouts,
        settings,
        replicas,
        mixers,
        registrars,
        Committee.ofReplicas(replicas.size()),
        Committee.ofMixers(mixers.size()),
        signedRoll);
  }

  private static <T> T requireSetting(String name, @Nullable T value) {
    if (value == null) {
      throw new MalformedDataException(name + " is not set");
    }
    return value;
  }
}
