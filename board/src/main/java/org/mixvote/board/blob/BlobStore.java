package org.mixvote.board.blob;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each blob as a directory with its descriptor and one file for each chunk. Thread-safe.
 *
 * <p>A write is durable when it returns. Every read checks the hash, and deletes a damaged or
 * unreadable file so that it counts as missing and can be replaced by a peer's copy.
 */
public final class BlobStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);

  private final Path directory;

  private BlobStore(Path directory) {
    this.directory = directory;
  }

  /** Opens or creates the store, and deletes the incomplete files that a crash left in it. */
  public static BlobStore open(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(BlobStore::isTemporaryFile).toList()) {
        Files.delete(path);
      }
    }
    return new BlobStore(directory);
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
      DurableFiles.createDirectories(getBlobDirectory(descriptor.getId()));
      DurableFiles.writeFile(getDescriptorFile(descriptor.getId()), descriptor.toBytes());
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
    DurableFiles.createDirectories(getBlobDirectory(descriptor.getId()));
    DurableFiles.writeFile(getChunkFile(descriptor, chunkIndex), chunk);
  }

  public Optional<BlobDescriptor> findDescriptor(Hash blobId) throws IOException {
    return readIntactFile(
            getDescriptorFile(blobId),
            BlobDescriptor.MAXIMUM_BYTE_COUNT,
            bytes -> Hash.compute(bytes).equals(blobId))
        .map(BlobDescriptor::fromBytes);
  }

  public Optional<byte[]> findChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    return readIntactFile(
        getChunkFile(descriptor, chunkIndex),
        descriptor.getChunkByteCount(chunkIndex),
        bytes -> descriptor.matchesChunk(chunkIndex, bytes));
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
    return Files.exists(getChunkFile(descriptor, chunkIndex));
  }

  /** Returns whether every file of the blob is present, without checking hashes. */
  public boolean hasAllFiles(BlobDescriptor descriptor) {
    return Files.exists(getDescriptorFile(descriptor.getId()))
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

  private static boolean isTemporaryFile(Path path) {
    return path.toString().endsWith(DurableFiles.TEMPORARY_SUFFIX) && Files.isRegularFile(path);
  }

  private static Optional<byte[]> readIntactFile(
      Path file, int maximumByteCount, Predicate<byte[]> isIntact) throws IOException {
    try {
      if (Files.size(file) <= maximumByteCount) {
        byte[] bytes = Files.readAllBytes(file);
        if (isIntact.test(bytes)) {
          return Optional.of(bytes);
        }
      }
      LOGGER.warn("deleting {}, which does not match its hash", file);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (FileSystemException | ClosedChannelException exception) {
      // A lack of descriptors or an interrupt must not cost an intact file.
      throw exception;
    } catch (IOException readFailure) {
      LOGGER.warn("deleting {}, which cannot be read: {}", file, readFailure.getMessage());
    }
    Files.deleteIfExists(file);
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
