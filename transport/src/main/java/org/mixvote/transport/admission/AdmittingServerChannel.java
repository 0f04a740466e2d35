package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetServerOptions;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A listening socket that applies a {@link ConnectionTable} as it accepts. Vert.x reports a
 * connection only after its handshake, when the descriptor and the processor time are spent.
 */
public final class AdmittingServerChannel extends NioServerSocketChannel {

  private static final long ACCEPT_PAUSE_MILLIS = 4;

  /** The thread accepts for all listeners, which get a turn after this many refusals. */
  private static final int MAXIMUM_REFUSAL_COUNT = 64;

  private final ConnectionTable table;
  private final TrustedProxies proxies;
  private final boolean concealsAddresses;
  private final boolean isNodeListener;
  private final OverloadFilter overloadFilter;
  private final Duration handshakeTimeout;
  private final Map<EventLoop, HandshakeScheduler> schedulers = new ConcurrentHashMap<>();

  /**
   * Opens an unbound socket.
   *
   * @param options the server's, of which it reads the TLS settings
   * @param concealsAddresses whether Netty, Vert.x and the TLS engine see the wildcard address in
   *     place of each peer's, so that none of their log messages and exceptions can contain it
   */
  public AdmittingServerChannel(
      ConnectionTable table,
      NetServerOptions options,
      TrustedProxies proxies,
      boolean concealsAddresses) {
    this.table = table;
    this.proxies = proxies;
    this.concealsAddresses = concealsAddresses;
    isNodeListener = options.getClientAuth() == ClientAuth.REQUIRED;
    overloadFilter =
        new OverloadFilter(table, proxies, schedulers.values(), NetworkScore::computeCurrentScore);
    handshakeTimeout =
        options.isSsl()
            ? Duration.of(
                options.getSslHandshakeTimeout(),
                options.getSslHandshakeTimeoutUnit().toChronoUnit())
            : Duration.ZERO;
  }

  @Override
  protected int doReadMessages(List<Object> channels) throws IOException {
    for (int count = 0; count < MAXIMUM_REFUSAL_COUNT; count++) {
      if (!table.hasFreeDescriptor()) {
        // Evicted sockets are still closing. A refusal here would not spare the voters who have
        // begun.
        pauseAccepting();
        return 0;
      }
      SocketChannel socket = javaChannel().accept();
      if (socket == null) {
        if (count > 0) {
          // A batch saves a wake-up for each refusal, and lets the PROXY headers arrive.
          pauseAccepting();
        }
        return 0;
      }
      ByteBuf firstBytes = Unpooled.buffer(0);
      if (isNodeListener || !overloadFilter.tryRefuseSocket(socket, firstBytes)) {
        table.acquireDescriptor();
        AcceptedChannel channel =
            new AcceptedChannel(this, socket, table, proxies, concealsAddresses);
        channel.startAdmission(handshakeTimeout, this::getScheduler, firstBytes);
        channels.add(channel);
        return 1;
      }
    }
    return 0;
  }

  private void pauseAccepting() {
    config().setAutoRead(false);
    var _ =
        eventLoop()
            .schedule(() -> config().setAutoRead(true), ACCEPT_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void doClose() throws Exception {
    super.doClose();
    table.abortWaitingConnections();
  }

  private HandshakeScheduler getScheduler(EventLoop loop) {
    return schedulers.computeIfAbsent(
        loop,
        _ -> new HandshakeScheduler(loop, System::nanoTime, NetworkScore::computeCurrentScore));
  }
}
