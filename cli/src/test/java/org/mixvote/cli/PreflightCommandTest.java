package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.common.Directories;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** Preflight fails in the states in which a node cannot run. */
class PreflightCommandTest {
  private static final TestElection ELECTION = new TestElection(1, 1, 10);
  private static final TrusteeId REPLICA = TrusteeId.ofReplica(0);
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);

  @TempDir Path directory;
  private LoopbackPorts ports;
  private AddressBook addresses;
  private Path data;

  @BeforeEach
  void initializeReplica() throws IOException {
    ports = LoopbackPorts.reserveBlock();
    addresses = ports.allocateAddresses(1, 1);
    OperatorFiles files = new OperatorFiles(directory, ELECTION);
    files.writeFiles(addresses);
    data = directory.resolve("data");
    files.initializeNode(REPLICA, data, "").assertSuccess();
  }

  @AfterEach
  void releasePorts() throws IOException {
    ports.close();
  }

  @Test
  void failsOnForkEvidenceADamagedRollAndAPortInUse() throws IOException {
    assertThat(runPreflight().output())
        .contains("PASS  files", "PASS  database", "PASS  alarm", "PASS  ports");
    Files.createDirectories(data.resolve("trustee/fork-evidence"));
    Files.writeString(data.resolve("pinned/roll.bin"), "damaged");
    try (var _ =
        new ServerSocket(
            addresses.replicas().getFirst().consensus().port(),
            1,
            InetAddress.ofLiteral("127.0.0.1"))) {
      runPreflight().assertFailure(1, "FAIL  alarm", "log.fork", "FAIL  files", "FAIL  ports");
    }
  }

  @Test
  void failsOnAForkThatPeersReported() throws IOException {
    Files.createFile(Files.createDirectory(data.resolve("trustee")).resolve("reported-fork"));

    runPreflight().assertFailure(1, "FAIL  alarm", "log.reported_fork");
  }

  @Test
  void failsOnAnotherNodesBoardOrRecords() throws IOException {
    Manifest manifest = ELECTION.getManifest();
    TrusteeDirectory.open(data.resolve("trustee"), manifest.getElectionId(), MIXER).close();
    runPreflight().assertFailure(1, "FAIL  owner", "belongs to mixer 0");

    Directories.deleteDirectory(data.resolve("trustee"));
    Directories.deleteDirectory(data.resolve("board"));
    StoreOwner otherReplica = new StoreOwner(manifest.getLogIdentity().logId(), 1);
    RocksBoardStore.open(data.resolve("board"), otherReplica).close();
    runPreflight().assertFailure(1, "FAIL  owner", "belongs to replica 1", "--adopt-copy");
  }

  @Test
  void reportsADiskThatCannotBeMeasured() throws IOException {
    Files.createSymbolicLink(data.resolve("loop"), data);
    runPreflight().assertFailure(1, "FAIL  disk", "Remedy", "PASS  ports");
  }

  @Test
  void reportsAnInvalidAddressesFile() throws IOException {
    Files.writeString(new OperatorFiles(directory, ELECTION).getAddressesFile(), "{");
    runPreflight().assertFailure(1, "FAIL  files", "Remedy");
  }

  @Test
  void namesAMixerOfAnotherElection() throws IOException {
    Manifest otherManifest = new TestElection(1, 1, 11).getManifest();
    try (var _ =
        Mixer.start(
            new MixerConfiguration(
                otherManifest, addresses, ELECTION.getKey(MIXER), directory.resolve("other")))) {
      assertThat(runPreflight().output())
          .containsPattern("mixer 0.*election.*" + otherManifest.getElectionId());
    }
  }

  @Test
  void measuresAMixersLinkOnceAnotherMixerRuns() throws IOException {
    RuleSettings rules =
        RuleSettings.createDefault(TestElection.OPENING_TIME).withAllowanceMs(32_000);
    TestElection election =
        new TestElection(1, 2, 18_000, builder -> builder.setRuleSettings(rules));
    AddressBook mixers = ports.allocateAddresses(1, 2);
    OperatorFiles files =
        new OperatorFiles(Files.createDirectory(directory.resolve("mixers")), election);
    files.writeFiles(mixers);
    data = directory.resolve("mixer-0");
    files.initializeNode(MIXER, data, "").assertSuccess();
    assertThat(runPreflight().output()).contains("WARN  link").doesNotContain("transfers for");

    try (var _ =
        Mixer.start(
            new MixerConfiguration(
                election.getManifest(),
                mixers,
                election.getKey(TrusteeId.ofMixer(1)),
                directory.resolve("mixer-1")))) {
      assertThat(runPreflight().output())
          .containsPattern("PASS  link +it receives at least [1-9]")
          .containsPattern("speed .* transfers for .* the allowance is 32 s");
    }
  }

  private CommandResult runPreflight() {
    return runCommand("preflight --data-directory ?", data);
  }
}
