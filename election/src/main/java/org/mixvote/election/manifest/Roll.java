package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireRange;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
  public static final int MAXIMUM_SIZE = 20_000_000;

  private static final byte[] FILE_HEADER = ByteWriter.withLabel("mixvote/v1/roll").toBytes();

  private final Blob blob;
  private final List<byte[]> chunks = new ArrayList<>();
  private final int keysPerChunk = BlobDescriptor.getRecordsPerChunk(Point.BYTE_COUNT);

  private Roll(byte[] keys) {
    int chunkByteCount = keysPerChunk * Point.BYTE_COUNT;
    for (int offset = 0; offset < keys.length; offset += chunkByteCount) {
      chunks.add(Arrays.copyOfRange(keys, offset, Math.min(keys.length, offset + chunkByteCount)));
    }
    blob = MemoryBlob.fromChunks(Point.BYTE_COUNT, chunks);
  }

  /** Creates a roll from concatenated compressed points, which it does not decompress. */
  public static Roll of(byte[] keys) {
    requireWholeKeys("the roll", keys.length);
    return new Roll(keys);
  }

  public static Roll read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      if (!Arrays.equals(input.readNBytes(FILE_HEADER.length), FILE_HEADER)) {
        throw new MalformedDataException(file + " is not a roll file of format version 1");
      }
      requireWholeKeys(file.toString(), Files.size(file) - FILE_HEADER.length);
      return of(input.readAllBytes());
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
        .get(rollIndex / keysPerChunk)[(rollIndex % keysPerChunk) * Point.BYTE_COUNT + byteIndex];
  }

  public byte[] getKeyBytes(int rollIndex) {
    int offset = (Objects.checkIndex(rollIndex, getSize()) % keysPerChunk) * Point.BYTE_COUNT;
    return Arrays.copyOfRange(
        chunks.get(rollIndex / keysPerChunk), offset, offset + Point.BYTE_COUNT);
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
