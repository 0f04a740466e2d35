package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.board.state.StateMachine;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

class ElectionStateMachineTest {
  @Test
  void tickAtTheTransitionTimeEndsOpenPollsAndLeavesNoTransition() {
    ElectionDriver driver = new ElectionDriver(new TestElection(1, 1, 4));
    StateMachine stateMachine = new ElectionStateMachine(driver.getState(), _ -> {});
    assertThat(stateMachine.findTransitionTimeMillis()).isEmpty();
    driver.openPolls();
    long timeMillis = stateMachine.findTransitionTimeMillis().orElseThrow();

    driver.appendTick(timeMillis - 1);
    assertThat(stateMachine.findTransitionTimeMillis()).hasValue(timeMillis);
    driver.appendTick(timeMillis);

    assertThat(driver.getSnapshot().schedule().isOpen()).isFalse();
    assertThat(stateMachine.findTransitionTimeMillis()).isEmpty();
  }
}
