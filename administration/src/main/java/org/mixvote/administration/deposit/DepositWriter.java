package org.mixvote.administration.deposit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.result.CertifiedResult;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.archive.ArchiveWriter.ProgressListener;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.OperationLock;

/**
 * Writes one directory with an election's archive, result, specification and second verifier. A
 * marker file exists from the first write until the checksums are durable. While it does, a later
 * run keeps the archive's valid files, and writes all other parts again.
 */
public record DepositWriter(
    Path directory,
    DepositSources sources,
    SpreadsheetCsv csv,
    Optional<ZoneId> zone,
    ProgressListener listener) {
  private static final String MARKER_FILE_NAME = "INCOMPLETE";
  private static final String ARCHIVE_DIRECTORY_NAME = "archive";
  private static final String RESULT_DIRECTORY_NAME = "result";
  private static final String README_FILE_NAME = "README.txt";
  private static final String CHECKSUMS_FILE_NAME = "SHA256SUMS";

  /** A complete deposit. {@code hash} is that of its checksums file, so it covers every file. */
  public record Deposit(Hash hash, int fileCount, long byteCount, CertifiedResult result) {}

  /** Copies the board, and completes the deposit only if the copy passes the audit. */
  public Deposit writeDeposit(BoardSource source, Hash electionId) throws IOException {
    // A wrong electionId fails here, before anything is written.
    var _ = source.readManifest(electionId);
    Path marker = directory.resolve(MARKER_FILE_NAME);
    DurableFiles.createDirectories(directory);
    if (!isEmptyOrIncomplete(marker)) {
      throw new IOException(
          "the output directory %s is neither empty nor an incomplete deposit; name a new one"
              .formatted(directory));
    }
    try (var _ = OperationLock.acquireLock(marker, "export")) {
      DurableFiles.syncDirectory(directory);
      AuditReport audit = archiveAndAudit(source, electionId);
      CertifiedResult result = CertifiedResult.from(audit);
      List<Path> files = writeParts(result, audit.election().orElseThrow());
      byte[] checksums = ChecksumList.formatChecksums(directory, files, listener);
      long byteCount = checksums.length;
      for (Path file : files) {
        byteCount += Files.size(file);
      }
      DurableFiles.writeFile(directory.resolve(CHECKSUMS_FILE_NAME), checksums);
      Files.delete(marker);
      DurableFiles.syncDirectory(directory);
      return new Deposit(Hash.compute(checksums), files.size() + 1, byteCount, result);
    }
  }

  /** Other software may use the marker's name too, and an export deletes directories. */
  private boolean isEmptyOrIncomplete(Path marker) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.allMatch(marker::equals)
          || (Files.exists(marker) && Files.isDirectory(directory.resolve(ARCHIVE_DIRECTORY_NAME)));
    }
  }

  private AuditReport archiveAndAudit(BoardSource source, Hash electionId) throws IOException {
    Path archiveDirectory = directory.resolve(ARCHIVE_DIRECTORY_NAME);
    ArchiveWriter.writeArchive(source, electionId, archiveDirectory, listener);
    try (BoardSource archive = BoardSource.openDirectory(archiveDirectory)) {
      return Audit.auditBoard(archive, electionId, listener::reportProgress);
    }
  }

  /** Writes everything beside the archive, and returns the files that the checksums cover. */
  private List<Path> writeParts(CertifiedResult result, AuditedElection election)
      throws IOException {
    List<Path> partDirectories =
        Stream.of(
                RESULT_DIRECTORY_NAME,
                DepositSources.DOCS_DIRECTORY_NAME,
                DepositSources.DESIGN_DIRECTORY_NAME,
                DepositSources.ATTACHMENTS_DIRECTORY_NAME)
            .map(directory::resolve)
            .toList();
    for (Path partDirectory : partDirectories) {
      Directories.deleteDirectory(partDirectory);
    }
    Path checksumsFile = directory.resolve(CHECKSUMS_FILE_NAME);
    Files.deleteIfExists(checksumsFile);
    DurableFiles.deleteTemporaryFiles(checksumsFile);
    result.writeFiles(directory.resolve(RESULT_DIRECTORY_NAME), csv, zone);
    for (Map.Entry<String, Path> source : sources.getFilesByPath().entrySet()) {
      writeFile(source.getKey(), output -> Files.copy(source.getValue(), output));
    }
    String readme = DepositReadme.formatText(election.manifest(), election.facts());
    writeFile(README_FILE_NAME, output -> output.write(readme.getBytes(UTF_8)));
    return Directories.walkContent(directory).stream()
        .filter(Files::isRegularFile)
        .filter(file -> !file.equals(directory.resolve(MARKER_FILE_NAME)))
        .toList();
  }

  private void writeFile(String path, DurableFiles.Content content) throws IOException {
    Path file = directory.resolve(path).toAbsolutePath();
    DurableFiles.createDirectories(requireNonNull(file.getParent()));
    DurableFiles.deleteTemporaryFiles(file);
    DurableFiles.writeFile(file, content);
  }
}
