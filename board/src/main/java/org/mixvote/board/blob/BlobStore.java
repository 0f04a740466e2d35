package org.mixvote.board.blob;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.common.WriteMonitor;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each blob as a directory with its descriptor and one file for each chunk. Thread-safe.
 *
 * <p>A write is durable when it returns. Every read checks the hash. A damaged or unreadable file
 * counts as missing until it is replaced or read intact. It is never deleted: the fault may be
 * transient, and the file the last copy.
 */
public final class BlobStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);

  private final Path directory;
  private final WriteMonitor writes = new WriteMonitor(System::nanoTime);

  /** The files whose latest read failed. */
  private final Set<Path> faultyFiles = ConcurrentHashMap.newKeySet();

  private BlobStore(Path directory) {
    this.directory = directory;
  }

  /** Opens or creates the store, and deletes the incomplete files that a crash left in it. */
  public static BlobStore open(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    try (Stream<Path> children = Files.list(directory)) {
      children.filter(Files::isDirectory).forEach(BlobStore::deleteTemporaryFiles);
    }
    return new BlobStore(directory);
  }

  /**
   * Tells whether the store in {@code directory}, which may be in use, has every file of a blob.
   */
  public static boolean containsBlob(Path directory, Hash blobId) throws IOException {
    BlobStore store = new BlobStore(directory);
    return store.findDescriptor(blobId).filter(store::hasAllFiles).isPresent();
  }

  public void writeBlob(Blob blob) throws IOException {
    BlobDescriptor descriptor = blob.getDescriptor();
    writeDescriptor(descriptor);
    for (int chunkIndex : findMissingChunks(descriptor)) {
      writeChunk(descriptor, chunkIndex, blob.readChunk(chunkIndex));
    }
  }

  public void writeDescriptor(BlobDescriptor descriptor) throws IOException {
    if (findDescriptor(descriptor.getId()).isEmpty()) {
      writeFile(descriptor, getDescriptorFile(descriptor.getId()), descriptor.toBytes());
    }
  }

  /**
   * Stores {@code chunk}, or fails the check {@code blob.chunk} if it differs from the descriptor.
   */
  public void writeChunk(BlobDescriptor descriptor, int chunkIndex, byte[] chunk)
      throws IOException {
    if (!descriptor.matchesChunk(chunkIndex, chunk)) {
      throw new VerificationException(
          "blob.chunk",
          "chunk %s differs from the descriptor of blob %s"
              .formatted(chunkIndex, descriptor.getId()));
    }
    writeFile(descriptor, getChunkFile(descriptor, chunkIndex), chunk);
  }

  /** Returns the monitor of the writes to this store's volume. */
  public WriteMonitor getWriteMonitor() {
    return writes;
  }

  public Optional<BlobDescriptor> findDescriptor(Hash blobId) throws IOException {
    return findDescriptor(blobId, _ -> {});
  }

  private Optional<BlobDescriptor> findDescriptor(
      Hash blobId, Consumer<IOException> failureListener) throws IOException {
    return readIntactFile(
            getDescriptorFile(blobId),
            BlobDescriptor.MAXIMUM_BYTE_COUNT,
            bytes -> Hash.compute(bytes).equals(blobId),
            failureListener)
        .map(BlobDescriptor::fromBytes);
  }

  public Optional<byte[]> findChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    return findChunk(descriptor, chunkIndex, _ -> {});
  }

  private Optional<byte[]> findChunk(
      BlobDescriptor descriptor, int chunkIndex, Consumer<IOException> failureListener)
      throws IOException {
    return readIntactFile(
        getChunkFile(descriptor, chunkIndex),
        descriptor.getChunkByteCount(chunkIndex),
        bytes -> descriptor.matchesChunk(chunkIndex, bytes),
        failureListener);
  }

  /**
   * Reads a blob, and returns false if a file is absent or damaged.
   *
   * @throws IOException if a file is unreadable, so that the answer is unknown
   */
  public boolean verifyBlob(BlobReference reference) throws IOException {
    List<IOException> failures = new ArrayList<>();
    Optional<BlobDescriptor> descriptor = findDescriptor(reference.id(), failures::add);
    boolean isIntact = descriptor.isPresent() && descriptor.get().getReference().equals(reference);
    for (int index = 0; isIntact && index < descriptor.get().getChunkCount(); index++) {
      isIntact = findChunk(descriptor.get(), index, failures::add).isPresent();
    }
    if (!failures.isEmpty()) {
      throw new IOException("cannot read " + getBlobDirectory(reference.id()), failures.getFirst());
    }
    return isIntact;
  }

  /** Reads every stored chunk, and returns the indexes of those that are absent or damaged. */
  public List<Integer> findMissingChunks(BlobDescriptor descriptor) throws IOException {
    List<Integer> missingIndexes = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < descriptor.getChunkCount(); chunkIndex++) {
      if (findChunk(descriptor, chunkIndex).isEmpty()) {
        missingIndexes.add(chunkIndex);
      }
    }
    return missingIndexes;
  }

  /** Returns whether a chunk is present, without checking its hash. */
  public boolean hasChunkFile(BlobDescriptor descriptor, int chunkIndex) {
    return hasFile(getChunkFile(descriptor, chunkIndex));
  }

  /** Like {@link #hasAllFiles}, and also requires the dimensions in {@code reference}. */
  public boolean hasBlob(BlobReference reference) throws IOException {
    // A decryption shard has no acknowledgements, so its author may have falsified the dimensions.
    return findDescriptor(reference.id())
        .filter(descriptor -> descriptor.getReference().equals(reference))
        .filter(this::hasAllFiles)
        .isPresent();
  }

  /** Returns whether every file of the blob is present, without checking hashes. */
  public boolean hasAllFiles(BlobDescriptor descriptor) {
    return hasFile(getDescriptorFile(descriptor.getId()))
        && IntStream.range(0, descriptor.getChunkCount())
            .allMatch(index -> hasChunkFile(descriptor, index));
  }

  /** Returns whether every file of the blob is present. If so, all of them survive a power loss. */
  public boolean syncIfComplete(BlobDescriptor descriptor) throws IOException {
    boolean isComplete = hasAllFiles(descriptor);
    if (isComplete) {
      // A concurrent or crashed writer may have renamed a file without syncing its directory.
      DurableFiles.syncDirectory(getBlobDirectory(descriptor.getId()));
      DurableFiles.syncDirectory(directory);
    }
    return isComplete;
  }

  private static void deleteTemporaryFiles(Path blobDirectory) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(blobDirectory, "*" + DurableFiles.TEMPORARY_SUFFIX)) {
      for (Path file : files) {
        Files.delete(file);
      }
    } catch (IOException | DirectoryIteratorException exception) {
      LOGGER.warn(
          "cannot delete the incomplete files in {}: {}", blobDirectory, exception.toString());
    }
  }

  private boolean hasFile(Path file) {
    return !faultyFiles.contains(file) && Files.exists(file);
  }

  private void writeFile(BlobDescriptor descriptor, Path file, byte[] bytes) throws IOException {
    writes.runWrite(() -> replaceFile(descriptor, file, bytes));
  }

  private void replaceFile(BlobDescriptor descriptor, Path file, byte[] bytes) throws IOException {
    DurableFiles.createDirectories(getBlobDirectory(descriptor.getId()));
    // A rename replaces anything but a directory.
    if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
      Files.deleteIfExists(file);
    }
    DurableFiles.writeFile(file, bytes);
    faultyFiles.remove(file);
  }

  private Optional<byte[]> readIntactFile(
      Path file,
      int maximumByteCount,
      Predicate<byte[]> isIntact,
      Consumer<IOException> failureListener)
      throws IOException {
    String fault = "does not match its hash";
    try {
      if (Files.size(file) <= maximumByteCount) {
        byte[] bytes = Files.readAllBytes(file);
        if (isIntact.test(bytes)) {
          faultyFiles.remove(file);
          return Optional.of(bytes);
        }
      }
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (ClosedChannelException interruption) {
      throw interruption;
    } catch (IOException readFailure) {
      failureListener.accept(readFailure);
      fault = "cannot be read: " + readFailure;
    }
    // Clients choose the blob id, so a path that does not exist must take no memory.
    if (Files.exists(file) && faultyFiles.add(file)) {
      LOGGER.warn("{} {}", file, fault);
    }
    return Optional.empty();
  }

  private Path getBlobDirectory(Hash blobId) {
    return directory.resolve(blobId.toHex());
  }

  private Path getDescriptorFile(Hash blobId) {
    return getBlobDirectory(blobId).resolve("descriptor");
  }

  private Path getChunkFile(BlobDescriptor descriptor, int chunkIndex) {
    return getBlobDirectory(descriptor.getId()).resolve(Integer.toString(chunkIndex));
  }
}
