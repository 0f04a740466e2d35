package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.transport.http.TestListener.createNodeOptions;
import static org.mixvote.transport.http.TestListener.requestHead;
import static org.mixvote.transport.http.TestListener.sendRequest;

import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;

@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have one loopback address")
@Timeout(120)
class PublicRequestTest {
  @AutoClose private final TestListener server = new TestListener();

  @Test
  void addressesThatHoldAllPermitsLeaveAReserveForOthers() throws Exception {
    server.router.addGet("/entries", new RequestLimit("entry", 2, 1), _ -> server.suspendRequest());
    server.router.addGet(
        "/other",
        server.router.getLimits().getLast(),
        _ -> CompletableFuture.completedFuture(Response.ofNoContent()));
    server.startListener(new HttpServerOptions());
    sendRequest(server.connectSocket("127.1.1.1"), "GET /entries");
    sendRequest(server.connectSocket("127.1.2.1"), "GET /entries");
    server.suspendedRequests.acquire(2);

    assertThat(requestHead(server.connectSocket("127.1.1.2"), "GET /other"))
        .startsWith("HTTP/1.1 503");
    assertThat(requestHead(server.connectSocket("127.0.1.1"), "GET /other"))
        .startsWith("HTTP/1.1 204");
  }

  @Test
  void queuedLookupOfAClientThatHasLeftIsNotHandled() throws Exception {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    AtomicInteger handledCount = new AtomicInteger();
    RouteHandler.Blocking handler =
        _ -> {
          handledCount.incrementAndGet();
          return Response.ofNoContent();
        };
    server.router.addGet(
        "/lookup", new RequestLimit("lookup", 2), RouteHandler.runOn(tasks::add, handler));
    server.startListener(new HttpServerOptions());
    Socket leaving = server.connectSocket("127.1.1.1");
    sendRequest(leaving, "GET /lookup");
    Runnable abandonedTask = tasks.take();
    leaving.close();
    while (server.listener.getOpenConnectionCount() > 0) {
      Thread.sleep(10);
    }
    Socket waiting = server.connectSocket("127.1.2.1");
    sendRequest(waiting, "GET /lookup");

    abandonedTask.run();
    tasks.take().run();

    assertThat(TestListener.readHead(waiting)).startsWith("HTTP/1.1 204");
    assertThat(handledCount).hasValue(1);
  }

  @Test
  void stalledReadersLoseTheirPermitsEvenWithTheReserveFull() throws Exception {
    Response download = Response.ofBytes(new byte[8 << 20]);
    RequestLimit limit = new RequestLimit("download", 3, 2);
    server.router.addGet("/blob", limit, _ -> CompletableFuture.completedFuture(download));
    server.startListener(new HttpServerOptions());
    for (int network : List.of(1, 1, 2, 3, 4, 5)) {
      requestHead(server.connectSocket("127.1." + network + ".1"), "GET /blob");
    }

    String head = "";
    for (int attempt = 0; attempt < 100 && !head.startsWith("HTTP/1.1 200"); attempt++) {
      Thread.sleep(100);
      try (Socket auditor = server.connectSocket("127.0.1.1")) {
        head = requestHead(auditor, "GET /blob");
      }
    }
    assertThat(head).startsWith("HTTP/1.1 200");
  }

  @Test
  void queuedRequestDisplacesAStalledReaderWithoutARetry() throws Exception {
    Response download = Response.ofBytes(new byte[8 << 20]);
    RequestLimit limit = new RequestLimit("download", 2, 1).enableQueue();
    server.router.addGet("/blob", limit, _ -> CompletableFuture.completedFuture(download));
    server.startListener(new HttpServerOptions());
    for (int network = 1; network <= 4; network++) {
      requestHead(server.connectSocket("127.1." + network + ".1"), "GET /blob");
    }

    assertThat(requestHead(server.connectSocket("127.0.1.1"), "GET /blob"))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  @ExpectedToFail(
      value = "512 networks fill the queue, and each stalled reader holds its permit for 5 s",
      withExceptions = AssertionError.class)
  void auditorIsServedBesideHundredsOfStalledNetworks() throws Exception {
    Response download = Response.ofBytes(new byte[8 << 20]);
    RequestLimit limit = new RequestLimit("download", 2, 1).enableQueue();
    server.router.addGet("/blob", limit, _ -> CompletableFuture.completedFuture(download));
    HttpServerOptions options = new HttpServerOptions().setHost("127.0.0.1").setPort(0);
    server.listener =
        HttpListener.start(server.vertx, options, server.router, ListenerLimits.PUBLIC).join();
    for (int network = 0; network < 700; network++) {
      String address = "127.%s.%s.1".formatted(1 + network / 256, network % 256);
      sendRequest(server.connectSocket(address), "GET /blob");
    }
    // The listener reads its sockets in any order, so the auditor waits until the queue is full.
    for (int attempt = 0; attempt < 3000 && limit.getRefusedCount() == 0; attempt++) {
      Thread.sleep(10);
    }

    assertThat(requestHead(server.connectSocket("127.0.1.1"), "GET /blob"))
        .startsWith("HTTP/1.1 200");
  }

  /** If every permit waited 500 ms for a second request, most of the queue would time out. */
  @Test
  void queueOfSingleRequestsDrains() throws Exception {
    CompletableFuture<Response> response = new CompletableFuture<>();
    server.router.addGet("/tile", new RequestLimit("download", 2, 1).enableQueue(), _ -> response);
    HttpServerOptions options = new HttpServerOptions().setHost("127.0.0.1").setPort(0);
    server.listener =
        HttpListener.start(server.vertx, options, server.router, ListenerLimits.PUBLIC).join();
    List<Socket> sockets = new ArrayList<>();
    for (int network = 1; network <= 250; network++) {
      sockets.add(server.connectSocket("127.1." + network + ".1"));
      sendRequest(sockets.getLast(), "GET /tile");
    }

    var _ = response.completeOnTimeout(Response.ofNoContent(), 500, TimeUnit.MILLISECONDS);

    for (Socket socket : sockets) {
      assertThat(TestListener.readHead(socket)).startsWith("HTTP/1.1 204");
    }
  }

  @Test
  void networksThatHoldTheReserveTooLeaveRoomForAnother() throws Exception {
    server.router.addGet("/lookup", new RequestLimit("lookup", 2, 1), _ -> server.suspendRequest());
    server.startListener(new HttpServerOptions());
    for (int network = 1; network <= 4; network++) {
      sendRequest(server.connectSocket("127.1." + network + ".1"), "GET /lookup");
    }
    server.suspendedRequests.acquire(4);
    Socket voter = server.connectSocket("127.0.1.1");
    sendRequest(voter, "GET /lookup");

    var _ = server.suspendedResponse.completeOnTimeout(Response.ofNoContent(), 5, TimeUnit.SECONDS);

    assertThat(TestListener.readHead(voter)).startsWith("HTTP/1.1 204");
  }

  @Test
  void librariesNeverSeeTheClientAddress() throws Exception {
    // Netty's log messages name the same address that it passes to the TLS engine.
    server.router.addGet(
        "/peer",
        new RequestLimit("peer", 1),
        request ->
            CompletableFuture.completedFuture(
                Response.ofNoContent()
                    .withHeader(
                        "peer",
                        request.getTlsSession().orElseThrow().getPeerHost()
                            + " "
                            + request.getClientId())));
    server.startListener(createNodeOptions());

    assertThat(requestHead(server.startTls(server.connectSocket("127.9.8.7"), 0), "GET /peer"))
        .contains("peer: 0.0.0.0 client\r\n");
  }

  @Test
  void refusesTlsRenegotiation() throws Exception {
    server.startListener(createNodeOptions().setEnabledSecureTransportProtocols(Set.of("TLSv1.2")));
    SSLSocket socket = server.startTls(server.connectSocket("127.0.1.1"), 0);
    assertThat(requestHead(socket, "GET /")).startsWith("HTTP/1.1 204");

    assertThatThrownBy(
            () -> {
              socket.startHandshake();
              requestHead(socket, "GET /");
              requestHead(socket, "GET /");
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void sendsStrictTransportSecurityOverTls() throws Exception {
    server.router.allowCrossOriginRequests();
    server.startListener(createNodeOptions());

    assertThat(requestHead(server.startTls(server.connectSocket("127.0.1.1"), 0), "GET /"))
        .contains("strict-transport-security: max-age=31536000");
  }

  @Test
  void answersHeadWithoutABodyOverBothProtocols() {
    server.router.addGet(
        "/text",
        new RequestLimit("text", 1),
        _ -> CompletableFuture.completedFuture(Response.ofText("abc")));
    server.startListener(new HttpServerOptions());

    for (HttpVersion version : List.of(HttpVersion.HTTP_1_1, HttpVersion.HTTP_2)) {
      HttpClient client =
          server.vertx.createHttpClient(
              new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));
      String summary =
          client
              .request(HttpMethod.HEAD, server.listener.getPort(), "127.0.0.1", "/text")
              .compose(
                  request ->
                      request
                          .send()
                          .compose(
                              response ->
                                  response
                                      .body()
                                      .map(
                                          body ->
                                              response.statusCode()
                                                  + " "
                                                  + response.getHeader("content-length")
                                                  + " "
                                                  + body.length())))
              .eventually(client::close)
              .await();
      assertThat(summary).isEqualTo("200 3 0");
    }
  }
}
