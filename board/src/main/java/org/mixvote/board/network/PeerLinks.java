package org.mixvote.board.network;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.TCPSSLOptions;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.environment.ReplicaSettings;
import org.mixvote.board.environment.TokenBucket;
import org.mixvote.board.message.Message;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.VertxInternals;
import org.mixvote.transport.admission.AdmittingServerChannel;
import org.mixvote.transport.admission.ConnectionTable;
import org.mixvote.transport.admission.DescriptorBudget;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.resolution.AddressSelector;
import org.mixvote.transport.resolution.SystemResolver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One mutually authenticated TLS connection to each other replica; the higher index dials. The
 * links have their own event loop, so that client and blob traffic cannot delay consensus messages.
 */
public final class PeerLinks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLinks.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final long INITIAL_REDIAL_DELAY_MILLIS = 50;
  private static final long MAXIMUM_REDIAL_DELAY_MILLIS = 500;

  /** A refused connection costs no handshake, and a restarted peer waits for the next attempt. */
  private static final long REFUSED_REDIAL_DELAY_MILLIS = 100;

  private static final long THROTTLE_DELAY_MILLIS = 20;

  /** A connection makes the core repeat its forwarding, so a peer can open only eight a second. */
  private static final int CONNECTION_COST = LinkReader.BUDGET_BYTE_COUNT_PER_SECOND / 8;

  private final long startNanos = System.nanoTime();
  private final Vertx vertx = VertxFactory.createVertx(1);
  private final ReplicaSettings settings;
  private final PeerListener listener;
  private final Map<Integer, Link> linksByPeer = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> recentAddresses = new ConcurrentHashMap<>();
  private final List<TokenBucket> budgets;
  private volatile boolean isClosed;
  private final ConnectionTable connections;

  public PeerLinks(ReplicaSettings settings, PeerListener listener) {
    this.settings = settings;
    this.listener = listener;
    this.budgets =
        Stream.generate(() -> new TokenBucket(LinkReader.BUDGET_BYTE_COUNT_PER_SECOND))
            .limit(settings.identity().getReplicaCount())
            .toList();
    connections =
        new ConnectionTable(
            DescriptorBudget.ofProcess(settings.identity().getReplicaCount()).getConsensusLimits());
  }

  public Map<String, Long> getRefusalCounts() {
    return connections.getRefusalCounts();
  }

  /** Listens on {@code listenAddress}, and keeps dialling the replicas with lower indexes. */
  public void start(
      SigningKey signingKey,
      InetSocketAddress listenAddress,
      IntFunction<InetSocketAddress> peerAddresses)
      throws IOException {
    NodeTls tls = new NodeTls(signingKey, settings.identity().logId());
    NetServerOptions serverOptions =
        tls.configureServer(new NetServerOptions(), settings.identity().replicaKeys());
    setIdleTimeout(serverOptions);
    // Anyone can start a handshake, so its signatures must not occupy the event loop.
    serverOptions.setSslEngineOptions(new JdkSSLEngineOptions().setUseWorkerThread(true));
    VertxInternals.setServerChannelFactory(
        vertx.getOrCreateContext(),
        () ->
            new AdmittingServerChannel(
                connections, serverOptions, TrustedProxies.NONE, /* concealsAddresses= */ false));
    try {
      Futures.await(
          vertx
              .createNetServer(serverOptions)
              .connectHandler(this::acceptSocket)
              .exceptionHandler(failure -> LOGGER.debug("A consensus handshake failed", failure))
              .listen(
                  listenAddress.getPort(),
                  SystemResolver.resolveListenerHost(listenAddress.getHostString())
                      .getHostAddress())
              .toCompletionStage()
              .toCompletableFuture());
    } catch (IOException exception) {
      throw new IOException(
          "cannot listen for consensus on %s:%s: %s"
              .formatted(
                  listenAddress.getHostString(), listenAddress.getPort(), exception.getMessage()),
          exception);
    }
    for (int peerIndex = 0; peerIndex < settings.replicaIndex(); peerIndex++) {
      NetClientOptions clientOptions =
          tls.configureClient(
              new NetClientOptions().setConnectTimeout(CONNECT_TIMEOUT_MILLIS),
              settings.identity().getReplicaKey(peerIndex));
      setIdleTimeout(clientOptions);
      new Dialer(peerIndex, peerAddresses, vertx.createNetClient(clientOptions)).start();
    }
  }

  /** Drops {@code message} if the peer is not connected or its write queue is full. */
  public void sendMessage(int peerIndex, Message message) {
    Link link = linksByPeer.get(peerIndex);
    if (link != null) {
      link.writeMessage(message);
    }
  }

  public void broadcastMessage(Message message) {
    linksByPeer.values().forEach(link -> link.writeMessage(message));
  }

  /** Returns the remote addresses of the last two connections to a peer, oldest first. */
  public List<String> getRecentAddresses(int peerIndex) {
    return recentAddresses.getOrDefault(peerIndex, List.of());
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    Futures.await(vertx.close().toCompletionStage().toCompletableFuture());
  }

  /** After a long partition, a new connection is faster than TCP's retransmission back-off. */
  private void setIdleTimeout(TCPSSLOptions options) {
    options
        .setReadIdleTimeout(
            Math.clamp(settings.timeouts().getStalenessMillis(), 1, Integer.MAX_VALUE))
        .setIdleTimeoutUnit(TimeUnit.MILLISECONDS);
  }

  private void acceptSocket(NetSocket socket) {
    OptionalInt peerIndex =
        NodeTls.findPeerKey(socket.sslSession())
            .map(settings.identity()::findReplicaIndex)
            .orElseGet(OptionalInt::empty);
    if (peerIndex.isPresent()
        && peerIndex.getAsInt() > settings.replicaIndex()
        && budgets.get(peerIndex.getAsInt()).tryAcquire(CONNECTION_COST, getNowMillis())) {
      attachSocket(peerIndex.getAsInt(), socket, () -> {});
    } else {
      socket.close();
    }
  }

  private void attachSocket(int peerIndex, NetSocket socket, Runnable closeListener) {
    recentAddresses.merge(
        peerIndex,
        List.of(String.valueOf(socket.remoteAddress())),
        (earlier, newest) -> List.of(earlier.getLast(), newest.getLast()));
    Link link = new Link(socket);
    LinkReader reader =
        new LinkReader(
            budgets.get(peerIndex),
            (message, byteCount) -> listener.onMessage(peerIndex, message, byteCount));
    socket.exceptionHandler(
        failure -> {
          LOGGER.debug("The link to replica {} failed", peerIndex, failure);
          link.abortConnection();
        });
    socket.closeHandler(
        _ -> {
          if (linksByPeer.remove(peerIndex, link)) {
            listener.onDisconnected(peerIndex);
          }
          closeListener.run();
        });
    Link replacedLink = linksByPeer.put(peerIndex, link);
    if (replacedLink != null) {
      replacedLink.abortConnection();
    }
    listener.onConnected(peerIndex);
    socket.handler(new Receiver(peerIndex, socket, link, reader)::receiveBytes);
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Pauses a socket while its peer is over budget, so that TCP slows the sender. */
  private final class Receiver {
    private final int peerIndex;
    private final NetSocket socket;
    private final Link link;
    private final LinkReader reader;
    private boolean isPaused;
    private boolean hasWarned;

    Receiver(int peerIndex, NetSocket socket, Link link, LinkReader reader) {
      this.peerIndex = peerIndex;
      this.socket = socket;
      this.link = link;
      this.reader = reader;
    }

    void receiveBytes(Buffer bytes) {
      try {
        if (!reader.tryDecodeAll(bytes, getNowMillis())) {
          pauseSocket();
        } else if (isPaused) {
          isPaused = false;
          socket.resume();
        }
      } catch (MalformedDataException exception) {
        LOGGER.warn("Closing the link to replica {}: {}", peerIndex, exception.getMessage());
        link.abortConnection();
        socket.resume();
      }
    }

    private void pauseSocket() {
      if (!hasWarned) {
        hasWarned = true;
        LOGGER.warn("Replica {} sends more than its quota, so its link is throttled", peerIndex);
      }
      isPaused = true;
      socket.pause();
      vertx.setTimer(
          THROTTLE_DELAY_MILLIS,
          _ -> {
            if (link.equals(linksByPeer.get(peerIndex))) {
              receiveBytes(Buffer.buffer());
            }
          });
    }
  }

  private final class Dialer {
    private final int peerIndex;
    private final IntFunction<InetSocketAddress> peerAddresses;
    private final NetClient client;
    private final Context context = vertx.getOrCreateContext();
    private @Nullable AddressSelector selector;
    private long redialDelayMillis = INITIAL_REDIAL_DELAY_MILLIS;

    Dialer(int peerIndex, IntFunction<InetSocketAddress> peerAddresses, NetClient client) {
      this.peerIndex = peerIndex;
      this.peerAddresses = peerAddresses;
      this.client = client;
    }

    void start() {
      context.runOnContext(_ -> connect());
    }

    private void connect() {
      InetSocketAddress address = peerAddresses.apply(peerIndex);
      selector =
          AddressSelector.reuseOrCreate(
              selector, context, address.getHostString(), address.getPort());
      selector
          .openConnection(client::connect)
          .onSuccess(
              socket -> attachSocket(peerIndex, socket, () -> scheduleRedial(advanceBackoff())))
          .onFailure(
              failure -> {
                LOGGER.debug(
                    "Cannot connect to replica {} at {}: {}",
                    peerIndex,
                    address,
                    failure.toString());
                scheduleRedial(
                    failure instanceof ConnectException
                        ? REFUSED_REDIAL_DELAY_MILLIS
                        : advanceBackoff());
              });
    }

    /**
     * The delay never resets, so a peer that keeps closing the link cannot force rapid handshakes.
     */
    private long advanceBackoff() {
      long delayMillis = redialDelayMillis;
      redialDelayMillis = Math.min(2 * delayMillis, MAXIMUM_REDIAL_DELAY_MILLIS);
      return delayMillis;
    }

    private void scheduleRedial(long delayMillis) {
      if (!isClosed) {
        vertx.setTimer(delayMillis, _ -> connect());
      }
    }
  }
}
