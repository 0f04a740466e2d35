package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.Entry;
import org.mixvote.board.storage.BoardSnapshots;
import org.mixvote.board.storage.DirectoryInUseException;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.rehearsal.cluster.LoopbackPorts;
import org.mixvote.replica.Replica;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** Pinning, backup and restore of stopped nodes. */
class DataDirectoryTest {
  private static final TestElection ELECTION = new TestElection(4, 1, 10);
  private static final TrusteeId REPLICA = TrusteeId.ofReplica(0);
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final String CHUNK_PATH = "blobs/ab/0";

  @TempDir Path directory;
  private OperatorFiles files;
  private Path data;
  private Path backup;
  private Path restored;

  @BeforeEach
  void writeFiles() throws IOException {
    files = new OperatorFiles(directory, ELECTION);
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock()) {
      files.writeFiles(ports.allocateAddresses(4, 1));
    }
    data = directory.resolve("data");
    backup = directory.resolve("backup");
    restored = directory.resolve("restored");
  }

  @Test
  void initRefusesAnotherRollASecondRunAndAnotherNodesDirectory() throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    files.initializeNode(REPLICA, data, "").assertFailure(1, "already holds a board");
    files.initializeNode(MIXER, data, "").assertFailure(1, "belongs to replica 0");
    Files.delete(directory.resolve("roll.bin"));
    new TestElection(4, 1, 11).getRoll().write(directory.resolve("roll.bin"));
    files.initializeNode(REPLICA, restored, "").assertFailure(1, "is not the roll");
    assertThat(restored).doesNotExist();
  }

  @Test
  void initOnARehearsalsDirectoryNamesBothElectionsAndDoesNotAdviseAReplacementDisk()
      throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    TestElection next = new TestElection(4, 1, 11);
    OperatorFiles nextFiles =
        new OperatorFiles(Files.createDirectory(directory.resolve("next")), next);
    nextFiles.writeFiles(AddressBook.read(files.getAddressesFile()));
    CommandResult result =
        nextFiles
            .initializeNode(REPLICA, data, "")
            .assertFailure(
                1,
                ELECTION.getManifest().getElectionId().toHex(),
                next.getManifest().getElectionId().toHex());
    assertThat(result.errors()).doesNotContain("--replacement-disk");
  }

  @Test
  void initPinsNoPipe() throws IOException {
    files.initializeNode(MIXER, data, " --passphrase-file /dev/fd/63").assertSuccess();
    assertThat(PinnedNode.read(data).files())
        .containsKey(NodeFile.KEY)
        .doesNotContainKey(NodeFile.PASSPHRASE);
    PinnedNode stored =
        new PinnedNode(
            1, Hash.compute(), MIXER.role(), 0, Map.of(NodeFile.PASSPHRASE, "/dev/fd/63"));
    assertThat(stored.toSettings(data, Map.of()).files()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "http://127.0.0.1, http://[::1], expected a host name",
    "\"127.0.0.1, \"::1, [IPv6]:port"
  })
  void initExplainsAnUnusableIpv6Address(String text, String replacement, String expectedError)
      throws IOException {
    Path file = files.getAddressesFile();
    Files.writeString(file, Files.readString(file).replace(text, replacement));
    files.initializeNode(REPLICA, data, "").assertFailure(1, expectedError);
  }

  @Test
  void directoryThatHasLostAPinnedFileIsNotBackedUp() throws IOException {
    files.initializeNode(MIXER, data, "").assertSuccess();
    Files.delete(data.resolve("pinned/manifest.json"));
    runCommand("backup --data-directory ? --output-directory ?", data, backup)
        .assertFailure(1, "pinned/manifest.json");
    assertThat(backup.resolve("SHA256SUMS")).doesNotExist();
  }

  @Test
  void backupWithoutFilesIsNotIntact() throws IOException {
    files.initializeNode(MIXER, data, "").assertSuccess();
    runCommand("backup --data-directory ? --output-directory ?", data, backup).assertSuccess();
    Path summary = backup.resolve("backup.json");
    Files.writeString(
        summary, Files.readString(summary).replaceFirst("(file_count\" *: *)2", "$10"));
    Files.writeString(
        backup.resolve("SHA256SUMS"),
        Hash.compute(Files.readAllBytes(summary)).toHex() + "  backup.json\n");
    runCommand("restore --backup ? --check-only", backup).assertFailure(1, "pinned/node.json");
  }

  @Test
  void replacementDiskIsNotIntact() throws IOException {
    runCommand("replica run --data-directory ?", data).assertFailure(1, "--replacement-disk");
    files.initializeNode(REPLICA, data, " --replacement-disk").assertSuccess();
    assertThat(readDiskStatus(data)).isEqualTo(DiskStatus.STALE);
  }

  @Test
  void runRefusesASubstitutedPinnedManifest() throws IOException {
    files.initializeNode(MIXER, data, "").assertSuccess();
    Files.delete(data.resolve("pinned/manifest.json"));
    new TestElection(4, 1, 11).getManifest().write(data.resolve("pinned/manifest.json"));
    runCommand("mixer run --data-directory ?", data)
        .assertFailure(1, ELECTION.getManifest().getElectionId().toHex());
  }

  @Test
  void backupAndRestoredDiskAreStaleAndTheSourceStaysIntact() throws IOException {
    writeReplicaBackup("");
    runCommand("backup --data-directory ? --output-directory ?", data, backup)
        .assertFailure(1, "already exists");
    runCommand("restore --backup ? --check-only", backup).assertSuccess();
    runCommand("restore --backup ? --data-directory ?", backup, data)
        .assertFailure(1, "is not empty");
    restoreBackup().assertSuccess();

    assertThat(restored.resolve(CHUNK_PATH)).hasContent("chunk");
    assertThat(readDiskStatus(data)).isEqualTo(DiskStatus.GENESIS);
    assertThat(readDiskStatus(restored)).isEqualTo(DiskStatus.STALE);
    assertThat(readDiskStatus(backup)).isEqualTo(DiskStatus.STALE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pinned/node.json~",
        "pinned/.node.json.swp",
        "pinned/secret.key",
        "blobs/.DS_Store",
        "blobs/ab/0 (copy)\n\\"
      })
  void foreignFileIsNotBackedUp(String path) throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Files.createDirectories(data.resolve(path).getParent());
    Files.writeString(data.resolve(path), "foreign");
    runCommand("backup --data-directory ? --output-directory ?", data, backup).assertSuccess();
    restoreBackup().assertSuccess();
    assertThat(backup.resolve(path)).doesNotExist();
  }

  /** Earlier releases listed every file of the data directory under its unescaped name. */
  @ParameterizedTest
  @ValueSource(
      strings = {"pinned/#node.json#", "pinned/.a b/..c", "pinned/a\nb\\c", "1/2/3/4/5/6/7/8/9/a"})
  void backupWithAForeignFileRestores(String path) throws IOException {
    files.initializeNode(MIXER, data, "").assertSuccess();
    runCommand("backup --data-directory ? --output-directory ?", data, backup).assertSuccess();
    Files.createDirectories(backup.resolve(path).getParent());
    Files.writeString(backup.resolve(path), "foreign");
    Path summary = backup.resolve("backup.json");
    Files.writeString(
        summary, Files.readString(summary).replaceFirst("(file_count\" *: *)2", "$13"));
    StringBuilder checksums = new StringBuilder();
    for (Path file : Directories.listFiles(backup)) {
      if (!file.endsWith("SHA256SUMS")) {
        checksums.append(
            Hash.compute(Files.readAllBytes(file)).toHex() + "  " + backup.relativize(file) + "\n");
      }
    }
    Files.writeString(backup.resolve("SHA256SUMS"), checksums);

    restoreBackup().assertSuccess();
    assertThat(restored.resolve(path)).hasContent("foreign");
  }

  @Test
  void readOnlySourceIsBackedUpWithoutAWrite() throws IOException {
    Blob blob = initializeReplicaWithLoggedBlob();
    BlobStore.open(Replica.getBlobDirectory(data)).writeBlob(blob);
    Map<Path, FileTime> expectedTimes = readModificationTimes(data);
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(data);
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("r-x------"));

    CommandResult result =
        runCommand("backup --data-directory ? --output-directory ?", data, backup);

    Files.setPosixFilePermissions(data, permissions);
    result.assertSuccess();
    assertThat(readModificationTimes(data)).isEqualTo(expectedTimes);
    restoreBackup().assertSuccess();
    assertThat(readDiskStatus(restored)).isEqualTo(DiskStatus.STALE);
    assertThat(readDiskStatus(data)).isEqualTo(DiskStatus.GENESIS);
    assertThat(BoardSnapshots.verifySnapshot(Replica.getBoardDirectory(restored)))
        .isPositive()
        .isEqualTo(BoardSnapshots.verifySnapshot(Replica.getBoardDirectory(data)));
  }

  @Test
  void databaseOfARunningBoardIsNotCopied() throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Path board = Replica.getBoardDirectory(data);
    StoreOwner owner = new StoreOwner(ELECTION.getManifest().getLogIdentity().logId(), 0);

    try (var _ = RocksBoardStore.open(board, owner)) {
      assertThatThrownBy(() -> BoardSnapshots.copySnapshot(board, backup))
          .isInstanceOf(DirectoryInUseException.class);
    }
  }

  @Test
  void backupKeepsAPendingPostponement() throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Files.writeString(Files.createDirectory(data.resolve("postponements")).resolve("0"), "entry");
    runCommand("backup --data-directory ? --output-directory ?", data, backup).assertSuccess();
    restoreBackup().assertSuccess();
    assertThat(restored.resolve("postponements/0")).hasContent("entry");
  }

  @Test
  void backupKeepsAForkThatPeersReported() throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Files.createFile(Files.createDirectory(data.resolve("trustee")).resolve("reported-fork"));

    runCommand("backup --data-directory ? --output-directory ?", data, backup).assertSuccess();
    restoreBackup().assertSuccess();

    assertThat(restored.resolve("trustee/reported-fork")).exists();
  }

  @Test
  void backupThatLacksALoggedBlobFailsButRestores() throws IOException {
    Blob keepList = initializeReplicaWithLoggedBlob();
    BlobStore blobs = BlobStore.open(Replica.getBlobDirectory(data));
    blobs.writeDescriptor(keepList.getDescriptor());
    String command = "backup --data-directory ? --output-directory ?";

    runCommand(command, data, backup).assertFailure(1, "lacks 1 of the logged blobs");
    assertThat(
            runCommand(command + " --json", data, directory.resolve("json"))
                .assertFailure(1, "lacks 1")
                .output())
        .hasLineCount(1)
        .contains("\"missing_blob_count\":1");
    assertThat(restoreBackup().assertSuccess().output()).contains("lacks 1 of the logged blobs");
    runCommand(command + " --log-only", data, directory.resolve("log-only")).assertSuccess();
    blobs.writeBlob(keepList);
    runCommand(command, data, directory.resolve("complete")).assertSuccess();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void backupFailsIfTheDirectoryIsReplacedWhileItAwaitsBlobs() throws Throwable {
    Blob keepList = initializeReplicaWithLoggedBlob();

    runBackupAround(keepList, () -> Directories.deleteDirectory(data.resolve("backup-snapshot")))
        .assertFailure(1, "backup-snapshot");

    assertThat(backup.resolve("SHA256SUMS")).doesNotExist();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void backupKeepsAPostponementThatIsLoggedAfterItsSnapshot() throws Throwable {
    Blob keepList = initializeReplicaWithLoggedBlob();
    Path postponement = Files.createDirectory(data.resolve("postponements")).resolve("0");
    Files.writeString(postponement, "entry");

    runBackupAround(keepList, () -> Files.delete(postponement)).assertSuccess();

    restoreBackup().assertSuccess();
    assertThat(restored.resolve("postponements/0")).hasContent("entry");
  }

  /** The first restore reads one file from a pipe, so it waits there while the second runs. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void concurrentRestoreIsRefusedAndLeavesTheFirstIntact() throws Exception {
    writeReplicaBackup("");
    Path secondBackup = directory.resolve("second-backup");
    Directories.copyDirectory(backup, secondBackup);
    Path pipe = backup.resolve(CHUNK_PATH);
    Files.delete(pipe);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    CompletableFuture<CommandResult> first =
        CompletableFuture.supplyAsync(this::restoreBackup, Thread.ofPlatform().daemon()::start);
    try (Writer writer = Files.newBufferedWriter(pipe)) {
      runCommand("restore --backup ? --data-directory ?", secondBackup, restored)
          .assertFailure(1, "another restore");
      writer.write("chunk");
    }

    first.join().assertSuccess();
    assertThat(restored.resolve(CHUNK_PATH)).hasContent("chunk");
    assertThat(restored.toFile().list()).containsExactlyInAnyOrder("pinned", "board", "blobs");
  }

  @Test
  void restoreReplacesWhatAKilledRestoreLeft() throws IOException {
    writeReplicaBackup("");
    Files.createDirectories(restored.resolve("restore.tmp/partial"));
    Files.createFile(restored.resolve("restore-lock"));

    restoreBackup().assertSuccess();

    assertThat(restored.toFile().list()).containsExactlyInAnyOrder("pinned", "board", "blobs");
  }

  @Test
  void damagedPinnedFileIsNotBackedUp() throws IOException {
    TestElection other = new TestElection(4, 1, 11);
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Files.delete(data.resolve("pinned/roll.bin"));
    other.getRoll().write(data.resolve("pinned/roll.bin"));
    runCommand("backup --data-directory ? --output-directory ?", data, backup)
        .assertFailure(1, "is not the roll");

    Path mixerData = directory.resolve("mixer-data");
    files.initializeNode(MIXER, mixerData, "").assertSuccess();
    Files.delete(mixerData.resolve("pinned/manifest.json"));
    other.getManifest().write(mixerData.resolve("pinned/manifest.json"));
    runCommand("backup --data-directory ? --output-directory ?", mixerData, backup)
        .assertFailure(1, "manifest.election_id");
  }

  @Test
  void logOnlyBackupOmitsBlobs() throws IOException {
    writeReplicaBackup(" --log-only");
    restoreBackup().assertSuccess();
    assertThat(restored.resolve("board/database")).isNotEmptyDirectory();
    assertThat(restored.resolve(CHUNK_PATH)).doesNotExist();
  }

  @Test
  void mixerBackupKeepsItsRecordsButNoKey() throws IOException {
    files.initializeNode(MIXER, data, "").assertSuccess();
    Files.copy(files.getFile(MIXER, "key"), data.resolve("secret.key"));
    try (TrusteeDirectory records =
        TrusteeDirectory.open(data, ELECTION.getManifest().getElectionId(), MIXER)) {
      records.bindDecryptedList(Hash.compute());
    }
    runCommand("backup --data-directory ? --output-directory ?", data, backup).assertSuccess();
    restoreBackup().assertSuccess();
    assertThat(restored.resolve("decrypted-list"))
        .hasSameBinaryContentAs(data.resolve("decrypted-list"));
    assertThat(backup.resolve("secret.key")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "blobs/ab/0, k, K, blobs/ab/0 does not match",
    "board/database/CURRENT, M, '', CURRENT does not match",
    "backup.json, true, false, backup.json does not match",
    "SHA256SUMS, .*blobs/ab/0\\n, '', SHA256SUMS lists",
    "SHA256SUMS, blobs/ab/0, ../data/blobs/ab/0, is not a hash and a distinct relative path",
    "blobs/ab/0, , , no such file",
    "SHA256SUMS, , , no complete backup"
  })
  void damagedBackupRestoresNothing(
      String path, String pattern, String replacement, String expectedReason) throws IOException {
    writeReplicaBackup("");
    Path file = backup.resolve(path);
    if (pattern == null) {
      Files.delete(file);
    } else {
      Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
    }
    runCommand("restore --backup ? --check-only", backup).assertFailure(1, expectedReason);
    Files.createDirectory(restored);
    restoreBackup().assertFailure(1, expectedReason);
    assertThat(restored).isEmptyDirectory();
  }

  @Test
  void damagedDatabaseIsNotBackedUp() throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Files.writeString(data.resolve("board/database/CURRENT"), "garbage");
    runCommand("backup --data-directory ? --output-directory ?", data, backup)
        .assertFailure(1, "is damaged");
    assertThat(backup).doesNotExist();
  }

  /** Returns the logged blob, which is not stored. */
  private Blob initializeReplicaWithLoggedBlob() throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Manifest manifest = ELECTION.getManifest();
    Blob keepList = new TestElection(4, 1, 11).getRoll().toBlob();
    ReadyMessage ready = new ReadyMessage(1, new StoredBlob(keepList.getReference(), List.of()));
    Entry entry =
        Entry.of(
            TrusteeEntry.sign(manifest, Hash.compute(), ELECTION.getKey(MIXER), ready).toEntry());
    try (RocksBoardStore store =
        RocksBoardStore.open(
            Replica.getBoardDirectory(data),
            new StoreOwner(manifest.getLogIdentity().logId(), 0))) {
      List<Entry> entries = List.of(Entry.of(new Tick(1).toEntry()), entry);
      store.appendBlock(
          new CertifiedBlock(new Block(0, 0, MerkleHash.EMPTY_ROOT, entries), 0, List.of()));
      store.sync();
    }
    BlobStore blobs = BlobStore.open(Replica.getBlobDirectory(data));
    blobs.writeBlob(ELECTION.getRoll().toBlob());
    return keepList;
  }

  /** Runs {@code action} while a backup reads the descriptor of {@code blob} from a pipe. */
  private CommandResult runBackupAround(Blob blob, Executable action) throws Throwable {
    Path blobDirectory = Replica.getBlobDirectory(data);
    BlobStore.open(blobDirectory).writeBlob(blob);
    Path pipe = blobDirectory.resolve(blob.getReference().id().toHex(), "descriptor");
    Path descriptor = Files.move(pipe, directory.resolve("descriptor"));
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    CompletableFuture<CommandResult> result =
        CompletableFuture.supplyAsync(
            () -> runCommand("backup --data-directory ? --output-directory ?", data, backup),
            Thread.ofPlatform().daemon()::start);
    try (OutputStream output = Files.newOutputStream(pipe)) {
      action.execute();
      Files.move(descriptor, pipe, StandardCopyOption.REPLACE_EXISTING);
      output.write(blob.getDescriptor().toBytes());
    }
    return result.join();
  }

  private void writeReplicaBackup(String options) throws IOException {
    files.initializeNode(REPLICA, data, "").assertSuccess();
    Files.createDirectories(data.resolve(CHUNK_PATH).getParent());
    Files.writeString(data.resolve(CHUNK_PATH), "chunk");
    runCommand("backup --data-directory ? --output-directory ?" + options, data, backup)
        .assertSuccess();
  }

  private static Map<Path, FileTime> readModificationTimes(Path root) throws IOException {
    Map<Path, FileTime> times = new HashMap<>(Map.of(root, Files.getLastModifiedTime(root)));
    for (Path path : Directories.walkContent(root)) {
      times.put(path, Files.getLastModifiedTime(path));
    }
    return times;
  }

  private CommandResult restoreBackup() {
    return runCommand("restore --backup ? --data-directory ?", backup, restored);
  }

  private static DiskStatus readDiskStatus(Path dataDirectory) throws IOException {
    StoreOwner owner = new StoreOwner(ELECTION.getManifest().getLogIdentity().logId(), 0);
    try (RocksBoardStore store =
        RocksBoardStore.open(Replica.getBoardDirectory(dataDirectory), owner)) {
      return store.readDiskStatus();
    }
  }

  @Test
  void initStartsNoNewBoardAfterTheClosingTime() throws IOException {
    OffsetDateTime closingTime = OffsetDateTime.parse("2020-06-02T20:00:00Z");
    AddressBook addresses = AddressBook.read(files.getAddressesFile());
    files =
        new OperatorFiles(
            Files.createDirectory(directory.resolve("closed")),
            new TestElection(
                4,
                1,
                10,
                builder ->
                    builder
                        .setOpeningTime(closingTime.minusHours(14))
                        .setClosingTime(closingTime)));
    files.writeFiles(addresses);

    files
        .initializeNode(REPLICA, data, "")
        .assertFailure(1, "the closing time 2020-06-02T20:00Z has passed");
    assertThat(data).doesNotExist();
    files.initializeNode(REPLICA, data, " --replacement-disk").assertSuccess();
  }

  @Test
  void initRequiresEveryFileThatRunNeeds() {
    String command = "replica init --manifest ? --election-id ? --key ? --data-directory ?";
    Object[] values = {
      directory.resolve("manifest.json"),
      ELECTION.getManifest().getElectionId(),
      files.getFile(REPLICA, "key"),
      data,
      files.getAddressesFile()
    };
    runCommand(command, values).assertFailure(2, "missing option --addresses");
    runCommand(command + " --addresses ?", values).assertFailure(2, "missing option --roll");
    assertThat(data).doesNotExist();
  }
}
