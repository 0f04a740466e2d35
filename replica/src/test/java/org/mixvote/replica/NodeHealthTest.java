package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Health.Margin;
import org.mixvote.client.status.Health.NodeHealth;
import org.mixvote.client.status.Health.State;
import org.mixvote.client.status.Health.Threshold;
import org.mixvote.client.status.Readiness;
import org.mixvote.client.status.StatusClient;
import org.mixvote.common.Directories;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.board.ViewFeed;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.Release;

/** What the status document of a real replica says about the nodes around it. */
@Timeout(300)
class NodeHealthTest {
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);

  @TempDir private Path directory;

  @Test
  void showsAStoppedMixerAndForkAlarmsThatSurviveARestart() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      Replica replica = local.startReplica(0);
      assertThat(Readiness.listProblems(waitForStatus(local, _ -> true)))
          .contains("too few mixers for ceremony");
      Mixer mixer = local.startMixer();
      ElectionStatus healthy =
          waitForStatus(
              local,
              status ->
                  status.phase().equals("voting") && Readiness.listProblems(status).isEmpty());
      assertThat(getNode(healthy, MIXER).release())
          .isEqualTo(Release.VERSION)
          .isNotIn("0.1.0", "0.2.0", "0.2.0+3", "unpackaged+3");
      assertThat(getNode(healthy, MIXER).missedCeremony()).isFalse();

      mixer.close();
      ElectionStatus stopped =
          waitForStatus(local, status -> getNode(status, MIXER).state() == State.UNREACHABLE);
      assertThat(getNode(stopped, MIXER).sinceTimeMs())
          .isGreaterThan(getNode(healthy, MIXER).sinceTimeMs());
      assertThat(stopped.health().margins())
          .contains(new Margin(Threshold.DECRYPTION, Role.MIXER, 0, 1, 1));

      replica.close();
      Files.createDirectory(directory.resolve("mixer/fork-evidence"));
      Files.createDirectory(directory.resolve("replica-0/trustee/fork-evidence"));
      mixer = local.startMixer();
      local.startReplica(0);
      ElectionStatus alarmed =
          waitForStatus(
              local,
              status ->
                  getNode(status, MIXER).alarm() != null
                      && status.replica().availability().equals("ready"));
      assertThat(alarmed.health().nodes())
          .map(NodeHealth::alarm)
          .containsExactly("log.fork", "log.fork");
      assertThat(alarmed.health().nodes()).map(NodeHealth::state).containsOnly(State.NOT_READY);
      assertThat(mixer.getTermination()).isNotDone();
    }
  }

  @Test
  void replicaThatRefusesBallotsAfterAReportedForkShowsAnAlarm() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      local.moveReplica(0);
      TrusteeId self = TrusteeId.ofReplica(0);
      Files.createFile(
          Files.createDirectories(directory.resolve("replica-0/trustee")).resolve("reported-fork"));
      local.startReplica(0);

      ElectionStatus status =
          waitForStatus(local, current -> current.replica().availability().equals("ready"));

      assertThat(getNode(status, self).alarm()).isEqualTo("log.reported_fork");
      assertThat(Readiness.listProblems(status)).contains("replica 0 reports an alarm");
      URI adminUrl =
          URI.create("http://" + local.getAddresses().findAdminAddress(self).orElseThrow());
      try (HttpEndpoint admin = HttpEndpoint.open(local.getVertx(), adminUrl)) {
        assertThat(List.of("/healthz", "/readyz"))
            .map(path -> LocalElection.getError(admin.get(path, 9999, LocalElection.TIMEOUT)))
            .containsExactly("503 alarm", "503 not_ready");
        assertThat(admin.get("/metrics", 1 << 20, LocalElection.TIMEOUT).join().getBody())
            .asString(StandardCharsets.UTF_8)
            .contains("mixvote_alarm 1");
      }
    }
  }

  @Test
  void mixerDoesNotCountWhileItCannotWriteToItsDisk() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      local.startReplica(0);
      local.startMixer();
      waitForStatus(local, status -> getNode(status, MIXER).state() == State.READY);

      // Unlike a lack of permission, a directory at the record's path also fails root's writes.
      File checkpoint = directory.resolve("mixer/checkpoint").toFile();
      while (!checkpoint.mkdir()) {
        Files.delete(checkpoint.toPath());
      }
      ElectionStatus failing =
          waitForStatus(local, status -> getNode(status, MIXER).state() == State.NOT_READY);

      assertThat(Readiness.listProblems(failing)).contains("too few mixers for shuffle");
      Files.delete(checkpoint.toPath());
      waitForStatus(local, status -> getNode(status, MIXER).state() == State.READY);
    }
  }

  /** A dangling link and a misplaced file stand for a full volume, which a test cannot mount. */
  @Test
  void replicaReportsALinkedBlobVolumeWithoutSpace() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      local.moveReplica(0);
      TrusteeId self = TrusteeId.ofReplica(0);
      Address admin = local.getAddresses().findAdminAddress(self).orElseThrow();
      Path blobs = Files.createDirectory(directory.resolve("volume"));
      Path link = Files.createSymbolicLink(directory.resolve("replica-0/blobs"), blobs);
      local.startReplica(0);
      waitForStatus(local, status -> getNode(status, self).state() == State.READY);
      assertThat(fetchMetrics(local, admin)).doesNotContain("mixvote_disk_free_bytes 0.0");

      replaceLink(link, directory.resolve("absent"));
      assertThat(fetchMetrics(local, admin)).contains("mixvote_disk_free_bytes 0.0");

      replaceLink(link, blobs);
      // This file fails the upload of the mixer's commitment.
      Path obstacle = Files.createFile(blobs.resolve("uploaders"));
      local.startMixer();
      waitForStatus(local, status -> getNode(status, self).state() == State.NOT_READY);

      Files.delete(obstacle);
      waitForStatus(local, status -> getNode(status, self).state() == State.READY);
    }
  }

  @Test
  void mixerWithoutACheckpointReportsThatItIsAwaited() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      Address admin = LocalElection.findFreeAddresses(1).getFirst();
      AddressBook addresses =
          new AddressBook(
              local.getAddresses().replicas(),
              List.of(new MixerAddresses(local.getAddresses().getNodeAddress(MIXER), admin)));
      TestElection election = local.getElection();
      try (var _ =
          Mixer.start(
              new MixerConfiguration(
                  election.getManifest(),
                  addresses,
                  election.getKey(MIXER),
                  directory.resolve("mixer")),
              new TrusteeDecorator(NodeHealthTest::withholdViews, UnaryOperator.identity()))) {
        assertThat(fetchMetrics(local, admin)).contains("mixvote_awaited 0.0");

        local.startReplica(0);
        while (!fetchMetrics(local, admin).contains("mixvote_awaited 1.0")) {
          Thread.sleep(100);
        }

        assertThat(fetchMetrics(local, admin))
            .noneMatch(
                line ->
                    line.startsWith("mixvote_log_entries")
                        || line.startsWith("mixvote_on_schedule"));
      }
    }
  }

  @Test
  void mixerOfAnotherElectionWithTheSameKeysDoesNotCount() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      TestElection election = local.getElection();
      Manifest otherManifest = new TestElection(1, 1, 10).getManifest();
      // The replica reaches this mixer only through its bind_host.
      Address listener = local.getAddresses().getNodeAddress(MIXER);
      AddressBook ownAddresses =
          new AddressBook(
              local.getAddresses().replicas(),
              List.of(
                  new MixerAddresses(
                      new Address("127.0.0.2", listener.port()), null, listener.host())));
      ownAddresses.write(directory.resolve("addresses.json"));
      try (var _ =
          Mixer.start(
              new MixerConfiguration(
                  otherManifest,
                  AddressBook.read(directory.resolve("addresses.json")),
                  election.getKey(MIXER),
                  directory.resolve("other")))) {
        local.startReplica(0);
        ElectionStatus probed =
            waitForStatus(local, status -> getNode(status, MIXER).state() != State.UNREACHABLE);
        assertThat(getNode(probed, MIXER).state()).isEqualTo(State.OTHER_ELECTION);
        assertThat(Readiness.listProblems(probed)).contains("too few mixers for ceremony");
      }
    }
  }

  @Test
  void connectedReplicasWithReplacementDisksAreShownAsUnableToVote() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4)) {
      Directories.deleteDirectory(directory.resolve("replica-2"));
      Directories.deleteDirectory(directory.resolve("replica-3"));
      for (int index = 0; index < 4; index++) {
        local.startReplica(index);
      }
      ElectionStatus stalled =
          waitForStatus(
              local,
              status ->
                  status.replica().connectedPeerIndexes().size() == 3
                      && getNode(status, TrusteeId.ofReplica(0)).voting()
                      && IntStream.range(1, 4)
                          .mapToObj(index -> getNode(status, TrusteeId.ofReplica(index)))
                          .allMatch(node -> node.release() != null)
                      && getNode(status, TrusteeId.ofReplica(1)).voting());
      assertThat(getNode(stalled, TrusteeId.ofReplica(2)).voting()).isFalse();
      assertThat(stalled.health().margins())
          .contains(new Margin(Threshold.VOTING, Role.REPLICA, 2, 3, 4));
    }
  }

  /** Replica 0 dials no consensus link, so only the second process's probes can reveal it. */
  @Test
  void keysOfAMixerAndOfReplicaZeroThatRunTwiceAreReported() throws Exception {
    try (LocalElection local = new LocalElection(directory, 4)) {
      for (int index = 0; index < 3; index++) {
        local.startReplica(index);
      }
      local.startMixer();
      TestElection election = local.getElection();
      List<Address> free = LocalElection.findFreeAddresses(4);
      List<ReplicaAddresses> replicas = new ArrayList<>(local.getAddresses().replicas());
      AddressBook mixerAddresses =
          new AddressBook(replicas, List.of(new MixerAddresses(free.get(3), null)));
      replicas.set(
          0,
          new ReplicaAddresses(
              URI.create("http://" + free.get(0)), free.get(0), free.get(1), free.get(2), null));
      AddressBook replicaAddresses = new AddressBook(replicas, local.getAddresses().mixers());
      try (var _ =
              Mixer.start(
                  new MixerConfiguration(
                      election.getManifest(),
                      mixerAddresses,
                      election.getKey(MIXER),
                      directory.resolve("second-mixer")));
          var _ =
              Replica.start(
                  new ReplicaConfiguration(
                      election.getManifest(),
                      () -> replicaAddresses,
                      election.getKey(TrusteeId.ofReplica(0)),
                      directory.resolve("roll"),
                      directory.resolve("second-replica"),
                      Optional.empty(),
                      Optional.empty(),
                      TrustedProxies.NONE),
                  ReplicaDecorator.NONE,
                  Clock.systemUTC())) {
        List<String> expectedProblems =
            List.of("the key of mixer 0 runs twice", "the key of replica 0 runs twice");
        ElectionStatus status =
            waitForStatus(
                local, current -> Readiness.listProblems(current).containsAll(expectedProblems));
        assertThat(getNode(status, TrusteeId.ofReplica(1)).duplicateKey()).isFalse();
      }
    }
  }

  @Test
  void replicaIsNeitherReadyNorSpareUntilItHasTheLoggedBlobs() throws Exception {
    try (LocalElection local = new LocalElection(directory, 1)) {
      local.moveReplica(0);
      TrusteeId self = TrusteeId.ofReplica(0);
      URI adminUrl =
          URI.create("http://" + local.getAddresses().findAdminAddress(self).orElseThrow());
      try (var _ = local.startReplica(0);
          var _ = local.startMixer()) {
        waitForStatus(
            local,
            status ->
                status.trustees().stream()
                    .anyMatch(trustee -> trustee.commitment().equals("accepted")));
      }
      Path blobs = directory.resolve("replica-0/blobs");
      Path savedBlobs = Files.move(blobs, directory.resolve("saved-blobs"));
      local.startReplica(0);
      ElectionStatus restored =
          waitForStatus(local, status -> getNode(status, self).state() == State.READY);

      assertThat(Readiness.listProblems(restored)).contains("too few replicas for voting");
      try (HttpEndpoint admin = HttpEndpoint.open(local.getVertx(), adminUrl)) {
        Supplier<String> probe =
            () -> LocalElection.getError(admin.get("/readyz", 9999, LocalElection.TIMEOUT));
        assertThat(probe.get()).startsWith("503");

        for (Path file : Directories.listFiles(savedBlobs)) {
          Path target = blobs.resolve(savedBlobs.relativize(file));
          Files.createDirectories(target.getParent());
          Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
        }
        waitForStatus(
            local,
            status -> !Readiness.listProblems(status).contains("too few replicas for voting"));
        assertThat(probe.get()).isEqualTo("none");
      }
    }
  }

  private static TrusteeBoard withholdViews(TrusteeBoard board) {
    return (TrusteeBoard)
        Proxy.newProxyInstance(
            TrusteeBoard.class.getClassLoader(),
            new Class<?>[] {TrusteeBoard.class},
            (_, method, arguments) ->
                method.getName().equals("awaitView")
                    ? new ViewFeed().awaitView(0)
                    : method.invoke(board, arguments));
  }

  private static void replaceLink(Path link, Path target) throws IOException {
    Files.move(
        Files.createSymbolicLink(link.resolveSibling("link"), target),
        link,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<String> fetchMetrics(LocalElection local, Address admin) {
    try (HttpEndpoint endpoint =
        HttpEndpoint.open(local.getVertx(), URI.create("http://" + admin))) {
      byte[] body = endpoint.get("/metrics", 1 << 20, LocalElection.TIMEOUT).join().getBody();
      return new String(body, StandardCharsets.UTF_8).lines().toList();
    }
  }

  private static NodeHealth getNode(ElectionStatus status, TrusteeId trustee) {
    return status.health().nodes().stream()
        .filter(node -> node.node().toTrustee().equals(trustee))
        .findFirst()
        .orElseThrow();
  }

  private static ElectionStatus waitForStatus(
      LocalElection local, Predicate<ElectionStatus> condition) throws InterruptedException {
    try (HttpEndpoint endpoint = local.openEndpoint(0)) {
      while (true) {
        ElectionStatus status = StatusClient.fetchStatus(endpoint, LocalElection.TIMEOUT).join();
        if (condition.test(status)) {
          return status;
        }
        Thread.sleep(100);
      }
    }
  }
}
