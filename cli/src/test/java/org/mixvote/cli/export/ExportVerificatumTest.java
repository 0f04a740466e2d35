package org.mixvote.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.MemoryTree;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;
import picocli.CommandLine;

class ExportVerificatumTest {
  private static final TestElection ELECTION = new TestElection(1, 2, 12);
  private static final Manifest MANIFEST = ELECTION.getManifest();

  private final StringWriter errors = new StringWriter();
  @TempDir private Path archive;
  @TempDir private Path outputDirectory;

  @Test
  void writesChainedDirectoriesAndNeverOverwrites() throws IOException {
    writeArchive(List.of(10L, 0L));

    assertThat(runExport()).as("%s", errors).isZero();
    Path first = outputDirectory.resolve("001-mixer-0");
    assertThat(first.resolve("protInfo.xml"))
        .content(UTF_8)
        .contains("<sid>mixvote" + MANIFEST.getElectionId() + "</sid>");
    assertThat(first.resolve("nizkp/ShuffledCiphertexts.bt"))
        .hasSize(15 + 162 * 10)
        .hasSameBinaryContentAs(outputDirectory.resolve("002-mixer-1/nizkp/Ciphertexts.bt"));
    assertThat(runExport()).isNotZero();
    assertThat(errors.toString()).contains("is not empty");
  }

  @Test
  void writesNothingForArchiveThatFailsTheAudit() throws IOException {
    writeArchive(List.of(9L, 1L));

    assertThat(runExport()).isNotZero();
    assertThat(errors.toString()).contains("export.audit", "result.tally");
    assertThat(outputDirectory).isEmptyDirectory();
  }

  private int runExport() {
    return new CommandLine(new ExportCommand())
        .registerConverter(Hash.class, Hash::fromHex)
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors))
        .execute(
            "verificatum",
            archive.toString(),
            "--election-id=" + MANIFEST.getElectionId(),
            "--output-directory=" + outputDirectory);
  }

  /** Archives an election of ten ballots for the first choice. */
  private void writeArchive(List<Long> certifiedCounts) throws IOException {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);
    driver.openPolls();
    IntStream.range(0, 10).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
    driver.closePolls();
    trustees.runHonestSteps(0, 2);
    trustees.decryptHonestly(MANIFEST.getTrustees());
    trustees.certifyTally(new Tally(10, 0, List.of(new QuestionTally(certifiedCounts, 0))));

    writeFile(BoardPaths.MANIFEST, MANIFEST.toBytes());
    writeLog(driver.getLog());
    for (BlobReference reference : driver.getSnapshot().blobs()) {
      Blob blob = trustees.openBlob(reference);
      writeFile(BoardPaths.getDescriptorPath(reference.id()), blob.getDescriptor().toBytes());
      writeFile(BoardPaths.getChunkPath(reference.id(), 0), blob.readChunk(0));
    }
  }

  private void writeLog(List<byte[]> entries) throws IOException {
    MemoryTree tree = new MemoryTree();
    entries.forEach(entry -> tree.append(MerkleHash.hashLeaf(entry)));
    Tile tile = Tile.of(0, 0, entries.size());
    writeFile(tile.getHashPath(), Tile.encodeHashes(tile.readHashes(tree)));
    writeFile(tile.getBundlePath(), EntryBundle.encodeEntries(entries));
    writeFile(
        BoardPaths.CHECKPOINT,
        ELECTION.certifyTree(tree, IntStream.of(0)).toNote(MANIFEST.getLogIdentity()));
  }

  private void writeFile(String path, byte[] content) throws IOException {
    Path file = archive.resolve(path);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
  }
}
