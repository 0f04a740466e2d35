package org.mixvote.testkit.simulation;

import java.util.function.Supplier;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.environment.BoardStore;
import org.mixvote.board.message.Message;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.StateMachine;

/** The seams at which a test observes a simulation, or plants a bug around the unchanged core. */
public interface Instrumentation {
  Instrumentation NONE = new Instrumentation() {};

  default BoardStore decorateStore(BoardStore store) {
    return store;
  }

  default StateMachine decorateStateMachine(StateMachine stateMachine) {
    return stateMachine;
  }

  default BoardTimeouts getTimeouts() {
    return BoardTimeouts.DEFAULT;
  }

  default long adjustWallTime(int replicaIndex, long timeMillis) {
    return timeMillis;
  }

  default void deliverMessage(
      ReplicaCore core, int replicaIndex, int senderIndex, Message message) {
    core.onMessage(senderIndex, message);
  }

  /** Receives a description of each message, fault and refusal. */
  default void traceEvent(long timeMillis, Supplier<String> description) {}
}
