package org.mixvote.replica.status;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.client.status.Forecast;
import org.mixvote.client.status.Health;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;

/** Predicts the time of the result from the steps so far, the nodes' health and their deadlines. */
final class Forecaster {
  /** In steps: the verdict on the last shuffle, and everything from the seal to the result. */
  private static final double REVIEW_STEP_COUNT = 0.5;

  private static final double DECRYPTION_STEP_COUNT = 2.5;

  private final ElectionSnapshot snapshot;
  private final Cascade cascade;
  private final Health health;
  private final Function<TrusteeId, OptionalLong> remainingWaitMs;
  private final StepDurations durations;
  private final long timeMs;

  /**
   * {@code snapshot} has a cascade. {@code remainingWaitMs} gives the longest time for which this
   * replica still awaits a trustee.
   */
  Forecaster(
      ElectionSnapshot snapshot, Health health, Function<TrusteeId, OptionalLong> remainingWaitMs) {
    this.snapshot = snapshot;
    this.health = health;
    this.remainingWaitMs = remainingWaitMs;
    cascade = snapshot.cascade().orElseThrow();
    durations = StepDurations.estimate(cascade);
    timeMs = snapshot.clock().timeMs();
  }

  Forecast buildForecast(List<TrusteeId> awaitedTrustees, boolean isViewRecent) {
    boolean isBlocked =
        health.margins().stream().anyMatch(margin -> margin.countSpareMembers() < 0);
    return new Forecast(
        isBlocked || !isViewRecent ? null : Math.round(predictResultTimeMs()),
        cascade.getShuffles().size(),
        isBlocked,
        awaitedTrustees.stream()
            .filter(_ -> isViewRecent)
            .flatMap(trustee -> findDeadline(trustee).stream())
            .toList());
  }

  /** Below a shuffle floor, a mixer is awaited for as long as it takes. */
  private Optional<Forecast.Deadline> findDeadline(TrusteeId trustee) {
    Committee committee = snapshot.manifest().getCommittee(trustee.role());
    long otherCount =
        committee.getMembers().stream()
            .filter(other -> !other.equals(trustee) && isShuffleExpected(other))
            .count();
    OptionalLong waitMs = remainingWaitMs.apply(trustee);
    return waitMs.isEmpty() || otherCount < committee.shuffleFloor()
        ? Optional.empty()
        : Optional.of(new Forecast.Deadline(Node.of(trustee), timeMs + waitMs.getAsLong()));
  }

  private double predictResultTimeMs() {
    double sealTimeMs =
        cascade.getSealedListHash().isPresent()
            ? cascade.getStepStartTimeMs()
            : timeMs + predictMixingMs();
    double startTimeMs = Math.max(sealTimeMs, (double) snapshot.schedule().embargoTimeMs());
    long tickIntervalMs = snapshot.manifest().getTimeouts().tickIntervalMs();
    // A decryption that is late is expected to need a further quarter of its time so far.
    return Math.max(
            startTimeMs + DECRYPTION_STEP_COUNT * durations.regularMs(),
            timeMs + (timeMs - startTimeMs) / 4)
        + tickIntervalMs;
  }

  private double predictMixingMs() {
    double queueMs = cascade.getLease().map(this::predictLeaseMs).orElse(0.0);
    double absenceMs = 0;
    boolean isMixerMissing = false;
    for (TrusteeId mixer : snapshot.manifest().getCommittee(Role.MIXER).getMembers()) {
      CascadeStatus status = cascade.getStatus(mixer);
      boolean isExpected = isShuffleExpected(mixer);
      isMixerMissing |= !isExpected;
      if (isExpected && (status == CascadeStatus.READY || status == CascadeStatus.ABSENT)) {
        queueMs += durations.getDurationMs(cascade, mixer);
      } else if (status == CascadeStatus.READY) {
        queueMs += computeTurnMs(mixer);
      } else if (status == CascadeStatus.ABSENT) {
        absenceMs = Math.max(absenceMs, predictAbsenceMs(mixer));
      }
    }
    double stepCount = REVIEW_STEP_COUNT + (isMixerMissing ? countRemainingReplicaSteps() : 0);
    return Math.max(queueMs, absenceMs) + stepCount * durations.regularMs();
  }

  /**
   * A holder that has failed or is far too late is expected to take as long again, up to its
   * deadline.
   */
  private double predictLeaseMs(Lease lease) {
    double expectedMs = durations.getDurationMs(cascade, lease.holder());
    long elapsedMs = timeMs - lease.startTimeMs();
    long waitMs = remainingWaitMs.apply(lease.holder()).orElse(0);
    if (!isWorking(lease.holder())) {
      return Math.min(Math.max(lease.durationMs() - elapsedMs, elapsedMs), waitMs);
    }
    return elapsedMs > StepDurations.OUTLIER_FACTOR * expectedMs
        ? Math.min(elapsedMs, waitMs)
        : Math.max(0, expectedMs - elapsedMs);
  }

  /** The last heartbeats of a failed mixer lapse during its grace, so they predict no extension. */
  private double predictAbsenceMs(TrusteeId mixer) {
    long graceMs = cascade.getRemainingGraceMs(mixer);
    return graceMs > 0 ? graceMs : remainingWaitMs.apply(mixer).orElse(0);
  }

  private long computeTurnMs(TrusteeId mixer) {
    return snapshot
        .manifest()
        .getRules()
        .cascade()
        .computeTurnMs(
            cascade.getTurn(mixer), cascade.hasWaiver(mixer), cascade.getInput().getBallotCount());
  }

  private long countRemainingReplicaSteps() {
    Committee replicas = snapshot.manifest().getCommittee(Role.REPLICA);
    long begunCount =
        replicas.getMembers().stream()
            .filter(
                replica ->
                    switch (cascade.getStatus(replica)) {
                      case LEASED, UNDER_REVIEW, ACCEPTED -> true;
                      case ABSENT, READY, EXCLUDED, OUT_OF_ATTEMPTS -> false;
                    })
            .count();
    return Math.max(0, replicas.shuffleFloor() - begunCount);
  }

  private boolean isShuffleExpected(TrusteeId trustee) {
    return switch (cascade.getStatus(trustee)) {
      case ACCEPTED, UNDER_REVIEW -> true;
      case EXCLUDED, OUT_OF_ATTEMPTS -> false;
      case READY, LEASED -> isWorking(trustee);
      case ABSENT ->
          isWorking(trustee) && (!trustee.isMixer() || cascade.getRemainingGraceMs(trustee) > 0);
    };
  }

  private boolean isWorking(TrusteeId trustee) {
    Node node = Node.of(trustee);
    return health.nodes().stream()
        .anyMatch(other -> other.node().equals(node) && other.state() == Health.State.READY);
  }
}
