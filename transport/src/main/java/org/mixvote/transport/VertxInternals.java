package org.mixvote.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.vertx.core.Closeable;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.http2.codec.Http2ClientConnectionImpl;
import io.vertx.core.http.impl.http2.codec.Http2ServerConnectionImpl;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.internal.CloseFuture;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.transport.Transport;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** The only class that uses Vert.x's private API, and so the one to check after an upgrade. */
public final class VertxInternals {
  private VertxInternals() {}

  /** Returns the connection's Netty handler; a client that awaits an upgrade to HTTP/2 has none. */
  public static Optional<ChannelHandlerContext> findHandlerContext(HttpConnection connection) {
    return connection instanceof ConnectionBase base
        ? Optional.of(base.channelHandlerContext())
        : Optional.empty();
  }

  /**
   * Makes each HTTP/2 stream pass its body straight to Netty's flow controller. Vert.x would hold
   * it until Netty reports that the stream is writable, and that report does not always come. A
   * body is already in memory, so waiting saves nothing.
   */
  public static void bypassStreamQueues(HttpConnection connection) {
    ChannelHandlerContext context = findHandlerContext(connection).orElse(null);
    if (context == null || !(context.handler() instanceof Http2ConnectionHandler handler)) {
      return;
    }
    Http2RemoteFlowController controller = handler.encoder().flowController();
    controller.listener(null);
    handler
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamActive(Http2Stream stream) {
                // Vert.x initializes its flag with this value after the listeners have run.
                if (!controller.isWritable(stream)) {
                  context.executor().execute(() -> toggleWritability(connection, stream.id()));
                }
              }
            });
  }

  private static void toggleWritability(HttpConnection connection, int streamId) {
    var stream =
        connection instanceof Http2ServerConnectionImpl server
            ? server.stream(streamId)
            : ((Http2ClientConnectionImpl) connection).stream(streamId);
    if (stream != null) {
      stream.onWritabilityChanged();
    }
  }

  /** Closes {@code socket}. Its own method would wait until the peer has read the write queue. */
  public static void abortSocket(NetSocket socket) {
    var _ = ((ConnectionBase) socket).channelHandlerContext().close();
  }

  /** Returns a buffer that shares {@code bytes}, so that a stalled reader holds no copy of them. */
  public static Buffer wrapBytes(byte[] bytes) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
  }

  public static Context createEventLoopContext(Vertx vertx) {
    return ((VertxInternal) vertx).createEventLoopContext();
  }

  /** Makes {@link Vertx#close} wait for {@code task}. */
  public static void delayClose(Vertx vertx, CompletableFuture<Void> task) {
    addCloseHook(vertx, task, Future.fromCompletionStage(task).otherwiseEmpty()::onComplete);
  }

  /** Makes {@link Vertx#close} fail {@code task} while the event loops can still report that. */
  public static void failOnClose(Vertx vertx, CompletableFuture<?> task) {
    addCloseHook(
        vertx,
        task,
        completion -> {
          task.completeExceptionally(new IOException("the client is closed"));
          completion.succeed();
        });
  }

  private static void addCloseHook(Vertx vertx, CompletableFuture<?> task, Closeable hook) {
    CloseFuture vertxClosing = ((VertxInternal) vertx).closeFuture();
    vertxClosing.add(hook);
    var _ = task.handle((_, _) -> vertxClosing.remove(hook));
  }

  /** Makes the servers that later start to listen on {@code context} use {@code factory}. */
  public static void setServerChannelFactory(
      Context context, ChannelFactory<ServerChannel> factory) {
    context.put(ChannelFactory.class, factory);
  }

  static Transport createTransport() {
    return new ConfiguredTransport();
  }

  private static final class ConfiguredTransport extends NioTransport implements Transport {
    private static final int KEEP_ALIVE_INTERVAL_SECONDS = 3;
    private static final int KEEP_ALIVE_PROBE_COUNT = 20;

    /**
     * A peer that loses power closes nothing. After its restart it resets the connection on the
     * next probe, so that a pending request fails without waiting for its timeout.
     */
    @Override
    public void configure(TcpConfig configuration, boolean domainSocket, Bootstrap bootstrap) {
      super.configure(configuration, domainSocket, bootstrap);
      bootstrap
          .option(ChannelOption.SO_KEEPALIVE, true)
          .option(
              NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEP_ALIVE_INTERVAL_SECONDS)
          .option(
              NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
              KEEP_ALIVE_INTERVAL_SECONDS)
          .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEP_ALIVE_PROBE_COUNT);
    }

    @Override
    public ChannelFactory<? extends ServerChannel> serverChannelFactory(boolean domainSocket) {
      Context context = Vertx.currentContext();
      ChannelFactory<ServerChannel> factory =
          context == null ? null : context.get(ChannelFactory.class);
      return factory == null ? super.serverChannelFactory(domainSocket) : factory;
    }

    @Override
    public String name() {
      return "nio";
    }

    @Override
    public boolean available() {
      return true;
    }

    @Override
    public @Nullable Throwable unavailabilityCause() {
      return null;
    }

    @Override
    public NioTransport implementation() {
      return this;
    }
  }
}
