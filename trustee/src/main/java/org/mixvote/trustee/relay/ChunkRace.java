package org.mixvote.trustee.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.tlog.blob.BlobDescriptor;

/**
 * The successor's requests to the holder for chunks that it also expects from the relays, from the
 * last one backwards. The holder answers them when the stripes leave its link idle, so the next
 * shuffle waits neither for the last chunks' second hop nor for a slow relay. Thread-safe.
 */
final class ChunkRace {
  /** Fills 1 Gbit/s at a round trip of 40 ms, and leaves connections for the receipts. */
  static final int WINDOW_SIZE = 12;

  private static final class RacedBlob {
    final BlobDescriptor descriptor;
    final List<CompletableFuture<byte[]>> chunks;
    final int firstChunkIndex;
    int chunkIndex;
    int requestCount;

    RacedBlob(
        BlobDescriptor descriptor, List<CompletableFuture<byte[]>> chunks, int firstChunkIndex) {
      this.firstChunkIndex = firstChunkIndex;
      this.descriptor = descriptor;
      this.chunks = chunks;
      this.chunkIndex = chunks.size();
    }
  }

  private final RelayContext context;
  private final StripePlan plan;
  private final Deque<RacedBlob> blobs = new ArrayDeque<>();
  private int activeRequestCount;

  ChunkRace(RelayContext context, StripePlan plan) {
    this.context = context;
    this.plan = plan;
  }

  /** Completes those of {@code chunks} that the holder delivers first, and never fails one. */
  synchronized void addBlob(BlobDescriptor descriptor, List<CompletableFuture<byte[]>> chunks) {
    // The next output waits for a published proof: one that other trustees pass on, too.
    boolean isReply = descriptor.getRecordSize() != RecordLayout.CIPHERTEXT_LIST.getRecordSize();
    blobs.add(new RacedBlob(descriptor, chunks, isReply ? context.getFaultyTrusteeCount() + 1 : 0));
    fillWindow();
  }

  private void fillWindow() {
    while (activeRequestCount < WINDOW_SIZE && !blobs.isEmpty()) {
      RacedBlob blob = blobs.getFirst();
      blob.chunkIndex--;
      if (blob.chunkIndex < blob.firstChunkIndex
          || blob.requestCount == plan.getRacedChunkLimit()) {
        blobs.removeFirst();
      } else if (!blob.chunks.get(blob.chunkIndex).isDone()) {
        blob.requestCount++;
        activeRequestCount++;
        requestChunk(blob.descriptor, blob.chunkIndex, blob.chunks.get(blob.chunkIndex));
      }
    }
  }

  private void requestChunk(
      BlobDescriptor descriptor, int chunkIndex, CompletableFuture<byte[]> result) {
    var _ =
        context
            .peers()
            .requestChunk(plan.getHolder(), plan.getHolder(), descriptor, chunkIndex)
            .thenAcceptAsync(
                response -> {
                  if (descriptor.matchesChunk(chunkIndex, response.getBody())) {
                    result.complete(response.getBody());
                  }
                },
                context.chunkExecutor())
            .whenCompleteAsync((_, _) -> endRequest(), context.chunkExecutor());
  }

  private synchronized void endRequest() {
    activeRequestCount--;
    fillWindow();
  }
}
