package org.mixvote.election.verification;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;

/** Converts between the board's blobs and the records that provers and verifiers use. */
public final class BlobRecords {
  private BlobRecords() {}

  /** Encodes and hashes all of {@code source}. */
  public static Blob toBlob(RecordSource source) {
    return MemoryBlob.generate(
        source.getRecordSize(),
        source.getRecordCount(),
        (from, to) -> source.readRecords(from, to - from));
  }

  /**
   * Returns a view that reads chunks on demand. Every failure of {@code reader} becomes an {@link
   * UncheckedIOException}, so that a damaged copy is never mistaken for the author's fault.
   */
  public static RecordSource open(BlobReader reader, BlobReference reference) {
    return new BlobView(reference, accessBlob(reference, () -> reader.openBlob(reference)));
  }

  public static RecordSource open(Blob blob) {
    return new BlobView(blob.getReference(), blob);
  }

  private record BlobView(BlobReference reference, Blob blob) implements RecordSource {
    @Override
    public int getRecordSize() {
      return reference.recordSize();
    }

    @Override
    public int getRecordCount() {
      return reference.recordCount();
    }

    @Override
    public byte[] readRecords(int firstIndex, int count) {
      Objects.checkFromIndexSize(firstIndex, count, getRecordCount());
      IndexRange range = new IndexRange(firstIndex, firstIndex + count);
      return accessBlob(reference, () -> readRange(blob, range));
    }

    @Override
    public CompletableFuture<?> watchRecords(IndexRange range) {
      int recordsPerChunk = blob.getDescriptor().getRecordsPerChunk();
      return CompletableFuture.allOf(
          IntStream.range(range.from() / recordsPerChunk, Math.ceilDiv(range.to(), recordsPerChunk))
              .mapToObj(blob::watchChunk)
              .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the blob id, which hashes the chunk hashes against which reads are checked. */
    @Override
    public Hash computeContentHash() {
      return reference.id();
    }
  }

  private static byte[] readRange(Blob blob, IndexRange range) throws IOException {
    int recordSize = blob.getDescriptor().getRecordSize();
    int recordsPerChunk = blob.getDescriptor().getRecordsPerChunk();
    ByteBuffer records = ByteBuffer.allocate(range.size() * recordSize);
    int offset = range.from() % recordsPerChunk * recordSize;
    for (int chunkIndex = range.from() / recordsPerChunk; records.hasRemaining(); chunkIndex++) {
      byte[] chunk = blob.readChunk(chunkIndex);
      records.put(chunk, offset, Math.min(chunk.length - offset, records.remaining()));
      offset = 0;
    }
    return records.array();
  }

  private static <T> T accessBlob(BlobReference reference, Callable<T> access) {
    try {
      return access.call();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    } catch (Exception exception) {
      String message = "cannot read blob " + reference.id() + ": " + exception.getMessage();
      throw new UncheckedIOException(message, new IOException(message, exception));
    }
  }
}
