package org.mixvote.benchmarks.browser;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.mixvote.benchmarks.browser.ClientHello.Ticket;
import org.mixvote.transport.Futures;

/**
 * One browser's connection to one server, and its TLS session. As in Chromium, a connection stays
 * open until the server closes it, a handshake outlives the request that started it, and a request
 * is repeated once if a reused connection fails. Confined to the browser's event loop.
 */
final class Origin {
  private static final int CONNECT_TIMEOUT_SECONDS = 30;
  private static final String CONNECT_FAILURE = "no TCP connection";

  private final EventLoop loop;
  private final Metrics metrics;
  private final InetSocketAddress address;
  private final Optional<InetSocketAddress> sourceAddress;
  private final byte[] proxyHeader;
  private @Nullable Http2Client connection;
  private @Nullable Channel channel;
  private @Nullable Ticket ticket;

  /** Creates an origin whose connections start with {@code proxyHeader}, which may be empty. */
  Origin(
      EventLoop loop,
      Metrics metrics,
      InetSocketAddress address,
      Optional<InetSocketAddress> sourceAddress,
      byte[] proxyHeader) {
    this.sourceAddress = sourceAddress;
    this.loop = loop;
    this.metrics = metrics;
    this.address = address;
    this.proxyHeader = proxyHeader;
  }

  static boolean isConnectFailure(Throwable failure) {
    return CONNECT_FAILURE.equals(Futures.unwrap(failure).getMessage());
  }

  void closeConnection() {
    if (channel != null) {
      var _ = channel.close();
    }
  }

  /** Starts a request. Completing the result cancels it. */
  CompletableFuture<Exchange> sendRequest(String name, String path, byte[] body) {
    CompletableFuture<Exchange> result = new CompletableFuture<>();
    startExchange(new Exchange(name, path, body), result, /* mayRepeat= */ true);
    return result;
  }

  private void startExchange(
      Exchange exchange, CompletableFuture<Exchange> result, boolean mayRepeat) {
    Http2Client client;
    try {
      client = connection != null && connection.isUsable() ? connection : connect();
    } catch (ChannelException _) {
      metrics.addCount("GENERATOR_OUT_OF_DESCRIPTORS");
      result.completeExceptionally(new Exchange.Failure("no socket"));
      return;
    }
    connection = client;
    boolean isReused = client.establishment.isDone();
    var _ =
        client.establishment.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (!result.isDone()) {
                metrics.addCount("request." + exchange.name);
                client.sendRequest(exchange);
              }
            });
    var _ = result.whenComplete((_, _) -> client.cancelRequest(exchange));
    var _ =
        exchange.completion.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                if (exchange.statusCode != 200) {
                  metrics.countError(exchange.name, "status " + exchange.statusCode);
                }
                result.complete(exchange);
              } else if (isReused && mayRepeat && !client.isUsable() && !result.isDone()) {
                metrics.addCount("reused_connection_retry");
                Exchange copy = new Exchange(exchange.name, exchange.path, exchange.requestBody);
                startExchange(copy, result, /* mayRepeat= */ false);
              } else {
                metrics.countError(exchange.name, Futures.unwrap(failure).getMessage());
                result.completeExceptionally(failure);
              }
            });
  }

  private Http2Client connect() {
    long startNanos = System.nanoTime();
    Channel channel = new NioSocketChannel();
    this.channel = channel;
    metrics.addCount("connection");
    // A reset leaves no socket in TIME_WAIT, which would exhaust the ephemeral ports.
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
    channel.config().setConnectTimeoutMillis(0);
    TlsClient tls = new TlsClient(channel, ticket, issued -> ticket = issued);
    // Chromium offers a ticket only once.
    ticket = null;
    Http2Client client = new Http2Client(tls, address.getHostString());
    channel.pipeline().addLast(tls, client);
    var _ = loop.register(channel);
    var timeout =
        loop.schedule(
            () -> {
              var _ = channel.close();
            },
            CONNECT_TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
    var _ =
        client.establishment.whenComplete(
            (isResumed, failure) -> {
              timeout.cancel(false);
              if (failure == null) {
                metrics.recordLatency("handshake", startNanos);
                metrics.addCount(isResumed ? "resumed_handshake" : "full_handshake");
              } else {
                metrics.countError("handshake", failure.getMessage());
              }
            });
    var _ =
        channel
            .connect(address, sourceAddress.orElse(null))
            .addListener(
                connected -> {
                  if (connected.isSuccess()) {
                    tls.startHandshake(proxyHeader);
                  } else {
                    client.failConnection(CONNECT_FAILURE);
                    var _ = channel.close();
                  }
                });
    return client;
  }
}
