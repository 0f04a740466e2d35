package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.client.audit.SampleElection.ELECTION;
import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.election.participant.TrusteeId.ofMixer;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditState;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Hash;
import org.mixvote.tlog.BoardPaths;

/** A state file may save time, but must never change a verdict. */
class StateFileTest {
  private final SampleElection run = new SampleElection(ELECTION);
  @TempDir private Path directory;

  @Test
  void resumesAfterAnInterruption() throws IOException {
    run.runHonestStep(ofMixer(0));
    assertThat(findFailure(run)).startsWith("audit.unfinished");
    run.finishElection(TALLY);
    Path archive = writeArchive(run);
    AuditListener interrupter =
        (name, _, _) -> {
          if (name.equals("proofs")) {
            Thread.currentThread().interrupt();
          }
        };
    assertThatThrownBy(() -> auditArchive(archive, run, interrupter))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
    AuditReport report = auditArchive(archive, run, (_, _, _) -> {});
    assertThat(report.checks().get(1).detail())
        .endsWith(run.driver.getLog().size() + " entries and 2 proofs");
    assertThat(report.election().orElseThrow().transcript().tally()).contains(TALLY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "invalid-ballot-proof",
        "false-commitment-k-a",
        "shuffle-of-another-list-3",
        "valid-shuffle-rejected",
        "wrong-result"
      })
  void failsAgainAfterAFailure(String sampleName) throws IOException {
    Sample sample =
        Stream.concat(
                FalseProofSamples.listSamples().stream(), InvalidLogSamples.listSamples().stream())
            .filter(candidate -> candidate.name().equals(sampleName))
            .findFirst()
            .orElseThrow();
    SampleElection invalid = sample.runScript();
    assertThat(findFailure(invalid))
        .contains(sample.expectedFindings())
        .isEqualTo(findFailure(invalid));
  }

  @Test
  void refusesAnotherElectionAnotherLogAndAShorterLog() throws IOException {
    run.finishCasting();
    assertThat(findFailure(run)).startsWith("audit.unfinished");
    assertThat(
            findFailure(
                new SampleElection(
                    SampleElection.createElection(builder -> builder.setRehearsal(true)))))
        .contains("audit.state", "belongs to the election " + run.getElectionId());
    SampleElection fork = new SampleElection(ELECTION);
    assertThat(findFailure(fork)).contains("was certified earlier");
    fork.finishElection(TALLY);
    assertThat(findFailure(fork)).startsWith("log.fork");
  }

  @Test
  void refusesADamagedStateFile() throws IOException {
    assertThat(findFailure(run)).startsWith("audit.unfinished");
    run.finishCasting();
    String state = Files.readString(getStateFile());
    Files.writeString(getStateFile(), state.replace("count\" : 1", "count\" : 9"));
    assertThat(findFailure(run)).contains("audit.state", "is not the root of the first 9 entries");
    Files.writeString(getStateFile(), state.substring(0, 50));
    assertThat(findFailure(run)).startsWith(getStateFile() + ": ");
  }

  @Test
  void namesAStateFileThatCannotBeWritten() {
    Path file = directory.resolve("missing/state.json");
    assertThatThrownBy(() -> AuditState.openFile(file, run.getElectionId()))
        .hasMessageStartingWith("cannot write the state file " + file);
  }

  @Test
  void namesAFileThatWasDamagedAfterItsProofWasVerified() throws IOException {
    run.finishElection(TALLY);
    Path archive = writeArchive(run);
    assertThat(auditArchive(archive, run, (_, _, _) -> {}).isVerified()).isTrue();
    Hash replyId =
        run.driver.getCascade().getShuffles().getFirst().getMessage().reply().reference().id();
    Path file = Files.write(archive.resolve(BoardPaths.getChunkPath(replyId, 0)), new byte[8]);
    assertThat(auditArchive(archive, run, (_, _, _) -> {}).getFailure().orElseThrow())
        .startsWith(file + ": ");
  }

  private String findFailure(SampleElection election) throws IOException {
    return auditArchive(writeArchive(election), election, (_, _, _) -> {})
        .getFailure()
        .orElseThrow();
  }

  private Path writeArchive(SampleElection election) throws IOException {
    Path archive = Files.createTempDirectory(directory, "archive");
    election.writeArchive(archive);
    return archive;
  }

  private AuditReport auditArchive(Path archive, SampleElection election, AuditListener listener)
      throws IOException {
    return Audit.auditBoard(
        BoardSource.openDirectory(archive),
        election.getElectionId(),
        new AuditOptions(Optional.empty(), Optional.of(getStateFile())),
        listener);
  }

  private Path getStateFile() {
    return directory.resolve("state.json");
  }
}
