package org.mixvote.transport.admission;

import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A listening socket that applies a {@link ConnectionTable} as it accepts. Vert.x reports a
 * connection only after its handshake, when the descriptor and the processor time are spent.
 */
public final class AdmittingServerChannel extends NioServerSocketChannel {
  private static final int MAXIMUM_QUEUE_CAPACITY = 1024;

  private final ConnectionTable table;
  private final TrustedProxies proxies;
  private final boolean concealsAddresses;
  private final int queueCapacity;
  private final Map<EventLoop, HandshakeQueue> handshakeQueues = new ConcurrentHashMap<>();

  /**
   * Opens an unbound socket.
   *
   * @param eventLoopCount the event loops that serve its connections
   * @param concealsAddresses whether Netty, Vert.x and the TLS engine see the wildcard address in
   *     place of each peer's, so that none of their log messages and exceptions can contain it
   */
  public AdmittingServerChannel(
      ConnectionTable table,
      int eventLoopCount,
      TrustedProxies proxies,
      boolean concealsAddresses) {
    this.table = table;
    this.proxies = proxies;
    this.concealsAddresses = concealsAddresses;
    // The queues must fill before the table, which would evict handshakes that are half done.
    queueCapacity =
        Math.clamp(
            table.getLimits().maximumHandshakeCount() / 2 / eventLoopCount,
            1,
            MAXIMUM_QUEUE_CAPACITY);
  }

  @Override
  protected int doReadMessages(List<Object> channels) throws IOException {
    SocketChannel socket = javaChannel().accept();
    if (socket == null) {
      return 0;
    }
    if (!table.tryAcquireDescriptor()) {
      socket.close();
      return 0;
    }
    AcceptedChannel channel = new AcceptedChannel(this, socket, table, proxies, concealsAddresses);
    channel.startAdmission(this::getHandshakeQueue);
    channels.add(channel);
    return 1;
  }

  private HandshakeQueue getHandshakeQueue(EventLoop loop) {
    return handshakeQueues.computeIfAbsent(loop, _ -> new HandshakeQueue(loop, queueCapacity));
  }
}
