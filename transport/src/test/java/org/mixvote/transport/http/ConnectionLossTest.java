package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.transport.VertxFactory;

class ConnectionLossTest {
  private static final byte[] EMPTY_SETTINGS_FRAME = {0, 0, 0, 4, 0, 0, 0, 0, 0};
  private static final byte[] GO_AWAY_FRAME = {0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
  private static final int REQUEST_COUNT = 3 * HttpListener.MAXIMUM_STREAM_COUNT;

  @Test
  void resetFailsEveryQueuedRequestWithoutRecursion() throws Exception {
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      List<CompletableFuture<Long>> stackDepths;
      try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
        HttpEndpoint endpoint =
            HttpEndpoint.openMultiplexed(
                vertx, URI.create("http://127.0.0.1:" + server.getLocalPort()));
        stackDepths =
            Stream.generate(
                    () ->
                        endpoint
                            .post("/", new byte[8], 0, Duration.ofSeconds(20))
                            .handle((_, _) -> StackWalker.getInstance().walk(Stream::count)))
                .limit(REQUEST_COUNT)
                .toList();
        try (Socket connection = server.accept()) {
          connection.getOutputStream().write(EMPTY_SETTINGS_FRAME);
          connection.getInputStream().skipNBytes(25L * HttpListener.MAXIMUM_STREAM_COUNT);
          connection.setSoLinger(true, 0);
        }
      }
      for (CompletableFuture<Long> stackDepth : stackDepths) {
        assertThat(stackDepth.get(30, TimeUnit.SECONDS)).isLessThan(500);
      }
    } finally {
      vertx.close();
    }
  }

  /**
   * The bodies exceed the window, so each stream has unsent data when the GOAWAY closes it. Netty
   * catches a stack overflow, and only logs it.
   */
  @Test
  void goAwayAndResetFailUnsentBodiesWithoutAStackOverflow() throws Exception {
    assertThat(InternalLoggerFactory.getDefaultFactory()).isInstanceOf(JdkLoggerFactory.class);
    Logger logger = Logger.getLogger(DefaultHttp2Connection.class.getName());
    List<LogRecord> errors = new CopyOnWriteArrayList<>();
    logger.setFilter(error -> !errors.add(error));
    Vertx vertx = VertxFactory.createVertx(1);
    ServerSocket server = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
    try {
      HttpEndpoint endpoint =
          HttpEndpoint.openMultiplexed(
              vertx, URI.create("http://127.0.0.1:" + server.getLocalPort()));
      List<CompletableFuture<Response>> responses =
          Stream.generate(() -> endpoint.post("/", new byte[1000], 0, Duration.ofMinutes(5)))
              .limit(HttpListener.MAXIMUM_STREAM_COUNT)
              .toList();
      suspendEventLoop(vertx, CompletableFuture.completedFuture(null));
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      try (server;
          Socket connection = server.accept()) {
        connection.getOutputStream().write(EMPTY_SETTINGS_FRAME);
        connection.getInputStream().skipNBytes(65_535);
        suspendEventLoop(vertx, resumption);
        connection.getOutputStream().write(GO_AWAY_FRAME);
        connection.setSoLinger(true, 0);
      } finally {
        resumption.complete(null);
      }
      for (CompletableFuture<Response> response : responses) {
        assertThat(response)
            .failsWithin(Duration.ofMinutes(1))
            .withThrowableOfType(ExecutionException.class)
            .withCauseInstanceOf(IOException.class);
      }
    } finally {
      vertx.close().await();
      logger.setFilter(null);
    }
    assertThat(errors.stream().map(error -> String.valueOf(error.getThrown())).distinct())
        .isEmpty();
  }

  private static void suspendEventLoop(Vertx vertx, CompletableFuture<Void> resumption) {
    CompletableFuture<Void> suspension = new CompletableFuture<>();
    vertx.runOnContext(
        _ -> {
          suspension.complete(null);
          resumption.join();
        });
    suspension.join();
  }
}
