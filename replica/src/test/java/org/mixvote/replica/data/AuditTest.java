package org.mixvote.replica.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.AuditReport;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestArchive;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.BlobReference;

/** Audits elections with real proofs, live and as archives. */
@Timeout(300)
class AuditTest {
  private static final TestElection ELECTION = new TestElection(4, 1, 12);
  private static final Manifest MANIFEST = ELECTION.getManifest();
  private static final Tally TALLY =
      new Tally(10, 0, List.of(new QuestionTally(List.of(7L, 3L), 0)));

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);
  @TempDir private Path replicaDirectory;
  @TempDir private Path archive;

  @Test
  void liveBoardAndArchiveGiveTheTally() throws IOException {
    runElection();
    trustees.certifyTally(TALLY);
    try (DataCluster cluster = startCluster()) {
      BoardSource source = cluster.openPublicSource(0, 1, 2, 3);
      ArchiveWriter.writeArchive(source, MANIFEST.getElectionId(), archive);
      for (AuditReport report : List.of(auditSource(source), auditArchive())) {
        assertThat(report.getFailure()).isEmpty();
        assertThat(report.election().orElseThrow().transcript())
            .isEqualTo(
                new TranscriptReport(Optional.of(TALLY), List.of(TrusteeId.ofMixer(0)), List.of()));
      }
    }
    AuditReport otherElection =
        Audit.auditBoard(BoardSource.openDirectory(archive), Hash.compute(), (_, _, _) -> {});
    assertThat(otherElection.getFailure().orElseThrow()).contains("manifest.election_id");
  }

  @Test
  void namesEveryChangedTruncatedRepeatedOrMissingFile() throws IOException {
    driver.advanceUptime(600 * MANIFEST.getTimeouts().maximumTickGapMs());
    runElection();
    trustees.certifyTally(TALLY);
    // Earlier checkpoints leave partial tiles of two levels and a partial bundle.
    new TestArchive(ELECTION, archive).writeLog(driver.getLog().subList(0, 300));
    new TestArchive(ELECTION, archive).writeLog(driver.getLog().subList(0, 520));
    writeArchive();
    List<Path> files = Directories.listFiles(archive);
    List<Path> earlierTiles =
        Stream.of("tile/1/000.p/1", "tile/0/002.p/8", "tile/entries/002.p/8")
            .map(archive::resolve)
            .toList();
    assertThat(files)
        .contains(archive.resolve("tile/0/001"), archive.resolve("tile/1/000.p/2"))
        .containsAll(earlierTiles);
    for (Path file : files) {
      byte[] original = Files.readAllBytes(file);
      for (byte[] altered : alterContent(original)) {
        Files.write(file, altered);
        assertArchiveFails(file + ":");
      }
      if (!earlierTiles.contains(file)) {
        Files.delete(file);
        assertArchiveFails(file + ":");
      }
      Files.write(file, original);
    }
    assertThat(auditArchive().isVerified()).isTrue();
  }

  @Test
  void namesUnexpectedFilesAndARemovedSignature() throws IOException {
    driver.openPolls();
    driver.closePolls();
    writeArchive();
    assertThat(auditArchive().election().orElseThrow().transcript().tally()).isEmpty();
    for (String path :
        List.of(
            ".hidden",
            "tile/entries/001",
            "tile/0/000.p/255",
            "tile/0/000.p/01",
            BoardPaths.getChunkPath(MANIFEST.getRollReference().id(), 1))) {
      Path file = Files.createFile(archive.resolve(path));
      assertArchiveFails(file + ": the file does not belong");
      Files.delete(file);
    }
    Path checkpoint = archive.resolve(BoardPaths.CHECKPOINT);
    String note = Files.readString(checkpoint);
    Files.writeString(checkpoint, note.substring(0, note.lastIndexOf('—')));
    assertArchiveFails(checkpoint + ": checkpoint.signatures");
  }

  @Test
  void emptyOrUnfinishedBoardIsNotVerified() throws IOException {
    assertArchiveFails("manifest.json: the file is missing");
    runElection();
    writeArchive();
    assertArchiveFails("audit.unfinished");
  }

  @Test
  void certifiedButWrongTotalsAreNotVerified() throws IOException {
    runElection();
    trustees.certifyTally(new Tally(10, 0, List.of(new QuestionTally(List.of(3L, 7L), 0))));
    writeArchive();
    assertThat(auditArchive().checks().getLast())
        .extracting(AuditCheck::name, AuditCheck::passed)
        .containsExactly("result", false);
  }

  @Test
  void namesTheIndexOfACertifiedButInvalidBallot() throws IOException {
    driver.openPolls();
    byte[] ballot = driver.createBallot(0, 1).toEntry();
    ballot[ballot.length - 1] ^= 1;
    try (DataCluster cluster = startCluster()) {
      cluster.appendEntries(List.of(ballot));
      AuditCheck failure = auditSource(cluster.openPublicSource(0)).checks().getLast();
      assertThat(failure)
          .extracting(AuditCheck::name, AuditCheck::brokenRule, AuditCheck::logIndex)
          .containsExactly("log", "entry.invalid_signature", (long) driver.getLog().size());
      assertThat(failure.detail()).contains(" " + driver.getLog().size(), "signature");
    }
  }

  /**
   * Runs up to the result. A replica that never shuffles leaves a keep list that no proof reads.
   */
  private void runElection() {
    driver.openPolls();
    IntStream.range(0, 10)
        .forEach(rollIndex -> driver.castBallot(rollIndex, rollIndex < 7 ? 1 : 2));
    driver.closePolls();
    trustees.acquireLease(TrusteeId.ofMixer(0));
    trustees.acquireLease(TrusteeId.ofReplica(0));
    trustees.decideShuffle(trustees.createShuffle(UnaryOperator.identity()), true);
    trustees.decryptHonestly(MANIFEST.getTrustees().subList(0, 3));
  }

  private DataCluster startCluster() throws IOException {
    BlobStore store = BlobStore.open(replicaDirectory.resolve("replica-0"));
    for (BlobReference reference : driver.getSnapshot().blobs()) {
      store.writeBlob(trustees.openBlob(reference));
    }
    DataCluster cluster = new DataCluster(ELECTION, replicaDirectory);
    cluster.publishLog(driver);
    return cluster;
  }

  private void writeArchive() throws IOException {
    try (DataCluster cluster = startCluster()) {
      ArchiveWriter.writeArchive(cluster.openPublicSource(0), MANIFEST.getElectionId(), archive);
    }
  }

  private void assertArchiveFails(String expectedCause) throws IOException {
    AuditReport report = auditArchive();
    assertThat(report.isVerified()).as(expectedCause).isFalse();
    assertThat(report.getFailure().orElseThrow()).contains(expectedCause);
  }

  private AuditReport auditArchive() throws IOException {
    return auditSource(BoardSource.openDirectory(archive));
  }

  private static AuditReport auditSource(BoardSource source) throws IOException {
    return Audit.auditBoard(source, MANIFEST.getElectionId(), (_, _, _) -> {});
  }

  private static List<byte[]> alterContent(byte[] content) {
    byte[] changed = content.clone();
    changed[changed.length / 2] ^= 1;
    return List.of(
        changed,
        new byte[0],
        Arrays.copyOf(content, content.length - 1),
        new ByteWriter().writeBytes(content).writeBytes(content).toBytes());
  }
}
