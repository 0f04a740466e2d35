package org.mixvote.trustee.relay;

import java.io.IOException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobDescriptor;

/** Where a trustee persists what it receives from the relay. Calls may block and be concurrent. */
@FunctionalInterface
public interface RelayStorage {
  /** Persists nothing. */
  RelayStorage NONE = (_, _) -> (_, _) -> {};

  /** Persists the chunks of one blob. */
  @FunctionalInterface
  interface ChunkWriter {
    void writeChunk(int chunkIndex, byte[] chunk) throws IOException;
  }

  /** Charges the blob to {@code holder} and persists its descriptor. */
  ChunkWriter createBlob(TrusteeId holder, BlobDescriptor descriptor) throws IOException;
}
