package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.transport.http.TestListener.CONNECTION_COUNT;
import static org.mixvote.transport.http.TestListener.requestHead;

import io.vertx.core.http.HttpServerOptions;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.mixvote.transport.admission.Activity;

@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have one loopback address")
@Timeout(120)
class WatcherQuotaTest {
  @AutoClose private final TestListener server = new TestListener();

  @BeforeEach
  void startListener() {
    server
        .router
        .classifyRequests("/status?mirror", Activity.OTHER)
        .classifyRequests("/status", Activity.WATCHING)
        .addGet(
            "/status",
            new RequestLimit("status", 100),
            _ -> CompletableFuture.completedFuture(Response.ofNoContent()));
    server.startListener(new HttpServerOptions());
  }

  @Test
  void crowdedListenerAsksOnlyWatchersToPollLessOften() throws Exception {
    Socket client = server.connectSocket("127.0.1.1");
    assertThat(requestHead(client, "GET /status")).doesNotContain("retry-after");

    requestHead(server.connectSocket("127.0.2.1"), "GET /");

    assertThat(requestHead(client, "GET /status")).contains("204", "retry-after: 20");
    assertThat(requestHead(client, "GET /status?mirror")).doesNotContain("retry-after");
  }

  @Test
  void watchersDoNotDisplaceAVoterOrAMirror() throws Exception {
    Socket voter = server.connectSocket("127.0.1.1");
    requestHead(voter, "GET /status");
    Socket mirror = server.connectSocket("127.0.2.1");

    for (int index = 0; index < 4 * CONNECTION_COUNT; index++) {
      requestHead(mirror, "GET /status?mirror");
      Socket watcher = server.connectSocket("127.1." + index + ".1");
      for (int pollCount = 0; pollCount < 3; pollCount++) {
        requestHead(watcher, "GET /status");
      }
    }

    assertThat(requestHead(voter, "GET /")).startsWith("HTTP/1.1 204");
    assertThat(server.listener.getRefusalCounts()).containsEntry("idle_eviction", 0L);
    assertThat(server.listener.getRefusalCounts().get("watcher_quota")).isPositive();
  }
}
