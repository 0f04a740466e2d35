package org.mixvote.trustee.node;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.Waiting;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.count.Count;

/** The metrics of the election's state, as one trustee has seen it certified. */
final class ElectionMetrics {
  private ElectionMetrics() {}

  static void collectMetrics(
      ElectionSnapshot snapshot,
      TrusteeId self,
      Predicate<TrusteeId> canExtendWait,
      MetricSet metrics) {
    for (Phase phase : Phase.values()) {
      metrics.addFlag(
          "phase",
          "Whether the election is in this phase.",
          snapshot.getPhase() == phase,
          "phase",
          phase.name().toLowerCase(Locale.ROOT));
    }
    metrics.addGauge(
        "log_entries", "Certified log entries that the trustee has applied.", snapshot.logSize());
    metrics.addTime("board", "The time of the newest certified tick.", snapshot.clock().timeMs());
    addSchedule(snapshot.schedule().openingTimeMs(), snapshot.schedule().closingTimeMs(), metrics);
    metrics.addGauge("eligible_voters", "The size of the roll.", snapshot.manifest().getRollSize());
    metrics.addGauge(
        "participating_voters", "Credentials that have voted.", snapshot.turnout().voterCount());
    metrics.addCounter(
        "ballots", "Logged ballots, including replaced ones.", snapshot.turnout().ballotCount());

    Waiting waiting = describeWait(snapshot, self, canExtendWait);
    addAwaited(waiting.trustees().contains(self), metrics);
    metrics.addFlag(
        "on_schedule",
        "Whether this trustee is within the time for its shuffle or verdict, or keeps up with its committee's decryption.",
        isOnSchedule(snapshot, self));
    metrics.addGauge(
        "awaited_trustees", "Trustees that the election waits for.", waiting.trustees().size());
    metrics.addTime("wait_start", "The start of the current wait.", waiting.sinceTimeMs());
    collectCascadeMetrics(snapshot, metrics);
  }

  /** Adds what a trustee without a checkpoint knows from its manifest and the replicas' reports. */
  static void collectInitialMetrics(Manifest manifest, boolean isOverdue, MetricSet metrics) {
    addSchedule(
        manifest.getOpeningTime().toInstant().toEpochMilli(),
        manifest.getClosingTime().toInstant().toEpochMilli(),
        metrics);
    addAwaited(isOverdue, metrics);
  }

  /** Tells whether the election waits for {@code trustee}, which runs and is not on schedule. */
  static boolean isOverdue(
      ElectionSnapshot snapshot, TrusteeId trustee, Predicate<TrusteeId> canExtendWait) {
    return describeWait(snapshot, trustee, canExtendWait).trustees().contains(trustee)
        && !isOnSchedule(snapshot, trustee);
  }

  private static Waiting describeWait(
      ElectionSnapshot snapshot, TrusteeId runningTrustee, Predicate<TrusteeId> canExtendWait) {
    return Waiting.describeWait(snapshot, canExtendWait.or(runningTrustee::equals));
  }

  private static void addAwaited(boolean isAwaited, MetricSet metrics) {
    metrics.addFlag("awaited", "Whether the election waits for this trustee.", isAwaited);
  }

  private static void addSchedule(long openingTimeMs, long closingTimeMs, MetricSet metrics) {
    metrics.addTime("opening", "The scheduled opening of the polls.", openingTimeMs);
    metrics.addTime("closing", "The scheduled close of the polls.", closingTimeMs);
  }

  /** A healthy step's duration grows with the list, so no fixed time shows that it is late. */
  static boolean isOnSchedule(ElectionSnapshot snapshot, TrusteeId self) {
    if (snapshot.getPhase() != Phase.DECRYPTION) {
      return snapshot
          .cascade()
          .filter(cascade -> isWithinStep(snapshot, cascade, self))
          .isPresent();
    }
    List<TrusteeId> members = snapshot.manifest().getCommittee(self.role()).getMembers();
    long ownEntryCount = countDecryptionEntries(snapshot.count(), self);
    long fasterMemberCount =
        members.stream()
            .filter(member -> countDecryptionEntries(snapshot.count(), member) > ownEntryCount)
            .count();
    return 2 * fasterMemberCount <= members.size();
  }

  /** A lease is sized for a shuffle and its verification, so its duration also bounds a verdict. */
  private static boolean isWithinStep(ElectionSnapshot snapshot, Cascade cascade, TrusteeId self) {
    Optional<Lease> lease = cascade.getLease();
    if (lease.isPresent()) {
      return lease.get().holder().equals(self)
          && snapshot.clock().uptimeMs() <= lease.get().expiryUptimeMs();
    }
    return cascade.getPendingShuffle().filter(review -> review.awaitsVerdict(self)).isPresent()
        && snapshot.clock().timeMs() - cascade.getStepStartTimeMs()
            <= snapshot.manifest().computeLeaseDurationMs(cascade.getInput().getBallotCount());
  }

  private static long countDecryptionEntries(Count count, TrusteeId trustee) {
    return count.findShare(trustee).stream().count()
        + count.claims().stream().filter(claim -> claim.hasShare(trustee)).count();
  }

  private static void collectCascadeMetrics(ElectionSnapshot snapshot, MetricSet metrics) {
    Optional<Cascade> cascade = snapshot.cascade();
    metrics.addCounter(
        "expired_leases",
        "Leases of any trustee that have expired.",
        cascade.map(Cascade::getLeaseHistory).orElse(List.of()).stream()
            .filter(LeaseRecord::hasExpired)
            .count());
    List<CascadeStatus> statuses =
        cascade.stream()
            .flatMap(present -> snapshot.manifest().getTrustees().stream().map(present::getStatus))
            .toList();
    for (CascadeStatus status : CascadeStatus.values()) {
      metrics.addGauge(
          "cascade_trustees",
          "Trustees with this status in the cascade.",
          Collections.frequency(statuses, status),
          "status",
          status.name().toLowerCase(Locale.ROOT));
    }
  }
}
