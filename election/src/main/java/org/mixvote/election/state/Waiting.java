package org.mixvote.election.state;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.ceremony.CeremonyPhase;
import org.mixvote.election.state.count.Count;
import org.mixvote.election.state.time.Cancellation;
import org.mixvote.election.state.time.Schedule;

/**
 * What the election is waiting for, for operators and observers. No rule depends on it.
 *
 * @param trustees the trustees whose entries are awaited; empty if only time has to pass
 * @param sinceTimeMs the board time at which the wait began
 * @param nextStep what happens next, in English
 */
public record Waiting(List<TrusteeId> trustees, long sinceTimeMs, String nextStep) {
  /**
   * Describes the wait with knowledge that the log lacks: replicas withhold their entries for the
   * absent mixers that satisfy {@code isExtended}, so those mixers are named instead.
   */
  public static Waiting describeWait(ElectionSnapshot snapshot, Predicate<TrusteeId> isExtended) {
    Waiting waiting = of(snapshot);
    if (snapshot.getPhase() != Phase.MIXING
        || !isReplacementDue(snapshot.cascade().orElseThrow())) {
      return waiting;
    }
    List<TrusteeId> mixers =
        MixerReplacement.listAbsentMixers(snapshot).stream().filter(isExtended).toList();
    return mixers.isEmpty()
        ? waiting
        : new Waiting(
            mixers,
            waiting.sinceTimeMs(),
            "replicas wait for absent mixers until they are ready, stop sending heartbeats or have used their extensions");
  }

  private static boolean isReplacementDue(Cascade cascade) {
    return cascade.getLease().isPresent()
        ? MixerReplacement.isLeaseSuspendable(cascade)
        : cascade.getPendingShuffle().isEmpty() && cascade.awaitsOnlyReplicas();
  }

  static Waiting of(ElectionSnapshot snapshot) {
    Schedule schedule = snapshot.schedule();
    return switch (snapshot.getPhase()) {
      case KEY_CEREMONY -> describeCeremony(snapshot);
      case AWAITING_OPENING ->
          new Waiting(
              List.of(),
              Math.max(
                  snapshot.mixerCeremony().getStepStartTimeMs(),
                  snapshot.replicaCeremony().getStepStartTimeMs()),
              "polls open at " + Instant.ofEpochMilli(schedule.openingTimeMs()));
      case VOTING ->
          new Waiting(
              List.of(),
              schedule.openedTimeMs().orElseThrow(),
              "polls close at " + Instant.ofEpochMilli(schedule.closingTimeMs()));
      case SUSPENDED ->
          new Waiting(
              List.of(),
              schedule.suspendedTimeMs().orElseThrow(),
              "an outage has suspended the polls; they close after another %s s of board uptime, unless %s replica operators postpone or confirm the close"
                  .formatted(
                      Math.ceilDiv(
                          schedule.windowEndUptimeMs() - snapshot.clock().uptimeMs(), 1000),
                      snapshot.manifest().getLogIdentity().getQuorumSize()));
      case MIXING -> describeMixing(snapshot, snapshot.cascade().orElseThrow());
      case EMBARGOED ->
          new Waiting(
              List.of(),
              snapshot.cascade().orElseThrow().getStepStartTimeMs(),
              "decryption starts when the embargo ends, at "
                  + Instant.ofEpochMilli(schedule.embargoTimeMs()));
      case DECRYPTION -> describeDecryption(snapshot);
      case FINISHED -> describeEnd(snapshot);
    };
  }

  private static Waiting describeCeremony(ElectionSnapshot snapshot) {
    List<TrusteeId> trustees = new ArrayList<>();
    List<String> steps = new ArrayList<>();
    long sinceTimeMs = snapshot.clock().timeMs();
    for (Role role : List.of(Role.MIXER, Role.REPLICA)) {
      Ceremony ceremony = snapshot.getCeremony(role);
      if (ceremony.getPhase() != CeremonyPhase.CONFIRMED) {
        trustees.addAll(ceremony.getAwaitedMembers());
        sinceTimeMs = Math.min(sinceTimeMs, ceremony.getStepStartTimeMs());
        steps.add(
            "%s by the %ss ends when all have taken part, or %s ms after %s have"
                .formatted(
                    ceremony.getPhase().name().toLowerCase(Locale.ROOT),
                    role,
                    snapshot.manifest().getTimeouts().ceremonyTimeoutMs(),
                    snapshot.manifest().getCommittee(role).ceremonyFloor()));
        if (ceremony.getPhase() == CeremonyPhase.CONFIRMING
            && ceremony.requiresVerifiableShares()) {
          steps.add(
              "as many dealers must also post verifiable shares for the absent " + role + "s");
        }
      }
    }
    long keyDeadlineMs = snapshot.manifest().getRules().keyDeadlineMs();
    if (snapshot.clock().timeMs() < keyDeadlineMs) {
      steps.add("no step times out before " + Instant.ofEpochMilli(keyDeadlineMs));
    }
    return new Waiting(List.copyOf(trustees), sinceTimeMs, String.join("; ", steps));
  }

  private static Waiting describeMixing(ElectionSnapshot snapshot, Cascade cascade) {
    long sinceTimeMs = cascade.getStepStartTimeMs();
    if (cascade.getLease().isPresent()) {
      Lease lease = cascade.getLease().orElseThrow();
      boolean isExtensible =
          lease.holder().isMixer() && !snapshot.manifest().getRules().cascade().expiresByTick();
      return new Waiting(
          List.of(lease.holder()),
          sinceTimeMs,
          "%s shuffles; the lease of its attempt %s is overdue in %s ms%s"
              .formatted(
                  lease.holder(),
                  lease.attempt(),
                  Math.max(0, lease.expiryUptimeMs() - snapshot.clock().uptimeMs()),
                  isExtensible ? ", unless its heartbeats extend it" : ""));
    }
    if (cascade.getPendingShuffle().isPresent()) {
      Review<ShuffleMessage> review = cascade.getPendingShuffle().orElseThrow();
      return new Waiting(
          selectTrustees(snapshot, review::awaitsVerdict),
          sinceTimeMs,
          "%s equal verdicts decide on the shuffle of %s"
              .formatted(
                  snapshot.manifest().getLogIdentity().getWeakQuorumSize(), review.getAuthor()));
    }
    return describeIdleCascade(snapshot, cascade);
  }

  private static Waiting describeIdleCascade(ElectionSnapshot snapshot, Cascade cascade) {
    boolean needsReplicas = cascade.awaitsOnlyReplicas();
    List<TrusteeId> absentTrustees =
        selectTrustees(
            snapshot,
            trustee ->
                (trustee.isMixer() || needsReplicas)
                    && cascade.getStatus(trustee) == CascadeStatus.ABSENT);
    long graceMs =
        absentTrustees.stream()
            .filter(TrusteeId::isMixer)
            .mapToLong(cascade::getRemainingGraceMs)
            .max()
            .orElse(0);
    String condition =
        graceMs > 0
            ? "absent mixers have %s ms of grace left".formatted(graceMs)
            : "the seal needs the shuffles of %s mixers and %s replicas"
                .formatted(
                    snapshot.manifest().getCommittee(Role.MIXER).shuffleFloor(),
                    snapshot.manifest().getCommittee(Role.REPLICA).shuffleFloor());
    return new Waiting(
        absentTrustees,
        cascade.getStepStartTimeMs(),
        "the first awaited trustee to be ready gets the lease; "
            + condition
            + (needsReplicas
                ? "; replicas first wait for absent mixers that send heartbeats"
                : ""));
  }

  private static Waiting describeDecryption(ElectionSnapshot snapshot) {
    Manifest manifest = snapshot.manifest();
    Count count = snapshot.count();
    boolean awaitsResults = count.admitsResults(manifest, snapshot.getShards().size());
    // Logged shares can be invalid, so missing ones stay awaited beyond the thresholds.
    return new Waiting(
        selectTrustees(
            snapshot,
            trustee ->
                count.findShare(trustee).isEmpty()
                    || count.claims().stream().anyMatch(claim -> !claim.hasShare(trustee))
                    || (awaitsResults && !trustee.isMixer() && !count.hasResult(trustee))),
        Math.max(
            snapshot.cascade().orElseThrow().getStepStartTimeMs(),
            snapshot.schedule().embargoTimeMs()),
        "valid shares of %s mixers and %s replicas decrypt; %s equal results certify the tally"
            .formatted(
                manifest.getCommittee(Role.MIXER).threshold(),
                manifest.getCommittee(Role.REPLICA).threshold(),
                manifest.getLogIdentity().getQuorumSize()));
  }

  private static Waiting describeEnd(ElectionSnapshot snapshot) {
    List<Logged<ResultMessage>> results = snapshot.count().results();
    Schedule schedule = snapshot.schedule();
    return new Waiting(
        List.of(),
        results.isEmpty()
            ? schedule
                .cancellation()
                .map(Cancellation::timeMs)
                .orElse(schedule.closedTimeMs().orElseThrow())
            : results.getLast().timeMs(),
        "the election has ended with the outcome " + snapshot.getOutcome().orElseThrow());
  }

  private static List<TrusteeId> selectTrustees(
      ElectionSnapshot snapshot, Predicate<TrusteeId> isAwaited) {
    return snapshot.manifest().getTrustees().stream().filter(isAwaited).toList();
  }
}
