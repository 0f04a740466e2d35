package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;

/** The voters' public keys, by roll index. Its hash is the id of its blob. */
public final class Roll {
  /** The limit of manifest version 4. The keys of such a roll do not fit in one array. */
  public static final int MAXIMUM_SIZE = 1 << 26;

  private static final byte[] FILE_HEADER = ByteWriter.withLabel("mixvote/v1/roll").toBytes();

  private static final int KEYS_PER_CHUNK = BlobDescriptor.getRecordsPerChunk(Point.BYTE_COUNT);

  private final Blob blob;
  private final List<byte[]> chunks;

  private Roll(List<byte[]> chunks) {
    this.chunks = List.copyOf(chunks);
    blob = MemoryBlob.fromChunks(Point.BYTE_COUNT, chunks);
  }

  /** Creates a roll from concatenated compressed points, which it does not decompress. */
  public static Roll of(byte[] keys) {
    requireWholeKeys("the roll", keys.length);
    return generate(
        keys.length / Point.BYTE_COUNT,
        (from, to) -> Arrays.copyOfRange(keys, from * Point.BYTE_COUNT, to * Point.BYTE_COUNT));
  }

  /** Creates a roll of {@code size} compressed points, which {@code encoder} returns in ranges. */
  public static Roll generate(int size, MemoryBlob.RecordEncoder encoder) {
    requireWholeKeys("the roll", (long) size * Point.BYTE_COUNT);
    return new Roll(
        IntStream.range(0, Math.ceilDiv(size, KEYS_PER_CHUNK))
            .parallel()
            .map(chunkIndex -> chunkIndex * KEYS_PER_CHUNK)
            .mapToObj(from -> encoder.encodeRecords(from, Math.min(size, from + KEYS_PER_CHUNK)))
            .toList());
  }

  /** Reads every chunk of {@code blob}, whose records are compressed points. */
  public static Roll fromBlob(Blob blob) throws IOException {
    requireWholeKeys("the roll", blob.getReference().getByteCount());
    List<byte[]> chunks = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < blob.getDescriptor().getChunkCount(); chunkIndex++) {
      chunks.add(blob.readChunk(chunkIndex));
    }
    return new Roll(chunks);
  }

  public static Roll read(Path file) throws IOException {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      if (!Arrays.equals(input.readNBytes(FILE_HEADER.length), FILE_HEADER)) {
        throw new MalformedDataException(file + " is not a roll file of format version 1");
      }
      long byteCount = Files.size(file) - FILE_HEADER.length;
      requireWholeKeys(file.toString(), byteCount);
      List<byte[]> chunks = new ArrayList<>();
      int chunkByteCount = KEYS_PER_CHUNK * Point.BYTE_COUNT;
      for (long offset = 0; offset < byteCount; offset += chunkByteCount) {
        byte[] chunk = new byte[(int) Math.min(chunkByteCount, byteCount - offset)];
        input.readFully(chunk);
        chunks.add(chunk);
      }
      return new Roll(chunks);
    }
  }

  public void write(Path file) throws IOException {
    DurableFiles.createFile(
        file,
        output -> {
          output.write(FILE_HEADER);
          for (byte[] chunk : chunks) {
            output.write(chunk);
          }
        });
  }

  public int getSize() {
    return blob.getDescriptor().getRecordCount();
  }

  /** Returns one byte of a key, without allocating. */
  public byte getKeyByte(int rollIndex, int byteIndex) {
    return chunks
        .get(rollIndex / KEYS_PER_CHUNK)[
        (rollIndex % KEYS_PER_CHUNK) * Point.BYTE_COUNT + byteIndex];
  }

  public byte[] getKeyBytes(int rollIndex) {
    int offset = (Objects.checkIndex(rollIndex, getSize()) % KEYS_PER_CHUNK) * Point.BYTE_COUNT;
    return Arrays.copyOfRange(
        chunks.get(rollIndex / KEYS_PER_CHUNK), offset, offset + Point.BYTE_COUNT);
  }

  /** Returns a view that shares this roll's memory. */
  public Blob toBlob() {
    return blob;
  }

  public BlobReference getReference() {
    return blob.getReference();
  }

  private static void requireWholeKeys(String source, long byteCount) {
    if (byteCount % Point.BYTE_COUNT != 0) {
      throw new MalformedDataException(
          "%s has %s bytes of keys, expected a multiple of %s"
              .formatted(source, byteCount, Point.BYTE_COUNT));
    }
    requireRange("key count of " + source, byteCount / Point.BYTE_COUNT, 1, MAXIMUM_SIZE);
  }
}
