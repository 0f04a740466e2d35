package org.mixvote.transport.resolution;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Finds an address that accepts TCP connections, with the staggered attempts of RFC 8305. */
final class ConnectionRace implements AutoCloseable {
  private static final long ATTEMPT_DELAY_MILLIS = 250;

  /** The time after the start of the last attempt. */
  private static final long TIMEOUT_MILLIS = 3000;

  private final Selector selector = Selector.open();
  private final List<SocketChannel> channels = new ArrayList<>();

  private ConnectionRace() throws IOException {}

  /** Blocks until one of {@code addresses} accepts a connection, and closes all connections. */
  static Optional<InetAddress> findReachableAddress(List<InetAddress> addresses, int port)
      throws IOException {
    try (ConnectionRace race = new ConnectionRace()) {
      Optional<InetAddress> winner = Optional.empty();
      for (Iterator<InetAddress> next = addresses.iterator();
          winner.isEmpty() && next.hasNext(); ) {
        InetAddress address = next.next();
        winner =
            race.startAttempt(address, port)
                ? Optional.of(address)
                : race.awaitWinner(next.hasNext() ? ATTEMPT_DELAY_MILLIS : TIMEOUT_MILLIS);
      }
      return winner;
    }
  }

  @Override
  public void close() throws IOException {
    selector.close();
    for (SocketChannel channel : channels) {
      channel.close();
    }
  }

  /** Returns whether the connection was established at once. */
  private boolean startAttempt(InetAddress address, int port) throws IOException {
    SocketChannel channel = SocketChannel.open();
    channels.add(channel);
    try {
      channel.configureBlocking(false);
      if (channel.connect(new InetSocketAddress(address, port))) {
        return true;
      }
      channel.register(selector, SelectionKey.OP_CONNECT, address);
    } catch (IOException | UnsupportedAddressTypeException _) {
      channel.close();
    }
    return false;
  }

  /** Returns nothing after {@code timeoutMillis}, or as soon as every attempt has failed. */
  private Optional<InetAddress> awaitWinner(long timeoutMillis) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    long remainingMillis = timeoutMillis;
    while (remainingMillis > 0 && channels.stream().anyMatch(SocketChannel::isOpen)) {
      selector.select(remainingMillis);
      for (SelectionKey key : selector.selectedKeys()) {
        try {
          if (((SocketChannel) key.channel()).finishConnect()) {
            return Optional.of((InetAddress) key.attachment());
          }
        } catch (IOException _) {
          key.channel().close();
        }
      }
      selector.selectedKeys().clear();
      remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
    }
    return Optional.empty();
  }
}
