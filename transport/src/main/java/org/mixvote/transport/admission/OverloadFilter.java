package org.mixvote.transport.admission;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.Collection;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.mixvote.transport.admission.ConnectionTable.Refusal;

/**
 * Resets an accepted socket if enough connections already wait ahead of it. That costs a fraction
 * of a channel that waits and is evicted.
 *
 * @param schedulers a live view of those of the listener's event loops
 */
record OverloadFilter(
    ConnectionTable table,
    TrustedProxies proxies,
    Collection<HandshakeScheduler> schedulers,
    ToDoubleFunction<ClientId> scorer) {
  /** The longest header of version 1, which is above that of version 2 without extensions. */
  private static final int PROXY_HEADER_BYTE_COUNT = 107;

  /** Returns whether it has closed {@code socket}. What it reads goes into {@code firstBytes}. */
  boolean tryRefuseSocket(SocketChannel socket, ByteBuf firstBytes) {
    if (computeCutoffScore(Priority.WATCHER) == 1) {
      return false;
    }
    try {
      Optional<ClientId> client = findClientAddress(socket, firstBytes).map(ClientId::ofAddress);
      if (client.filter(this::isBeyondCutoff).isEmpty()) {
        return false;
      }
      socket.setOption(StandardSocketOptions.SO_LINGER, 0).close();
      table.countRefusal(Refusal.OVERLOAD);
      return true;
    } catch (IOException _) {
      // The client has left. Its channel then fails too, and releases the socket.
      return false;
    }
  }

  /** Returns nothing for a connection that many clients share, or whose header has not arrived. */
  private Optional<InetAddress> findClientAddress(SocketChannel socket, ByteBuf firstBytes)
      throws IOException {
    InetAddress peer = ((InetSocketAddress) socket.getRemoteAddress()).getAddress();
    if (!proxies.containsAddress(peer)) {
      return Optional.of(peer).filter(address -> !ClientId.isLocalhost(address));
    } else if (proxies.header() != TrustedProxies.Header.PROXY_PROTOCOL) {
      return Optional.empty();
    }
    socket.configureBlocking(false);
    firstBytes.writeBytes(socket, PROXY_HEADER_BYTE_COUNT);
    return ProxyProtocolHandler.peekAddress(firstBytes);
  }

  private boolean isBeyondCutoff(ClientId client) {
    Priority priority = table.getHistory().rankConnection(client);
    return !priority.hasBegun() && scorer.applyAsDouble(client) >= computeCutoffScore(priority);
  }

  /** Returns the mean over the loops, which get connections in round-robin order. */
  private double computeCutoffScore(Priority priority) {
    return schedulers.stream()
        .mapToDouble(scheduler -> scheduler.getCutoffScore(priority))
        .average()
        .orElse(1);
  }
}
