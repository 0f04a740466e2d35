package org.mixvote.audit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.mixvote.audit.source.BlobSequence;
import org.mixvote.audit.source.BoardReader;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/** Records which chunks have been read, so that an audit covers all of them in a single pass. */
final class BlobCoverage implements BlobReader {
  private final BoardReader source;
  private final ReadRetrier retrier;
  private final BiConsumer<Long, Long> progressListener;
  private final Map<BlobReference, BitSet> readChunks = new LinkedHashMap<>();
  private volatile BlobReader activeReader;
  private long totalChunkCount;
  private long readChunkCount;

  BlobCoverage(BoardReader source, ReadRetrier retrier, BiConsumer<Long, Long> progressListener) {
    this.source = source;
    this.activeReader = source;
    this.retrier = retrier;
    this.progressListener = progressListener;
  }

  /** Adds to the blobs that must be covered. */
  synchronized void addBlobs(List<BlobReference> blobs) {
    blobs.forEach(reference -> readChunks.putIfAbsent(reference, new BitSet()));
    totalChunkCount = readChunks.keySet().stream().mapToLong(BlobReference::getChunkCount).sum();
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    Blob blob = retrier.retryRead(() -> activeReader.openBlob(reference));
    return new Blob() {
      @Override
      public BlobDescriptor getDescriptor() {
        return blob.getDescriptor();
      }

      @Override
      public byte[] readChunk(int chunkIndex) throws IOException {
        byte[] chunk = retrier.retryRead(() -> blob.readChunk(chunkIndex));
        recordChunk(reference, chunkIndex);
        return chunk;
      }
    };
  }

  /** Prefetches {@code members} for the reads that precede the closing of the result. */
  BlobSequence prefetchBlobs(List<BlobSequence.Member> members) throws IOException {
    BlobSequence sequence = retrier.retryRead(() -> new BlobSequence(source, members));
    activeReader = sequence;
    return sequence;
  }

  /** Reads, and so checks, what no proof needed. */
  void readRemainingChunks() throws IOException {
    for (BlobReference reference : readChunks.keySet()) {
      int[] chunkIndexes = listUnreadChunks(reference);
      if (chunkIndexes.length > 0 || reference.getChunkCount() == 0) {
        Blob blob = openBlob(reference);
        for (int chunkIndex : chunkIndexes) {
          blob.readChunk(chunkIndex);
        }
      }
    }
  }

  private synchronized int[] listUnreadChunks(BlobReference reference) {
    BitSet chunks = requireNonNull(readChunks.get(reference));
    return IntStream.range(0, reference.getChunkCount())
        .filter(index -> !chunks.get(index))
        .toArray();
  }

  private synchronized void recordChunk(BlobReference reference, int chunkIndex) {
    BitSet chunks = readChunks.get(reference);
    if (chunks != null && !chunks.get(chunkIndex)) {
      chunks.set(chunkIndex);
      progressListener.accept(++readChunkCount, totalChunkCount);
    }
  }
}
