package org.mixvote.trustee.relay;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.transport.Futures;

/**
 * A blob whose chunks may still be in transit.
 *
 * @param chunks gives each chunk, checked against the descriptor, or fails with an IOException
 * @param arrivals completes when {@code chunks} would not wait for the network, and reads nothing
 * @param storage succeeds once this trustee has received and persisted every chunk
 * @param isLogged tells, at the end of the lease, whether the log names the blob
 */
record RelayedBlob(
    BlobDescriptor descriptor,
    IntFunction<CompletableFuture<byte[]>> chunks,
    IntFunction<CompletableFuture<?>> arrivals,
    CompletableFuture<?> storage,
    CompletableFuture<Boolean> isLogged) {

  static IOException describeUnloggedBlob(BlobReference reference) {
    return new IOException(
        "blob " + reference.id() + " was announced, but its lease ended without logging it");
  }

  /**
   * Returns a blocking view that reads from {@code board} what the relay fails to deliver, but only
   * once the blob is logged. Before that, a Byzantine replica may be its only source.
   */
  Blob toBlob(BlobReader board) {
    return new Blob() {
      private @Nullable Blob boardCopy;

      @Override
      public BlobDescriptor getDescriptor() {
        return descriptor;
      }

      @Override
      public byte[] readChunk(int chunkIndex) throws IOException {
        try {
          return Futures.await(chunks.apply(chunkIndex));
        } catch (InterruptedIOException exception) {
          throw exception;
        } catch (IOException _) {
          if (!Futures.await(isLogged)) {
            throw describeUnloggedBlob(descriptor.getReference());
          }
          return openBoardCopy().readChunk(chunkIndex);
        }
      }

      @Override
      public CompletableFuture<?> watchChunk(int chunkIndex) {
        return arrivals.apply(chunkIndex);
      }

      private synchronized Blob openBoardCopy() throws IOException {
        if (boardCopy == null) {
          boardCopy = board.openBlob(descriptor.getReference());
        }
        return boardCopy;
      }
    };
  }
}
