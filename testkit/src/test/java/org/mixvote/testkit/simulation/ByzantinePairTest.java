package org.mixvote.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Probe;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Entry;

/** Two replicas try to stop the board or to depose its leader, in simulated time. */
class ByzantinePairTest {
  private static final long CENSORSHIP_TIMEOUT_MILLIS =
      BoardTimeouts.DEFAULT.censorshipTimeoutMillis();

  private static final int SLOW_REPLICA_INDEX = 4;
  private static final long ATTACK_DELAY_MILLIS = 30_000;

  private int faultStartHeight;
  private boolean withholdsProposals;

  /** Replicas 0 and 1 claim slow disks, so that the slowest honest disk sets every timeout. */
  @ParameterizedTest
  @ValueSource(longs = {1300, 2500, 4500})
  void diskThatHasRecoveredDoesNotLengthenTheRoundsOfSilentLeaders(long fsyncMillis) {
    LatencySimulation board =
        new LatencySimulation()
            .runLoad(
                2 * ATTACK_DELAY_MILLIS,
                500,
                target -> {
                  faultStartHeight = target.getBlocks().size();
                  target.filterMessages(this::forgeMessage);
                  target.slowDisks(fsyncMillis, SLOW_REPLICA_INDEX);
                  target.scheduleChange(ATTACK_DELAY_MILLIS, () -> withholdsProposals = true);
                  // By now the slow replica has applied every block, and makes no more fsyncs.
                  target.scheduleChange(
                      ATTACK_DELAY_MILLIS + 4 * fsyncMillis,
                      () -> target.slowDisks(2, SLOW_REPLICA_INDEX));
                });

    assertThat(board.getBlocks().getLast().getAuthorIndex()).isGreaterThan(1);
    assertThat(computeLongestGapMillis(board.getBlocks()))
        .isLessThan(5 * fsyncMillis + 2 * CENSORSHIP_TIMEOUT_MILLIS);
  }

  /**
   * Replicas 5 and 6 send the followers entries that the state rejects, and then one that the next
   * block makes valid.
   */
  @Test
  void rejectedEntriesDoNotDeposeAFastLeader() {
    LatencySimulation board =
        new LatencySimulation()
            .runLoad(
                30_000,
                50,
                target ->
                    IntStream.range(0, 25)
                        .forEach(
                            index ->
                                target.scheduleChange(
                                    1117L * index, () -> sendRejectedEntries(target, index))));

    assertThat(board.countLeaderChanges()).isZero();
    assertThat(board.computeP99Millis(0)).isLessThan(500);
  }

  private static void sendRejectedEntries(LatencySimulation board, int burstIndex) {
    long height = board.getStatus(0).height();
    for (int sourceIndex : List.of(5, 6)) {
      for (int followerIndex = 1; followerIndex <= 4; followerIndex++) {
        int firstNumber = 1000 * (100 * burstIndex + 10 * sourceIndex + followerIndex);
        List<Entry> entries =
            IntStream.range(0, 128)
                .mapToObj(
                    index ->
                        LatencySimulation.createEntry(
                            firstNumber + index,
                            index < 125 ? Long.MAX_VALUE : height + index - 124))
                .toList();
        board.sendMessage(sourceIndex, followerIndex, new Forward(false, entries));
      }
    }
  }

  private Optional<Message> forgeMessage(int senderIndex, Message message) {
    return switch (message) {
      case Proposal _ when senderIndex <= 1 && withholdsProposals -> Optional.empty();
      case Probe probe when senderIndex <= 1 ->
          Optional.of(
              new Probe(
                  probe.startNonce(),
                  probe.participation(),
                  probe.sendMillis(),
                  probe.wallTimeMillis(),
                  probe.echo(),
                  /* fsyncMillis= */ 60_000,
                  /* heightMillis= */ 1,
                  Optional.empty()));
      default -> Optional.of(message);
    };
  }

  private long computeLongestGapMillis(List<Block> blocks) {
    return IntStream.range(faultStartHeight, blocks.size())
        .mapToLong(
            height -> blocks.get(height).getTimeMillis() - blocks.get(height - 1).getTimeMillis())
        .max()
        .orElseThrow();
  }
}
