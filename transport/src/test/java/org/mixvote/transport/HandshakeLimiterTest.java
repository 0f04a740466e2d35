package org.mixvote.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.channel.embedded.EmbeddedChannel;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;

class HandshakeLimiterTest {
  private static final String HOST = "127.0.0.1";
  private static final int TLS_HANDSHAKE_RECORD_TYPE = 22;

  @Test
  void stalledHandshakesAreClosedWhileEstablishedAndNewConnectionsWork() throws IOException {
    Vertx vertx = VertxFactory.createVertx(1);
    List<Socket> stalledSockets = new ArrayList<>();
    try {
      SigningKey key = SigningKey.generate();
      NodeTls tls = new NodeTls(key, Hash.compute(new byte[0]));
      int port =
          vertx
              .createNetServer(
                  tls.configureServer(
                          new NetServerOptions().setAcceptBacklog(4096),
                          List.of(key.getVerifyingKey()))
                      .setSslHandshakeTimeout(1)
                      .setSslHandshakeTimeoutUnit(TimeUnit.HOURS))
              .connectHandler(socket -> socket.handler(socket::write))
              .exceptionHandler(_ -> {})
              .listen(0, HOST)
              .await()
              .actualPort();
      NetClient client =
          vertx.createNetClient(tls.configureClient(new NetClientOptions(), key.getVerifyingKey()));
      NetSocket established = client.connect(port, HOST).await();
      assertEcho(established);

      while (stalledSockets.size() <= LimitedTransport.MAXIMUM_HANDSHAKE_COUNT) {
        stalledSockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        stalledSockets.getLast().getOutputStream().write(TLS_HANDSHAKE_RECORD_TYPE);
      }

      stalledSockets.getFirst().setSoTimeout(60_000);
      assertThatCode(() -> stalledSockets.getFirst().getInputStream().readAllBytes())
          .doesNotThrowAnyException();
      assertEcho(established);
      assertEcho(client.connect(port, HOST).await());
      client.close().await();
    } finally {
      for (Socket socket : stalledSockets) {
        socket.close();
      }
      vertx.close().await();
    }
  }

  @Test
  void addressAtItsLimitDisplacesOnlyItsOwnConnections() {
    EmbeddedChannel listener = new EmbeddedChannel(new HandshakeLimiter(3, 2));

    List<EmbeddedChannel> channels =
        Stream.of(1, 2, 2, 2, 2).map(host -> acceptMockChannel(listener, host)).toList();

    assertThat(channels)
        .extracting(EmbeddedChannel::isOpen)
        .containsExactly(true, false, false, true, true);
  }

  private static EmbeddedChannel acceptMockChannel(EmbeddedChannel listener, int host) {
    EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          protected InetSocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral("192.0.2." + host), 1);
          }
        };
    listener.writeInbound(channel);
    return channel;
  }

  private static void assertEcho(NetSocket socket) {
    Promise<String> reply = Promise.promise();
    socket.handler(buffer -> reply.complete(buffer.toString(UTF_8))).write("x").await();
    assertThat(reply.future().await()).isEqualTo("x");
  }
}
