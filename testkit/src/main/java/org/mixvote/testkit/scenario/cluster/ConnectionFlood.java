package org.mixvote.testkit.scenario.cluster;

import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;

/** Holds connections to a local cluster's listeners, and replaces those that they close. */
final class ConnectionFlood implements AutoCloseable {
  private static final String TARGET_HOST = "127.0.0.1";
  private static final String REQUEST = "GET /checkpoint HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final String TLS_HANDSHAKE_RECORD_TYPE = "\u0016";
  private static final int SOURCE_NETWORK_COUNT = 5;
  private static final int CONNECT_INTERVAL_MS = 5;

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final List<Target> targets = new ArrayList<>();
  private volatile boolean isClosed;

  private ConnectionFlood() {}

  /** Holds {@code connectionCount} idle connections to a public listener without TLS. */
  static ConnectionFlood floodPublicListener(int port, int connectionCount) {
    ConnectionFlood flood = new ConnectionFlood();
    flood.new Target(port, REQUEST, connectionCount, connectionCount)
        .startClients(new NetClientOptions());
    return flood;
  }

  /** Holds authenticated connections and unfinished handshakes at each replica's node listener. */
  static ConnectionFlood floodNodeListeners(Manifest manifest, AddressBook addresses, KeyFile key) {
    ConnectionFlood flood = new ConnectionFlood();
    NodeTls tls = new NodeTls(key.getSigningKey(), manifest.getElectionId());
    int replicaCount = addresses.replicas().size();
    for (int index = 0; index < replicaCount; index++) {
      int port = addresses.replicas().get(index).node().port();
      flood.new Target(port, REQUEST, /* requiredCount= */ 128, /* maximumCount= */ 4200)
          .startClients(
              tls.configureClient(
                  new NetClientOptions(), manifest.getLogIdentity().getReplicaKey(index)));
      flood
          .new Target(
              port,
              TLS_HANDSHAKE_RECORD_TYPE,
              /* requiredCount= */ 128,
              /* maximumCount= */ 12_000 / replicaCount)
          .startClients(new NetClientOptions());
    }
    return flood;
  }

  /** Fails if the flood was too small to reach a listener's limits. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    vertx.close();
    for (Target target : targets) {
      if (target.totalCount.get() < target.requiredCount) {
        throw new IOException(
            "hold_connections opened %s connections to port %s, expected at least %s"
                .formatted(target.totalCount, target.port, target.requiredCount));
      }
    }
  }

  private final class Target {
    private final int port;
    private final String text;
    private final int requiredCount;
    private final int maximumCount;
    private final AtomicInteger openCount = new AtomicInteger();
    private final AtomicInteger totalCount = new AtomicInteger();

    Target(int port, String text, int requiredCount, int maximumCount) {
      this.port = port;
      this.text = text;
      this.requiredCount = requiredCount;
      this.maximumCount = maximumCount;
    }

    void startClients(NetClientOptions options) {
      targets.add(this);
      for (int network = 0; network < SOURCE_NETWORK_COUNT; network++) {
        // Each target has its own source addresses, and so its own ephemeral ports.
        String source = "127.1." + network + "." + targets.size();
        scheduleConnection(
            vertx.createNetClient(new NetClientOptions(options).setLocalAddress(source)));
      }
    }

    private void scheduleConnection(NetClient client) {
      if (!isClosed) {
        vertx.setTimer(CONNECT_INTERVAL_MS, _ -> openConnection(client));
      }
    }

    private void openConnection(NetClient client) {
      if (isClosed || openCount.get() >= maximumCount) {
        scheduleConnection(client);
      } else {
        client
            .connect(port, TARGET_HOST)
            .onSuccess(this::holdSocket)
            .onComplete(_ -> scheduleConnection(client));
      }
    }

    private void holdSocket(NetSocket socket) {
      openCount.incrementAndGet();
      totalCount.incrementAndGet();
      socket
          .handler(_ -> {})
          .exceptionHandler(_ -> {})
          .closeHandler(_ -> openCount.decrementAndGet())
          .write(text);
    }
  }
}
