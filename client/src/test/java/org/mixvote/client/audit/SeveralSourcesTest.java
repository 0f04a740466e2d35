package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.client.audit.SampleElection.ELECTION;
import static org.mixvote.client.audit.SampleElection.TALLY;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.DirectoryCopy;
import org.mixvote.audit.source.ResourceException;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.receipt.FinishedLog;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;

/** One intact source beside sources that are stale, slow, incomplete or being updated. */
@Timeout(300)
class SeveralSourcesTest {
  private static final Hash ELECTION_ID = ELECTION.getManifest().getElectionId();
  private static final int FINISHED_SIZE = 300;

  @TempDir private static Path root;

  /** Runs before each read, and may delay or fail it. */
  @FunctionalInterface
  private interface ReadHook {
    void beforeRead(String path) throws IOException;
  }

  private record HookedCopy(BoardCopy copy, ReadHook hook) implements BoardCopy {
    @Override
    public String getLocation(String path) {
      return copy.getLocation(path);
    }

    @Override
    public byte[] readBytes(String path, int maximumByteCount) throws IOException {
      hook.beforeRead(path);
      return copy.readBytes(path, maximumByteCount);
    }
  }

  @BeforeAll
  static void writeArchives() {
    SampleElection run = new SampleElection(ELECTION);
    run.finishCasting();
    run.writeArchive(root.resolve("unfinished"));
    run.finishElection(TALLY);
    writeArchive(run, FINISHED_SIZE, "finished");
    writeArchive(run, FINISHED_SIZE + 10, "wider");
    run.trustees.postAccusation(ofReplica(3), ofMixer(2), 0);
    writeArchive(run, 800, "longer");
    writeArchive(new SampleElection(ELECTION), FINISHED_SIZE, "fork");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tile/", "tile/entries/003", "tile/entries/002", "tile/0/002", "blob/"})
  void incompleteCopyWithTheLargestCheckpointIsReportedAndSkipped(
      String missingPrefix, @TempDir Path download) throws IOException {
    BoardCopy incomplete =
        openCopy(
            "longer",
            path -> {
              if (path.startsWith(missingPrefix)) {
                throw new ResourceException("file.missing", path + " is missing");
              }
            });
    BoardSource source =
        BoardSource.fromCopies(List.of(incomplete, openCopy("finished"), openCopy("unfinished")));

    AuditReport report = auditSource(source);

    assertThat(report.getFailure()).isEmpty();
    assertThat(report.checks().toString()).contains("the checkpoint of 800 entries", "is missing");
    assertThat(ArchiveWriter.writeArchive(source, ELECTION_ID, download).getSize())
        .isEqualTo(FINISHED_SIZE);
    assertThat(FinishedLog.read(source, ELECTION_ID).readCredential(1).pollState().hasOutcome())
        .isTrue();
  }

  @Test
  void completeCopyWithTheLargestCheckpointSuppliesItsLateAccusation() throws IOException {
    BoardSource source = BoardSource.fromCopies(List.of(openCopy("longer"), openCopy("finished")));

    assertThat(auditSource(source).misconduct()).hasSize(1);
  }

  @Test
  void longerSourceMayStopDuringTheAudit() throws IOException {
    assertThat(auditWithStoppingSource("wider").getFailure()).isEmpty();
  }

  @Test
  void onlySourceOfALateAccusationMayStopDuringTheAudit() throws IOException {
    assertThat(auditWithStoppingSource("longer").getFailure()).isEmpty();
  }

  /** The source {@code name} stops once the audit has selected its checkpoint and scans the log. */
  private static AuditReport auditWithStoppingSource(String name) throws IOException {
    AtomicBoolean hasStopped = new AtomicBoolean();
    AtomicInteger tailReadCount = new AtomicInteger();
    ReadHook stopper = path -> hasStopped.compareAndSet(false, path.equals("tile/entries/000"));
    BoardCopy stopping =
        openCopy(
            name,
            path -> {
              stopper.beforeRead(path);
              // With read-ahead, a second read of the last bundle can precede that of the first.
              boolean isRepeated =
                  path.contains("entries/001") && tailReadCount.incrementAndGet() > 1;
              if (hasStopped.get() || isRepeated) {
                throw new IOException("the source has stopped");
              }
            });
    return auditSource(BoardSource.fromCopies(List.of(stopping, openCopy("finished", stopper))));
  }

  @Test
  void slowSourceIsAwaitedAfterAllOthersHaveFailed() throws IOException {
    List<BoardCopy> copies = new ArrayList<>(Collections.nCopies(6, openCopy("absent")));
    copies.add(openCopy("finished", _ -> Futures.sleep(Duration.ofSeconds(7))));

    assertThat(BoardSource.fromCopies(copies).readManifest(ELECTION_ID).getElectionId())
        .isEqualTo(ELECTION_ID);
  }

  @Test
  void slowCheckpointIsComparedWithTheOthers() {
    BoardSource source =
        BoardSource.fromCopies(
            List.of(
                openCopy("finished"), openCopy("fork", _ -> Futures.sleep(Duration.ofSeconds(3)))));

    assertThatThrownBy(() -> source.openLog(ELECTION.getManifest().getLogIdentity()))
        .isInstanceOf(ForkException.class);
  }

  @Test
  void staleSourceDoesNotHideAnOverloadedOne() throws IOException {
    AtomicBoolean isOverloaded = new AtomicBoolean(true);
    BoardCopy overloaded =
        openCopy(
            "finished",
            path -> {
              if (path.equals(BoardPaths.CHECKPOINT) && isOverloaded.getAndSet(false)) {
                throw new ResourceException(
                    "file.unavailable", path, new HttpStatusException(503, "overloaded", "busy"));
              }
            });

    assertThat(
            auditSource(BoardSource.fromCopies(List.of(openCopy("unfinished"), overloaded)))
                .getFailure())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"longer,tile/", "longer,tile/entries/", "wider,tile/", "wider,tile/entries/"})
  void mirrorIsReadAfterAnUpdateHasDeletedItsPartialTiles(
      String updateName, String triggerPrefix, @TempDir Path mirror) throws IOException {
    Directories.copyDirectory(root.resolve("finished"), mirror);
    AtomicBoolean isUpdated = new AtomicBoolean();
    ReadHook updater =
        path -> {
          synchronized (isUpdated) {
            if (path.startsWith(triggerPrefix) && !isUpdated.getAndSet(true)) {
              Directories.deleteDirectory(mirror.resolve("tile"));
              Directories.copyDirectory(root.resolve(updateName + "/tile"), mirror.resolve("tile"));
              Files.write(
                  mirror.resolve(BoardPaths.CHECKPOINT),
                  Files.readAllBytes(root.resolve(updateName).resolve(BoardPaths.CHECKPOINT)));
            }
          }
        };

    AuditReport report =
        auditSource(
            BoardSource.fromCopies(List.of(new HookedCopy(new DirectoryCopy(mirror), updater))));

    assertThat(report.getFailure()).isEmpty();
    assertThat(report.election().orElseThrow().checkpoint().getSize()).isEqualTo(FINISHED_SIZE);
  }

  @Test
  void downloadRepairsTheManifestOnlyBesideThisElectionsCheckpoint(@TempDir Path download)
      throws IOException {
    BoardSource source = BoardSource.openDirectory(root.resolve("finished"));
    ArchiveWriter.writeArchive(source, ELECTION_ID, download);
    Path manifestFile = Files.writeString(download.resolve(BoardPaths.MANIFEST), "damaged");

    ArchiveWriter.writeArchive(source, ELECTION_ID, download);
    assertThat(manifestFile).hasBinaryContent(ELECTION.getManifest().toBytes());

    Files.writeString(manifestFile, "another program's");
    Files.writeString(download.resolve(BoardPaths.CHECKPOINT), "another program's");
    assertThatThrownBy(() -> ArchiveWriter.writeArchive(source, ELECTION_ID, download))
        .hasMessageContaining("is not empty");
    assertThat(manifestFile).hasContent("another program's");
  }

  @Test
  void shorterSourceLeavesAnIncompleteLongerArchiveResumable(@TempDir Path download)
      throws IOException {
    BoardSource longer = BoardSource.openDirectory(root.resolve("longer"));
    BoardSource shorter = BoardSource.openDirectory(root.resolve("finished"));
    ArchiveWriter.writeArchive(longer, ELECTION_ID, download);
    Files.delete(download.resolve(BoardPaths.CHECKPOINT));

    assertThatThrownBy(() -> ArchiveWriter.writeArchive(shorter, ELECTION_ID, download))
        .hasMessageContaining("holds part of a longer log");
    assertThat(download.resolve(BoardPaths.CHECKPOINT)).doesNotExist();
    assertThat(ArchiveWriter.writeArchive(longer, ELECTION_ID, download).getSize()).isEqualTo(800);
  }

  private static void writeArchive(SampleElection run, int logSize, String name) {
    while (run.driver.getLog().size() < logSize) {
      run.driver.advanceUptime(1);
    }
    run.writeArchive(root.resolve(name));
  }

  private static BoardCopy openCopy(String name) {
    return openCopy(name, _ -> {});
  }

  private static BoardCopy openCopy(String name, ReadHook hook) {
    return new HookedCopy(new DirectoryCopy(root.resolve(name)), hook);
  }

  private static AuditReport auditSource(BoardSource source) throws IOException {
    return Audit.auditBoard(source, ELECTION_ID, (_, _, _) -> {});
  }
}
