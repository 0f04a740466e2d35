package org.mixvote.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.StallBound;
import org.mixvote.election.participant.Role;
import org.mixvote.testkit.simulation.coalition.CoalitionSimulation;
import org.mixvote.testkit.simulation.coalition.CoalitionSimulation.Result;
import org.mixvote.testkit.simulation.coalition.Conditions;
import org.mixvote.testkit.simulation.coalition.Strategy;
import org.mixvote.testkit.simulation.coalition.Strategy.Colluder;
import org.mixvote.testkit.simulation.coalition.Strategy.Heartbeats;
import org.mixvote.testkit.simulation.coalition.Strategy.Timing;

class CoalitionSimulationTest {
  private static final Manifest MANIFEST = CoalitionSimulation.MANIFEST;
  private static final StallBound BOUND =
      StallBound.find(
              MANIFEST.getRuleSettings().orElseThrow(),
              MANIFEST.getTimeouts(),
              MANIFEST.getCommittee(Role.MIXER),
              MANIFEST.getCommittee(Role.REPLICA))
          .orElseThrow();
  private static final long ALLOWANCE_MS = BOUND.allowance().toMillis();
  private static final long BLOCK_GAP_MS = MANIFEST.getTimeouts().computeBlockGapMs(2);
  private static final long VERDICT_MS = 10_000;

  /** 40 steps of 4.5 s, each logged after 0.5 s, and the last verdict. */
  private static final long HEALTHY_SEAL_MS = 40 * 5000 + VERDICT_MS;

  /** The worst that {@code run-coalition-search} finds. */
  private static final Strategy WORST =
      Strategy.createUniform(
          new Colluder(Timing.AT_ONCE, Timing.BEFORE_SEAL, Heartbeats.ALL, 2, false),
          new Colluder(Timing.AT_ONCE, Timing.AT_ONCE, Heartbeats.NONE, 2, false),
          /* blockPauseAgeMs= */ 0);

  @Test
  void worstCoalitionComesWithinAFifthOfThePreviewsBounds() {
    assertThat(measureDelayMs(500))
        .isBetween(BOUND.delay().toMillis() * 4 / 5, BOUND.delay().toMillis());
    long boundMs = BOUND.delayWithFaultyLeaders().toMillis();
    assertThat(measureDelayMs(BLOCK_GAP_MS)).isBetween(boundMs * 4 / 5, boundMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noCoalitionOmitsAMixerThatNeedsItsWholeAllowance(long seed) {
    Conditions conditions =
        new Conditions(seed % 2 == 0 ? 500 : BLOCK_GAP_MS, VERDICT_MS, 3, ALLOWANCE_MS - 500);

    Result result =
        CoalitionSimulation.runCascade(
            conditions, Strategy.drawStrategy(new SplittableRandom(seed)), seed);

    assertThat(result.omittedMixers()).isEmpty();
  }

  @Test
  void mixerThatNeedsMoreIsOmitted() {
    Conditions conditions = new Conditions(500, VERDICT_MS, 1, ALLOWANCE_MS + 2000);

    assertThat(CoalitionSimulation.runCascade(conditions, WORST, 0).omittedMixers()).hasSize(1);
  }

  private static long measureDelayMs(long boardDelayMs) {
    Result result =
        CoalitionSimulation.runCascade(new Conditions(boardDelayMs, VERDICT_MS, 0, 0), WORST, 0);
    assertThat(result.omittedMixers()).isEmpty();
    return result.sealTimeMs() - HEALTHY_SEAL_MS;
  }
}
