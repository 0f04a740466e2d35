package org.mixvote.transport.admission;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.vertx.core.MultiMap;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.tlog.key.VerifyingKey;
import org.mixvote.transport.admission.ConnectionTable.Refusal;

/**
 * An incoming connection, which reports its state to a {@link ConnectionTable}. Once registered, it
 * is confined to its event loop, except for {@link #abortConnection}.
 */
public final class AcceptedChannel extends NioSocketChannel implements ConnectionTable.Connection {
  private static final InetAddress CONCEALED_ADDRESS = InetAddress.ofLiteral("0.0.0.0");

  private final ConnectionTable table;
  private final TrustedProxies proxies;
  private final boolean isProxy;
  private final InetSocketAddress reportedAddress;
  private ClientId client;
  private boolean isEstablished;
  private int requestCount;
  private long idleStartNanos = System.nanoTime();
  private @Nullable Future<?> idleTimer;
  private volatile boolean isAborted;
  private volatile long lastWriteNanos = System.nanoTime();

  AcceptedChannel(
      Channel parent,
      SocketChannel socket,
      ConnectionTable table,
      TrustedProxies proxies,
      boolean concealsAddress) {
    super(parent, socket);
    this.table = table;
    this.proxies = proxies;
    InetSocketAddress peer = (InetSocketAddress) socket.socket().getRemoteSocketAddress();
    isProxy = proxies.containsAddress(peer.getAddress());
    client = ClientId.ofSocket(peer, isProxy);
    reportedAddress = concealsAddress ? new InetSocketAddress(CONCEALED_ADDRESS, 0) : peer;
  }

  /** Marks the connection as busy until {@link #endRequest}, and returns the request's client. */
  public ClientId beginRequest(MultiMap headers) {
    if (requestCount++ == 0) {
      table.updateConnection(this, client, /* isBusy= */ true);
    }
    return isProxy
        ? proxies.findClientAddress(headers).map(ClientId::ofAddress).orElse(client)
        : client;
  }

  public void endRequest() {
    if (--requestCount == 0) {
      idleStartNanos = System.nanoTime();
      table.updateConnection(this, client, /* isBusy= */ false);
    }
  }

  /** Bypasses the pipeline, whose handlers would wait until the peer has read their output. */
  @Override
  public void abortConnection() {
    isAborted = true;
    if (isRegistered() && !eventLoop().isShuttingDown()) {
      eventLoop().execute(() -> unsafe().close(newPromise()));
    }
  }

  /** Returns when the socket last had room for pending output. Thread-safe. */
  public long getLastWriteNanos() {
    return lastWriteNanos;
  }

  /** Netty does not call this while it waits for a full socket to become writable. */
  @Override
  protected void doWrite(ChannelOutboundBuffer output) throws Exception {
    lastWriteNanos = System.nanoTime();
    super.doWrite(output);
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return reportedAddress;
  }

  void startAdmission(Function<EventLoop, HandshakeQueue> handshakeQueues) {
    if (isProxy && proxies.header() == TrustedProxies.Header.PROXY_PROTOCOL) {
      ProxyProtocolHandler.installHandlers(this);
    }
    pipeline().addLast(new HandshakeGate(this, handshakeQueues));
    table.addConnection(this, identifyHandshake());
  }

  /** Runs once the channel has an event loop, before which it cannot be closed. */
  void startMonitoring() {
    var _ = closeFuture().addListener(_ -> releaseResources());
    if (isAborted) {
      abortConnection();
    } else if (table.getLimits().idleTimeout().isPositive()) {
      idleStartNanos = System.nanoTime();
      checkIdleTimeout();
    }
  }

  void setClientAddress(InetAddress address) {
    client = ClientId.ofAddress(address);
  }

  ClientId identifyHandshake() {
    return table.identifyHandshake(client);
  }

  boolean isAborted() {
    return isAborted;
  }

  void refuseConnection(Refusal reason) {
    table.evictConnection(this, reason);
  }

  void completeHandshake(Optional<VerifyingKey> nodeKey) {
    isEstablished = true;
    idleStartNanos = System.nanoTime();
    if (nodeKey.isPresent()) {
      ClientId address = client;
      client = ClientId.ofKey(nodeKey.get());
      table.admitKey(this, client, address);
    } else {
      table.updateConnection(this, client, /* isBusy= */ false);
    }
  }

  private void checkIdleTimeout() {
    long timeoutNanos = table.computeIdleTimeout().toNanos();
    long idleNanos = requestCount > 0 ? 0 : System.nanoTime() - idleStartNanos;
    if (idleNanos < timeoutNanos) {
      long intervalNanos = table.getLimits().computeShortIdleTimeout().toNanos();
      scheduleIdleTask(this::checkIdleTimeout, intervalNanos - idleNanos % intervalNanos);
    } else {
      scheduleIdleTask(this::abortConnection, timeoutNanos);
      var _ = close();
    }
  }

  private void scheduleIdleTask(Runnable task, long delayNanos) {
    idleTimer = eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void releaseResources() {
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
    if (isEstablished) {
      table.removeConnection(this);
    } else {
      table.recordRefusal(this, Refusal.HANDSHAKE_FAILURE);
    }
    // The JDK closes a registered socket's descriptor in the selector's next selection, and one
    // selection separates two consecutively scheduled tasks.
    scheduleTask(() -> scheduleTask(table::releaseDescriptor));
  }

  private void scheduleTask(Runnable task) {
    var _ = eventLoop().schedule(task, 0, TimeUnit.NANOSECONDS);
  }
}
