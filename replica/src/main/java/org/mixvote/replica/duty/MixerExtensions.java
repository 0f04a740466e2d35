package org.mixvote.replica.duty;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how long this replica waits, beyond a turn or the grace, for a mixer that sends
 * heartbeats. Thread-safe.
 *
 * <p>A mixer is omitted only through honest replicas: an expiry needs the {@code Overdue} of f + 1
 * of them, and a seal without every mixer needs the shuffle of one. They withhold both entries. A
 * heartbeat proves no progress, so each mixer has one budget for the whole cascade.
 */
public final class MixerExtensions {
  private static final Logger LOGGER = LoggerFactory.getLogger(MixerExtensions.class);

  private final Manifest manifest;
  private final CascadeRules rules;
  private final LongSupplier clockMs;
  private final Map<TrusteeId, Heartbeat> heartbeats = new HashMap<>();
  private final Map<TrusteeId, Extension> extensions = new HashMap<>();
  private OptionalLong viewTimeMs = OptionalLong.empty();

  /** With {@code isRenewed}, {@code timeMs} is the end of an outage after the last heartbeat. */
  private record Heartbeat(long timeMs, boolean isRenewed) {}

  private record Extension(long usedMs, long updateTimeMs) {}

  /** Creates an instance without any heartbeat; {@code clockMs} is monotonic. */
  MixerExtensions(Manifest manifest, LongSupplier clockMs) {
    this.manifest = manifest;
    this.rules = manifest.getRules().cascade();
    this.clockMs = clockMs;
  }

  synchronized void recordHeartbeat(TrusteeId sender) {
    if (sender.isMixer()) {
      heartbeats.put(sender, new Heartbeat(clockMs.getAsLong(), /* isRenewed= */ false));
    }
  }

  /** Must be called for each new certified view, since a gap between them means an outage. */
  synchronized void recordView() {
    long timeMs = clockMs.getAsLong();
    heartbeats.replaceAll((_, heartbeat) -> renewAfterOutage(heartbeat, timeMs));
    viewTimeMs = OptionalLong.of(timeMs);
  }

  /** Extends {@code lease}, whose turn has elapsed, until the next call. False if it is overdue. */
  boolean tryExtendLease(Cascade cascade, Lease lease) {
    boolean isSecondTurnCertain =
        lease.attempt() == 1
            && !cascade.hasWaiver(lease.holder())
            && rules.deadlineMs() >= CascadeSettings.NO_DEADLINE_MS;
    // Without a later turn, a holder that restarts gets as much time as an absent mixer.
    long timeoutMs =
        isSecondTurnCertain ? lease.durationMs() : Math.max(lease.durationMs(), rules.graceMs());
    return !cascade.isSecondTurnAtRisk() && tryExtendWait(lease.holder(), timeoutMs);
  }

  /**
   * Tells whether this replica may post {@code Ready}, and otherwise extends the wait for the
   * absent mixers. That entry cannot be withdrawn, so it follows every mixer's last turn.
   */
  boolean mayReplaceMixers(ElectionSnapshot snapshot) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    if (!cascade.awaitsOnlyReplicas()) {
      return false;
    }
    boolean isExtended = false;
    for (TrusteeId mixer : manifest.getCommittee(Role.MIXER).getMembers()) {
      if (cascade.getStatus(mixer) == CascadeStatus.ABSENT
          && (snapshot.findCommitment(mixer).isPresent()
              || snapshot.admitsCommitments(Role.MIXER))) {
        isExtended |= tryExtendWait(mixer, rules.graceMs());
      }
    }
    return !isExtended;
  }

  /**
   * An outage may also have kept heartbeats out, so it renews those that were recent at its start.
   * As in {@link TurnTimer}, a gap that f leaders can cause does so only once.
   */
  private Heartbeat renewAfterOutage(Heartbeat heartbeat, long timeMs) {
    long startTimeMs = viewTimeMs.orElse(timeMs);
    int faultCount = heartbeat.isRenewed() ? manifest.getLogIdentity().getFaultCount() : 0;
    boolean isOutage = timeMs - startTimeMs > manifest.getTimeouts().computeBlockGapMs(faultCount);
    boolean wasRecent =
        startTimeMs - heartbeat.timeMs()
            < Math.max(rules.graceMs(), rules.firstTurnMs() + rules.secondTurnMs());
    return isOutage && wasRecent ? new Heartbeat(timeMs, /* isRenewed= */ true) : heartbeat;
  }

  private synchronized boolean tryExtendWait(TrusteeId mixer, long heartbeatTimeoutMs) {
    long timeMs = clockMs.getAsLong();
    Heartbeat heartbeat = heartbeats.get(mixer);
    if (heartbeat == null
        || timeMs - renewAfterOutage(heartbeat, timeMs).timeMs() >= heartbeatTimeoutMs) {
      return false;
    }
    long budgetMs = rules.computeExtensionBudgetMs();
    Extension previous = extensions.get(mixer);
    long usedMs = 0;
    if (previous == null) {
      LOGGER.info("waiting for {} while it sends heartbeats, at most {} ms", mixer, budgetMs);
    } else {
      // Each view causes a call. A longer gap is an outage, or separates two extensions.
      long maximumGapMs =
          manifest.getTimeouts().computeBlockGapMs(manifest.getLogIdentity().getFaultCount());
      usedMs = previous.usedMs() + Math.min(timeMs - previous.updateTimeMs(), maximumGapMs);
    }
    extensions.put(mixer, new Extension(usedMs, timeMs));
    return usedMs < budgetMs;
  }
}
