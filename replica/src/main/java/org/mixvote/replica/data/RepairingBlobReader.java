package org.mixvote.replica.data;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.board.PrefetchingBlob;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads blobs from the local store, and restores missing or damaged files from peers. */
final class RepairingBlobReader implements BlobReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairingBlobReader.class);

  private final BlobStore store;
  private final BoardSource peers;

  /** Downloads by path, shared so that replication and verification fetch a chunk once. */
  private final Map<String, CompletableFuture<byte[]>> activeRepairs = new ConcurrentHashMap<>();

  RepairingBlobReader(BlobStore store, BoardSource peers) {
    this.store = store;
    this.peers = peers;
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    return new PrefetchingBlob(readDescriptor(reference), this::readChunk);
  }

  private BlobDescriptor readDescriptor(BlobReference reference) throws IOException {
    Optional<BlobDescriptor> stored = store.findDescriptor(reference.id());
    if (stored.isPresent() && stored.get().getReference().equals(reference)) {
      return stored.get();
    }
    BlobDescriptor descriptor = peers.readDescriptor(reference);
    try {
      store.writeDescriptor(descriptor);
    } catch (IOException exception) {
      logWriteFailure(descriptor, exception);
    }
    return descriptor;
  }

  private byte[] readChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    Optional<byte[]> stored = store.findChunk(descriptor, chunkIndex);
    if (stored.isPresent()) {
      return stored.get();
    }
    String path = BoardPaths.getChunkPath(descriptor.getId(), chunkIndex);
    CompletableFuture<byte[]> repair = new CompletableFuture<>();
    CompletableFuture<byte[]> activeRepair = activeRepairs.putIfAbsent(path, repair);
    if (activeRepair != null) {
      return Futures.await(activeRepair);
    }
    try {
      byte[] chunk = repairChunk(descriptor, chunkIndex);
      repair.complete(chunk);
      return chunk;
    } finally {
      activeRepairs.remove(path, repair);
      if (!repair.isDone()) {
        repair.completeExceptionally(new IOException(path + ": the download from peers failed"));
      }
    }
  }

  private byte[] repairChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    byte[] chunk = peers.readChunk(descriptor, chunkIndex);
    try {
      store.writeChunk(descriptor, chunkIndex, chunk);
    } catch (IOException exception) {
      logWriteFailure(descriptor, exception);
    }
    return chunk;
  }

  /** A full disk does not stop verification; replication retries the write. */
  private static void logWriteFailure(BlobDescriptor descriptor, IOException failure) {
    LOGGER.warn("cannot store a file of blob {}: {}", descriptor.getId(), failure.toString());
  }
}
