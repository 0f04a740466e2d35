package org.mixvote.tlog.blob;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.common.Hash;

/** A blob whose chunks are on the heap. */
public final class MemoryBlob implements Blob {
  /** Produces the records of one chunk. It is called concurrently. */
  @FunctionalInterface
  public interface RecordEncoder {
    byte[] encodeRecords(int fromIndex, int toIndex);
  }

  private final BlobDescriptor descriptor;
  private final List<byte[]> chunks;

  private MemoryBlob(int recordSize, int recordCount, List<byte[]> chunks) {
    int expectedChunkCount = BlobDescriptor.countChunks(recordSize, recordCount);
    if (chunks.size() != expectedChunkCount) {
      throw new IllegalArgumentException(
          "blob has %s chunks, expected %s".formatted(chunks.size(), expectedChunkCount));
    }
    this.chunks = List.copyOf(chunks);
    this.descriptor =
        new BlobDescriptor(
            recordSize, recordCount, chunks.parallelStream().map(Hash::compute).toList());
    for (int index = 0; index < chunks.size(); index++) {
      if (chunks.get(index).length != descriptor.getChunkByteCount(index)) {
        throw new IllegalArgumentException(
            "chunk %s has %s bytes, expected %s"
                .formatted(index, chunks.get(index).length, descriptor.getChunkByteCount(index)));
      }
    }
  }

  public static MemoryBlob of(int recordSize, byte[] records) {
    return generate(
        recordSize,
        countRecords(recordSize, records.length),
        (fromIndex, toIndex) ->
            Arrays.copyOfRange(records, fromIndex * recordSize, toIndex * recordSize));
  }

  /** Takes ownership of {@code chunks}, which must have the lengths of {@link BlobDescriptor}. */
  public static MemoryBlob fromChunks(int recordSize, List<byte[]> chunks) {
    long byteCount = chunks.stream().mapToLong(chunk -> chunk.length).sum();
    return new MemoryBlob(recordSize, countRecords(recordSize, byteCount), chunks);
  }

  public static MemoryBlob generate(int recordSize, int recordCount, RecordEncoder encoder) {
    return new MemoryBlob(
        recordSize, recordCount, streamChunks(recordSize, recordCount, encoder).toList());
  }

  /** Returns the reference of what {@link #generate} returns, without retaining any chunk. */
  public static BlobReference computeReference(
      int recordSize, int recordCount, RecordEncoder encoder) {
    List<Hash> chunkHashes =
        streamChunks(recordSize, recordCount, encoder).map(Hash::compute).toList();
    return new BlobDescriptor(recordSize, recordCount, chunkHashes).getReference();
  }

  private static Stream<byte[]> streamChunks(
      int recordSize, int recordCount, RecordEncoder encoder) {
    BlobDescriptor.requireValidDimensions(recordSize, recordCount);
    int recordsPerChunk = BlobDescriptor.getRecordsPerChunk(recordSize);
    return IntStream.range(0, BlobDescriptor.countChunks(recordSize, recordCount))
        .parallel()
        .map(chunkIndex -> chunkIndex * recordsPerChunk)
        .mapToObj(
            start ->
                encoder.encodeRecords(
                    start, start + Math.min(recordsPerChunk, recordCount - start)));
  }

  @Override
  public BlobDescriptor getDescriptor() {
    return descriptor;
  }

  @Override
  public byte[] readChunk(int chunkIndex) {
    return chunks.get(chunkIndex);
  }

  private static int countRecords(int recordSize, long byteCount) {
    if (recordSize < 1 || byteCount % recordSize != 0) {
      throw new IllegalArgumentException(
          "%s bytes are not whole records of size %s".formatted(byteCount, recordSize));
    }
    return Math.toIntExact(byteCount / recordSize);
  }
}
