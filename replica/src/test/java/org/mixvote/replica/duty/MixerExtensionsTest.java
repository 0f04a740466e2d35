package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.PortAllocator;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.Waiting;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.testing.TestTimeouts;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.TrusteeNode;

class MixerExtensionsTest {
  private static final PortAllocator PORTS = new PortAllocator();
  private static final List<TrusteeId> MIXERS = Committee.ofMixers(4).getMembers();
  private static final TrusteeId SLOW_MIXER = MIXERS.getLast();
  private static final long GRACE_MS = Timeouts.DEFAULT.graceMs();
  private static final long BUDGET_MS = 1_024_000;
  private static final long VIEW_INTERVAL_MS = 1000;

  private TestElection election;
  private ElectionDriver driver;
  private MixerExtensions extensions;
  private long timeMs;
  private int replicaCount = 1;

  /** What replicas 1, 2 and so on report of every mixer in each view of {@link #measureWaitMs}. */
  private List<Long> peerAgesMs = List.of();

  @Test
  void firstTurnEndsOneTurnAfterTheLastHeartbeatAndTheLastTurnOneGraceAfterIt() {
    runOtherMixers(CascadeSettings.BASE, GRACE_MS);
    driver.postReady(SLOW_MIXER);
    assertThat(tryExtendLease()).isFalse();
    assertThat(measureHeartbeatTimeoutMs(this::tryExtendLease)).isEqualTo(13_000);

    driver.expireLease();
    driver.postReady(SLOW_MIXER);
    assertThat(measureHeartbeatTimeoutMs(this::tryExtendLease)).isEqualTo(GRACE_MS);
  }

  @Test
  void deadlineMakesTheFirstTurnTheLastCertainOne() {
    runOtherMixers(TestElection.CASCADE_WITH_DEADLINE, GRACE_MS);
    driver.postReady(SLOW_MIXER);

    assertThat(measureHeartbeatTimeoutMs(this::tryExtendLease)).isEqualTo(GRACE_MS);
  }

  @Test
  void extensionLeavesHalfOfADeadlineToAMixerWithOnlyASecondTurn() {
    closePolls(TestElection.CASCADE_WITH_DEADLINE, GRACE_MS);
    driver.postReady(SLOW_MIXER);
    extensions.recordHeartbeat(SLOW_MIXER);
    driver.advanceUptime(GRACE_MS + 1);
    driver.postReady(MIXERS.getFirst());
    assertThat(tryExtendLease()).isTrue();

    driver.advanceUptime(TestElection.CASCADE_WITH_DEADLINE.deadlineMs() / 2);

    assertThat(tryExtendLease()).isFalse();
  }

  @Test
  void replicaPostsNoReadyWhileAMixerHasATurnOrGraceOrSendsHeartbeats() {
    runOtherMixers(CascadeSettings.BASE, GRACE_MS);
    assertThat(mayReplaceMixers()).isFalse();
    driver.postReady(SLOW_MIXER);
    assertThat(mayReplaceMixers()).isFalse();
    driver.expireLease();
    driver.advanceUptime(GRACE_MS);

    assertThat(mayReplaceMixers()).isTrue();
    assertThat(measureHeartbeatTimeoutMs(() -> !mayReplaceMixers())).isEqualTo(GRACE_MS);
  }

  @Test
  void endlessHeartbeatsObtainOneBudgetForAllTurnsAndWaits() {
    runOtherMixers(CascadeSettings.BASE, GRACE_MS);
    driver.postReady(SLOW_MIXER);
    for (; timeMs <= 2 * BUDGET_MS; timeMs += VIEW_INTERVAL_MS) {
      extensions.recordHeartbeat(SLOW_MIXER);
      assertThat(tryExtendLease()).as("at %s ms", timeMs).isEqualTo(timeMs < BUDGET_MS);
    }
    driver.expireLease();
    driver.advanceUptime(GRACE_MS);
    assertThat(mayReplaceMixers()).isTrue();
    driver.postReady(SLOW_MIXER);
    assertThat(tryExtendLease()).isFalse();
  }

  @Test
  void outageOfTheBoardUsesAtMostOneBlockGapOfTheBudget() {
    runOtherMixers(CascadeSettings.BASE, GRACE_MS);
    driver.postReady(SLOW_MIXER);
    for (; timeMs <= 3 * BUDGET_MS; timeMs += BUDGET_MS) {
      extensions.recordHeartbeat(SLOW_MIXER);
      assertThat(tryExtendLease()).isTrue();
    }
  }

  @Test
  void outageOfTheBoardRenewsARecentHeartbeat() {
    awaitAbsentMixer();

    for (int count = 0; count < 2; count++) {
      timeMs += GRACE_MS + 5000;
      assertThat(mayReplaceMixers()).as("before the view is recorded").isFalse();
      extensions.recordView();
    }

    assertThat(measureWaitMs(VIEW_INTERVAL_MS)).isEqualTo(GRACE_MS);
  }

  @Test
  void failureOfOneLinkDoesNotLetAReplicaReplaceAMixer() {
    replicaCount = 7;
    peerAgesMs = List.of(Long.MAX_VALUE, Long.MAX_VALUE, 0L, 0L, 0L, 0L);
    awaitAbsentMixer();

    assertThat(measureWaitMs(VIEW_INTERVAL_MS)).isEqualTo(BUDGET_MS);
  }

  @Test
  void stoppedMixerIsReplacedAfterTheGraceAlthoughTwoReplicasClaimHeartbeats() {
    replicaCount = 7;
    peerAgesMs = List.of(0L, 0L, GRACE_MS, GRACE_MS, GRACE_MS, GRACE_MS);
    awaitAbsentMixer();

    assertThat(measureWaitMs(VIEW_INTERVAL_MS)).isEqualTo(GRACE_MS);
  }

  @Test
  void leaseIsOverdueOnlyWhileAQuorumLacksHeartbeatsAtTheSameTime() {
    replicaCount = 7;
    awaitAbsentMixer();
    driver.postReady(SLOW_MIXER);
    for (int replicaIndex = 1; replicaIndex < replicaCount; replicaIndex++) {
      for (long endTimeMs = timeMs + GRACE_MS; timeMs < endTimeMs; timeMs += VIEW_INTERVAL_MS) {
        extensions.recordView();
      }
      recordPeerReport(replicaIndex, timeMs, GRACE_MS);
      assertThat(tryExtendLease()).as("after the report of replica %s", replicaIndex).isTrue();
    }
    recordPeerReport(5, timeMs, GRACE_MS);
    recordPeerReport(4, timeMs, GRACE_MS);
    recordPeerReport(3, timeMs, 0);
    recordPeerReport(3, timeMs - 1, GRACE_MS);
    assertThat(tryExtendLease()).as("after a reordered report").isTrue();

    recordPeerReport(3, timeMs, GRACE_MS);

    assertThat(tryExtendLease()).isFalse();
  }

  @Test
  void returnedMixerSuspendsAReplicaLeaseForOneBudget() {
    grantReplicaLease();
    assertThat(trySuspendLease()).isFalse();
    extensions.recordHeartbeat(SLOW_MIXER);
    assertThat(trySuspendLease()).as("with heartbeats at this replica only").isFalse();
    recordPeerReport(1, timeMs, 0);
    recordPeerReport(2, timeMs, 0);

    for (; timeMs <= 2 * BUDGET_MS; timeMs += VIEW_INTERVAL_MS) {
      extensions.recordHeartbeat(SLOW_MIXER);
      assertThat(trySuspendLease()).as("at %s ms", timeMs).isEqualTo(timeMs < BUDGET_MS);
    }
  }

  @Test
  void replicaLosesAtMostOneTurnToASuspension() {
    grantReplicaLease();
    TrusteeId holder = driver.getLease().holder();
    timeMs += GRACE_MS;
    extensions.recordHeartbeat(SLOW_MIXER);
    assertThat(trySuspendLease()).isTrue();

    driver.expireLease();
    driver.postReady(holder);

    assertThat(driver.getLease().holder()).isEqualTo(holder);
    assertThat(trySuspendLease()).isFalse();
  }

  @Test
  void stallingLeadersRenewAHeartbeatOnlyOnce() {
    replicaCount = 7;
    peerAgesMs = Collections.nCopies(6, GRACE_MS);
    awaitAbsentMixer();

    assertThat(measureWaitMs(10_000)).isEqualTo(10_000 + GRACE_MS);
  }

  @Test
  void mixerProcessIsAwaitedFromItsStartWithoutAnyViewOfTheLog(@TempDir Path directory)
      throws Exception {
    long graceMs = 1000;
    runOtherMixers(CascadeSettings.BASE, graceMs);
    driver.advanceUptime(graceMs);
    Manifest manifest = election.getManifest();
    Router router = new Router();
    extensions = HeartbeatRoute.createExtensions(manifest);
    HeartbeatRoute.addRoute(router, manifest, extensions);
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      Address replica = allocateAddress();

      TrusteeNode.startNodeListener(
          vertx, manifest, election.getKey(TrusteeId.ofReplica(0)), replica, router);
      AddressBook addresses =
          new AddressBook(
              List.of(
                  new ReplicaAddresses(
                      URI.create("http://" + replica), replica, replica, replica, null)),
              List.of(
                  new MixerAddresses(allocateAddress(), null),
                  new MixerAddresses(allocateAddress(), null),
                  new MixerAddresses(allocateAddress(), null),
                  new MixerAddresses(allocateAddress(), null)));
      waitUntil(this::mayReplaceMixers);
      try (Mixer _ =
          Mixer.start(
              new MixerConfiguration(
                  manifest, addresses, election.getKey(SLOW_MIXER), directory))) {
        waitUntil(() -> !mayReplaceMixers());
      }
      waitUntil(this::mayReplaceMixers);
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void replicaReplacesAMixerOnlyWhileThePolledReplicasLackItsHeartbeats() throws Exception {
    replicaCount = 4;
    runOtherMixers(CascadeSettings.BASE, 1000);
    driver.advanceUptime(1000);
    Manifest manifest = election.getManifest();
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      List<MixerExtensions> instances = new ArrayList<>();
      List<ReplicaAddresses> replicas = new ArrayList<>();
      for (TrusteeId replica : Committee.ofReplicas(replicaCount).getMembers()) {
        Router router = new Router();
        instances.add(HeartbeatRoute.createExtensions(manifest));
        HeartbeatRoute.addRoute(router, manifest, instances.getLast());
        Address node = allocateAddress();
        TrusteeNode.startNodeListener(vertx, manifest, election.getKey(replica), node, router);
        replicas.add(new ReplicaAddresses(URI.create("http://" + node), node, node, node, null));
      }
      extensions = instances.getFirst();
      waitUntil(() -> extensions.computeHeartbeatAgesMs().getLast() >= 1000);
      assertThat(mayReplaceMixers()).as("before any report").isFalse();
      try (var _ =
          HeartbeatPoller.startPolling(
              vertx,
              manifest,
              new AddressBook(replicas, List.of(new MixerAddresses(allocateAddress(), null))),
              election.getKey(TrusteeId.ofReplica(0)),
              () -> true,
              extensions)) {
        waitUntil(this::mayReplaceMixers);
        waitUntil(
            () -> {
              instances.subList(1, 3).forEach(peer -> peer.recordHeartbeat(SLOW_MIXER));
              return !mayReplaceMixers();
            });
      }
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void suspendedLeaseNamesTheMixerUntilItsBudgetEnds() {
    grantReplicaLease();
    assertThat(listAwaitedTrustees()).containsExactly(TrusteeId.ofReplica(0));

    recordPeerReport(1, timeMs, 0);
    recordPeerReport(2, timeMs, 0);
    extensions.recordHeartbeat(SLOW_MIXER);
    assertThat(listAwaitedTrustees()).containsExactly(SLOW_MIXER);

    while (trySuspendLease()) {
      assertThat(listAwaitedTrustees()).containsExactly(SLOW_MIXER);
      timeMs += VIEW_INTERVAL_MS;
      extensions.recordHeartbeat(SLOW_MIXER);
    }
    assertThat(listAwaitedTrustees()).containsExactly(TrusteeId.ofReplica(0));
  }

  @Test
  void replicaThatWithholdsReadyIsNotAwaited() {
    awaitAbsentMixer();
    assertThat(listAwaitedTrustees()).containsExactly(SLOW_MIXER);

    assertThat(measureWaitMs(VIEW_INTERVAL_MS)).isEqualTo(GRACE_MS);
    assertThat(listAwaitedTrustees()).contains(TrusteeId.ofReplica(0));
  }

  private List<TrusteeId> listAwaitedTrustees() {
    return Waiting.describeWait(driver.getSnapshot(), extensions::canExtendWait).trustees();
  }

  /** Closes an election in which every mixer has committed, and all but the last have shuffled. */
  private void runOtherMixers(CascadeSettings settings, long graceMs) {
    closePolls(settings, graceMs);
    driver.completeSteps(MIXERS.subList(0, MIXERS.size() - 1));
  }

  private void closePolls(CascadeSettings settings, long graceMs) {
    election =
        new TestElection(
            replicaCount,
            MIXERS.size(),
            1,
            builder ->
                builder
                    .setMinimumBallotCount(1)
                    .setTimeouts(TestTimeouts.createWithGrace(graceMs))
                    .setRuleSettings(TestElection.RULE_SETTINGS.withCascade(settings)));
    extensions = new MixerExtensions(election.getManifest(), () -> timeMs);
    driver = new ElectionDriver(election);
    driver.openPolls();
    MIXERS.forEach(mixer -> driver.decideCommitment(mixer, true));
    driver.castBallot(0, 1);
    driver.closePolls();
  }

  /** Returns for how long after one heartbeat {@code isExtended} holds. */
  private long measureHeartbeatTimeoutMs(BooleanSupplier isExtended) {
    long startTimeMs = timeMs;
    extensions.recordHeartbeat(SLOW_MIXER);
    while (timeMs - startTimeMs < BUDGET_MS && isExtended.getAsBoolean()) {
      timeMs += VIEW_INTERVAL_MS;
    }
    return timeMs - startTimeMs;
  }

  private void awaitAbsentMixer() {
    runOtherMixers(CascadeSettings.BASE, GRACE_MS);
    driver.advanceUptime(GRACE_MS);
    extensions.recordHeartbeat(SLOW_MIXER);
    extensions.recordView();
  }

  /** Returns the time until the mixer may be replaced, with a view every {@code intervalMs}. */
  private long measureWaitMs(long intervalMs) {
    long startTimeMs = timeMs;
    while (!mayReplaceMixers()) {
      timeMs += intervalMs;
      extensions.recordView();
      for (int index = 0; index < peerAgesMs.size(); index++) {
        recordPeerReport(index + 1, timeMs, peerAgesMs.get(index));
      }
    }
    return timeMs - startTimeMs;
  }

  /** Grants a lease to this replica, after all 7 have lacked the absent mixer's heartbeats. */
  private void grantReplicaLease() {
    replicaCount = 7;
    peerAgesMs = Collections.nCopies(6, GRACE_MS);
    awaitAbsentMixer();
    assertThat(measureWaitMs(VIEW_INTERVAL_MS)).isEqualTo(GRACE_MS);
    TrusteeId replica = TrusteeId.ofReplica(0);
    driver.decideCommitment(replica, true);
    driver.postReady(replica);
  }

  private void recordPeerReport(int replicaIndex, long requestTimeMs, long ageMs) {
    extensions.recordPeerReport(
        TrusteeId.ofReplica(replicaIndex),
        requestTimeMs,
        Collections.nCopies(MIXERS.size(), ageMs));
  }

  private boolean trySuspendLease() {
    return extensions.trySuspendLease(driver.getSnapshot());
  }

  private boolean tryExtendLease() {
    return extensions.tryExtendLease(driver.getCascade(), driver.getLease());
  }

  private boolean mayReplaceMixers() {
    return extensions.mayReplaceMixers(driver.getSnapshot());
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds before the timeout")
          .isPositive();
      Thread.sleep(25);
    }
  }

  private static Address allocateAddress() throws IOException {
    return new Address(PortAllocator.HOST, PORTS.allocatePort());
  }
}
