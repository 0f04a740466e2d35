package org.mixvote.administration.output;

import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.mixvote.election.manifest.Manifest;

/** Selects the UTC offset of a time after the manifest's close. A manifest names no region. */
public final class LocalOffsets {
  private static final Duration MAXIMUM_CLOCK_CHANGE = Duration.ofHours(1);

  private LocalOffsets() {}

  /** Returns {@code givenOffset} if a clock change can explain it, else the manifest's offset. */
  public static ZoneOffset selectOffset(Manifest manifest, ZoneOffset givenOffset) {
    ZoneOffset original = manifest.getClosingTime().getOffset();
    return Math.abs(givenOffset.getTotalSeconds() - original.getTotalSeconds())
            <= MAXIMUM_CLOCK_CHANGE.toSeconds()
        ? givenOffset
        : original;
  }

  /**
   * States a proposed time, at the manifest's offset too so that the proposer cannot disguise it.
   */
  public static String formatProposedTime(Manifest manifest, OffsetDateTime time) {
    OffsetDateTime local = time.withOffsetSameInstant(selectOffset(manifest, time.getOffset()));
    OffsetDateTime original = time.withOffsetSameInstant(manifest.getClosingTime().getOffset());
    return Language.EN.formatTime(local)
        + (local.equals(original)
            ? ""
            : ", which at the manifest's UTC offset is " + Language.EN.formatTime(original));
  }
}
