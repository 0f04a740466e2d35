package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;

@Timeout(120)
class HandshakeGateTest {
  private final Vertx vertx = VertxFactory.createVertx(1);
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Semaphore receivedBytes = new Semaphore(0);
  private final AtomicBoolean hasReadClientHello = new AtomicBoolean();
  private final CompletableFuture<Void> bufferedData = new CompletableFuture<>();
  private final Semaphore suspendedTasks = new Semaphore(0);

  @AfterEach
  void stopEventLoops() {
    vertx.close().await();
    var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void bytesThatArriveWhileAWorkerChecksTheCertificateAreDelivered(int byteCount) throws Exception {
    SSLContext tls = createTlsContext();
    try (ServerSocketChannel server =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        SSLSocket client =
            (SSLSocket)
                tls.getSocketFactory().createSocket("127.0.0.1", server.socket().getLocalPort())) {
      acceptConnection(server, tls);
      client.setTcpNoDelay(true);
      client.startHandshake();

      suspendedTasks.acquire();

      client.getOutputStream().write(new byte[byteCount]);
      bufferedData.complete(null);

      assertThat(receivedBytes.tryAcquire(byteCount, 20, TimeUnit.SECONDS)).isTrue();
      client.getOutputStream().write(1);
      assertThat(receivedBytes.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
    }
  }

  private void acceptConnection(ServerSocketChannel server, SSLContext tls) throws IOException {
    AcceptedChannel channel =
        new AcceptedChannel(
            null,
            server.accept(),
            new ConnectionTable(new ConnectionLimits(8, 4, 2, Duration.ZERO)),
            TrustedProxies.NONE,
            /* concealsAddress= */ false);
    HandshakeScheduler scheduler = new HandshakeScheduler(loops.next(), System::nanoTime, _ -> 0);
    channel.startAdmission(Duration.ofMinutes(1), _ -> scheduler, Unpooled.EMPTY_BUFFER);
    SSLEngine engine = tls.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setNeedClientAuth(true);
    SslHandler handler = new SslHandler(engine, (Executor) this::runTlsTask);
    handler.setHandshakeTimeoutMillis(0);
    ChannelHandler reader =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            receivedBytes.release(bytes.readableBytes());
          }
        };
    channel
        .pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel admitted) {
                admitted.pipeline().addLast(handler, reader);
              }
            });
    var _ = loops.register(channel);
  }

  /** Suspends the tasks for the client's last messages until it has sent application data. */
  private void runTlsTask(Runnable task) {
    if (hasReadClientHello.getAndSet(true)) {
      suspendedTasks.release();
      var _ = bufferedData.thenRunAsync(task);
    } else {
      var _ = CompletableFuture.runAsync(task);
    }
  }

  private SSLContext createTlsContext() throws Exception {
    SigningKey key = SigningKey.generate();
    NetClientOptions options =
        new NodeTls(key, Hash.compute())
            .configureClient(new NetClientOptions(), key.getVerifyingKey());
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        options.getKeyCertOptions().getKeyManagerFactory(vertx).getKeyManagers(),
        options.getTrustOptions().getTrustManagerFactory(vertx).getTrustManagers(),
        null);
    return context;
  }
}
