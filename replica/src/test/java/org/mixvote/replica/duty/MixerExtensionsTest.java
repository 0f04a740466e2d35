package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.TrusteeNode;

class MixerExtensionsTest {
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
  @ExpectedToFail("A replica does not learn that the others still receive the mixer's heartbeats")
  void failureOfOneLinkDoesNotLetAReplicaReplaceAMixer() {
    replicaCount = 7;
    awaitAbsentMixer();

    assertThat(measureWaitMs(VIEW_INTERVAL_MS)).isGreaterThan(GRACE_MS + 5000);
  }

  @Test
  void stallingLeadersRenewAHeartbeatOnlyOnce() {
    replicaCount = 7;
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
    extensions = HeartbeatRoute.addRoute(router, manifest);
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
                    .setTimeouts(Timeouts.DEFAULT.withGraceMs(graceMs))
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
    }
    return timeMs - startTimeMs;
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
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }
}
