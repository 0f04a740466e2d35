package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairShareTest {
  private final FairShareTable<Integer> table = new FairShareTable<>();
  private final List<String> events = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "192.0.2.1, c00002, c0000201",
    "::ffff:192.0.2.1, c00002, c0000201",
    "64:ff9b::192.0.2.1, c00002, c0000201",
    "64:ff9b:1:7::192.0.2.1, c00002, c0000201",
    "2001:db8:1:2:3::4, 20010db80001, 20010db800010002"
  })
  void groupsAddressesByNetwork(String address, String network, String client) {
    assertThat(parseClient(address).groups()).containsExactly(network, client);
  }

  @Test
  void heaviestItemAgreesWithAPlainCount() {
    Random random = new Random(1);
    Map<Integer, Integer> networksByItem = new LinkedHashMap<>();
    for (int step = 0; step < 3000; step++) {
      int removedItem = random.nextInt(40);
      assertThat(table.removeItem(removedItem))
          .isEqualTo(networksByItem.remove(removedItem) != null);
      int item = random.nextInt(40);
      int network = random.nextInt(5);
      table.addItem(parseClient("192.0." + network + "." + random.nextInt(3)), item);
      networksByItem.put(item, network);

      int largestCount =
          IntStream.range(0, 5)
              .map(index -> Collections.frequency(networksByItem.values(), index))
              .max()
              .orElseThrow();
      int heaviestNetwork = networksByItem.get(table.findHeaviestItem().orElseThrow());
      assertThat(Collections.frequency(networksByItem.values(), heaviestNetwork))
          .isEqualTo(largestCount);
      assertThat(table.countItems()).isEqualTo(networksByItem.size());
    }
  }

  @Test
  void onlyHundredsOfNetworksFillTheReserve() {
    for (int item = 0; item < 4096; item++) {
      table.tryAddItem(parseClient("2001:db8:0:" + item + "::1"), item, 1024);
    }
    assertThat(table.countItems()).isEqualTo(1024);
    for (int item = 0; item < 2550; item++) {
      table.tryAddItem(parseClient("192.0." + item / 10 + ".1"), 4096 + item, 1024);
    }
    assertThat(table.tryAddItem(parseClient("198.51.100.1"), -1, 1024)).isTrue();
  }

  @Test
  void fullQueueAdmitsOneRequestOfANetworkThatHoldsNothing() {
    for (int item = 0; item < 4096; item++) {
      table.tryAddRequestItem(ClientId.ofName("network " + item / 16), item, 64);
    }

    assertThat(table.tryAddRequestItem(parseClient("198.51.100.1"), -1, 64)).isTrue();
    assertThat(table.tryAddRequestItem(parseClient("198.51.100.2"), -2, 64)).isFalse();
  }

  @Test
  void idleTimeoutIsShortOnlyWhileTheListenerIsMoreThanHalfFull() {
    ConnectionTable connections =
        new ConnectionTable(new ConnectionLimits(4, 4, 4, Duration.ofSeconds(40)));
    List<Long> timeoutSeconds = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      ConnectionTable.Connection connection = () -> events.add(name);
      connections.addConnection(connection, ClientId.ofName(name));
      connections.updateConnection(connection, ClientId.ofName(name), ConnectionTable.State.IDLE);
      timeoutSeconds.add(connections.computeIdleTimeout().toSeconds());
    }
    assertThat(timeoutSeconds).containsExactly(40L, 40L, 10L);
  }

  @Test
  void clientThatFillsAnExecutorDelaysAnotherByOneTask() throws InterruptedException {
    Semaphore started = new Semaphore(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (FairExecutor pool = new FairExecutor("test", 1, 2)) {
      Executor flooder = pool.getExecutor(ClientId.ofName("flooder"));
      CompletableFuture<?> lastTask;
      try {
        flooder.execute(
            () -> {
              started.release();
              release.join();
            });
        started.acquire();
        flooder.execute(() -> events.add("flooder"));
        lastTask = CompletableFuture.runAsync(() -> events.add("flooder"), flooder);
        assertThatThrownBy(() -> flooder.execute(() -> {}))
            .isInstanceOf(RejectedExecutionException.class);
        pool.getExecutor(ClientId.ofName("voter")).execute(() -> events.add("voter"));
      } finally {
        release.complete(null);
      }
      lastTask.join();
    }
    assertThat(events).containsExactly("flooder", "voter", "flooder");
  }

  private static ClientId parseClient(String address) {
    return ClientId.ofAddress(InetAddress.ofLiteral(address));
  }
}
