package org.mixvote.trustee.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.transport.Futures;

/**
 * The chunks of a blob that this trustee downloads. Each stays in memory while peers are expected
 * to request it, and is read from the storage afterwards. Thread-safe.
 */
final class ReceivedChunks {
  private final BlobDescriptor descriptor;
  private final RelayStorage storage;
  private final Executor readExecutor;

  /** Null for a chunk that is only in the storage. */
  private final AtomicReferenceArray<@Nullable CompletableFuture<byte[]>> downloads;

  ReceivedChunks(
      BlobDescriptor descriptor,
      List<CompletableFuture<byte[]>> downloads,
      RelayStorage storage,
      Executor readExecutor) {
    this.descriptor = descriptor;
    this.storage = storage;
    this.readExecutor = readExecutor;
    this.downloads = new AtomicReferenceArray<>(downloads.size());
    IntStream.range(0, downloads.size())
        .forEach(index -> this.downloads.set(index, downloads.get(index)));
  }

  /** Returns the chunk when it arrives, or fails with an IOException. */
  CompletableFuture<byte[]> readChunk(int chunkIndex) {
    return findDownload(chunkIndex)
        .orElseGet(() -> Futures.callAsync(() -> readStoredChunk(chunkIndex), readExecutor));
  }

  /** Completes when the download of the chunk has ended. It does not read the storage. */
  CompletableFuture<?> watchChunk(int chunkIndex) {
    return findDownload(chunkIndex)
        .map(CompletableFuture::copy)
        .orElse(CompletableFuture.completedFuture(new byte[0]));
  }

  /**
   * Persists each chunk when it arrives. {@code releaseExecutor} delays the release of its memory.
   */
  CompletableFuture<Void> storeChunks(
      RelayStorage.ChunkWriter writer, Executor writeExecutor, Executor releaseExecutor) {
    return CompletableFuture.allOf(
        IntStream.range(0, downloads.length())
            .mapToObj(
                index ->
                    readChunk(index)
                        .thenAcceptAsync(
                            chunk -> storeChunk(writer, index, chunk, releaseExecutor),
                            writeExecutor))
            .toArray(CompletableFuture<?>[]::new));
  }

  private Optional<CompletableFuture<byte[]>> findDownload(int chunkIndex) {
    return Optional.ofNullable(downloads.get(chunkIndex));
  }

  private void storeChunk(
      RelayStorage.ChunkWriter writer, int chunkIndex, byte[] chunk, Executor releaseExecutor) {
    try {
      if (writer.writeChunk(chunkIndex, chunk)) {
        releaseExecutor.execute(() -> downloads.set(chunkIndex, null));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private byte[] readStoredChunk(int chunkIndex) throws IOException {
    return storage
        .findChunk(descriptor, chunkIndex)
        .orElseThrow(
            () ->
                new IOException(
                    "chunk %s of blob %s is no longer stored"
                        .formatted(chunkIndex, descriptor.getId())));
  }
}
