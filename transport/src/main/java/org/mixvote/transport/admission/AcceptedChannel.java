package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.vertx.core.MultiMap;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.tlog.key.VerifyingKey;
import org.mixvote.transport.admission.ConnectionTable.Refusal;
import org.mixvote.transport.admission.ConnectionTable.State;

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
  private int consecutivePollCount;
  private Duration handshakeTimeout = Duration.ZERO;
  private long idleStartNanos = System.nanoTime();
  private @Nullable Future<?> timer;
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
  public ClientId beginRequest(MultiMap headers, Activity activity) {
    if (requestCount++ == 0) {
      table.updateConnection(this, client, State.BUSY);
    }
    Optional<InetAddress> forwardedAddress =
        isProxy ? proxies.findClientAddress(headers) : Optional.empty();
    if (forwardedAddress.isPresent()) {
      return ClientId.ofAddress(forwardedAddress.get());
    }
    table.getHistory().recordActivity(client, activity);
    consecutivePollCount = activity == Activity.WATCHING ? consecutivePollCount + 1 : 0;
    return client;
  }

  public void endRequest() {
    if (--requestCount == 0) {
      idleStartNanos = System.nanoTime();
      boolean isWatcher =
          consecutivePollCount >= ClientHistory.WATCHER_POLL_COUNT
              || (consecutivePollCount > 0
                  && table.getHistory().getPriority(client) == Priority.WATCHER);
      table.updateConnection(this, client, isWatcher ? State.WATCHING : State.IDLE);
    }
  }

  /** Tells whether the listener has so many connections that watchers should poll less often. */
  public boolean isListenerCrowded() {
    return table.isCrowded();
  }

  /** Bypasses the pipeline, whose handlers would wait until the peer has read their output. */
  @Override
  public void abortConnection() {
    isAborted = true;
    if (isRegistered() && !eventLoop().isShuttingDown()) {
      eventLoop().execute(this::closeSocket);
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

  /** Starts the timers, once the channel has an event loop, before which it cannot be closed. */
  @Override
  protected void doRegister(ChannelPromise promise) {
    var _ = closeFuture().addListener(_ -> releaseResources());
    super.doRegister(promise);
    if (isAborted) {
      abortConnection();
    } else if (handshakeTimeout.isZero()) {
      completeHandshake(Optional.empty());
    } else {
      scheduleTimer(this::expireHandshake, handshakeTimeout.toNanos());
    }
  }

  /**
   * Adds the connection to the table.
   *
   * @param handshakeTimeout zero if the listener has no TLS
   * @param firstBytes what has been read of a PROXY protocol connection
   */
  void startAdmission(
      Duration handshakeTimeout,
      Function<EventLoop, HandshakeScheduler> schedulers,
      ByteBuf firstBytes) {
    this.handshakeTimeout = handshakeTimeout;
    if (isProxy && proxies.header() == TrustedProxies.Header.PROXY_PROTOCOL) {
      ProxyProtocolHandler.installHandlers(this, firstBytes);
    }
    if (handshakeTimeout.isPositive()) {
      pipeline().addLast(new HandshakeGate(this, schedulers));
    }
    table.addConnection(this, identifyHandshake());
  }

  void setClientAddress(InetAddress address) {
    client = ClientId.ofAddress(address);
    table.updateConnection(this, client, isEstablished ? State.IDLE : State.WAITING);
  }

  ClientId identifyHandshake() {
    return table.identifyHandshake(client);
  }

  Priority rankConnection() {
    return table.getHistory().rankConnection(client);
  }

  /** Returns false if the connection has been evicted. From here on, TLS has its own timeout. */
  boolean tryStartHandshake() {
    cancelTimer();
    return table.updateConnection(this, identifyHandshake(), State.HANDSHAKING);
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
      table.updateConnection(this, client, State.IDLE);
    }
    if (table.getLimits().idleTimeout().isPositive()) {
      checkIdleTimeout();
    }
  }

  private void closeSocket() {
    if (isQueued() && isOpen()) {
      // A reset is one packet, and leaves no state in the kernel.
      config().setSoLinger(0);
    }
    unsafe().close(newPromise());
  }

  private void expireHandshake() {
    refuseConnection(isQueued() ? Refusal.HANDSHAKE_QUEUE : Refusal.HANDSHAKE_FAILURE);
  }

  private boolean isQueued() {
    HandshakeGate gate = pipeline().get(HandshakeGate.class);
    return gate != null && gate.isQueued();
  }

  private void checkIdleTimeout() {
    long timeoutNanos = table.computeIdleTimeout().toNanos();
    long idleNanos = requestCount > 0 ? 0 : System.nanoTime() - idleStartNanos;
    if (idleNanos < timeoutNanos) {
      long intervalNanos = table.getLimits().computeShortIdleTimeout().toNanos();
      scheduleTimer(this::checkIdleTimeout, intervalNanos - idleNanos % intervalNanos);
    } else {
      scheduleTimer(this::abortConnection, timeoutNanos);
      var _ = close();
    }
  }

  private void scheduleTimer(Runnable task, long delayNanos) {
    timer = eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void releaseResources() {
    cancelTimer();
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
