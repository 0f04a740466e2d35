package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks, in simulated time, which backlogs count as an overload. */
class HandshakeSchedulerTest {
  private static final int BACKLOG_COUNT = 10 * HandshakeScheduler.BACKLOG;
  private static final String HIGH_SCORE_NETWORK = "high score";

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<String> servedNetworks = new ArrayList<>();
  private final HandshakeScheduler scheduler;
  private int networkCount;

  HandshakeSchedulerTest() {
    loop.freezeTime();
    scheduler =
        new HandshakeScheduler(
            loop.eventLoop(),
            loop.eventLoop().ticker()::nanoTime,
            client -> client.getNetwork().contains(HIGH_SCORE_NETWORK) ? 0.9 : 0.5);
  }

  @Test
  void voterAtAWatchersAddressGetsATurnInABacklogOfWatchers() {
    createBacklog(Priority.WATCHER);

    addHandshake(HIGH_SCORE_NETWORK, Priority.WATCHER);

    assertThat(scheduler.getCutoffScore(Priority.WATCHER)).isEqualTo(1);
    loop.runPendingTasks();
    assertThat(servedNetworks).startsWith(HIGH_SCORE_NETWORK);
  }

  @ParameterizedTest
  @EnumSource(names = {"WATCHER", "VISITOR", "VOTER"})
  void newcomersKeepTheirBurstAllowanceBehindABacklog(Priority priority) {
    createBacklog(priority);

    addHandshakes(BACKLOG_COUNT, Priority.NEWCOMER);
    assertThat(scheduler.getCutoffScore(Priority.NEWCOMER)).isEqualTo(1);

    exceedBurstDuration();
    addHandshakes(1, Priority.NEWCOMER);
    assertThat(scheduler.getCutoffScore(Priority.NEWCOMER)).isEqualTo(0.5);
  }

  @Test
  void newcomersKeepTheirBurstAllowanceBehindAFloodFromOneNetwork() {
    addHandshake("flooder", Priority.NEWCOMER);
    addHandshake("flooder", Priority.NEWCOMER);
    loop.runPendingTasks();
    addHandshake("flooder", Priority.NEWCOMER);
    exceedBurstDuration();

    addHandshakes(BACKLOG_COUNT, Priority.NEWCOMER);

    assertThat(scheduler.getCutoffScore(Priority.NEWCOMER)).isEqualTo(1);
  }

  private void createBacklog(Priority priority) {
    addHandshakes(BACKLOG_COUNT, priority);
    exceedBurstDuration();
  }

  private void exceedBurstDuration() {
    loop.advanceTimeBy(HandshakeScheduler.BURST_DURATION.toNanos() + 1, TimeUnit.NANOSECONDS);
  }

  private void addHandshakes(int count, Priority priority) {
    for (int index = 0; index < count; index++) {
      addHandshake("network " + networkCount++, priority);
    }
  }

  private void addHandshake(String network, Priority priority) {
    scheduler.addHandshake(
        () -> servedNetworks.add(network),
        ClientId.ofName(network),
        priority,
        /* isResumption= */ false);
  }
}
