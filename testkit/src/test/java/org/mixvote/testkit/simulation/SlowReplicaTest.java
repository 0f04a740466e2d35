package org.mixvote.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

/** Bounds the wait from a submission to its receipt, in simulated time. */
class SlowReplicaTest {
  private static final long DURATION_MILLIS = 25_000;
  private static final long INTERVAL_MILLIS = 20;
  private static final long SETTLING_MILLIS = 5000;
  private static final int[] ALL_REPLICAS =
      IntStream.range(0, SimulationPlan.REPLICA_COUNT).toArray();

  static Stream<Arguments> listFaults() {
    return Stream.of(
        defineFault("healthy", 0, _ -> {}),
        defineFault("leader's fsync takes 45 ms", 1, board -> board.slowDisks(45, 0)),
        defineFault("leader's fsync takes 150 ms", 1, board -> board.slowDisks(150, 0)),
        defineFault("leader's fsync takes 450 ms", 1, board -> board.slowDisks(450, 0)),
        defineFault(
            "leader's delay grows to 900 ms",
            1,
            board -> {
              for (long step : List.of(0, 1, 2)) {
                board.scheduleChange(8000 * step, () -> board.delayLinks(300 * (step + 1), 0));
              }
            }),
        defineFault(
            "leader and its already slow successor add 300 ms",
            1,
            board -> {
              board.delayLinks(300, 1);
              board.scheduleChange(3000, () -> board.delayLinks(300, 0));
            }),
        defineFault("leader has 25 Mbit/s", 1, board -> board.capLinks(25, 0)),
        defineFault("leader has 10 Mbit/s", 1, board -> board.capLinks(10, 0)),
        defineFault(
            "two followers cannot reach the leader", 0, board -> board.blockLinksToLeader(3, 4)),
        defineFault("two followers add 300 ms", 0, board -> board.delayLinks(300, 3, 4)),
        defineFault("two followers have 10 Mbit/s", 0, board -> board.capLinks(10, 3, 4)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void receiptsStayPromptWithTwoImpairedReplicas(
      Consumer<LatencySimulation> fault, int maximumChangeCount) {
    LatencySimulation board =
        new LatencySimulation().runLoad(DURATION_MILLIS, INTERVAL_MILLIS, fault);

    assertReceiptsArePrompt(board);
    assertThat(board.countLeaderChanges()).isLessThanOrEqualTo(maximumChangeCount);
  }

  @Test
  void leaderAndSuccessorThatBecomeSlowTogetherAreBothReplaced() {
    LatencySimulation board =
        new LatencySimulation()
            .runLoad(10_000, INTERVAL_MILLIS, target -> target.delayLinks(300, 0, 1));

    assertThat(board.computeP99Millis(SETTLING_MILLIS)).isLessThan(500);
    assertThat(board.countLeaderChanges()).isEqualTo(2);
  }

  /** Until a follower notices its own fault, only the client's hedge can bound the wait. */
  @Test
  void followerWithASlowDiskOrNoUplinkSaysSo() {
    LatencySimulation board =
        new LatencySimulation()
            .runLoad(
                10_000,
                INTERVAL_MILLIS,
                target -> {
                  target.slowDisks(450, 3);
                  target.dropSentMessages(4);
                  target.scheduleChange(10_000, target::restoreLinks);
                });

    assertThat(board.computeP99Millis(SETTLING_MILLIS)).isLessThan(500);
    assertThat(board.countLeaderChanges()).isZero();
    assertThat(board.getStatus(0).peers())
        .filteredOn(BoardStatus.PeerStatus::isSlow)
        .map(BoardStatus.PeerStatus::replicaIndex)
        .containsExactly(3);
  }

  /** Finds the longest delay of every nth proposal with which the leader stays. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void slowestLeaderThatIsNotReplacedKeepsReceiptsPrompt(int heightInterval) {
    long toleratedMillis = 0;
    for (long stepMillis = 512; stepMillis >= 16; stepMillis /= 2) {
      long delayMillis = toleratedMillis + stepMillis;
      ToLongFunction<Message> delays =
          message ->
              message instanceof Proposal proposal && proposal.getHeight() % heightInterval == 0
                  ? delayMillis
                  : 0;
      LatencySimulation board =
          new LatencySimulation()
              .runLoad(DURATION_MILLIS, INTERVAL_MILLIS, target -> target.delayLeader(delays));

      assertReceiptsArePrompt(board);
      if (board.countLeaderChanges() == 0) {
        toleratedMillis = delayMillis;
      }
    }
    assertThat(toleratedMillis).isStrictlyBetween(0L, 500L);
  }

  @Test
  void boardWithSlowDisksAndLinksEverywhereSettlesOnOneLeader() {
    LatencySimulation board =
        new LatencySimulation()
            .runLoad(
                100_000,
                200,
                target -> {
                  target.slowDisks(300, ALL_REPLICAS);
                  target.delayLinks(1700, ALL_REPLICAS);
                });

    assertThat(board.countLeaderChanges()).isLessThanOrEqualTo(3);
    assertThat(board.computeP99Millis(0)).isLessThan(30_000);
    assertThat(IntStream.of(ALL_REPLICAS)).noneMatch(index -> board.getStatus(index).isSlow());
  }

  @ParameterizedTest
  @CsvSource({"300, 2000", "800, 6000", "3000, 20000"})
  void boardThatIsSlowerThanItsProbesShowSettlesOnOneLeader(
      long delayMillis, long maximumWaitMillis) {
    LatencySimulation board =
        new LatencySimulation().runLoad(100_000, 100, target -> target.delayRounds(delayMillis));

    assertThat(board.countLeaderChanges()).isLessThanOrEqualTo(SimulationPlan.REPLICA_COUNT);
    assertThat(board.computeP99Millis(0)).isLessThan(maximumWaitMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {6000, 10_000})
  void timeoutsGrowPastARoundThatExceedsTheCensorshipTimeout(long delayMillis) {
    LatencySimulation board =
        new LatencySimulation().runLoad(10_000, 1000, target -> target.delayRounds(delayMillis));

    assertThat(board.computeP99Millis(0)).isLessThan(4 * delayMillis);
  }

  private static void assertReceiptsArePrompt(LatencySimulation board) {
    assertThat(board.computeP99Millis(0)).as("p99 in ms").isLessThan(1000);
    assertThat(board.computeP99Millis(SETTLING_MILLIS)).as("settled p99 in ms").isLessThan(500);
  }

  private static Arguments defineFault(
      String name, int maximumChangeCount, Consumer<LatencySimulation> fault) {
    return Arguments.of(Named.of(name, fault), maximumChangeCount);
  }
}
