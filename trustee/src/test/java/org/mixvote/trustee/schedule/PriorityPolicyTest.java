package org.mixvote.trustee.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.math.parallel.Priority.BACKGROUND;
import static org.mixvote.math.parallel.Priority.FOREGROUND;
import static org.mixvote.math.parallel.Priority.IDLE;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.parallel.Priority;

/** Priorities are listed in the order of {@link WorkClass}. */
class PriorityPolicyTest {
  private static final TestElection ELECTION =
      new TestElection(
          4, 3, 12, builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @BeforeEach
  void castBallots() {
    driver.openPolls();
    IntStream.range(0, 10).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
  }

  @Test
  void ballotsPrecedeAllDutiesUntilTheClose() {
    assertThat(listPriorities(ofReplica(0))).containsOnly(BACKGROUND);
    assertThat(listPriorities(ofMixer(0))).containsOnly(BACKGROUND);
  }

  @Test
  void mixerPausesItsVerificationOnlyUntilItsShuffleIsLogged() {
    driver.closePolls();
    assertThat(listPriorities(ofMixer(1))).containsExactly(FOREGROUND, BACKGROUND, IDLE, IDLE);
    driver.completeSteps(List.of(ofMixer(0)));
    driver.postReady(ofMixer(1));
    assertThat(listPriorities(ofMixer(1))).containsExactly(FOREGROUND, BACKGROUND, IDLE, IDLE);

    driver.postShuffle();

    assertThat(listPriorities(ofMixer(1)))
        .containsExactly(FOREGROUND, FOREGROUND, FOREGROUND, BACKGROUND);
  }

  @Test
  void firstHolderDecodesItsInputInTheForeground() {
    driver.closePolls();
    driver.postReady(ofMixer(2));
    driver.postReady(ofMixer(0));

    assertThat(listPriorities(ofMixer(2)))
        .containsExactly(FOREGROUND, BACKGROUND, IDLE, FOREGROUND);
    assertThat(listPriorities(ofMixer(0))).containsExactly(FOREGROUND, BACKGROUND, IDLE, IDLE);
  }

  @Test
  void replicaYieldsToItsOwnStepButNeverPauses() {
    driver.closePolls();
    assertThat(listPriorities(ofReplica(0)))
        .containsExactly(FOREGROUND, FOREGROUND, FOREGROUND, BACKGROUND);

    driver.postReady(ofReplica(0));

    assertThat(listPriorities(ofReplica(0)))
        .containsExactly(FOREGROUND, BACKGROUND, BACKGROUND, BACKGROUND);
  }

  @Test
  void sealEndsEveryExpectedStep() {
    driver.closePolls();
    driver.postReady(ofReplica(0));
    driver.completeSteps(List.of(ofMixer(0), ofMixer(1), ofMixer(2)));

    assertThat(driver.getSnapshot().getSealedListHash()).isPresent();
    assertThat(listPriorities(ofReplica(0)))
        .containsExactly(FOREGROUND, FOREGROUND, FOREGROUND, BACKGROUND);
  }

  private List<Priority> listPriorities(TrusteeId self) {
    return Arrays.stream(WorkClass.values())
        .map(workClass -> new PriorityPolicy(self).getPriority(workClass, driver.getSnapshot()))
        .toList();
  }
}
