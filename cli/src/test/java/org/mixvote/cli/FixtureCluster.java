package org.mixvote.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;

/**
 * Runs the nodes of a {@link ReleaseFixture} in this process, on free ports that {@code
 * new-addresses.json} lists. The replicas' clock starts at a given time, whatever today's date is.
 */
final class FixtureCluster {
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final ReleaseFixture fixture;
  private final AddressBook addresses;

  FixtureCluster(ReleaseFixture fixture) throws IOException {
    this.fixture = fixture;
    Manifest manifest = fixture.readManifest();
    LoopbackPorts ports = LoopbackPorts.reserveBlock();
    resources.add(ports);
    addresses = ports.allocateAddresses(manifest.getReplicas().size(), manifest.getMixers().size());
    addresses.write(fixture.resolvePath("new-addresses.json"));
  }

  /** Returns once every replica has applied a block from {@code restartTime} or later. */
  AddressBook startReplicas(String directoryName, Instant restartTime) throws Exception {
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), restartTime));
    for (int index = 0; index < addresses.replicas().size(); index++) {
      resources.add(fixture.startReplica(index, directoryName, addresses, clock));
    }
    for (URI url : addresses.getPublicUrls()) {
      Polling.waitUntil(() -> hasNewBlock(fetchStatus(url), restartTime));
    }
    return addresses;
  }

  /** Starts the mixers from {@code firstIndex} on. */
  void startMixers(String directoryName, int firstIndex) throws IOException {
    for (int index = firstIndex; index < addresses.mixers().size(); index++) {
      NodeSettings settings = fixture.readSettings("mixer-" + index, directoryName);
      resources.add(
          Mixer.start(
              new MixerConfiguration(
                  settings.readManifest(),
                  () -> addresses,
                  SecretInput.readNodeKey(settings, Role.MIXER),
                  settings.dataDirectory())));
    }
  }

  ElectionStatus fetchStatus() throws IOException {
    return fetchStatus(addresses.getPublicUrls().getFirst());
  }

  void waitForPhase(String phase) throws Exception {
    for (URI url : addresses.getPublicUrls()) {
      Polling.waitUntil(() -> fetchStatus(url).phase().equals(phase));
    }
  }

  /** Waits for a suspension, and ends it as a quorum of the replicas' operators does. */
  void confirmClose() throws Exception {
    waitForPhase("suspended");
    String idOption = " --election-id " + fixture.readManifest().getElectionId().toHex();
    String boardOptions = " --addresses ./new-addresses.json" + idOption;
    List<String> commands = new ArrayList<>(List.of("propose --output ./close" + boardOptions));
    for (String party : List.of("replica-1", "replica-2", "replica-3")) {
      commands.add(
          "sign ./close --yes --key ./PARTY/secret.key --signature ./PARTY/close --manifest ./public/manifest.json"
                  .replace("PARTY", party)
              + idOption);
    }
    commands.add(
        "submit ./close --signature ./replica-1/close ./replica-2/close ./replica-3/close --receipt ./close.receipt"
            + boardOptions);
    commands.forEach(command -> fixture.runCommand("confirm-close " + command).assertSuccess());
  }

  void stopNodes() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  private static boolean hasNewBlock(ElectionStatus status, Instant restartTime) {
    return status.replica().availability().equals("ready")
        && status.boardTimeMs() >= restartTime.toEpochMilli();
  }

  private static ElectionStatus fetchStatus(URI replicaUrl) throws IOException {
    try (InputStream body = replicaUrl.resolve(ElectionStatus.PATH).toURL().openStream()) {
      return ElectionStatus.fromJson(body.readAllBytes());
    }
  }
}
