package org.mixvote.testkit.history.format;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.OffsetDateTime;
import java.util.OptionalInt;

/** The parameters in which manifest versions differ, derived from the specification. */
public record Rules(
    long keyDeadlineMs,
    boolean isConfirmedKeyFinal,
    boolean requiresVerifiableShares,
    long outageThresholdMs,
    long suspensionWindowMs,
    boolean isFirstCounterRequired,
    long embargoTimeMs,
    long commitmentLeadMs,
    boolean hasCourtOrders,
    OptionalInt bayerGrothRoundLimit) {
  static Rules from(JsonNode manifest) {
    JsonNode timeouts = manifest.required("timeouts");
    long leaderCount = manifest.required("replicas").size() / 3 + 1L;
    long censorshipMs = timeouts.required("censorship_timeout_ms").asLong();
    long skewMs = timeouts.required("clock_skew_ms").asLong();
    if (manifest.required("format_version").asInt() == 1) {
      return new Rules(0, false, false, Long.MAX_VALUE, 0, false, 0, 0, false, OptionalInt.empty());
    }
    long roundMs = Math.max(censorshipMs, timeouts.required("round_timeout_ms").asLong());
    long tickIntervalMs = timeouts.required("tick_interval_ms").asLong();
    return new Rules(
        parseTime(manifest.requiredAt("/rules/key_deadline")),
        true,
        manifest.required("rules").has("verifiable_shares"),
        Math.max(40_000, 2 * (skewMs + tickIntervalMs + leaderCount * roundMs)),
        manifest.requiredAt("/rules/suspension_window_ms").asLong(),
        true,
        manifest.required("rules").optional("embargo_time").map(Rules::parseTime).orElse(0L),
        manifest.requiredAt("/rules/cascade/commitment_lead_ms").asLong(),
        manifest.required("format_version").asInt() >= 4,
        manifest.at("/rules/shuffle/proof").asText().equals("bayer-groth")
            ? OptionalInt.of(manifest.requiredAt("/rules/shuffle/round_limit").asInt())
            : OptionalInt.empty());
  }

  /** Tells whether the election uses the Terelius-Wikström proof. */
  public boolean hasCommitments() {
    return bayerGrothRoundLimit.isEmpty();
  }

  public static long parseTime(JsonNode time) {
    return OffsetDateTime.parse(time.asText()).toInstant().toEpochMilli();
  }
}
