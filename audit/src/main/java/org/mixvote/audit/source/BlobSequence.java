package org.mixvote.audit.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Blobs that will be read in a known order, so that the download of each overlaps the work on its
 * predecessors. Any other order is only slower. Thread-safe.
 */
public final class BlobSequence implements BlobReader, AutoCloseable {
  /**
   * A blob that is read in ascending order, or in two ascending passes side by side.
   *
   * @param secondPassChunkIndex the first chunk of the second pass, or 0 if there is only one
   */
  public record Member(BlobReference reference, int secondPassChunkIndex) {
    public static Member ofRecords(BlobReference reference) {
      return new Member(reference, 0);
    }

    /** The two points of a ciphertext are in different halves of its list. */
    public static Member ofCiphertextList(BlobReference reference) {
      int recordsPerChunk = BlobDescriptor.getRecordsPerChunk(reference.recordSize());
      return new Member(reference, reference.recordCount() / 2 / recordsPerChunk);
    }
  }

  private record Chunk(BlobDescriptor descriptor, int chunkIndex) {}

  private final BoardReader source;
  private final List<Chunk> chunks = new ArrayList<>();
  private final Map<BlobReference, Blob> unopenedBlobs = new ConcurrentHashMap<>();
  private final Prefetcher<byte[]> prefetcher;

  /** Reads the descriptors of {@code members}, and no chunk yet. */
  public BlobSequence(BoardReader source, List<Member> members) throws IOException {
    this.source = source;
    try (Prefetcher<BlobDescriptor> descriptors =
        source.createPrefetcher(
            members.size(), index -> source.readDescriptor(members.get(index).reference()))) {
      for (int index = 0; index < members.size(); index++) {
        addBlob(descriptors.loadItem(index), members.get(index).secondPassChunkIndex());
      }
    }
    prefetcher =
        source.createPrefetcher(
            chunks.size(),
            index ->
                source.readChunk(chunks.get(index).descriptor(), chunks.get(index).chunkIndex()));
  }

  /**
   * Opens any blob of the source. Only the first opening of a member uses the prefetched chunks.
   */
  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    Blob blob = unopenedBlobs.remove(reference);
    return blob == null ? source.openBlob(reference) : blob;
  }

  @Override
  public void close() {
    unopenedBlobs.clear();
    prefetcher.close();
  }

  private void addBlob(BlobDescriptor descriptor, int secondPassChunkIndex) {
    if (unopenedBlobs.containsKey(descriptor.getReference())) {
      return;
    }
    int[] itemIndexes = new int[descriptor.getChunkCount()];
    for (int offset = 0; offset < itemIndexes.length; offset++) {
      if (offset < secondPassChunkIndex) {
        itemIndexes[offset] = chunks.size();
        chunks.add(new Chunk(descriptor, offset));
      }
      if (secondPassChunkIndex + offset < itemIndexes.length) {
        itemIndexes[secondPassChunkIndex + offset] = chunks.size();
        chunks.add(new Chunk(descriptor, secondPassChunkIndex + offset));
      }
    }
    unopenedBlobs.put(
        descriptor.getReference(), new MemberBlob(descriptor, itemIndexes, secondPassChunkIndex));
  }

  private final class MemberBlob implements Blob {
    private final BlobDescriptor descriptor;
    private final int[] itemIndexes;
    private final int secondPassChunkIndex;

    /**
     * The latest chunk of each pass, in which its next read may start, and the chunk that both
     * passes share.
     */
    private final Map<Integer, byte[]> retainedChunks = new HashMap<>();

    MemberBlob(BlobDescriptor descriptor, int[] itemIndexes, int secondPassChunkIndex) {
      this.descriptor = descriptor;
      this.itemIndexes = itemIndexes;
      this.secondPassChunkIndex = secondPassChunkIndex;
    }

    @Override
    public BlobDescriptor getDescriptor() {
      return descriptor;
    }

    @Override
    public synchronized byte[] readChunk(int chunkIndex) throws IOException {
      byte[] chunk = retainedChunks.get(chunkIndex);
      if (chunk == null) {
        chunk = prefetcher.loadItem(itemIndexes[chunkIndex]);
        boolean isInFirstPass = chunkIndex < secondPassChunkIndex;
        retainedChunks
            .keySet()
            .removeIf(
                index ->
                    index != secondPassChunkIndex
                        && (index < secondPassChunkIndex) == isInFirstPass);
        retainedChunks.put(chunkIndex, chunk);
      }
      return chunk;
    }
  }
}
