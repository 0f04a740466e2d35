package org.mixvote.rehearsal.control;

import java.time.Duration;
import org.mixvote.election.manifest.Manifest;

/** How long a rehearsal waits without progress: in the key ceremony, in mixing, and otherwise. */
public record StallTimeouts(Duration base, Duration ceremony, Duration mixing) {
  /** Dealing and confirming can each time out for the same absent node. */
  private static final int CEREMONY_STEP_COUNT = 2;

  public static StallTimeouts createUniform(Duration timeout) {
    return new StallTimeouts(timeout, timeout, timeout);
  }

  /** Adds to {@code base} the time for which the election itself may wait for one node. */
  public static StallTimeouts createDefault(Duration base, Manifest manifest) {
    long mixerWaitMs = manifest.getRules().cascade().computeLongestMixerDelayMs();
    return new StallTimeouts(
        base,
        base.plusMillis(CEREMONY_STEP_COUNT * manifest.getTimeouts().ceremonyTimeoutMs()),
        base.plusMillis(mixerWaitMs));
  }

  Duration getTimeout(String phase) {
    return switch (phase) {
      case "key_ceremony" -> ceremony;
      case "mixing" -> mixing;
      default -> base;
    };
  }
}
