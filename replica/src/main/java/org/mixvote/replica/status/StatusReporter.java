package org.mixvote.replica.status;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.ElectionStatus.CascadeStep;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.client.status.ElectionStatus.ReplicaStatus;
import org.mixvote.client.status.ElectionStatus.TrusteeStatus;
import org.mixvote.client.status.Forecast;
import org.mixvote.client.status.Health;
import org.mixvote.client.status.LogStatus;
import org.mixvote.client.status.ReplicaReport;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Waiting;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.replica.duty.LeasePolicy;
import org.mixvote.trustee.node.NodeMonitor;

/** Builds the status document from a snapshot of the election and the board's status. */
public final class StatusReporter {
  private static final int REPORT_INTERVAL_COUNT = 32;

  private final int replicaIndex;
  private final TurnoutHistory turnoutHistory;
  private final NodeMonitor monitor;
  private final LeasePolicy leasePolicy;

  public StatusReporter(
      int replicaIndex,
      TurnoutHistory turnoutHistory,
      NodeMonitor monitor,
      LeasePolicy leasePolicy) {
    this.leasePolicy = leasePolicy;
    this.monitor = monitor;
    this.replicaIndex = replicaIndex;
    this.turnoutHistory = turnoutHistory;
  }

  public ElectionStatus buildStatus(
      ElectionSnapshot snapshot, BoardStatus board, Map<String, Long> counters) {
    Manifest manifest = snapshot.manifest();
    Schedule schedule = snapshot.schedule();
    Health health = buildHealth(snapshot, board);
    return new ElectionStatus(
        ElectionStatus.FORMAT_VERSION,
        manifest.getElectionId().toHex(),
        formatName(snapshot.getPhase()),
        snapshot.clock().timeMs(),
        getOpenTimeMs(schedule),
        getCloseTimeMs(schedule),
        schedule.openingTimeMs(),
        schedule.rescheduleCount(),
        findEmbargoTimeMs(schedule),
        schedule.cancellation().orElse(null),
        snapshot.rollChanges(),
        describeReplica(board, counters),
        new ElectionStatus.Turnout(
            manifest.getRollSize(),
            snapshot.turnout().voterCount(),
            snapshot.turnout().ballotCount(),
            turnoutHistory.getSamples()),
        describeTrustees(snapshot),
        describeCascade(snapshot),
        describeWait(snapshot),
        health,
        buildForecast(snapshot, board, health),
        describeResult(snapshot));
  }

  /** Builds this replica's claims for the signed status. */
  public ReplicaReport buildReport(ElectionSnapshot snapshot, BoardStatus board) {
    Health health = buildHealth(snapshot, board);
    return new ReplicaReport(
        Availability.from(board).getCode(),
        snapshot.logSize(),
        snapshot.clock().timeMs(),
        turnoutHistory.selectSamples(REPORT_INTERVAL_COUNT),
        describeWait(snapshot),
        new Health(
            health.release(),
            health.nodes().stream()
                .filter(node -> node.state() != Health.State.READY || node.alarm() != null)
                .toList(),
            health.margins()),
        buildForecast(snapshot, board, health));
  }

  /** Returns the forecast, from the close until the outcome. */
  public @Nullable Forecast buildForecast(ElectionSnapshot snapshot, BoardStatus board) {
    return buildForecast(snapshot, board, buildHealth(snapshot, board));
  }

  private @Nullable Forecast buildForecast(
      ElectionSnapshot snapshot, BoardStatus board, Health health) {
    if (snapshot.cascade().isEmpty() || snapshot.getOutcome().isPresent()) {
      return null;
    }
    return new Forecaster(
            snapshot, health, trustee -> leasePolicy.findRemainingWaitMs(snapshot, trustee))
        .buildForecast(
            Waiting.describeWait(snapshot, leasePolicy::isAwaitedWhileAbsent).trustees(),
            board.isReady());
  }

  /** Reads only {@code snapshot}, so that all replicas build the same status. */
  static LogStatus buildLogStatus(ElectionSnapshot snapshot, Hash logRoot) {
    Schedule schedule = snapshot.schedule();
    Waiting waiting = snapshot.getWaiting();
    return new LogStatus(
        snapshot.manifest().getElectionId(),
        snapshot.logSize(),
        logRoot,
        formatName(snapshot.getPhase()),
        snapshot.clock().timeMs(),
        getOpenTimeMs(schedule),
        getCloseTimeMs(schedule),
        findEmbargoTimeMs(schedule),
        schedule.cancellation().orElse(null),
        snapshot.rollChanges(),
        new LogStatus.Turnout(snapshot.turnout().voterCount(), snapshot.turnout().ballotCount()),
        snapshot.cascade().isPresent() ? describeTrustees(snapshot) : List.of(),
        describeCascade(snapshot),
        new LogStatus.Waiting(
            waiting.trustees().stream().map(Node::of).toList(), waiting.sinceTimeMs()),
        describeResult(snapshot));
  }

  private static long getOpenTimeMs(Schedule schedule) {
    return schedule.openedTimeMs().orElse(schedule.openingTimeMs());
  }

  private static long getCloseTimeMs(Schedule schedule) {
    return schedule.closedTimeMs().orElse(schedule.closingTimeMs());
  }

  private static @Nullable Long findEmbargoTimeMs(Schedule schedule) {
    return schedule.embargoTimeMs() == 0 ? null : schedule.embargoTimeMs();
  }

  private ElectionStatus.Waiting describeWait(ElectionSnapshot snapshot) {
    Waiting waiting = Waiting.describeWait(snapshot, leasePolicy::isAwaitedWhileAbsent);
    return new ElectionStatus.Waiting(
        waiting.trustees().stream().map(Node::of).toList(),
        waiting.sinceTimeMs(),
        waiting.nextStep());
  }

  private Health buildHealth(ElectionSnapshot snapshot, BoardStatus board) {
    return new HealthReporter(
            replicaIndex,
            snapshot,
            board,
            monitor.collectObservations(),
            monitor.findDuplicatedTrustees())
        .buildHealth();
  }

  private static List<TrusteeStatus> describeTrustees(ElectionSnapshot snapshot) {
    return snapshot.manifest().getTrustees().stream()
        .map(trustee -> describeTrustee(snapshot, trustee))
        .toList();
  }

  private static List<CascadeStep> describeCascade(ElectionSnapshot snapshot) {
    return snapshot.cascade().map(StatusReporter::describeLeases).orElse(List.of());
  }

  private static ElectionStatus.@Nullable Result describeResult(ElectionSnapshot snapshot) {
    return snapshot.getOutcome().map(outcome -> describeOutcome(snapshot, outcome)).orElse(null);
  }

  private ReplicaStatus describeReplica(BoardStatus board, Map<String, Long> counters) {
    List<Integer> peerIndexes =
        board.peers().stream()
            .filter(BoardStatus.PeerStatus::isReachable)
            .map(BoardStatus.PeerStatus::replicaIndex)
            .toList();
    return new ReplicaStatus(
        replicaIndex,
        Availability.from(board).getCode(),
        board.logSize(),
        board.leaderIndex(),
        peerIndexes,
        counters);
  }

  private static TrusteeStatus describeTrustee(ElectionSnapshot snapshot, TrusteeId trustee) {
    return new TrusteeStatus(
        Node.of(trustee),
        describeCeremonyProgress(snapshot.getCeremony(trustee.role()), trustee.index()),
        describeCommitment(snapshot, trustee),
        snapshot.cascade().map(cascade -> formatName(cascade.getStatus(trustee))).orElse("none"),
        snapshot.count().findShare(trustee).isPresent());
  }

  private static String describeCommitment(ElectionSnapshot snapshot, TrusteeId trustee) {
    return snapshot.manifest().getShuffleScheme().hasCommitments()
        ? snapshot.findCommitment(trustee).map(review -> formatName(review.status())).orElse("none")
        : "not_required";
  }

  private static String describeCeremonyProgress(Ceremony ceremony, int memberIndex) {
    if (ceremony.getRemovedDealers().contains(memberIndex)) {
      return "removed";
    } else if (ceremony.hasLostShare(memberIndex)) {
      return "share_lost";
    } else if (ceremony.getInvalidDeals().containsKey(memberIndex)) {
      return "accused";
    } else if (ceremony.getConfirmers().contains(memberIndex)) {
      return "confirmed";
    }
    return ceremony.getDeals().containsKey(memberIndex) ? "dealt" : "none";
  }

  private static List<CascadeStep> describeLeases(Cascade cascade) {
    return cascade.getLeaseHistory().stream()
        .map(leaseRecord -> describeStep(cascade, leaseRecord))
        .toList();
  }

  private static CascadeStep describeStep(Cascade cascade, LeaseRecord leaseRecord) {
    Lease lease = leaseRecord.lease();
    Optional<Review<ShuffleMessage>> shuffle =
        cascade.findShuffle(lease.holder()).filter(review -> lease.isCompletedBy(review.entry()));
    String leaseOutcome = leaseRecord.isVoided() ? "voided" : "leased";
    return new CascadeStep(
        Node.of(lease.holder()),
        lease.attempt(),
        lease.startTimeMs(),
        leaseRecord.endTimeMs().isPresent() ? leaseRecord.endTimeMs().getAsLong() : null,
        shuffle
            .map(review -> formatName(review.status()))
            .orElse(leaseRecord.hasExpired() ? "expired" : leaseOutcome),
        shuffle
            .filter(review -> review.status() == ReviewStatus.REJECTED)
            .map(StatusReporter::describeEvidence)
            .orElse(null));
  }

  private static String describeEvidence(Review<ShuffleMessage> review) {
    return review.verdicts().stream()
        .flatMap(
            verdict ->
                verdict
                    .message()
                    .failedCheck()
                    .map(check -> check + " (" + verdict.author() + ")")
                    .stream())
        .collect(
            Collectors.joining(
                ", ", "the shuffle at log index " + review.entry().logIndex() + " failed ", ""));
  }

  private static ElectionStatus.Result describeOutcome(ElectionSnapshot snapshot, Outcome outcome) {
    return snapshot
        .getTally()
        .map(
            tally ->
                new ElectionStatus.Result(
                    formatName(outcome),
                    tally.countedBallotCount(),
                    tally.invalidBallotCount(),
                    tally.toNamedTallies(snapshot.manifest())))
        .orElseGet(() -> new ElectionStatus.Result(formatName(outcome), 0, 0, Map.of()));
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
