package org.mixvote.election.manifest;

import java.time.OffsetDateTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Constraints;

/**
 * The parameters of the state rules in which manifest versions differ. No other code depends on the
 * version.
 *
 * @param keyDeadlineMs the board time before which no ceremony step times out
 * @param isConfirmedKeyFinal whether a complaint leaves a confirmed key unchanged
 * @param requiresVerifiableShares whether a mixer's deal counts only if its shares for absent
 *     mixers are proven
 * @param outageThresholdMs the longest gap between ticks that is not an outage
 * @param suspensionWindowMs the uptime after an outage in which the closing time suspends the polls
 * @param isFirstCounterRequired whether a plaintext counts only with the smallest valid counter
 * @param embargoTimeMs the first scheduled end of the embargo, or 0 without one
 * @param allowsRevocations whether the registrars can revoke a roll index
 * @param allowsCourtOrders whether a quorum can delay the opening, impose an embargo or cancel
 * @param requiresLoggedShares whether plaintexts must follow the thresholds of decryption shares
 */
public record ElectionRules(
    long keyDeadlineMs,
    boolean isConfirmedKeyFinal,
    boolean requiresVerifiableShares,
    long outageThresholdMs,
    long suspensionWindowMs,
    CascadeRules cascade,
    ShuffleScheme shuffleScheme,
    boolean isFirstCounterRequired,
    long embargoTimeMs,
    boolean allowsRevocations,
    boolean allowsCourtOrders,
    boolean requiresLoggedShares) {
  private static final long MINIMUM_OUTAGE_THRESHOLD_MS = 40_000;
  private static final int FIRST_VERSION = 1;
  private static final int SECOND_VERSION = 2;
  private static final int THIRD_VERSION = 3;
  private static final int CURRENT_VERSION = 4;
  private static final int THIRD_VERSION_MAXIMUM_ROLL_SIZE = 20_000_000;

  /** Returns the {@code format_version} of a manifest or draft that has {@code settings}. */
  public static int getFormatVersion(@Nullable RuleSettings settings) {
    if (settings == null) {
      return FIRST_VERSION;
    }
    if (settings.shuffle() != null) {
      return CURRENT_VERSION;
    }
    return settings.verifiableShares() == null ? SECOND_VERSION : THIRD_VERSION;
  }

  /**
   * Requires a known {@code formatVersion}, and {@code settings} exactly if that version has them.
   */
  public static void requireFormatVersion(int formatVersion, @Nullable RuleSettings settings) {
    Constraints.requireRange("format_version", formatVersion, FIRST_VERSION, CURRENT_VERSION);
    if (formatVersion != getFormatVersion(settings)) {
      throw new MalformedDataException(
          "format_version is %s, but the keys are those of version %s"
              .formatted(formatVersion, getFormatVersion(settings)));
    }
  }

  static int getMaximumRollSize(int formatVersion) {
    return formatVersion < CURRENT_VERSION ? THIRD_VERSION_MAXIMUM_ROLL_SIZE : Roll.MAXIMUM_SIZE;
  }

  static void requirePresentationSupport(ManifestDocument document) {
    if (document.formatVersion() < CURRENT_VERSION
        && (document.presentation() != null
            || document.questions().stream()
                .anyMatch(question -> question.explanation() != null))) {
      throw new MalformedDataException(
          "format_version is %s, but a helpline, a translation or an explanation needs %s"
              .formatted(document.formatVersion(), CURRENT_VERSION));
    }
  }

  static ElectionRules from(ManifestDocument document) {
    Timeouts timeouts = document.timeouts();
    int faultCount = document.replicas().size() / 3;
    int version = document.formatVersion();
    if (version == FIRST_VERSION) {
      return new ElectionRules(
          /* keyDeadlineMs= */ 0,
          /* isConfirmedKeyFinal= */ false,
          /* requiresVerifiableShares= */ false,
          /* outageThresholdMs= */ Long.MAX_VALUE,
          /* suspensionWindowMs= */ 0,
          CascadeRules.ofFirstVersion(timeouts, faultCount),
          ShuffleScheme.TERELIUS_WIKSTROM,
          /* isFirstCounterRequired= */ false,
          /* embargoTimeMs= */ 0,
          /* allowsRevocations= */ false,
          /* allowsCourtOrders= */ false,
          /* requiresLoggedShares= */ true);
    }
    RuleSettings settings = Objects.requireNonNull(document.rules());
    OffsetDateTime embargoTime = settings.embargoTime();
    return new ElectionRules(
        settings.keyDeadline().toInstant().toEpochMilli(),
        /* isConfirmedKeyFinal= */ true,
        /* requiresVerifiableShares= */ version >= THIRD_VERSION,
        Math.max(MINIMUM_OUTAGE_THRESHOLD_MS, timeouts.computeCoalitionTickGapMs(faultCount)),
        settings.suspensionWindowMs(),
        CascadeRules.of(
            settings.cascade(), timeouts, settings.findAllowanceMs(document.mixerCommittee())),
        version >= CURRENT_VERSION
            ? Objects.requireNonNull(settings.shuffle()).toScheme()
            : ShuffleScheme.TERELIUS_WIKSTROM,
        /* isFirstCounterRequired= */ true,
        embargoTime == null ? 0 : embargoTime.toInstant().toEpochMilli(),
        /* allowsRevocations= */ settings.shuffle() != null,
        /* allowsCourtOrders= */ settings.shuffle() != null,
        /* requiresLoggedShares= */ version < CURRENT_VERSION);
  }
}
