package org.mixvote.replica.duty;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.MixerReplacement;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells {@link LeasePolicy} which mixers send heartbeats. Before manifest version 4 it also keeps
 * each mixer's one budget of extensions, since a heartbeat proves no progress. Thread-safe.
 *
 * <p>A replica's {@code Overdue} and {@code Ready} never expire, and one replica cannot tell a
 * stopped mixer from a failed link. So a mixer counts as stopped only while a quorum of replicas
 * lack its heartbeats at the same time.
 */
public final class MixerExtensions {
  private static final Logger LOGGER = LoggerFactory.getLogger(MixerExtensions.class);

  /** Five times the longest interval between two requests for a report. */
  private static final long MAXIMUM_REPORT_AGE_MS = 10_000;

  private final Manifest manifest;
  private final CascadeRules rules;
  private final LongSupplier clockMs;
  private final Map<TrusteeId, Heartbeat> heartbeats = new HashMap<>();
  private final Map<TrusteeId, Extension> extensions = new HashMap<>();
  private final Map<TrusteeId, PeerReport> peerReports = new HashMap<>();
  private OptionalLong viewTimeMs = OptionalLong.empty();

  /** With {@code isRenewed}, {@code timeMs} is the end of an outage after the last heartbeat. */
  private record Heartbeat(long timeMs, boolean isRenewed) {}

  private record Extension(long usedMs, long updateTimeMs) {}

  private record PeerReport(long requestTimeMs, List<Long> heartbeatAgesMs) {}

  /** Creates an instance without any heartbeat; {@code clockMs} is monotonic. */
  public MixerExtensions(Manifest manifest, LongSupplier clockMs) {
    this.manifest = manifest;
    this.rules = manifest.getRules().cascade();
    this.clockMs = clockMs;
  }

  public synchronized void recordHeartbeat(TrusteeId sender) {
    if (sender.isMixer()) {
      heartbeats.put(sender, new Heartbeat(clockMs.getAsLong(), /* isRenewed= */ false));
    }
  }

  /** Returns the time since each mixer's last heartbeat, by mixer index. */
  public synchronized List<Long> computeHeartbeatAgesMs() {
    return manifest.getCommittee(Role.MIXER).getMembers().stream()
        .map(this::computeHeartbeatAgeMs)
        .toList();
  }

  /**
   * Records the {@link #computeHeartbeatAgesMs} of another replica, unless a newer one is known.
   */
  public synchronized void recordPeerReport(
      TrusteeId peer, long requestTimeMs, List<Long> heartbeatAgesMs) {
    peerReports.merge(
        peer,
        new PeerReport(requestTimeMs, heartbeatAgesMs),
        (known, received) -> known.requestTimeMs() > requestTimeMs ? known : received);
  }

  /** Must be called for each new certified view, since a gap between them means an outage. */
  synchronized void recordView() {
    long timeMs = clockMs.getAsLong();
    heartbeats.replaceAll((_, heartbeat) -> renewAfterOutage(heartbeat, timeMs));
    viewTimeMs = OptionalLong.of(timeMs);
  }

  /** Extends {@code lease}, whose turn has elapsed, until the next call. False if it is overdue. */
  boolean tryExtendLease(Cascade cascade, Lease lease) {
    return isHolderRunning(cascade, lease) && tryUseBudget(lease.holder());
  }

  /** Tells whether heartbeats let the holder keep {@code lease} beyond its turn. */
  boolean isHolderRunning(Cascade cascade, Lease lease) {
    boolean isSecondTurnCertain =
        lease.attempt() == 1
            && !cascade.hasWaiver(lease.holder())
            && rules.deadlineMs() >= CascadeSettings.NO_DEADLINE_MS;
    // Without a later turn, a holder that restarts gets as much time as an absent mixer.
    long timeoutMs =
        isSecondTurnCertain ? lease.durationMs() : Math.max(lease.durationMs(), rules.graceMs());
    return !cascade.isSecondTurnAtRisk() && isRunning(lease.holder(), timeoutMs);
  }

  /** Tells whether this replica has a recent heartbeat of {@code mixer}, or no quorum lacks one. */
  synchronized boolean isRunning(TrusteeId mixer, long heartbeatTimeoutMs) {
    return heartbeats.containsKey(mixer)
        && (computeHeartbeatAgeMs(mixer) < heartbeatTimeoutMs
            || !isSilentAtQuorum(mixer, heartbeatTimeoutMs));
  }

  /**
   * Tells whether this replica may post {@code Ready}, and otherwise extends the wait for the
   * absent mixers. That entry cannot be withdrawn, so it follows every mixer's last turn.
   */
  boolean mayReplaceMixers(ElectionSnapshot snapshot) {
    return snapshot.cascade().orElseThrow().awaitsOnlyReplicas()
        && !tryAwaitAbsentMixers(snapshot, _ -> true);
  }

  /**
   * Tells whether a replica holds the lease and waits for an absent mixer that has returned since
   * that replica's {@code Ready}. The holder then withholds its shuffle, and its turn does not run.
   *
   * <p>A mixer that reaches the holder alone suspends nothing, since the others would expire the
   * lease. Faulty replicas can still cause that, so a holder whose lease has expired no longer
   * waits.
   */
  boolean trySuspendLease(ElectionSnapshot snapshot) {
    return MixerReplacement.isLeaseSuspendable(snapshot.cascade().orElseThrow())
        && tryAwaitAbsentMixers(snapshot, mixer -> !isSilentAtQuorum(mixer, rules.graceMs()));
  }

  /** Tells whether this replica would wait for {@code mixer} while it is absent. Uses no budget. */
  synchronized boolean canExtendWait(TrusteeId mixer) {
    return heartbeats.containsKey(mixer)
        && !isSilentAtQuorum(mixer, rules.graceMs())
        && computeRemainingBudgetMs(mixer) > 0;
  }

  synchronized long computeRemainingBudgetMs(TrusteeId mixer) {
    Extension extension = extensions.get(mixer);
    return rules.computeExtensionBudgetMs() - (extension == null ? 0 : extension.usedMs());
  }

  private boolean tryAwaitAbsentMixers(ElectionSnapshot snapshot, Predicate<TrusteeId> isEligible) {
    boolean isExtended = false;
    for (TrusteeId mixer : MixerReplacement.listAbsentMixers(snapshot)) {
      if (isEligible.test(mixer)) {
        isExtended |= isRunning(mixer, rules.graceMs()) && tryUseBudget(mixer);
      }
    }
    return isExtended;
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

  private long computeHeartbeatAgeMs(TrusteeId mixer) {
    long timeMs = clockMs.getAsLong();
    Heartbeat heartbeat = heartbeats.get(mixer);
    return heartbeat == null
        ? Long.MAX_VALUE
        : timeMs - renewAfterOutage(heartbeat, timeMs).timeMs();
  }

  /** A replica without a recent report may be receiving heartbeats, so it does not count. */
  private synchronized boolean isSilentAtQuorum(TrusteeId mixer, long heartbeatTimeoutMs) {
    long timeMs = clockMs.getAsLong();
    long peerCount =
        peerReports.values().stream()
            .filter(report -> timeMs - report.requestTimeMs() <= MAXIMUM_REPORT_AGE_MS)
            .filter(report -> report.heartbeatAgesMs().get(mixer.index()) >= heartbeatTimeoutMs)
            .count();
    int ownCount = computeHeartbeatAgeMs(mixer) >= heartbeatTimeoutMs ? 1 : 0;
    return ownCount + peerCount >= manifest.getLogIdentity().getQuorumSize();
  }

  private synchronized boolean tryUseBudget(TrusteeId mixer) {
    long timeMs = clockMs.getAsLong();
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
