package org.mixvote.trustee.relay;

import java.io.IOException;
import java.util.Optional;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobDescriptor;

/** Where a trustee persists what it receives from the relay. Calls may block and be concurrent. */
@FunctionalInterface
public interface RelayStorage {
  /** Persists nothing. */
  RelayStorage NONE = (_, _) -> (_, _) -> false;

  /** Persists the chunks of one blob. */
  @FunctionalInterface
  interface ChunkWriter {
    /** Returns whether {@link RelayStorage#findChunk} now has the chunk. */
    boolean writeChunk(int chunkIndex, byte[] chunk) throws IOException;
  }

  /** Charges the blob to {@code holder} and persists its descriptor. */
  ChunkWriter createBlob(TrusteeId holder, BlobDescriptor descriptor) throws IOException;

  /** Returns a chunk that matches {@code descriptor}, if one is stored. */
  default Optional<byte[]> findChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    return Optional.empty();
  }
}
