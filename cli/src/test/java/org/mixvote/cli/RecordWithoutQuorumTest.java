package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.replica.Replica;
import org.mixvote.trustee.node.ResourceStack;

/** Reads a stored election after its nodes have shut down. */
@Timeout(300)
class RecordWithoutQuorumTest {
  private ReleaseFixture fixture;
  private String commonOptions;

  @BeforeEach
  void extractFixture(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    commonOptions = " --json --election-id " + fixture.readManifest().getElectionId();
  }

  /** Replica 3 was killed, so its last block need not have a certified checkpoint. */
  @Test
  void oneRestartedReplicaServesAuditorsAndVoters() throws Exception {
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock()) {
      AddressBook addresses = ports.allocateAddresses(4, 2);
      addresses.write(fixture.resolvePath("addresses.json"));
      String url = addresses.getPublicUrls().get(3).toString();
      try (Replica _ = fixture.startReplica(3, "data", addresses, CommandResult.FIXED_CLOCK)) {
        assertVerifiedTally(url);
        runCommand("archive --addresses ./addresses.json --output-directory ./copy")
            .assertSuccess();
        assertVerifiedTally("./copy");
        assertVoterLookups("--replica " + url);
        assertThat(getStatus("receipt check ./voter/counted.receipt --addresses ./addresses.json"))
            .isEqualTo("counted");
      }
    }
  }

  @Test
  void staleReplicasCannotHideTheFinishedLogOfAnother() throws Exception {
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock();
        ResourceStack replicas = new ResourceStack()) {
      List<String> urls = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        // Each replica has its own addresses, so none catches up from another.
        AddressBook addresses = ports.allocateAddresses(4, 2);
        String directoryName = index == 3 ? "data" : "voting-data";
        replicas.addResource(
            fixture.startReplica(index, directoryName, addresses, CommandResult.FIXED_CLOCK));
        urls.add(addresses.getPublicUrls().get(index).toString());
      }

      assertThat(
              getStatus(
                  "receipt check ./voter/counted.receipt --replica " + String.join(",", urls)))
          .isEqualTo("counted");
    }
  }

  @Test
  void loneReplicaOfAnUnfinishedElectionAnswersNoVoter() throws Exception {
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock()) {
      AddressBook addresses = ports.allocateAddresses(4, 2);
      try (Replica _ =
          fixture.startReplica(0, "voting-data", addresses, CommandResult.FIXED_CLOCK)) {
        runCommand(
                "receipt check ./voter/counted.receipt --replica "
                    + addresses.getPublicUrls().getFirst())
            .assertFailure(1, "confirmed by 2 replicas");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"replica-0/backup", "replica-0/data", "replica-3/data"})
  void storedReplicaYieldsAnArchiveAndStaysUnchanged(String directory) throws IOException {
    Map<Path, Hash> expectedHashes = hashFiles(directory);

    runCommand("archive ./" + directory + " --output-directory ./copy").assertSuccess();

    assertVerifiedTally("./copy");
    assertThat(hashFiles(directory)).isEqualTo(expectedHashes);
  }

  @Test
  void blobsThatOneDirectoryLacksComeFromAnother() throws IOException {
    Directories.deleteDirectory(fixture.resolvePath("replica-0/backup/blobs"));

    runCommand("archive ./replica-0/backup --output-directory ./copy")
        .assertFailure(1, "replica-0/backup/blobs", "missing");
    runCommand("archive ./replica-0/backup ./replica-1/data --output-directory ./copy")
        .assertSuccess();

    assertVerifiedTally("./copy");
  }

  @Test
  void votersCheckAgainstAnArchive() throws IOException {
    assertVoterLookups("--archive ./auditor/archive");
  }

  @Test
  void unfinishedCopyIsArchivedButCallsNoBallotCurrent() {
    runCommand("archive ./replica-1/voting-data --output-directory ./copy").assertSuccess();

    runCommand("audit ./copy").assertFailure(1, "every entry is valid");
    runCommand("receipt check ./voter/reissued.receipt --archive ./copy")
        .assertFailure(1, "before the outcome");
  }

  @Test
  void mixerDirectoryIsNamedAsSuch() {
    runCommand("archive ./mixer-0/backup --output-directory ./copy")
        .assertFailure(1, "mixer 0", "only replicas store the board");
  }

  private void assertVoterLookups(String source) throws IOException {
    assertThat(getStatus("receipt check ./voter/replaced.receipt " + source)).isEqualTo("replaced");
    assertThat(getStatus("receipt check ./voter/counted.receipt " + source)).isEqualTo("counted");
    assertThat(findReceipt(11, source).getText("status")).isEqualTo("no_ballot");
    String trackingCode = findReceipt(1, source).getText("tracking_code");
    assertThat(trackingCode).isEqualTo("0000-0005-2BGM-W4RD-7CHE-QPWW-CEEV-TRCD");
    assertThat(getStatus("receipt check " + trackingCode + " " + source)).isEqualTo("counted");
  }

  private CommandResult findReceipt(int rollIndex, String source) throws IOException {
    Files.write(
        fixture.resolvePath("codes"),
        List.of(
            fixture.readCodes("registrar-0/mail-merge").get(rollIndex),
            fixture.readCodes("registrar-1/mail-merge").get(rollIndex)));
    return runCommand("receipt find --codes ./codes --voter " + rollIndex + " " + source)
        .assertSuccess();
  }

  private void assertVerifiedTally(String location) {
    JsonNode report = runCommand("audit " + location).assertSuccess().parseJson();
    assertThat(report.required("verified").asBoolean()).isTrue();
    assertThat(report.at("/tally/bridge/choices")).hasToString("{\"yes\":6,\"no\":4}");
  }

  private String getStatus(String command) {
    return runCommand(command).assertSuccess().getText("status");
  }

  private CommandResult runCommand(String command) {
    return fixture.runCommand(command + commonOptions);
  }

  private Map<Path, Hash> hashFiles(String directory) throws IOException {
    Map<Path, Hash> hashes = new TreeMap<>();
    for (Path file : Directories.listFileSizes(fixture.resolvePath(directory)).keySet()) {
      hashes.put(file, Hash.compute(Files.readAllBytes(file)));
    }
    return hashes;
  }
}
