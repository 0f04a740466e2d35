package org.mixvote.replica.duty;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.mixvote.election.manifest.CascadeRules;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.MixerReplacement;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;

/**
 * Decides for one replica when a lease is overdue, and when replicas may shuffle in place of absent
 * mixers. Its results are a function of the views, heartbeats and clock readings that it is given,
 * so the simulator runs it too. Thread-safe.
 *
 * <p>A mixer is omitted only through honest replicas: an expiry needs the {@code Overdue} of f + 1
 * of them, and a seal without every mixer needs the shuffle of one. They withhold both entries
 * while the mixer runs and has time left: of its {@link Allowances} or, before manifest version 4,
 * of its budget in {@link MixerExtensions}.
 */
public final class LeasePolicy {
  private final CascadeRules rules;
  private final MixerExtensions heartbeats;
  private final LongSupplier clockMs;
  private final TurnTimer timer;
  private final Optional<Allowances> allowances;

  /** Creates the policy of a replica that is starting; {@code clockMs} is monotonic. */
  public LeasePolicy(Manifest manifest, MixerExtensions heartbeats, LongSupplier clockMs) {
    int faultCount = manifest.getLogIdentity().getFaultCount();
    long maximumGapMs = manifest.getTimeouts().computeBlockGapMs(faultCount);
    this.rules = manifest.getRules().cascade();
    this.heartbeats = heartbeats;
    this.clockMs = clockMs;
    // No heartbeat extends a replica's turn, and one that is too short is lost by every replica.
    long minimumReplicaTurnMs =
        rules.allowanceMs().isPresent() ? rules.firstTurnMs() + rules.secondTurnMs() : 0;
    this.timer = new TurnTimer(manifest.getTimeouts(), faultCount, minimumReplicaTurnMs);
    this.allowances =
        rules.allowanceMs().stream()
            .mapToObj(allowanceMs -> new Allowances(allowanceMs, maximumGapMs))
            .findFirst();
  }

  public MixerExtensions getHeartbeats() {
    return heartbeats;
  }

  /** Must be called for each new certified view, since a gap between them means an outage. */
  public synchronized void recordView(ElectionSnapshot snapshot) {
    heartbeats.recordView();
    if (snapshot.cascade().isEmpty()) {
      return;
    }
    Cascade cascade = snapshot.cascade().get();
    long timeMs = clockMs.getAsLong();
    cascade.getLease().ifPresent(lease -> timer.recordView(lease, timeMs));
    boolean isSuspended = isLeaseSuspended(snapshot);
    if (isSuspended) {
      timer.restartTurn();
    }
    // Whatever the heartbeats, or a mixer could use the allowance of one replica after another.
    boolean isAwaitingAbsentMixers = isSuspended || cascade.awaitsOnlyReplicas();
    allowances.ifPresent(present -> present.recordView(cascade, isAwaitingAbsentMixers, timeMs));
  }

  /**
   * Tells whether this replica posts {@code Overdue} for the live lease of the newest view. {@code
   * hasShuffle} tells whether it has received an admissible shuffle for that lease.
   */
  public synchronized boolean isOverdue(ElectionSnapshot snapshot, boolean hasShuffle) {
    Optional<Lease> lease = findExpirableLease(snapshot);
    if (lease.isEmpty()) {
      return false;
    }
    Cascade cascade = snapshot.cascade().orElseThrow();
    if (findRemainingAllowanceMs(cascade, lease.get(), hasShuffle).orElse(1) <= 0) {
      return true;
    }
    return timer.getOverdueTimeMs(lease.get(), hasShuffle) <= clockMs.getAsLong()
        && !(allowances.isEmpty()
            ? heartbeats.tryExtendLease(cascade, lease.get())
            : heartbeats.isHolderRunning(cascade, lease.get()));
  }

  /** Returns after how long {@link #isOverdue} can become true without a new view, if it can. */
  public synchronized OptionalLong findRecheckDelayMs(
      ElectionSnapshot snapshot, boolean hasShuffle) {
    Optional<Lease> lease = findExpirableLease(snapshot);
    if (lease.isEmpty()) {
      return OptionalLong.empty();
    }
    long timeMs = clockMs.getAsLong();
    long chargeableMs = allowances.map(present -> present.computeChargeableMs(timeMs)).orElse(0L);
    return LongStream.concat(
            timer.findImminentOverdueTimeMs(lease.get(), hasShuffle).stream()
                .map(overdueTimeMs -> overdueTimeMs - timeMs),
            findRemainingAllowanceMs(snapshot.cascade().orElseThrow(), lease.get(), hasShuffle)
                .stream()
                .filter(remainingMs -> remainingMs <= chargeableMs))
        .filter(delayMs -> delayMs > 0)
        .min();
  }

  /** Tells whether this replica may post {@code Ready}, which cannot be withdrawn. */
  public synchronized boolean mayReplaceMixers(ElectionSnapshot snapshot) {
    if (allowances.isEmpty()) {
      return heartbeats.mayReplaceMixers(snapshot);
    }
    return snapshot.cascade().orElseThrow().awaitsOnlyReplicas()
        && !(hasAbsenceTime() && hasRunningAbsentMixer(snapshot));
  }

  /** See {@link MixerExtensions#trySuspendLease}. */
  public synchronized boolean isLeaseSuspended(ElectionSnapshot snapshot) {
    if (allowances.isEmpty()) {
      return heartbeats.trySuspendLease(snapshot);
    }
    return MixerReplacement.isLeaseSuspendable(snapshot.cascade().orElseThrow())
        && MixerReplacement.listAbsentMixers(snapshot).stream()
            .anyMatch(this::isAwaitedWhileAbsent);
  }

  /** Tells whether this replica would wait for {@code mixer} while it is absent. */
  public synchronized boolean isAwaitedWhileAbsent(TrusteeId mixer) {
    return heartbeats.canExtendWait(mixer) && hasAbsenceTime();
  }

  /**
   * Returns the longest time for which this replica still waits for the shuffle of the lease's
   * holder, or for the {@code Ready} of an absent mixer. It is for display, and changes no state.
   */
  public synchronized OptionalLong findRemainingWaitMs(
      ElectionSnapshot snapshot, TrusteeId trustee) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    Optional<Lease> lease = cascade.getLease().filter(live -> live.holder().equals(trustee));
    if (lease.isPresent()) {
      return OptionalLong.of(Math.max(0, computeRemainingLeaseMs(snapshot, cascade, lease.get())));
    }
    if (cascade.getSealedListHash().isPresent()
        || !MixerReplacement.listAbsentMixers(snapshot).contains(trustee)) {
      return OptionalLong.empty();
    }
    long extensionMs =
        isAwaitedWhileAbsent(trustee)
            ? allowances
                .map(Allowances::computeRemainingAbsenceMs)
                .orElseGet(() -> heartbeats.computeRemainingBudgetMs(trustee))
            : 0;
    return OptionalLong.of(cascade.getRemainingGraceMs(trustee) + extensionMs);
  }

  private long computeRemainingLeaseMs(ElectionSnapshot snapshot, Cascade cascade, Lease lease) {
    long grantUptimeMs = lease.expiryUptimeMs() - lease.durationMs();
    long turnMs = grantUptimeMs + timer.getTurnMs(lease) - snapshot.clock().uptimeMs();
    if (rules.expiresByTick() || !lease.holder().isMixer()) {
      return turnMs;
    }
    boolean isRunning = heartbeats.isHolderRunning(cascade, lease);
    if (allowances.isEmpty()) {
      return Math.max(0, turnMs)
          + (isRunning ? heartbeats.computeRemainingBudgetMs(lease.holder()) : 0);
    }
    long allowanceMs =
        findRemainingAllowanceMs(cascade, lease, /* hasShuffle= */ false).orElseThrow();
    return isRunning ? allowanceMs : Math.min(turnMs, allowanceMs);
  }

  /** The holder of an invalid input cannot answer, and keeps its turn when that is rejected. */
  private Optional<Lease> findExpirableLease(ElectionSnapshot snapshot) {
    return snapshot
        .cascade()
        .filter(cascade -> !rules.expiresByTick() && cascade.getPendingShuffle().isEmpty())
        .flatMap(Cascade::getLease)
        .filter(_ -> !isLeaseSuspended(snapshot));
  }

  private OptionalLong findRemainingAllowanceMs(Cascade cascade, Lease lease, boolean hasShuffle) {
    return allowances.isPresent() && lease.holder().isMixer()
        ? OptionalLong.of(
            allowances.get().computeRemainingMs(cascade, lease, hasShuffle, clockMs.getAsLong()))
        : OptionalLong.empty();
  }

  private boolean hasAbsenceTime() {
    return allowances.filter(present -> present.computeRemainingAbsenceMs() <= 0).isEmpty();
  }

  private boolean hasRunningAbsentMixer(ElectionSnapshot snapshot) {
    return MixerReplacement.listAbsentMixers(snapshot).stream()
        .anyMatch(mixer -> heartbeats.isRunning(mixer, rules.graceMs()));
  }
}
