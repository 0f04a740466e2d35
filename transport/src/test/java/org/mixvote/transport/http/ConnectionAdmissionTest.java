package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.transport.http.TestListener.CONNECTION_COUNT;
import static org.mixvote.transport.http.TestListener.COUNT_PER_KEY;
import static org.mixvote.transport.http.TestListener.HANDSHAKE_COUNT;
import static org.mixvote.transport.http.TestListener.createNodeOptions;
import static org.mixvote.transport.http.TestListener.readHead;
import static org.mixvote.transport.http.TestListener.requestHead;
import static org.mixvote.transport.http.TestListener.sendRequest;
import static org.mixvote.transport.http.TestListener.sendText;

import io.vertx.core.http.HttpServerOptions;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have one loopback address")
@Timeout(120)
class ConnectionAdmissionTest {
  private static final String NO_CONTENT = "HTTP/1.1 204";

  @AutoClose private final TestListener server = new TestListener();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneKeyOnManyAddressesDisplacesOnlyItsOwnConnections(boolean isBusy) throws Exception {
    server.startListener(createNodeOptions());
    Socket established = server.startTls(server.connectSocket("127.0.1.1"), 0);
    requestHead(established, "GET /");
    for (int index = 0; index < CONNECTION_COUNT - 1; index++) {
      holdConnection(server.startTls(server.connectSocket("127.1." + index + ".1"), 1), isBusy);
    }

    assertThat(requestHead(server.startTls(server.connectSocket("127.0.1.1"), 0), "GET /"))
        .startsWith(NO_CONTENT);
    assertThat(requestHead(established, "GET /")).startsWith(NO_CONTENT);
    assertRefusalCount("key_quota", CONNECTION_COUNT - 1 - COUNT_PER_KEY);
  }

  @Test
  void stalledHandshakesFromManyNetworksDisplaceNoKnownPeer() throws Exception {
    server.startListener(createNodeOptions());
    Socket established = server.startTls(server.connectSocket("127.0.1.1"), 0);
    requestHead(established, "GET /");
    Socket slowPeer = server.connectSocket("127.0.1.1");
    List<Socket> stalled = new ArrayList<>();
    for (int index = 0; index < 2 * CONNECTION_COUNT; index++) {
      stalled.add(server.connectSocket("127.1." + index + ".1"));
      sendText(stalled.getLast(), "\u0016".repeat(index < CONNECTION_COUNT ? 1 : 0));
    }

    for (Socket silent : stalled.subList(CONNECTION_COUNT, stalled.size() - HANDSHAKE_COUNT)) {
      assertThat(silent.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(requestHead(server.startTls(server.connectSocket("127.0.2.1"), 1), "GET /"))
        .startsWith(NO_CONTENT);
    assertThat(requestHead(server.startTls(slowPeer, 0), "GET /")).startsWith(NO_CONTENT);
    assertThat(requestHead(established, "GET /")).startsWith(NO_CONTENT);
    assertThat(countRefusals()).isEqualTo(stalled.size() + 2 - HANDSHAKE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullListenerEvictsTheHeaviestNetwork(boolean isBusy) throws Exception {
    server.startListener(new HttpServerOptions());
    Socket castingVoter = server.connectSocket("127.0.1.1");
    holdConnection(castingVoter, true);
    for (int index = 1; index < CONNECTION_COUNT; index++) {
      holdConnection(server.connectSocket("127.1.1." + index), isBusy);
    }

    assertThat(requestHead(server.connectSocket("127.0.2.1"), "GET /")).startsWith(NO_CONTENT);
    server.suspendedResponse.complete(Response.ofNoContent());
    assertThat(readHead(castingVoter)).startsWith(NO_CONTENT);
    assertRefusalCount(isBusy ? "connection_limit" : "idle_eviction", 1);
  }

  @Test
  void everySocketOfAFloodIsCountedAndReleased() throws Exception {
    server.startListener(createNodeOptions());
    int socketCount = 500;
    for (int index = 0; index < socketCount; index++) {
      server.connectSocket("127.1.1.1");
      assertThat(server.listener.getOpenConnectionCount()).isLessThan(4 * CONNECTION_COUNT);
    }
    server.closeSockets();
    while (countRefusals() < socketCount || server.listener.getOpenConnectionCount() > 0) {
      Thread.sleep(10);
    }

    assertThat(requestHead(server.startTls(server.connectSocket("127.0.1.1"), 0), "GET /"))
        .startsWith(NO_CONTENT);
    assertThat(countRefusals()).isEqualTo(socketCount);
  }

  private long countRefusals() {
    return server.listener.getRefusalCounts().values().stream().mapToLong(count -> count).sum();
  }

  private void assertRefusalCount(String reason, long expectedCount) {
    assertThat(server.listener.getRefusalCounts()).containsEntry(reason, expectedCount);
  }

  private void holdConnection(Socket socket, boolean isBusy) throws Exception {
    requestHead(socket, "GET /");
    if (isBusy) {
      sendRequest(socket, "GET /suspend");
      server.suspendedRequests.acquire();
    }
  }
}
