package org.mixvote.trustee.mixer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.mixvote.common.Directories;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.relay.RelayStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps relayed chunks on a mixer's disk until it has verified their step, so that a mixer that
 * falls behind downloads nothing twice. It holds public data only: at most one output and one reply
 * of each holder. A failed write or a damaged chunk costs a download from the replicas.
 * Thread-safe.
 */
final class ChunkSpool implements RelayStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkSpool.class);

  private record Slot(TrusteeId holder, int recordSize) {}

  private final Path directory;
  private final Map<Slot, BlobDescriptor> descriptors = new ConcurrentHashMap<>();
  private volatile Predicate<BlobReference> isDispensable = _ -> false;

  ChunkSpool(Path directory) {
    this.directory = directory;
  }

  /**
   * Deletes the files of an earlier process, and from now on each blob that satisfies {@code
   * condition}. The caller must hold the lock on the data directory.
   */
  synchronized void startDeleting(Predicate<BlobReference> condition) {
    isDispensable = condition;
    deleteFiles(directory);
  }

  @Override
  public synchronized ChunkWriter createBlob(TrusteeId holder, BlobDescriptor descriptor) {
    Slot slot = new Slot(holder, descriptor.getRecordSize());
    descriptors.forEach(
        (other, stored) -> {
          if (other.equals(slot) || isDispensable.test(stored.getReference())) {
            deleteBlob(other);
          }
        });
    descriptors.put(slot, descriptor);
    try {
      Files.createDirectories(getDirectory(slot));
    } catch (IOException exception) {
      LOGGER.warn("cannot spool blob {}: {}", descriptor.getId(), exception.toString());
    }
    return (chunkIndex, chunk) -> writeChunk(slot, descriptor, chunkIndex, chunk);
  }

  Optional<BlobDescriptor> findDescriptor(BlobReference reference) {
    return descriptors.values().stream()
        .filter(stored -> stored.getReference().equals(reference))
        .findFirst();
  }

  @Override
  public Optional<byte[]> findChunk(BlobDescriptor descriptor, int chunkIndex) {
    return descriptors.entrySet().stream()
        .filter(stored -> stored.getValue().getId().equals(descriptor.getId()))
        .flatMap(stored -> readFile(getFile(stored.getKey(), chunkIndex)).stream())
        .filter(chunk -> descriptor.matchesChunk(chunkIndex, chunk))
        .findFirst();
  }

  synchronized void deleteAll() {
    descriptors.keySet().forEach(this::deleteBlob);
  }

  private boolean writeChunk(Slot slot, BlobDescriptor descriptor, int chunkIndex, byte[] chunk) {
    try {
      if (descriptor.equals(descriptors.get(slot))) {
        Files.write(getFile(slot, chunkIndex), chunk);
        return true;
      }
    } catch (IOException exception) {
      LOGGER.debug(
          "cannot spool chunk {} of blob {}: {}",
          chunkIndex,
          descriptor.getId(),
          exception.toString());
    }
    return false;
  }

  private void deleteBlob(Slot slot) {
    descriptors.remove(slot);
    deleteFiles(getDirectory(slot));
  }

  private Path getDirectory(Slot slot) {
    return directory.resolve(
        "%s-%s-%s".formatted(slot.holder().role(), slot.holder().index(), slot.recordSize()));
  }

  private Path getFile(Slot slot, int chunkIndex) {
    return getDirectory(slot).resolve(Integer.toString(chunkIndex));
  }

  private static Optional<byte[]> readFile(Path file) {
    try {
      return Optional.of(Files.readAllBytes(file));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static void deleteFiles(Path path) {
    try {
      Directories.deleteDirectory(path);
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot delete {}: {}", path, exception.toString());
    }
  }
}
