package org.mixvote.tlog.blob;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** An immutable sequence of fixed-size records that is read in chunks. Thread-safe. */
public interface Blob {
  BlobDescriptor getDescriptor();

  /**
   * Returns a chunk that matches the descriptor. The caller must not modify it. Remote blobs read
   * ahead, so ascending order is fastest.
   *
   * @throws IOException if no intact copy is available, which says nothing about the blob's author
   */
  byte[] readChunk(int chunkIndex) throws IOException;

  /**
   * Returns a future that completes once a chunk that is sent unrequested has arrived or failed.
   * For any other chunk it is complete, although a read may still block.
   */
  default CompletableFuture<?> watchChunk(int chunkIndex) {
    return CompletableFuture.allOf();
  }

  default BlobReference getReference() {
    return getDescriptor().getReference();
  }

  /** Returns all records of a blob that is smaller than 2 GiB. */
  default byte[] readAllBytes() throws IOException {
    ByteBuffer records = ByteBuffer.allocate(Math.toIntExact(getReference().getByteCount()));
    for (int chunkIndex = 0; chunkIndex < getDescriptor().getChunkCount(); chunkIndex++) {
      records.put(readChunk(chunkIndex));
    }
    return records.array();
  }
}
