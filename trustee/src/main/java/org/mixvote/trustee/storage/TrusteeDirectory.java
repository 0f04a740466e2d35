package org.mixvote.trustee.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.mixvote.common.ByteReader;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;

/**
 * A trustee's locked data directory. It holds no secret, and a log without forks determines all of
 * its content: the records exist to stop the trustee if the board ever contradicts itself.
 */
public final class TrusteeDirectory implements Closeable {
  private static final String LOCK_FILE = "lock";
  private static final String BINDINGS_FILE = "generations";
  private static final String DECRYPTED_LIST_FILE = "decrypted-list";
  private static final String CHECKPOINT_FILE = "checkpoint";
  private static final String FORK_EVIDENCE_DIRECTORY = "fork-evidence";
  private static final String REPORTED_FORK_FILE = "reported-fork";

  /** The names that a backup keeps: everything but the lock and the cache. */
  public static final List<String> DURABLE_NAMES =
      List.of(
          BINDINGS_FILE,
          DECRYPTED_LIST_FILE,
          CHECKPOINT_FILE,
          FORK_EVIDENCE_DIRECTORY,
          REPORTED_FORK_FILE);

  private final Path directory;
  private final FileChannel lockChannel;
  private final RecordFiles records;

  private record GenerationBinding(int generation, Hash inputHash) {}

  private TrusteeDirectory(Path directory, FileChannel lockChannel, RecordFiles records) {
    this.directory = directory;
    this.lockChannel = lockChannel;
    this.records = records;
  }

  /** Creates {@code directory} if necessary, locks it and binds it to the election and trustee. */
  public static TrusteeDirectory open(Path directory, Hash electionId, TrusteeId trustee)
      throws IOException {
    DurableFiles.createDirectories(directory);
    FileChannel lockChannel =
        FileChannel.open(
            directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    TrusteeDirectory opened =
        new TrusteeDirectory(
            directory, lockChannel, new RecordFiles(directory, electionId, trustee));
    try {
      opened.acquireLock();
      if (readBindings(opened.records).isEmpty()) {
        opened.writeBindings(List.of());
      }
      return opened;
    } catch (IOException | RuntimeException exception) {
      opened.close();
      throw exception;
    }
  }

  /** Returns where the trustee of {@code directory} keeps results that it can compute again. */
  public static Path getCacheDirectory(Path directory) {
    return directory.resolve("cache");
  }

  /**
   * Durably binds {@code generation} and {@code inputHash} to each other.
   *
   * @throws VerificationException if either is bound otherwise: one generation on two inputs would
   *     reveal the permutation, and two on one input would give two different shuffles
   */
  public synchronized void bindGeneration(int generation, Hash inputHash) throws IOException {
    GenerationBinding binding = new GenerationBinding(generation, inputHash);
    Set<GenerationBinding> bindings = new LinkedHashSet<>(readBindings(records).orElse(List.of()));
    for (GenerationBinding stored : bindings) {
      if ((stored.generation() == generation) != stored.inputHash().equals(inputHash)) {
        throw new VerificationException(
            "trustee.generation",
            "the lease pairs generation %s with input %s, but generation %s was used on input %s"
                .formatted(generation, inputHash, stored.generation(), stored.inputHash()));
      }
    }
    // A known binding is written again: its first write may have failed before the directory sync.
    bindings.add(binding);
    writeBindings(bindings);
  }

  /**
   * Durably records the one list that this trustee decrypts.
   *
   * @throws VerificationException if another list is recorded
   */
  public synchronized void bindDecryptedList(Hash listHash) throws IOException {
    Hash storedHash =
        records.readRecord(DECRYPTED_LIST_FILE, ByteReader::readHash).orElse(listHash);
    if (!storedHash.equals(listHash)) {
      throw new VerificationException(
          "trustee.second_list",
          "the board seals list %s, but list %s was decrypted".formatted(listHash, storedHash));
    }
    records.writeRecord(DECRYPTED_LIST_FILE, writer -> writer.writeHash(listHash));
  }

  public Optional<CertifiedCheckpoint> readCheckpoint() throws IOException {
    return records.readRecord(CHECKPOINT_FILE, CertifiedCheckpoint::decode);
  }

  public void writeCheckpoint(CertifiedCheckpoint checkpoint) throws IOException {
    records.writeRecord(CHECKPOINT_FILE, checkpoint::encode);
  }

  /** Stores both checkpoints as signed notes. The trustee does nothing while they exist. */
  public void writeForkEvidence(ForkException fork, LogIdentity identity) throws IOException {
    Path evidenceDirectory = directory.resolve(FORK_EVIDENCE_DIRECTORY);
    DurableFiles.createDirectories(evidenceDirectory);
    DurableFiles.writeFile(evidenceDirectory.resolve("first"), fork.getFirst().toNote(identity));
    DurableFiles.writeFile(evidenceDirectory.resolve("second"), fork.getSecond().toNote(identity));
  }

  /** Returns the alarm of a trustee whose {@code directory} holds the evidence of a fork. */
  public static Optional<VerificationException> findForkAlarm(Path directory) {
    return Optional.of(directory.resolve(FORK_EVIDENCE_DIRECTORY))
        .filter(Files::exists)
        .map(
            evidence ->
                new VerificationException(
                    "log.fork", "the board signed the conflicting checkpoints in " + evidence));
  }

  /** Returns the file whose existence records that a replica refuses ballots after a fork. */
  public static Path getReportedForkFile(Path directory) {
    return directory.resolve(REPORTED_FORK_FILE);
  }

  /** Its check is not {@code log.fork}, so that no peer counts a relayed report as a witness. */
  public static VerificationException createReportedForkAlarm() {
    return new VerificationException(
        "log.reported_fork", "trustees have reported a fork, so this replica refuses ballots");
  }

  /** Returns the alarm with which a node starts from {@code directory}. */
  public static Optional<VerificationException> findStoredAlarm(Path directory) {
    return findForkAlarm(directory)
        .or(
            () ->
                Optional.of(getReportedForkFile(directory))
                    .filter(Files::exists)
                    .map(_ -> createReportedForkAlarm()));
  }

  /** Throws as {@link #open} does if the records in {@code directory} have another owner. */
  public static void verifyOwner(Path directory, Hash electionId, TrusteeId trustee)
      throws IOException {
    readBindings(new RecordFiles(directory, electionId, trustee));
  }

  /**
   * Returns the failure of the latest write. Without writes, a trustee cannot shuffle or decrypt.
   */
  public Optional<IOException> findWriteFailure() {
    return records.findWriteFailure();
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private void acquireLock() throws IOException {
    String message = "data directory " + directory + " is in use by another trustee";
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException(message);
      }
    } catch (OverlappingFileLockException exception) {
      throw new IOException(message, exception);
    }
  }

  private static Optional<List<GenerationBinding>> readBindings(RecordFiles records)
      throws IOException {
    return records.readRecord(
        BINDINGS_FILE,
        reader ->
            reader.readList(
                Integer.MAX_VALUE,
                input -> new GenerationBinding(input.readUint32(), input.readHash())));
  }

  private void writeBindings(Collection<GenerationBinding> bindings) throws IOException {
    records.writeRecord(
        BINDINGS_FILE,
        writer ->
            writer.writeList(
                bindings,
                (output, binding) ->
                    output.writeUint32(binding.generation()).writeHash(binding.inputHash())));
  }
}
