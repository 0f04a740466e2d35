package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

/**
 * The default rules for 40 mixers and 7 replicas, of which 13 and 2 collude. Honest mixers need
 * minutes to become ready and to shuffle; one instance decides for all honest replicas.
 */
class SlowMixerCoalitionTest {
  private static final long TICK_MS = 10_000;
  private static final long MAXIMUM_HONEST_DELAY_MS = 500_000;

  /** The extension budget, both turns and the grace before each, and a tick for each of those. */
  private static final long MAXIMUM_COLLUDER_DELAY_MS = 1_024_000 + 32_000 + 60_000 + 5 * TICK_MS;

  private static final List<TrusteeId> MIXERS = Committee.ofMixers(40).getMembers();
  private static final List<TrusteeId> REPLICAS = Committee.ofReplicas(7).getMembers();
  private static final List<TrusteeId> COLLUDING_REPLICAS = REPLICAS.subList(0, 2);
  private static final TestElection ELECTION =
      new TestElection(
          REPLICAS.size(),
          MIXERS.size(),
          1,
          builder ->
              builder
                  .setMinimumBallotCount(1)
                  .setRuleSettings(
                      TestElection.RULE_SETTINGS.withCascade(
                          CascadeSettings.createDefault(4_000_000))));
  private static final List<byte[]> CLOSED_LOG = createClosedLog();

  private final ElectionDriver driver = new ElectionDriver(ELECTION, CLOSED_LOG);
  private final Map<TrusteeId, Long> readyTimesMs = new HashMap<>();
  private final Map<TrusteeId, Long> stepDurationsMs = new HashMap<>();
  private long timeMs;
  private final MixerExtensions extensions =
      new MixerExtensions(ELECTION.getManifest(), () -> timeMs);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyHonestMixerShufflesAndEachColluderDelaysTheSealByOneBudget(long seed) {
    Random random = new Random(seed);
    List<TrusteeId> mixers = new ArrayList<>(MIXERS);
    Collections.shuffle(mixers, random);
    List<TrusteeId> honestMixers = mixers.subList(13, mixers.size());
    for (TrusteeId mixer : mixers) {
      readyTimesMs.put(mixer, random.nextBoolean() ? 0 : random.nextLong(MAXIMUM_HONEST_DELAY_MS));
      stepDurationsMs.put(
          mixer,
          honestMixers.contains(mixer) ? random.nextLong(MAXIMUM_HONEST_DELAY_MS) : Long.MAX_VALUE);
    }
    // This one is still starting long after all others have finished.
    TrusteeId restartedMixer = honestMixers.getLast();
    readyTimesMs.put(restartedMixer, Long.MAX_VALUE);
    long timeLimitMs =
        13 * MAXIMUM_COLLUDER_DELAY_MS
            + 2 * MAXIMUM_HONEST_DELAY_MS
            + honestMixers.stream()
                .mapToLong(mixer -> stepDurationsMs.get(mixer) + 2 * TICK_MS)
                .sum();

    while (driver.getCascade().getSealedListHash().isEmpty()) {
      assertThat(timeMs).isLessThan(timeLimitMs);
      if (driver.getCascade().awaitsOnlyReplicas()) {
        readyTimesMs.merge(restartedMixer, timeMs + MAXIMUM_HONEST_DELAY_MS, Math::min);
      }
      runTick();
    }

    assertThat(honestMixers)
        .allMatch(mixer -> driver.getCascade().getStatus(mixer) == CascadeStatus.ACCEPTED);
  }

  private void runTick() {
    timeMs += TICK_MS;
    driver.advanceUptime(TICK_MS);
    MIXERS.forEach(extensions::recordHeartbeat);
    MIXERS.stream()
        .filter(mixer -> timeMs >= readyTimesMs.get(mixer))
        .forEach(this::postReadyIfAdmitted);
    driver.getCascade().getLease().ifPresent(this::endLeaseIfDue);
    (extensions.mayReplaceMixers(driver.getSnapshot()) ? REPLICAS : COLLUDING_REPLICAS)
        .forEach(this::postReadyIfAdmitted);
  }

  private void postReadyIfAdmitted(TrusteeId trustee) {
    if (driver.getSnapshot().findReadyAttempt(trustee).isPresent()) {
      driver.postReady(trustee);
    }
  }

  private void endLeaseIfDue(Lease lease) {
    long elapsedMs = driver.getSnapshot().clock().timeMs() - lease.startTimeMs();
    if (elapsedMs >= lease.durationMs() && !extensions.tryExtendLease(driver.getCascade(), lease)) {
      driver.expireLease();
    } else if (elapsedMs >= stepDurationsMs.getOrDefault(lease.holder(), 0L)) {
      driver.decideReview(driver.postShuffle(), true);
    }
  }

  private static List<byte[]> createClosedLog() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    ELECTION.getManifest().getTrustees().forEach(trustee -> driver.decideCommitment(trustee, true));
    driver.castBallot(0, 1);
    driver.closePolls();
    return driver.getLog();
  }
}
