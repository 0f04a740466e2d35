package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the order in which waiting connections get their handshakes. */
class HandshakeQueueTest {
  private final HandshakeQueue<String> queue =
      new HandshakeQueue<>(client -> client.getNetwork().startsWith("late") ? 0.9 : 0.1);

  @Test
  void servesVotersThenVisitorsThenNewcomersThenWatchersEachNewestFirst() {
    for (String suffix : List.of(" 1", " 2")) {
      Stream.of(Priority.values()).forEach(priority -> addItem(priority + suffix, priority));
    }

    assertThat(pollItems(8))
        .containsExactly(
            "VOTER 2",
            "VOTER 1",
            "VISITOR 2",
            "VISITOR 1",
            "NEWCOMER 2",
            "NEWCOMER 1",
            "WATCHER 2",
            "WATCHER 1");
    assertThat(queue.pollEntry(true)).isEmpty();
  }

  @Test
  void scoreOrdersOnlyNewcomers() {
    addItem("early newcomer", Priority.NEWCOMER);
    addItem("late newcomer", Priority.NEWCOMER);
    addItem("early voter", Priority.VOTER);
    addItem("late voter", Priority.VOTER);

    assertThat(pollItems(4))
        .containsExactly("late voter", "early voter", "early newcomer", "late newcomer");
  }

  @Test
  void clientThatHasLeftIsNotServed() {
    addItem("stays", Priority.NEWCOMER);
    addItem("leaves", Priority.VOTER);

    queue.removeItem("leaves");

    assertThat(pollItems(1)).containsExactly("stays");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void floodWithTheHighestPriorityGetsAQuarterOfTheTurns() {
    for (int index = 0; index < 400; index++) {
      addItem("newcomer " + index, Priority.NEWCOMER);
    }
    for (int index = 0; index < 4000; index++) {
      queue.addItem(
          "flooder " + index, ClientId.ofName("network " + index % 4), Priority.VOTER, true);
    }

    // Each of the four networks also has two turns before it counts as frequent.
    assertThat(pollItems(400))
        .filteredOn(item -> item.startsWith("flooder"))
        .hasSizeBetween(100, 108);
  }

  @Test
  void clientsWithAPriorityDoNotExcludeNewcomers() {
    addItem("newcomer", Priority.NEWCOMER);
    for (int index = 0; index < 100; index++) {
      addItem("voter " + index, Priority.VOTER);
    }

    assertThat(pollItems(15)).contains("newcomer");
  }

  @Test
  void returningBrowserGoesFirstAtASharedAddress() {
    ClientId carrier = ClientId.ofName("carrier");
    Stream.of("a", "b").forEach(item -> queue.addItem(item, carrier, Priority.VOTER, false));
    pollItems(2);

    queue.addItem("returning", carrier, Priority.VOTER, /* isResumption= */ true);
    queue.addItem("new", carrier, Priority.VOTER, /* isResumption= */ false);

    assertThat(pollItems(2)).containsExactly("returning", "new");
  }

  @Test
  void newcomersOfAFrequentNetworkYieldToVotersWhoHaveBegun() {
    for (int index = 0; index < 100; index++) {
      queue.addItem("newcomer " + index, ClientId.ofName("carrier"), Priority.NEWCOMER, false);
    }
    pollItems(2);
    for (int index = 0; index < 12; index++) {
      addItem("visitor " + index, Priority.VISITOR);
    }

    assertThat(pollItems(12)).allMatch(item -> item.startsWith("visitor"));
  }

  @Test
  void watchersGetATwentiethOfTheTimeAndDelayNoVoter() {
    EmbeddedChannel loop = new EmbeddedChannel();
    loop.freezeTime();
    HandshakeScheduler scheduler =
        new HandshakeScheduler(loop.eventLoop(), loop.eventLoop().ticker()::nanoTime, _ -> 0);
    List<Priority> served = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      scheduleHandshake(loop, scheduler, Priority.WATCHER, served);
    }

    long endNanos = loop.eventLoop().ticker().nanoTime() + Duration.ofSeconds(2).toNanos();
    while (loop.eventLoop().ticker().nanoTime() < endNanos) {
      loop.runPendingTasks();
      loop.advanceTimeBy(100, TimeUnit.MICROSECONDS);
    }
    assertThat(served).hasSizeBetween(95, 101);

    served.clear();
    scheduleHandshake(loop, scheduler, Priority.NEWCOMER, served);
    loop.runPendingTasks();
    assertThat(served).startsWith(Priority.NEWCOMER);
  }

  /** The handshake takes 1 ms. */
  private static void scheduleHandshake(
      EmbeddedChannel loop,
      HandshakeScheduler scheduler,
      Priority priority,
      List<Priority> served) {
    Runnable handshake =
        () -> {
          served.add(priority);
          loop.advanceTimeBy(1, TimeUnit.MILLISECONDS);
        };
    scheduler.addHandshake(handshake, ClientId.ofName(priority.name()), priority, false);
  }

  private void addItem(String network, Priority priority) {
    queue.addItem(network, ClientId.ofName(network), priority, /* isResumption= */ false);
  }

  private List<String> pollItems(int count) {
    return Stream.generate(() -> queue.pollEntry(true).orElseThrow().item()).limit(count).toList();
  }
}
