package org.mixvote.trustee.mixer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.PortAllocator;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.trustee.TrusteeStatus;
import org.mixvote.trustee.storage.TrusteeDirectory;

class MixerTest {
  private static final PortAllocator PORTS = new PortAllocator();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final TestElection election = new TestElection(1, 1, 10);
  private final KeyFile mixerKey = election.getKey(TrusteeId.ofMixer(0));
  private final KeyFile replicaKey = election.getKey(TrusteeId.ofReplica(0));
  private final Vertx vertx = VertxFactory.createVertx(1);

  @TempDir Path directory;

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void servesItsListenersBeforeAnyReplicaAnswersAndReleasesItsDirectoryOnClose()
      throws IOException {
    try (ServerSocket silentReplica = openSocket()) {
      MixerAddresses own = allocateAddresses();
      Address replica = getAddress(silentReplica);
      AddressBook addresses =
          new AddressBook(
              List.of(
                  new ReplicaAddresses(
                      URI.create("http://" + replica), replica, replica, replica, null)),
              List.of(own));
      Manifest manifest = election.getManifest();
      assertThatThrownBy(() -> new MixerConfiguration(manifest, addresses, replicaKey, directory))
          .hasMessageContaining("role replica, expected mixer");

      Mixer mixer = Mixer.start(new MixerConfiguration(manifest, addresses, mixerKey, directory));
      try (mixer;
          HttpEndpoint admin = HttpEndpoint.open(vertx, URI.create("http://" + own.admin()))) {
        byte[] body = Futures.await(admin.get("/v1/trustee", 4096, TIMEOUT)).getBody();
        assertThat(Json.decode(body, TrusteeStatus.class))
            .isEqualTo(
                new TrusteeStatus(
                    1, manifest.getElectionId(), Role.MIXER, 0, 0, null, false, 0, 0, null));
        assertThat(Futures.await(admin.get("/metrics", 1 << 20, TIMEOUT)).getBody())
            .asString(StandardCharsets.UTF_8)
            .contains("mixvote_arithmetic_kernels{state=\"failed\"}");
        assertThatThrownBy(() -> fetchCheckpoint(own.node(), replicaKey.getSigningKey()))
            .isInstanceOf(HttpStatusException.class)
            .hasMessageContaining("no checkpoint yet");
        assertThatThrownBy(() -> fetchCheckpoint(own.node(), SigningKey.generate()))
            .isInstanceOf(IOException.class);
      }
      assertThat(mixer.getTermination()).isCompleted();
      TrusteeDirectory.open(directory, manifest.getElectionId(), TrusteeId.ofMixer(0)).close();
    }
  }

  private void fetchCheckpoint(Address address, SigningKey clientKey) throws IOException {
    HttpClientOptions options =
        new NodeTls(clientKey, election.getManifest().getElectionId())
            .configureClient(new HttpClientOptions(), mixerKey.getIdentity().signingKey());
    try (HttpEndpoint endpoint =
        HttpEndpoint.open(vertx, URI.create("https://" + address), options, 1)) {
      Futures.await(endpoint.get("/checkpoint", 4096, TIMEOUT));
    }
  }

  private static MixerAddresses allocateAddresses() throws IOException {
    return new MixerAddresses(
        new Address(PortAllocator.HOST, PORTS.allocatePort()),
        new Address(PortAllocator.HOST, PORTS.allocatePort()));
  }

  private static ServerSocket openSocket() throws IOException {
    return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  private static Address getAddress(ServerSocket socket) {
    return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
  }
}
