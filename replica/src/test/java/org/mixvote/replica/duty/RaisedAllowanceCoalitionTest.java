package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

/**
 * The mixers and seeds of {@link SlowMixerCoalitionTest} under manifest version 4, where such slow
 * mixers need a raised allowance.
 */
class RaisedAllowanceCoalitionTest {
  private static final long TICK_MS = 10_000;
  private static final long MAXIMUM_HONEST_DELAY_MS = 500_000;
  private static final long ALLOWANCE_MS = MAXIMUM_HONEST_DELAY_MS + TICK_MS;
  private static final int COLLUDER_COUNT = 13;

  /** The allowance, and a tick for each {@code Ready} and expiry. */
  private static final long MAXIMUM_COLLUDER_DELAY_MS = ALLOWANCE_MS + 4 * TICK_MS;

  private static final RuleSettings DEFAULTS =
      RuleSettings.createDefault(TestElection.OPENING_TIME);
  private static final TestElection RAISED = createElection(DEFAULTS.withAllowanceMs(ALLOWANCE_MS));
  private static final List<TrusteeId> MIXERS = Committee.ofMixers(40).getMembers();

  private final Map<TrusteeId, Long> readyTimesMs = new HashMap<>();
  private final Map<TrusteeId, Long> honestStepsMs = new HashMap<>();
  private final Map<Lease, Long> grantTimesMs = new HashMap<>();
  private long timeMs;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyHonestMixerShufflesAndEachColluderDelaysTheSealByOneAllowance(long seed) {
    assertThat(listOmittedHonestMixers(RAISED, seed)).isEmpty();
    assertThat(timeMs)
        .isLessThan(
            COLLUDER_COUNT * MAXIMUM_COLLUDER_DELAY_MS
                + 2 * MAXIMUM_HONEST_DELAY_MS
                + honestStepsMs.values().stream().mapToLong(stepMs -> stepMs + 2 * TICK_MS).sum());
  }

  @Test
  void defaultAllowanceOmitsSomeOfTheseMixers() {
    assertThat(listOmittedHonestMixers(createElection(DEFAULTS), 1)).isNotEmpty();
  }

  private List<TrusteeId> listOmittedHonestMixers(TestElection election, long seed) {
    TrusteeId restartedMixer = drawMixers(new Random(seed));
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();
    LeasePolicy policy =
        new LeasePolicy(
            election.getManifest(),
            new MixerExtensions(election.getManifest(), () -> timeMs),
            () -> timeMs);
    while (driver.getCascade().getSealedListHash().isEmpty()) {
      assertThat(timeMs).as("the time without a seal").isLessThan(200 * MAXIMUM_HONEST_DELAY_MS);
      if (driver.getCascade().awaitsOnlyReplicas()) {
        readyTimesMs.merge(restartedMixer, timeMs + MAXIMUM_HONEST_DELAY_MS, Math::min);
      }
      timeMs += TICK_MS;
      driver.advanceUptime(TICK_MS);
      MIXERS.forEach(policy.getHeartbeats()::recordHeartbeat);
      postReadyEntries(driver, policy);
      driver.getCascade().getLease().ifPresent(lease -> runLease(driver, policy, lease));
      policy.recordView(driver.getSnapshot());
    }
    return honestStepsMs.keySet().stream()
        .filter(mixer -> driver.getCascade().getStatus(mixer) != CascadeStatus.ACCEPTED)
        .toList();
  }

  /** Returns the honest mixer that is still starting long after all others have finished. */
  private TrusteeId drawMixers(Random random) {
    List<TrusteeId> order = new ArrayList<>(MIXERS);
    Collections.shuffle(order, random);
    for (int index = 0; index < order.size(); index++) {
      readyTimesMs.put(
          order.get(index), random.nextBoolean() ? 0 : random.nextLong(MAXIMUM_HONEST_DELAY_MS));
      if (index >= COLLUDER_COUNT) {
        honestStepsMs.put(order.get(index), random.nextLong(MAXIMUM_HONEST_DELAY_MS));
      }
    }
    readyTimesMs.put(order.getLast(), Long.MAX_VALUE);
    return order.getLast();
  }

  /** Replicas 0 and 1 collude, so they do not wait for the policy. */
  private void postReadyEntries(ElectionDriver driver, LeasePolicy policy) {
    for (TrusteeId trustee : driver.getSnapshot().manifest().getTrustees()) {
      boolean isDue =
          trustee.isMixer()
              ? timeMs >= readyTimesMs.getOrDefault(trustee, 0L)
              : trustee.index() < 2 || policy.mayReplaceMixers(driver.getSnapshot());
      if (isDue && driver.getSnapshot().findReadyAttempt(trustee).isPresent()) {
        driver.postReady(trustee);
      }
    }
  }

  private void runLease(ElectionDriver driver, LeasePolicy policy, Lease lease) {
    policy.recordView(driver.getSnapshot());
    long elapsedMs = timeMs - grantTimesMs.computeIfAbsent(lease, _ -> timeMs);
    TrusteeId holder = lease.holder();
    if (policy.isOverdue(driver.getSnapshot(), /* hasShuffle= */ false)) {
      driver.expireLease();
    } else if (!holder.isMixer()
        || elapsedMs >= honestStepsMs.getOrDefault(holder, Long.MAX_VALUE)) {
      driver.decideReview(driver.postShuffle(), true);
    }
    driver.getCascade().getLease().ifPresent(next -> grantTimesMs.putIfAbsent(next, timeMs));
  }

  private static TestElection createElection(RuleSettings settings) {
    return new TestElection(
        7, 40, 1, builder -> builder.setMinimumBallotCount(1).setRuleSettings(settings));
  }
}
