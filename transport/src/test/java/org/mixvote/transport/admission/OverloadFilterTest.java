package org.mixvote.transport.admission;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.vertx.core.MultiMap;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have one loopback address")
@Timeout(120)
class OverloadFilterTest {
  private static final String PROXY_ADDRESS = "127.5.0.1";
  private static final String NEWCOMER_ADDRESS = "127.1.0.1";
  private static final String VOTER_ADDRESS = "127.2.0.1";
  private static final String WATCHER_ADDRESS = "127.3.0.1";
  private static final String LOW_SCORE_ADDRESS = "127.4.0.1";
  private static final int QUEUED_COUNT = HandshakeScheduler.BACKLOG;

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final ConnectionTable table =
      new ConnectionTable(new ConnectionLimits(64, 32, 2, Duration.ZERO));
  private final TrustedProxies proxies =
      TrustedProxies.parse(List.of(PROXY_ADDRESS), TrustedProxies.Header.PROXY_PROTOCOL);
  private final HandshakeScheduler scheduler =
      new HandshakeScheduler(loop.eventLoop(), this::getTime, OverloadFilterTest::computeScore);
  private final OverloadFilter filter =
      new OverloadFilter(table, proxies, List.of(scheduler), OverloadFilterTest::computeScore);
  private final List<Closeable> sockets = new ArrayList<>();
  private long nowNanos;

  private record Connection(Socket client, SocketChannel accepted) {}

  OverloadFilterTest() {
    table.getHistory().recordActivity(identifyClient(VOTER_ADDRESS), Activity.VOTING);
    for (int count = 0; count < ClientHistory.WATCHER_POLL_COUNT; count++) {
      table.getHistory().recordActivity(identifyClient(WATCHER_ADDRESS), Activity.WATCHING);
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  @Test
  void overloadResetsNewcomersAndWatchersUntilTheQueueIsServed() throws IOException {
    createOverload(Priority.NEWCOMER, index -> "network " + index);

    Connection newcomer = openConnection(NEWCOMER_ADDRESS, "");
    assertThat(filter.tryRefuseSocket(newcomer.accepted(), Unpooled.buffer())).isTrue();
    assertThatThrownBy(() -> newcomer.client().getInputStream().read())
        .hasMessageContaining("reset");
    assertThat(isRefused(WATCHER_ADDRESS, "")).isTrue();
    assertThat(isRefused(VOTER_ADDRESS, "")).isFalse();
    assertThat(isRefused(LOW_SCORE_ADDRESS, "")).isFalse();
    assertThat(isRefused("127.0.0.1", "")).isFalse();
    assertThat(table.getRefusalCounts()).containsEntry("overload", 2L);

    loop.runPendingTasks();
    assertThat(isRefused(NEWCOMER_ADDRESS, "")).isFalse();
  }

  @Test
  void burstIsNotRefused() throws IOException {
    queueHandshakes(10 * QUEUED_COUNT, Priority.NEWCOMER, index -> "network " + index);

    assertThat(isRefused(NEWCOMER_ADDRESS, "")).isFalse();
  }

  @Test
  void watchersCauseNoRefusal() throws IOException {
    createOverload(Priority.WATCHER, index -> "network " + index);

    assertThat(isRefused(WATCHER_ADDRESS, "")).isFalse();
    assertThat(isRefused(NEWCOMER_ADDRESS, "")).isFalse();
  }

  @Test
  void floodFromOneNetworkCausesNoRefusal() throws IOException {
    queueHandshakes(2, Priority.NEWCOMER, _ -> "flooder");
    loop.runPendingTasks();

    createOverload(Priority.NEWCOMER, _ -> "flooder");

    assertThat(isRefused(NEWCOMER_ADDRESS, "")).isFalse();
  }

  @Test
  void proxyHeaderNamesTheClient() throws IOException {
    createOverload(Priority.NEWCOMER, index -> "network " + index);

    assertThat(isRefused(PROXY_ADDRESS, formatHeader(NEWCOMER_ADDRESS) + "x".repeat(200))).isTrue();
    assertThat(isRefused(PROXY_ADDRESS, formatHeader(VOTER_ADDRESS))).isFalse();
    assertThat(isRefused(PROXY_ADDRESS, "PROXY UNKNOWN\r\n")).isFalse();
    assertThat(isRefused(PROXY_ADDRESS, "PROXY TCP4 192.0.2.1\r\n")).isFalse();
    assertThat(isRefused(NEWCOMER_ADDRESS, formatHeader(VOTER_ADDRESS))).isTrue();
  }

  /** The filter reads none, a part of the header, all the bytes, or fewer than have arrived. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 60, 200})
  void channelGetsTheBytesThatTheFilterHasRead(int earlyByteCount) throws Exception {
    createOverload(Priority.NEWCOMER, index -> "network " + index);
    String header = formatHeader(VOTER_ADDRESS);
    String body =
        "0123456789".repeat(20).substring(0, Math.max(60, earlyByteCount) - header.length());
    Connection connection =
        openConnection(PROXY_ADDRESS, (header + body).substring(0, earlyByteCount));
    ByteBuf firstBytes = Unpooled.buffer(0);
    assertThat(filter.tryRefuseSocket(connection.accepted(), firstBytes)).isFalse();
    sendText(connection.client(), (header + body).substring(earlyByteCount));

    AcceptedChannel channel =
        new AcceptedChannel(
            null, connection.accepted(), table, proxies, /* concealsAddress= */ true);
    channel.startAdmission(Duration.ZERO, _ -> scheduler, firstBytes);
    StringBuilder receivedText = new StringBuilder();
    CompletableFuture<ClientId> client = new CompletableFuture<>();
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                if (receivedText.append(bytes.toString(US_ASCII)).length() == body.length()) {
                  client.complete(
                      channel.beginRequest(MultiMap.caseInsensitiveMultiMap(), Activity.OTHER));
                }
              }
            });
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      var _ = loops.register(channel);
      assertThat(client.get()).isEqualTo(identifyClient(VOTER_ADDRESS));
      assertThat(receivedText).hasToString(body);
    } finally {
      var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private static double computeScore(ClientId client) {
    return client.equals(identifyClient(LOW_SCORE_ADDRESS)) ? 0.1 : 0.5;
  }

  private long getTime() {
    return nowNanos;
  }

  private void createOverload(Priority priority, IntFunction<String> networks) {
    queueHandshakes(1, priority, _ -> networks.apply(-1));
    nowNanos += HandshakeScheduler.BURST_DURATION.toNanos() + 1;
    queueHandshakes(QUEUED_COUNT, priority, networks);
  }

  private void queueHandshakes(int count, Priority priority, IntFunction<String> networks) {
    for (int index = 0; index < count; index++) {
      // Each handshake needs an identity, which a lambda without captures would lack.
      scheduler.addHandshake(
          new ArrayList<>()::clear, ClientId.ofName(networks.apply(index)), priority, false);
    }
  }

  private boolean isRefused(String sourceAddress, String text) throws IOException {
    return filter.tryRefuseSocket(
        openConnection(sourceAddress, text).accepted(), Unpooled.buffer());
  }

  /** Returns once {@code text} has arrived. */
  private Connection openConnection(String sourceAddress, String text) throws IOException {
    InetAddress localhost = InetAddress.ofLiteral("127.0.0.1");
    try (ServerSocketChannel server =
        ServerSocketChannel.open().bind(new InetSocketAddress(localhost, 0))) {
      Socket client =
          new Socket(
              localhost, server.socket().getLocalPort(), InetAddress.ofLiteral(sourceAddress), 0);
      SocketChannel accepted = server.accept();
      sockets.addAll(List.of(client, accepted));
      sendText(client, text);
      while (accepted.socket().getInputStream().available() < text.length()) {
        Thread.onSpinWait();
      }
      return new Connection(client, accepted);
    }
  }

  private static void sendText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  private static String formatHeader(String address) {
    return "PROXY TCP4 " + address + " 192.0.2.2 4711 443\r\n";
  }

  private static ClientId identifyClient(String address) {
    return ClientId.ofAddress(InetAddress.ofLiteral(address));
  }
}
