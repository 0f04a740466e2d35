package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;

/**
 * The manifest's {@code rules} object: the settings that version 1 lacks. The order of the
 * components is part of the format.
 *
 * @param keyDeadline the time before which no step of the key ceremony times out
 * @param suspensionWindowMs the uptime after an outage in which the closing time suspends the polls
 * @param verifiableShares true from version 3, and absent in version 2
 * @param shuffle present from version 4
 * @param allowanceMs if present, replaces the default of {@link CascadeRules#allowanceMs}; from
 *     version 4
 * @param embargoTime if present, the time before which nothing is decrypted
 */
public record RuleSettings(
    OffsetDateTime keyDeadline,
    long suspensionWindowMs,
    CascadeSettings cascade,
    @Nullable Boolean verifiableShares,
    @Nullable ShuffleSettings shuffle,
    @Nullable Long allowanceMs,
    @Nullable OffsetDateTime embargoTime) {
  public static final long DEFAULT_SUSPENSION_WINDOW_MS = Duration.ofMinutes(15).toMillis();

  private static final Duration DEFAULT_KEY_LEAD_TIME = Duration.ofDays(2);

  public RuleSettings {
    requireRange("suspension_window_ms", suspensionWindowMs, 1, Timeouts.MAXIMUM_MS);
    if (verifiableShares != null && !verifiableShares) {
      throw new MalformedDataException("verifiable_shares is false, expected true or no such key");
    }
    if (allowanceMs != null) {
      requireRange(
          "allowance_ms",
          allowanceMs,
          cascade.firstTurnMs() + cascade.secondTurnMs(),
          Timeouts.MAXIMUM_MS);
      if (shuffle == null) {
        throw new MalformedDataException("rules with the key allowance_ms need shuffle");
      }
    }
    if (shuffle != null && verifiableShares == null) {
      throw new MalformedDataException("rules with the key shuffle need verifiable_shares");
    }
    if (shuffle != null
        && !shuffle.toScheme().hasCommitments()
        && cascade.commitmentLeadMs() != 0) {
      throw new MalformedDataException(
          "commitment_lead_ms is %s, expected 0: the shuffle proof %s has no commitments"
              .formatted(cascade.commitmentLeadMs(), shuffle.proof()));
    }
  }

  /** Returns the defaults of a binding election, with {@link CascadeSettings#BASE}. */
  public static RuleSettings createDefault(OffsetDateTime openingTime) {
    return new RuleSettings(
        openingTime.minus(DEFAULT_KEY_LEAD_TIME),
        DEFAULT_SUSPENSION_WINDOW_MS,
        CascadeSettings.BASE,
        /* verifiableShares= */ true,
        ShuffleSettings.BAYER_GROTH,
        /* allowanceMs= */ null,
        /* embargoTime= */ null);
  }

  /** Returns the defaults of a rehearsal, whose ceremony steps can time out from now on. */
  public static RuleSettings createForRehearsal(OffsetDateTime openingTime) {
    OffsetDateTime now =
        OffsetDateTime.now(openingTime.getOffset()).truncatedTo(ChronoUnit.SECONDS);
    return createDefault(openingTime)
        .withKeyDeadline(now.isBefore(openingTime) ? now : openingTime);
  }

  /** Returns the allowance of each of {@code mixers}, which versions before 4 lack. */
  OptionalLong findAllowanceMs(Committee mixers) {
    return shuffle == null
        ? OptionalLong.empty()
        : OptionalLong.of(
            Objects.requireNonNullElseGet(
                allowanceMs, () -> cascade.computeDefaultAllowanceMs(mixers)));
  }

  public RuleSettings withKeyDeadline(OffsetDateTime value) {
    return new RuleSettings(
        value, suspensionWindowMs, cascade, verifiableShares, shuffle, allowanceMs, embargoTime);
  }

  public RuleSettings withSuspensionWindowMs(long value) {
    return new RuleSettings(
        keyDeadline, value, cascade, verifiableShares, shuffle, allowanceMs, embargoTime);
  }

  public RuleSettings withEmbargoTime(OffsetDateTime value) {
    return new RuleSettings(
        keyDeadline, suspensionWindowMs, cascade, verifiableShares, shuffle, allowanceMs, value);
  }

  public RuleSettings withCascade(CascadeSettings value) {
    return new RuleSettings(
        keyDeadline,
        suspensionWindowMs,
        value,
        verifiableShares,
        shuffle,
        allowanceMs,
        embargoTime);
  }

  public RuleSettings withAllowanceMs(long value) {
    return new RuleSettings(
        keyDeadline, suspensionWindowMs, cascade, verifiableShares, shuffle, value, embargoTime);
  }

  /** Returns these settings in version 4, or in version 3 if {@code value} is null. */
  public RuleSettings withShuffle(@Nullable ShuffleSettings value) {
    return new RuleSettings(
        keyDeadline,
        suspensionWindowMs,
        cascade,
        /* verifiableShares= */ true,
        value,
        allowanceMs,
        embargoTime);
  }

  /** Checks the constraints between these settings and the rest of {@code document}. */
  void validateAgainst(ManifestDocument document) {
    requireRange("year of key_deadline", keyDeadline.getYear(), 1970, 9999);
    if (keyDeadline.toEpochSecond() < 0 || keyDeadline.isAfter(document.openingTime())) {
      throw new MalformedDataException(
          "key_deadline %s must not be after opening_time %s, or before the epoch"
              .formatted(keyDeadline, document.openingTime()));
    }
    if (embargoTime != null) {
      requireRange("year of embargo_time", embargoTime.getYear(), 1970, 9999);
      // A rehearsal can close early.
      OffsetDateTime limit = document.rehearsal() ? document.openingTime() : document.closingTime();
      if (!embargoTime.isAfter(limit)) {
        throw new MalformedDataException(
            "embargo_time %s must be after %s".formatted(embargoTime, limit));
      }
    }
    Timeouts timeouts = document.timeouts();
    requireRange(
        "maximum_tick_gap_ms",
        timeouts.maximumTickGapMs(),
        timeouts.computeLeaderTickGapMs(),
        Timeouts.MAXIMUM_MS);
  }
}
