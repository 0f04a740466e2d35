package org.mixvote.replica.duty;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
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
    this.timer = new TurnTimer(manifest.getTimeouts(), faultCount);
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
   * Returns the time until the live lease can first be overdue, or nothing if it cannot in this
   * view. {@code hasShuffle} tells whether this replica has received an admissible shuffle for it.
   */
  public synchronized OptionalLong findRemainingTurnMs(
      ElectionSnapshot snapshot, boolean hasShuffle) {
    Optional<Lease> lease = snapshot.cascade().flatMap(Cascade::getLease);
    // The holder of an invalid input cannot answer, and keeps its turn when that is rejected.
    if (lease.isEmpty()
        || rules.expiresByTick()
        || snapshot.cascade().flatMap(Cascade::getPendingShuffle).isPresent()
        || isLeaseSuspended(snapshot)) {
      return OptionalLong.empty();
    }
    long turnMs = timer.getOverdueTimeMs(lease.get(), hasShuffle) - clockMs.getAsLong();
    return OptionalLong.of(
        isAllowanceSpent(snapshot.cascade().orElseThrow(), lease.get(), hasShuffle) ? 0 : turnMs);
  }

  /** Tells whether this replica posts {@code Overdue} for the live lease of the newest view. */
  public synchronized boolean isOverdue(ElectionSnapshot snapshot, boolean hasShuffle) {
    if (findRemainingTurnMs(snapshot, hasShuffle).orElse(1) > 0) {
      return false;
    }
    Cascade cascade = snapshot.cascade().orElseThrow();
    Lease lease = cascade.getLease().orElseThrow();
    return allowances.isEmpty()
        ? !heartbeats.tryExtendLease(cascade, lease)
        : isAllowanceSpent(cascade, lease, hasShuffle)
            || !heartbeats.isHolderRunning(cascade, lease);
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
    long turnMs = lease.expiryUptimeMs() - snapshot.clock().uptimeMs();
    if (rules.expiresByTick() || !lease.holder().isMixer()) {
      return turnMs;
    }
    boolean isRunning = heartbeats.isHolderRunning(cascade, lease);
    if (allowances.isEmpty()) {
      return Math.max(0, turnMs)
          + (isRunning ? heartbeats.computeRemainingBudgetMs(lease.holder()) : 0);
    }
    long allowanceMs = allowances.get().computeRemainingMs(cascade, lease, /* hasShuffle= */ false);
    return isRunning ? allowanceMs : Math.min(turnMs, allowanceMs);
  }

  private boolean isAllowanceSpent(Cascade cascade, Lease lease, boolean hasShuffle) {
    return lease.holder().isMixer()
        && allowances
            .filter(present -> present.computeRemainingMs(cascade, lease, hasShuffle) <= 0)
            .isPresent();
  }

  private boolean hasAbsenceTime() {
    return allowances.filter(present -> present.computeRemainingAbsenceMs() <= 0).isEmpty();
  }

  private boolean hasRunningAbsentMixer(ElectionSnapshot snapshot) {
    return MixerReplacement.listAbsentMixers(snapshot).stream()
        .anyMatch(mixer -> heartbeats.isRunning(mixer, rules.graceMs()));
  }
}
