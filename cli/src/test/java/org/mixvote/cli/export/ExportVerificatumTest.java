package org.mixvote.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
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
  private static final TrusteeId SECOND_MIXER = new TrusteeId(Role.MIXER, 1);

  private final StringWriter errors = new StringWriter();
  private TestElection election = createElection(TestElection.VERSION_3_RULE_SETTINGS);
  @TempDir private Path keyDirectory;
  @TempDir private Path archive;
  @TempDir private Path outputDirectory;

  @Test
  void writesChainedDirectoriesAndNeverOverwrites() throws IOException {
    writeArchive(List.of(10L, 0L));

    assertThat(runExport()).as("%s", errors).isZero();
    Path first = outputDirectory.resolve("001-mixer-0");
    assertThat(first.resolve("protInfo.xml"))
        .content(UTF_8)
        .contains("<sid>mixvote" + election.getManifest().getElectionId() + "</sid>");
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

  @Test
  void bayerGrothArchiveNamesTheCommandForMixers() throws IOException {
    election = createElection(TestElection.VERSION_4_RULE_SETTINGS);
    writeArchive(List.of(10L, 0L));

    assertThat(runExport()).isNotZero();
    assertThat(errors.toString()).contains("mixvote export own-shuffle");
    assertThat(outputDirectory).isEmptyDirectory();
  }

  @Test
  void ownShuffleHasTheLoggedListsAndFreshProofs() throws IOException {
    election = createElection(TestElection.VERSION_4_RULE_SETTINGS);
    writeArchive(List.of(10L, 0L));
    Path statement = outputDirectory.resolve("statements/002-mixer-1");
    Path first = outputDirectory.resolve("first/002-mixer-1");
    Path second = outputDirectory.resolve("second/002-mixer-1");

    assertThat(runCommand(statement.getParent(), "verificatum", "--statements-only")).isZero();
    assertThat(exportOwnShuffle(first.getParent(), SECOND_MIXER)).as("%s", errors).isZero();
    assertThat(exportOwnShuffle(second.getParent(), SECOND_MIXER)).isZero();

    assertThat(Directories.listFiles(statement)).hasSize(9);
    for (Path file : Directories.listFiles(statement)) {
      assertThat(first.resolve(statement.relativize(file))).hasSameBinaryContentAs(file);
    }
    for (String name : List.of("PermutationCommitment", "PoSCCommitment", "CCPoSCommitment")) {
      String path = "nizkp/proofs/" + name + "01.bt";
      assertThat(Files.mismatch(first.resolve(path), second.resolve(path))).as(name).isPositive();
    }
  }

  @Test
  void ownShuffleIsRefusedWithoutAnAcceptedShuffle() throws IOException {
    election = createElection(TestElection.VERSION_4_RULE_SETTINGS);
    writeArchive(List.of(10L, 0L));

    assertThat(exportOwnShuffle(outputDirectory, new TrusteeId(Role.REPLICA, 0))).isNotZero();
    assertThat(errors.toString()).contains("replica 0 has no accepted shuffle");
    assertThat(outputDirectory).isEmptyDirectory();
  }

  @Test
  void ownShuffleIsRefusedIfTheArchiveHasItsProof() throws IOException {
    writeArchive(List.of(10L, 0L));

    assertThat(exportOwnShuffle(outputDirectory, SECOND_MIXER)).isNotZero();
    assertThat(errors.toString()).contains("mixvote export verificatum");
  }

  @Test
  void ownShuffleWritesNothingIfTheKeyYieldsAnotherOutput() throws IOException {
    election = createElection(TestElection.VERSION_4_RULE_SETTINGS);
    writeArchive(
        List.of(10L, 0L),
        trustees -> trustees.setShuffleSeed(SecretSeed.fromBytes(new byte[SecretSeed.BYTE_COUNT])));

    assertThat(exportOwnShuffle(outputDirectory, SECOND_MIXER)).isNotZero();
    assertThat(errors.toString()).contains("export.output");
    assertThat(outputDirectory).isEmptyDirectory();
  }

  private static TestElection createElection(RuleSettings settings) {
    return new TestElection(1, 2, 12, builder -> builder.setRuleSettings(settings));
  }

  private int runExport() {
    return runCommand(outputDirectory, "verificatum");
  }

  private int exportOwnShuffle(Path directory, TrusteeId author) throws IOException {
    Path keyFile = Files.createTempDirectory(keyDirectory, "key").resolve("secret.key");
    election.getKey(author).write(keyFile);
    return runCommand(directory, "own-shuffle", "--key=" + keyFile);
  }

  private int runCommand(Path directory, String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.add(archive.toString());
    arguments.add("--election-id=" + election.getManifest().getElectionId());
    arguments.add("--output-directory=" + directory);
    return new CommandLine(new ExportCommand())
        .registerConverter(Hash.class, Hash::fromHex)
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(errors))
        .execute(arguments.toArray(String[]::new));
  }

  private void writeArchive(List<Long> certifiedCounts) throws IOException {
    writeArchive(certifiedCounts, _ -> {});
  }

  /** Archives an election of ten ballots for the first choice. */
  private void writeArchive(List<Long> certifiedCounts, Consumer<ProvingTrustees> setup)
      throws IOException {
    ElectionDriver driver = new ElectionDriver(election);
    ProvingTrustees trustees = new ProvingTrustees(election, driver);
    setup.accept(trustees);
    driver.openPolls();
    IntStream.range(0, 10).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
    driver.closePolls();
    trustees.runHonestSteps(0, 2);
    trustees.decryptHonestly(election.getManifest().getTrustees());
    trustees.certifyTally(new Tally(10, 0, List.of(new QuestionTally(certifiedCounts, 0))));

    writeFile(BoardPaths.MANIFEST, election.getManifest().toBytes());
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
        election
            .certifyTree(tree, IntStream.of(0))
            .toNote(election.getManifest().getLogIdentity()));
  }

  private void writeFile(String path, byte[] content) throws IOException {
    Path file = archive.resolve(path);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
  }
}
