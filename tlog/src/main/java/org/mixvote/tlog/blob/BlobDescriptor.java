package org.mixvote.tlog.blob;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;

/**
 * The dimensions and chunk hashes of a blob, whose id is the hash of this descriptor. The record
 * size determines the chunk boundaries, so equal records always have the same id.
 */
public final class BlobDescriptor {
  public static final int MAXIMUM_RECORD_SIZE = 16_384;
  public static final int MAXIMUM_CHUNK_BYTE_COUNT = 1 << 20;
  public static final int MAXIMUM_CHUNK_COUNT = 30_000;
  public static final int MAXIMUM_BYTE_COUNT = 1 << 20;

  private static final String LABEL = "mixvote/v1/blob";

  private final List<Hash> chunkHashes;
  private final BlobReference reference;

  BlobDescriptor(int recordSize, int recordCount, List<Hash> chunkHashes) {
    this.chunkHashes = List.copyOf(chunkHashes);
    this.reference =
        new BlobReference(
            Hash.compute(encodeFields(recordSize, recordCount, chunkHashes)),
            recordSize,
            recordCount);
  }

  public static BlobDescriptor fromBytes(byte[] bytes) {
    return ByteReader.decodeFully(bytes, BlobDescriptor::decode);
  }

  /**
   * Decodes a stored or downloaded copy of the descriptor of {@code reference}.
   *
   * @throws IOException if {@code bytes} differ from that descriptor
   */
  public static BlobDescriptor fromCopy(BlobReference reference, byte[] bytes) throws IOException {
    if (!Hash.compute(bytes).equals(reference.id())) {
      throw new IOException("the descriptor's hash differs from the blob id");
    }
    try {
      BlobDescriptor descriptor = fromBytes(bytes);
      if (!descriptor.reference.equals(reference)) {
        throw new IOException(
            "the descriptor is of %s, expected %s".formatted(descriptor.reference, reference));
      }
      return descriptor;
    } catch (MalformedDataException exception) {
      throw new IOException("malformed descriptor: " + exception.getMessage(), exception);
    }
  }

  /** Returns the largest power of two of records that fits in 1 MiB; it is at least 64. */
  public static int getRecordsPerChunk(int recordSize) {
    if (recordSize < 1 || recordSize > MAXIMUM_RECORD_SIZE) {
      throw new MalformedDataException(
          "record size is %s, expected 1 to %s".formatted(recordSize, MAXIMUM_RECORD_SIZE));
    }
    return Integer.highestOneBit(MAXIMUM_CHUNK_BYTE_COUNT / recordSize);
  }

  public int getRecordsPerChunk() {
    return getRecordsPerChunk(getRecordSize());
  }

  public Hash getId() {
    return reference.id();
  }

  public BlobReference getReference() {
    return reference;
  }

  public int getRecordSize() {
    return reference.recordSize();
  }

  public int getRecordCount() {
    return reference.recordCount();
  }

  public int getChunkCount() {
    return chunkHashes.size();
  }

  private int getFirstRecordIndex(int chunkIndex) {
    return Objects.checkIndex(chunkIndex, getChunkCount()) * getRecordsPerChunk();
  }

  private int getChunkRecordCount(int chunkIndex) {
    return Math.min(getRecordsPerChunk(), getRecordCount() - getFirstRecordIndex(chunkIndex));
  }

  public int getChunkByteCount(int chunkIndex) {
    return getChunkRecordCount(chunkIndex) * getRecordSize();
  }

  /**
   * Checks the length as well as the hash, because the author of a descriptor chooses the hashes.
   */
  public boolean matchesChunk(int chunkIndex, byte[] chunk) {
    return chunk.length == getChunkByteCount(chunkIndex)
        && Hash.compute(chunk).equals(chunkHashes.get(chunkIndex));
  }

  public byte[] toBytes() {
    return encodeFields(getRecordSize(), getRecordCount(), chunkHashes);
  }

  static void requireValidDimensions(int recordSize, int recordCount) {
    if (recordCount < 0 || countChunks(recordSize, recordCount) > MAXIMUM_CHUNK_COUNT) {
      throw new MalformedDataException(
          "%s records of %s bytes do not fit in 0 to %s chunks"
              .formatted(recordCount, recordSize, MAXIMUM_CHUNK_COUNT));
    }
  }

  public static int countChunks(int recordSize, int recordCount) {
    return Math.ceilDiv(recordCount, getRecordsPerChunk(recordSize));
  }

  private static BlobDescriptor decode(ByteReader reader) {
    if (!reader.readString().equals(LABEL)) {
      throw new MalformedDataException("blob descriptor does not start with " + LABEL);
    }
    int recordSize = reader.readUint32();
    int recordCount = reader.readUint32();
    requireValidDimensions(recordSize, recordCount);
    List<Hash> chunkHashes =
        IntStream.range(0, countChunks(recordSize, recordCount))
            .mapToObj(_ -> reader.readHash())
            .toList();
    return new BlobDescriptor(recordSize, recordCount, chunkHashes);
  }

  private static byte[] encodeFields(int recordSize, int recordCount, List<Hash> chunkHashes) {
    ByteWriter writer =
        ByteWriter.withLabel(LABEL).writeUint32(recordSize).writeUint32(recordCount);
    chunkHashes.forEach(writer::writeHash);
    return writer.toBytes();
  }
}
