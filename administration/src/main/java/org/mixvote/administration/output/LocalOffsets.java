package org.mixvote.administration.output;

import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.mixvote.election.manifest.Manifest;

/** Selects the UTC offset of a time after the manifest's close. A manifest names no region. */
public final class LocalOffsets {
  /** Excludes Antarctica/Troll, whose change from +02:00 would explain a time typed in UTC. */
  private static final int MAXIMUM_CLOCK_CHANGE_SECONDS = 3600;

  private LocalOffsets() {}

  /**
   * Returns the offset of {@code time} if a region that has the manifest's offset at the original
   * close has that one at {@code time}, else the manifest's offset.
   */
  public static ZoneOffset selectOffset(Manifest manifest, OffsetDateTime time) {
    OffsetDateTime original = manifest.getClosingTime();
    boolean isLocal =
        ZoneId.getAvailableZoneIds().stream()
            .map(ZoneId::of)
            .anyMatch(zone -> isLocalTime(original, zone) && isLocalTime(time, zone));
    int changeSeconds =
        Math.abs(time.getOffset().getTotalSeconds() - original.getOffset().getTotalSeconds());
    return (isLocal && changeSeconds <= MAXIMUM_CLOCK_CHANGE_SECONDS ? time : original).getOffset();
  }

  private static boolean isLocalTime(OffsetDateTime time, ZoneId zone) {
    return zone.getRules().getOffset(time.toInstant()).equals(time.getOffset());
  }

  /**
   * States a proposed time, at the manifest's offset too so that the proposer cannot disguise it.
   */
  public static String formatProposedTime(Manifest manifest, OffsetDateTime time) {
    OffsetDateTime local = time.withOffsetSameInstant(selectOffset(manifest, time));
    OffsetDateTime original = time.withOffsetSameInstant(manifest.getClosingTime().getOffset());
    return Language.EN.formatTime(local)
        + (local.equals(original)
            ? ""
            : ", which at the manifest's UTC offset is " + Language.EN.formatTime(original));
  }
}
