package org.mixvote.replica.data;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.board.BoardSource;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.key.VerifyingKey;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Router;

/** The data services of all replicas on loopback sockets, over one log without consensus. */
final class DataCluster implements AutoCloseable {
  static final RequestLimit MOCK_LIMIT = new RequestLimit("mock", 1000);

  private static final String HOST = "127.0.0.1";

  final Vertx vertx = VertxFactory.createVertx(1);
  final MemoryLog log;
  final List<DataService> services = new ArrayList<>();
  final AtomicBoolean isReady = new AtomicBoolean(true);
  final AddressBook addresses;
  final List<Router> nodeRouters;
  final List<Router> mixerRouters = new ArrayList<>();
  private final TestElection election;
  private volatile ElectionSnapshot snapshot;

  DataCluster(TestElection election, Path directory) throws IOException {
    this(election, directory, (_, _) -> {});
  }

  /** Starts replicas whose routes {@code mockRoutes} can override, by replica index. */
  DataCluster(TestElection election, Path directory, BiConsumer<Integer, Router> mockRoutes)
      throws IOException {
    this.election = election;
    log = new MemoryLog(election);
    Manifest manifest = election.getManifest();
    List<KeyFile> keys = election.getKeys(Role.REPLICA);
    List<Router> publicRouters = keys.stream().map(_ -> new Router()).toList();
    nodeRouters = keys.stream().map(_ -> new Router()).toList();
    List<VerifyingKey> trusteeKeys =
        manifest.getTrustees().stream()
            .map(trustee -> manifest.getIdentity(trustee).signingKey())
            .toList();
    List<ReplicaAddresses> replicas = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      NodeTls tls = new NodeTls(keys.get(index).getSigningKey(), manifest.getElectionId());
      Address node =
          startListener(
              tls.configureServer(new HttpServerOptions(), trusteeKeys), nodeRouters.get(index));
      Address open = startListener(new HttpServerOptions(), publicRouters.get(index));
      replicas.add(
          new ReplicaAddresses(
              URI.create("http://" + HOST + ":" + open.port()), open, node, node, null));
    }
    List<MixerAddresses> mixers = new ArrayList<>();
    for (KeyFile key : election.getKeys(Role.MIXER)) {
      mixerRouters.add(new Router());
      HttpServerOptions options =
          new NodeTls(key.getSigningKey(), manifest.getElectionId())
              .configureServer(new HttpServerOptions(), trusteeKeys);
      mixers.add(new MixerAddresses(startListener(options, mixerRouters.getLast()), null));
    }
    addresses = new AddressBook(replicas, mixers);
    snapshot = new ElectionState(manifest, election.getRoll()).getSnapshot();
    for (int index = 0; index < keys.size(); index++) {
      DataService service =
          DataService.start(
              vertx,
              manifest,
              addresses,
              keys.get(index),
              election.getRoll(),
              directory.resolve("replica-" + index),
              new DataService.LocalState(log, () -> snapshot, isReady::get));
      mockRoutes.accept(index, publicRouters.get(index));
      mockRoutes.accept(index, nodeRouters.get(index));
      service.addPublicRoutes(publicRouters.get(index));
      service.addNodeRoutes(nodeRouters.get(index));
      services.add(service);
    }
  }

  CertifiedCheckpoint appendEntries(List<byte[]> entries) {
    CertifiedCheckpoint checkpoint = log.appendEntries(entries);
    services.forEach(service -> service.recordCheckpoint(checkpoint));
    return checkpoint;
  }

  /** Publishes the state of {@code driver} and those of its entries that the log lacks. */
  void publishLog(ElectionDriver driver) {
    publishLog(driver, driver.getSnapshot());
  }

  void publishLog(ElectionDriver driver, ElectionSnapshot state) {
    int logSize = (int) snapshot.logSize();
    snapshot = state;
    appendEntries(driver.getLog().subList(logSize, driver.getLog().size()));
  }

  BoardConnection connectAsMixer() {
    return BoardConnection.connectNode(
        vertx,
        election.getManifest(),
        addresses,
        election.getKey(TrusteeId.ofMixer(0)).getSigningKey());
  }

  BoardSource openPublicSource(int... replicaIndexes) {
    return BoardSource.openUrls(
        vertx, Arrays.stream(replicaIndexes).mapToObj(addresses.getPublicUrls()::get).toList());
  }

  @Override
  public void close() {
    services.forEach(DataService::close);
    vertx.close().await();
  }

  private Address startListener(HttpServerOptions options, Router router) {
    return new Address(
        HOST,
        HttpListener.start(vertx, options.setHost(HOST).setPort(0), router, ListenerLimits.NODE)
            .join()
            .getPort());
  }
}
