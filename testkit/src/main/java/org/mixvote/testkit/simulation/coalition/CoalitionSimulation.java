package org.mixvote.testkit.simulation.coalition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.duty.LeasePolicy;
import org.mixvote.replica.duty.MixerExtensions;
import org.mixvote.testkit.simulation.coalition.Strategy.Colluder;
import org.mixvote.testkit.simulation.coalition.Strategy.Timing;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * One cascade of 40 mixers and 7 replicas with the default rules, against one {@link Strategy}.
 * Each honest replica runs its own {@link LeasePolicy}. An honest mixer's heartbeats reach only f +
 * 1 honest replicas, which is the least that the promise covers.
 */
public final class CoalitionSimulation {
  private static final long STEP_MS = 500;
  private static final long HEARTBEAT_INTERVAL_MS = 1500;
  private static final long ROTATION_INTERVAL_MS = 20_000;
  private static final long TIMEOUT_MS = 4 * 3_600_000;
  private static final TestElection ELECTION =
      new TestElection(
          7,
          40,
          1,
          builder ->
              builder
                  .setMinimumBallotCount(1)
                  .setRuleSettings(RuleSettings.createDefault(TestElection.OPENING_TIME)));
  public static final Manifest MANIFEST = ELECTION.getManifest();
  private static final List<TrusteeId> MIXERS = MANIFEST.getCommittee(Role.MIXER).getMembers();
  private static final ElectionSnapshot CLOSED = createClosedSnapshot();
  private static final ShuffleMessage SHUFFLE =
      new PlaceholderMessages(ELECTION)
          .createShuffle(
              new Lease(0, MIXERS.getFirst(), 1, MANIFEST.getElectionId(), 0, 0, 0, 0), 1);

  /** {@code omittedMixers} has only honest ones. */
  public record Result(long sealTimeMs, List<TrusteeId> omittedMixers) {}

  private final Conditions conditions;
  private final Strategy strategy;
  private final DelayingBoard board;
  private final HeartbeatNetwork network;
  private final Map<TrusteeId, Colluder> colluders = new LinkedHashMap<>();
  private final Map<TrusteeId, LeasePolicy> policies = new LinkedHashMap<>();
  private final Map<TrusteeId, Long> recheckTimesMs = new HashMap<>();
  private final List<TrusteeId> honestMixers = new ArrayList<>(MIXERS);
  private ElectionSnapshot view;
  private long timeMs;
  private int completedLeaseNumber = -1;

  private CoalitionSimulation(Conditions conditions, Strategy strategy, long seed) {
    this.conditions = conditions;
    this.strategy = strategy;
    board = new DelayingBoard(CLOSED, conditions.boardDelayMs());
    view = board.createSnapshot();
    for (int index = 0; index < Strategy.MIXER_COUNT; index++) {
      colluders.put(MIXERS.get(index * strategy.mixerSpacing()), strategy.mixers().get(index));
    }
    honestMixers.removeAll(colluders.keySet());
    Map<TrusteeId, MixerExtensions> honestReplicas = new LinkedHashMap<>();
    for (TrusteeId replica : MANIFEST.getCommittee(Role.REPLICA).getMembers()) {
      if (replica.index() < Strategy.REPLICA_COUNT) {
        colluders.put(replica, strategy.replicas().get(replica.index()));
      } else {
        MixerExtensions heartbeats = new MixerExtensions(MANIFEST, () -> timeMs);
        MIXERS.forEach(heartbeats::recordHeartbeat);
        honestReplicas.put(replica, heartbeats);
        policies.put(replica, new LeasePolicy(MANIFEST, heartbeats, () -> timeMs));
      }
    }
    network = new HeartbeatNetwork(honestReplicas, () -> timeMs, new SplittableRandom(seed));
  }

  /** Runs until the seal. {@code seed} selects the heartbeats that are lost or delayed. */
  public static Result runCascade(Conditions conditions, Strategy strategy, long seed) {
    return new CoalitionSimulation(conditions, strategy, seed).runUntilSeal();
  }

  private Result runUntilSeal() {
    for (; board.getCascade().getSealedListHash().isEmpty(); timeMs += STEP_MS) {
      if (timeMs > TIMEOUT_MS) {
        throw new IllegalStateException("no seal within %s ms: %s".formatted(TIMEOUT_MS, strategy));
      }
      if (timeMs % HEARTBEAT_INTERVAL_MS == 0) {
        sendHeartbeats();
      }
      network.deliverDueMessages();
      if (timeMs == 0 || board.isBlockDue(timeMs) || isTickProposed()) {
        appendBlock();
      }
      policies.forEach(this::checkLease);
      board.getCascade().getLease().ifPresent(this::runHonestStep);
      board.getCascade().getShuffles().stream()
          .filter(review -> review.entry().timeMs() + conditions.verdictMs() <= timeMs)
          .filter(Review::isPending)
          .forEach(this::submitVerdicts);
    }
    Cascade cascade = board.getCascade();
    return new Result(
        board.getBlockTimeMs(),
        honestMixers.stream()
            .filter(mixer -> cascade.getStatus(mixer) != CascadeStatus.ACCEPTED)
            .toList());
  }

  private boolean isTickProposed() {
    return timeMs - board.getBlockTimeMs() >= MANIFEST.getTimeouts().tickIntervalMs()
        && board
            .getCascade()
            .getLease()
            .filter(lease -> timeMs - lease.startTimeMs() < strategy.blockPauseAgeMs())
            .isPresent();
  }

  private void appendBlock() {
    board.appendBlock(timeMs, this::preemptEntry);
    colluders.keySet().stream()
        .filter(colluder -> getReadyTiming(colluder) == Timing.AT_ONCE)
        .forEach(this::appendReady);
    board
        .getCascade()
        .getLease()
        .filter(lease -> !colluders.containsKey(lease.holder()))
        .filter(lease -> lease.startTimeMs() == timeMs)
        .ifPresent(this::appendFalseOverdue);
    view = board.createSnapshot();
    honestMixers.forEach(this::submitReady);
    policies.forEach(
        (replica, policy) -> {
          policy.recordView(view);
          recheckTimesMs.put(replica, timeMs);
          if (policy.mayReplaceMixers(view)) {
            submitReady(replica);
          }
        });
  }

  /** Lets the coalition act before an entry that would expire its lease or seal the cascade. */
  private void preemptEntry(TrusteeMessage message, Cascade next) {
    Optional<Lease> lease = board.getCascade().getLease();
    if (message instanceof OverdueMessage && !next.getLease().equals(lease)) {
      Colluder holder = colluders.get(lease.orElseThrow().holder());
      if (holder != null && lease.get().attempt() >= holder.shuffleAttempt()) {
        board.appendMessage(lease.get().holder(), createShuffle(lease.get()));
        return;
      }
    }
    if (next.getSealedListHash().isPresent()) {
      colluders.keySet().stream()
          .filter(colluder -> colluder.isMixer() && getReadyTiming(colluder) == Timing.BEFORE_SEAL)
          .filter(mixer -> board.getCascade().findReadyAttempt(mixer).isPresent())
          .findFirst()
          .ifPresent(this::appendReady);
    }
  }

  private Timing getReadyTiming(TrusteeId colluder) {
    Colluder choices = Objects.requireNonNull(colluders.get(colluder));
    return board.getCascade().findReadyAttempt(colluder).orElse(1) == 1
        ? choices.firstReady()
        : choices.laterReady();
  }

  private void appendReady(TrusteeId colluder) {
    createReady(colluder).ifPresent(ready -> board.appendMessage(colluder, ready));
  }

  private void submitReady(TrusteeId trustee) {
    createReady(trustee).ifPresent(ready -> board.submitMessage(trustee, ready, timeMs));
  }

  private Optional<ReadyMessage> createReady(TrusteeId trustee) {
    return board.getCascade().findReadyAttempt(trustee).stream()
        .mapToObj(
            attempt -> new ReadyMessage(attempt == 1 && isSlow(trustee), attempt, Optional.empty()))
        .findFirst();
  }

  private void appendFalseOverdue(Lease lease) {
    for (int index = 0; index < Strategy.REPLICA_COUNT; index++) {
      board.appendMessage(TrusteeId.ofReplica(index), new OverdueMessage(lease.number()));
    }
  }

  /** Asks the policy at the same times as a replica's duty does. */
  private void checkLease(TrusteeId replica, LeasePolicy policy) {
    Optional<Lease> lease = board.getCascade().getLease();
    if (lease.isEmpty() || timeMs < recheckTimesMs.getOrDefault(replica, Long.MAX_VALUE)) {
      return;
    }
    recheckTimesMs.remove(replica);
    boolean hasShuffle = lease.get().number() == completedLeaseNumber;
    if (policy.isOverdue(view, hasShuffle)) {
      board.submitMessage(replica, new OverdueMessage(lease.get().number()), timeMs);
    } else {
      policy
          .findRecheckDelayMs(view, hasShuffle)
          .ifPresent(delayMs -> recheckTimesMs.put(replica, timeMs + delayMs));
    }
  }

  private void runHonestStep(Lease lease) {
    LeasePolicy policy = policies.get(lease.holder());
    if (!colluders.containsKey(lease.holder())
        && lease.number() != completedLeaseNumber
        && timeMs - lease.startTimeMs() >= getStepMs(lease)
        && (policy == null || !policy.isLeaseSuspended(view))) {
      completedLeaseNumber = lease.number();
      board.submitMessage(lease.holder(), createShuffle(lease), timeMs);
    }
  }

  private long getStepMs(Lease lease) {
    if (isSlow(lease.holder())) {
      return conditions.slowStepMs();
    }
    List<LeaseRecord> history = board.getCascade().getLeaseHistory();
    boolean isOverlapped =
        lease.holder().isMixer()
            && lease.number() > 0
            && !history.get(lease.number() - 1).isVoided()
            && honestMixers.contains(history.get(lease.number() - 1).lease().holder());
    return isOverlapped ? Conditions.OVERLAPPED_STEP_MS : Conditions.COLD_STEP_MS;
  }

  private boolean isSlow(TrusteeId trustee) {
    return honestMixers.subList(0, conditions.slowMixerCount()).contains(trustee);
  }

  private void submitVerdicts(Review<ShuffleMessage> review) {
    Colluder author = colluders.get(review.getAuthor());
    Optional<String> failedCheck =
        author == null || author.isValid() ? Optional.empty() : Optional.of("simulated.proof");
    policies
        .keySet()
        .forEach(
            replica -> board.submitMessage(replica, review.createVerdict(failedCheck), timeMs));
  }

  private void sendHeartbeats() {
    List<Long> falseAgesMs =
        MIXERS.stream().map(mixer -> colluders.containsKey(mixer) ? 0 : Long.MAX_VALUE).toList();
    for (int index = 0; index < Strategy.REPLICA_COUNT; index++) {
      network.sendReport(TrusteeId.ofReplica(index), falseAgesMs);
    }
    policies.forEach(
        (replica, policy) ->
            network.sendReport(replica, policy.getHeartbeats().computeHeartbeatAgesMs()));
    MIXERS.forEach(mixer -> network.sendHeartbeat(mixer, listRecipients(mixer)));
  }

  private List<TrusteeId> listRecipients(TrusteeId mixer) {
    List<TrusteeId> replicas = List.copyOf(policies.keySet());
    Colluder colluder = colluders.get(mixer);
    if (colluder == null) {
      int firstIndex = mixer.index() % (Strategy.REPLICA_COUNT + 1);
      return replicas.subList(firstIndex, firstIndex + Strategy.REPLICA_COUNT + 1);
    }
    Cascade cascade = board.getCascade();
    return switch (colluder.heartbeats()) {
      case ALL -> replicas;
      case NONE -> List.of();
      case ONE -> replicas.subList(0, 1);
      case ROTATING ->
          List.of(replicas.get((int) (timeMs / ROTATION_INTERVAL_MS % replicas.size())));
      case AFTER_FIRST_TURN -> cascade.getTurn(mixer) > 1 ? replicas : List.of();
    };
  }

  /** One holder's output depends only on its input. */
  private static ShuffleMessage createShuffle(Lease lease) {
    StoredBlob output = SHUFFLE.output();
    BlobReference reference =
        new BlobReference(
            PlaceholderMessages.hashName(lease.holder() + " shuffles " + lease.inputHash()),
            output.reference().recordSize(),
            output.reference().recordCount());
    return new ShuffleMessage(
        lease.attempt(),
        lease.inputHash(),
        new StoredBlob(reference, List.of()),
        SHUFFLE.reply(),
        SHUFFLE.proof());
  }

  private static ElectionSnapshot createClosedSnapshot() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();
    return driver.getSnapshot();
  }
}
