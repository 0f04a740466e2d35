package org.mixvote.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.testkit.simulation.environment.SimulatedElection;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/** Runs the unchanged consensus against two colluding leaders that manipulate ticks and rounds. */
class TickCoalitionTest {
  private static final SimulatedElection ELECTION = new SimulatedElection();
  private static final Manifest MANIFEST = ELECTION.getManifest();
  private static final List<Integer> COALITION = List.of(0, 1);
  private static final long SKEW_MILLIS = MANIFEST.getTimeouts().clockSkewMs();

  /** An offset that is still accepted after the delays of the disk and the network. */
  private static final long OFFSET_MILLIS = SKEW_MILLIS - 1000;

  private static final long ATTACK_HEIGHT = 20;

  /** Records the last block proposed at each height, which is the decided one. */
  abstract static class Coalition implements Instrumentation {
    final NavigableMap<Long, Block> blocksByHeight = new TreeMap<>();

    boolean dropsMessage(Message message) {
      return false;
    }

    /** The coalition has already raised the adaptive timeout to its maximum. */
    @Override
    public BoardTimeouts getTimeouts() {
      BoardTimeouts defaults = BoardTimeouts.DEFAULT;
      return new BoardTimeouts(
          defaults.censorshipTimeoutMillis() / 2,
          defaults.censorshipTimeoutMillis(),
          defaults.clockSkewMillis(),
          defaults.tickIntervalMillis());
    }

    @Override
    public void deliverMessage(
        ReplicaCore core, int replicaIndex, int senderIndex, Message message) {
      if (dropsMessage(message)) {
        return;
      }
      if (message instanceof Proposal proposal) {
        blocksByHeight.put(proposal.getHeight(), proposal.block());
      }
      core.onMessage(senderIndex, message);
    }

    /** Returns the gap before each tick that the coalition authored. */
    List<Long> runElection() {
      SimulationPlan plan =
          new SimulationPlan(
              1,
              EnumSet.noneOf(Fault.class),
              COALITION,
              0,
              40_000,
              0,
              SimulationPlan.fromSeed(1).limits());
      assertThat(Simulation.runPlan(ELECTION, plan, this).violation()).isEmpty();

      return blocksByHeight.values().stream()
          .skip(1)
          .filter(block -> COALITION.contains(block.getAuthorIndex()))
          .map(block -> block.getTimeMillis() - getPreviousTickMillis(block))
          .toList();
    }

    private long getPreviousTickMillis(Block block) {
      Block previous = blocksByHeight.get(block.getHeight() - 1);
      return previous == null ? 0 : previous.getTimeMillis();
    }
  }

  /**
   * A block with the earliest tick is prepared, and stays undecided for both of the coalition's
   * rounds. At the next height the first leader is silent, and the second proposes the latest tick.
   */
  @Test
  void twoReplicasCannotCauseAnOutage() {
    Coalition coalition =
        new Coalition() {
          @Override
          public long adjustWallTime(int replicaIndex, long timeMillis) {
            return switch (replicaIndex) {
              case 0 -> timeMillis - (blocksByHeight.size() > 1 ? OFFSET_MILLIS : 0);
              case 1 ->
                  timeMillis + (blocksByHeight.containsKey(ATTACK_HEIGHT) ? OFFSET_MILLIS : 0);
              default -> timeMillis;
            };
          }

          @Override
          boolean dropsMessage(Message message) {
            return switch (message) {
              case Vote vote ->
                  vote.getHeight() == ATTACK_HEIGHT
                      && vote.getPhase() == VotePhase.COMMIT
                      && vote.getRound() < COALITION.size();
              case Proposal proposal ->
                  proposal.getHeight() == ATTACK_HEIGHT + 1 && proposal.round() == 0;
              default -> false;
            };
          }
        };

    long longestGapMillis = Collections.max(coalition.runElection());

    assertThat(longestGapMillis)
        .isBetween(
            2 * OFFSET_MILLIS + MANIFEST.getTimeouts().censorshipTimeoutMs(),
            MANIFEST.getRules().outageThresholdMs());
  }

  @Test
  void leaderThatStretchesTicksLosesNoUptime() {
    Coalition coalition =
        new Coalition() {
          @Override
          public long adjustWallTime(int replicaIndex, long timeMillis) {
            return replicaIndex == 0
                ? timeMillis - timeMillis % (2 * OFFSET_MILLIS) + OFFSET_MILLIS
                : timeMillis;
          }
        };

    long longestGapMillis = Collections.max(coalition.runElection());

    assertThat(longestGapMillis)
        .isBetween(2 * OFFSET_MILLIS, MANIFEST.getTimeouts().maximumTickGapMs());
  }
}
