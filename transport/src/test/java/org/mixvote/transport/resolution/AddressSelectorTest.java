package org.mixvote.transport.resolution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Context;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.SocketAddress;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.mixvote.common.PortAllocator;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;

class AddressSelectorTest {
  private final Vertx vertx = VertxFactory.createVertx(1);
  private final Context context = vertx.getOrCreateContext();
  private final NetClient client = vertx.createNetClient();
  private final List<Closeable> sockets = new ArrayList<>();
  private final PortAllocator ports = new PortAllocator();
  private final int port;
  private final AddressSelector selector;
  private final Semaphore startedLookups = new Semaphore(0);

  /** An empty list is an unknown name, and an incomplete future a silent name server. */
  private volatile CompletableFuture<List<InetAddress>> records = new CompletableFuture<>();

  AddressSelectorTest() throws IOException {
    port = ports.allocatePort();
    selector = new AddressSelector(context, "vote_replica_1", port, this::resolveHost);
  }

  @AfterEach
  void closeResources() throws Exception {
    records.complete(List.of());
    vertx.close().await();
    for (Closeable socket : sockets) {
      socket.close();
    }
    ports.close();
  }

  @Test
  void skipsAddressesThatRefuseConnections() throws IOException {
    setRecords("127.0.0.2", "::1", "127.0.0.3", "127.0.0.4");
    openListener("127.0.0.4", 50);

    assertThat(connect()).isEqualTo("127.0.0.4");
  }

  @Test
  void skipsAnAddressThatDropsPackets() throws IOException {
    setRecords("127.0.0.2", "127.0.0.3");
    fillBacklog(openListener("127.0.0.2", 1));
    openListener("127.0.0.3", 50);

    assertThat(connect()).isEqualTo("127.0.0.3");
  }

  @Test
  void keepsAnAddressUntilItFails() throws IOException {
    setRecords("127.0.0.2", "127.0.0.3");
    ServerSocket second = openListener("127.0.0.3", 50);
    assertThat(connect()).isEqualTo("127.0.0.3");
    openListener("127.0.0.2", 50);
    assertThat(connect()).isEqualTo("127.0.0.3");

    second.close();

    assertThat(connect()).isEqualTo("127.0.0.2");
  }

  @Test
  void leavesAnAddressThatAcceptsConnectionsButAnswersNoRequest() throws IOException {
    setRecords("127.0.0.2", "127.0.0.3");
    openListener("127.0.0.2", 1000);
    openListener("127.0.0.3", 1000);
    String failedHost = connect();

    context.runOnContext(
        _ -> selector.reportFailure(SocketAddress.inetSocketAddress(port, failedHost)));

    waitForOtherHost(failedHost);
    assertThat(connect()).isNotEqualTo(failedHost);
  }

  @Test
  void failureDuringALookupDoesNotCountAgainstTheNextAddress() throws IOException {
    setRecords("127.0.0.2");
    openListener("127.0.0.2", 1000);
    openListener("127.0.0.3", 1000);
    SocketAddress failedAddress = SocketAddress.inetSocketAddress(port, connect());
    records = new CompletableFuture<>();

    context.runOnContext(
        _ -> {
          selector.reportFailure(failedAddress);
          var _ = selector.openConnection(client::connect);
          selector.reportFailure(failedAddress);
          records.complete(
              List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3")));
        });

    waitForOtherHost(failedAddress.host());
    assertThat(List.of(connect(), connect())).containsOnly("127.0.0.3");
  }

  @Test
  void followsANameWhoseFormerAddressStillAccepts() throws IOException {
    openListener("127.0.0.2", 1000);
    openListener("127.0.0.3", 50);
    setRecords("127.0.0.2");
    assertThat(connect()).isEqualTo("127.0.0.2");

    setRecords("127.0.0.3");

    waitForOtherHost("127.0.0.2");
    assertThat(connect()).isEqualTo("127.0.0.3");
  }

  @Test
  void resolvesANameThatAppearsLater() throws IOException {
    openListener("127.0.0.2", 50);
    setRecords();
    assertThatThrownBy(this::connect).isInstanceOf(UnknownHostException.class);

    setRecords("127.0.0.2");

    assertThat(connect()).isEqualTo("127.0.0.2");
  }

  @Test
  void keepsItsAddressWhileTheNameServerFails() throws IOException {
    setRecords("127.0.0.2");
    assertThatThrownBy(this::connect).isInstanceOf(ConnectException.class);
    setRecords();
    assertThatThrownBy(this::connect).isInstanceOf(ConnectException.class);
    records = new CompletableFuture<>();
    assertThatThrownBy(this::connect).isInstanceOf(ConnectException.class);

    openListener("127.0.0.2", 50);

    assertThat(connect()).isEqualTo("127.0.0.2");
  }

  @Test
  void failsAPendingLookupWhenVertxCloses() {
    CompletableFuture<String> connection = startConnection();
    startedLookups.acquireUninterruptibly();
    Promise<Void> idle = Promise.promise();
    context.runOnContext(idle::complete);
    idle.future().await();

    vertx.close().await();

    assertThatThrownBy(() -> Futures.await(connection)).hasMessage("the client is closed");
  }

  private List<InetAddress> resolveHost(String host) throws UnknownHostException {
    startedLookups.release();
    List<InetAddress> addresses = records.join();
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return addresses;
  }

  private void setRecords(String... literals) {
    records =
        CompletableFuture.completedFuture(
            Arrays.stream(literals).map(InetAddress::ofLiteral).toList());
  }

  private ServerSocket openListener(String literal, int backlog) throws IOException {
    ServerSocket listener = new ServerSocket(port, backlog, InetAddress.ofLiteral(literal));
    sockets.add(listener);
    return listener;
  }

  /** The kernel then drops further connection requests, as a firewall does. */
  private void fillBacklog(ServerSocket listener) throws IOException {
    try {
      while (true) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.connect(listener.getLocalSocketAddress(), 300);
      }
    } catch (SocketTimeoutException _) {
      // The backlog is full.
    }
  }

  private void waitForOtherHost(String host) throws IOException {
    for (int count = 0; count < 300 && connect().equals(host); count++) {
      Futures.sleep(Duration.ofMillis(100));
    }
  }

  private String connect() throws IOException {
    return Futures.await(startConnection());
  }

  private CompletableFuture<String> startConnection() {
    Promise<String> host = Promise.promise();
    context.runOnContext(
        _ ->
            selector
                .openConnection(client::connect)
                .map(socket -> socket.remoteAddress().host())
                .onComplete(host));
    return host.future().toCompletionStage().toCompletableFuture();
  }
}
