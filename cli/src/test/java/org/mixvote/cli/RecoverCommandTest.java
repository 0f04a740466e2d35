package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.Board;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.Replica;

class RecoverCommandTest {
  private static final TestElection ELECTION = new TestElection(4, 3, 10);

  @TempDir Path directory;
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  @BeforeEach
  void writeInputFiles() throws IOException {
    ELECTION.getManifest().write(directory.resolve("manifest.json"));
    for (int index = 0; index < 2; index++) {
      ELECTION.getKey(TrusteeId.ofReplica(index)).write(directory.resolve(index + ".key"));
    }
  }

  @Test
  void adoptionTransfersAnotherReplicasDirectoryOnce() throws IOException {
    Replica.initialize(
        directory.resolve("data"), ELECTION.getManifest(), ELECTION.getKey(TrusteeId.ofReplica(0)));
    assertThat(runReplicaCommand(0, "recover")).isZero();
    assertThat(runReplicaCommand(1, "recover", "--adopt-copy")).isZero();

    assertThat(runReplicaCommand(0, "recover")).isNotZero();
    assertThat(errorOutput.toString()).contains("belongs to");
    assertThat(runReplicaCommand(1, "recover", "--adopt-copy")).isNotZero();
    assertThat(errorOutput.toString()).contains("not a copy of another replica's intact disk");
  }

  @Test
  void missingDirectoryIsNotCreated() {
    assertThat(runReplicaCommand(0, "recover")).isNotZero();

    assertThat(errorOutput.toString()).contains(directory.resolve("data/board").toString());
    assertThat(directory.resolve("data")).doesNotExist();
  }

  @Test
  void restoredDiskIsNotReportedLikeAnIntactOne() throws IOException {
    Path dataDirectory = directory.resolve("data");
    Replica.initialize(
        dataDirectory, ELECTION.getManifest(), ELECTION.getKey(TrusteeId.ofReplica(0)));
    runReplicaCommand(0, "recover");
    assertThat(output.toString()).contains("height 0").doesNotContain("cannot be the donor");

    Board.markRestored(
        Replica.getBoardDirectory(dataDirectory), ELECTION.getManifest().getLogIdentity(), 0);
    runReplicaCommand(0, "recover");
    runReplicaCommand(0, "recover", "--json");

    assertThat(output.toString())
        .contains("cannot be the donor")
        .containsPattern("\"intact\" ?: ?false");
  }

  private int runReplicaCommand(int replicaIndex, String... subcommand) {
    List<String> arguments = new ArrayList<>(List.of("replica"));
    arguments.addAll(List.of(subcommand));
    arguments.add("--manifest=" + directory.resolve("manifest.json"));
    arguments.add("--election-id=" + ELECTION.getManifest().getElectionId().toHex());
    arguments.add("--key=" + directory.resolve(replicaIndex + ".key"));
    arguments.add("--data-directory=" + directory.resolve("data"));
    return Main.createCommandLine(CommandResult.FIXED_CLOCK, "replica")
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errorOutput, true))
        .execute(arguments.toArray(String[]::new));
  }
}
