package org.mixvote.trustee.pipeline;

import java.io.DataInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.math.PointArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps decompressed points in files: a format version, the key, the count, x and y of each point,
 * and a CRC-32C of all that. A missing, damaged or unwritable file costs only a recomputation.
 */
final class DiskPointCache implements PointCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskPointCache.class);
  private static final int FORMAT_VERSION = 1;
  private static final int COORDINATE_SIZE = 32;
  private static final int POINT_SIZE = 2 * COORDINATE_SIZE;

  private final Path directory;

  DiskPointCache(Path directory) {
    this.directory = directory;
  }

  @Override
  public PointArray getOrCompute(Hash key, int size, Supplier<PointArray> computation) {
    Path file = directory.resolve(key.toHex() + ".points");
    byte[] header =
        new ByteWriter().writeUint8(FORMAT_VERSION).writeHash(key).writeUint32(size).toBytes();
    if (Files.exists(file)) {
      try {
        return readPoints(file, header, size);
      } catch (IOException | MalformedDataException exception) {
        LOGGER.warn("Recomputing the unreadable cache file {}: {}", file, exception.toString());
      }
    }
    PointArray points = computation.get();
    try {
      Files.createDirectories(directory);
      writePoints(file, header, points);
    } catch (IOException exception) {
      LOGGER.warn("Continuing without the cache file {}: {}", file, exception.toString());
    }
    return points;
  }

  private static PointArray readPoints(Path file, byte[] header, int size) throws IOException {
    CRC32C checksum = new CRC32C();
    try (DataInputStream input =
        new DataInputStream(new CheckedInputStream(Files.newInputStream(file), checksum))) {
      if (!Arrays.equals(input.readNBytes(header.length), header)) {
        throw new IOException("the header names another format version, key or point count");
      }
      PointArray points = PointArray.allocate(size);
      for (IndexRange batch : IndexRange.splitIntoBatches(size)) {
        byte[] bytes = new byte[batch.size() * POINT_SIZE];
        input.readFully(bytes);
        batch.slice(points).decodeAffine(bytes, 0, COORDINATE_SIZE, POINT_SIZE);
      }
      int expectedChecksum = (int) checksum.getValue();
      if (input.readInt() != expectedChecksum) {
        throw new IOException("the content does not match its checksum");
      }
      return points;
    }
  }

  /**
   * Writes in place, because the checksum exposes an incomplete file. The fsync spares a trustee
   * from verifying every commitment again after a power loss.
   */
  private static void writePoints(Path file, byte[] header, PointArray points) throws IOException {
    CRC32C checksum = new CRC32C();
    try (FileOutputStream stream = new FileOutputStream(file.toFile())) {
      OutputStream output = new CheckedOutputStream(stream, checksum);
      output.write(header);
      for (IndexRange batch : IndexRange.splitIntoBatches(points.size())) {
        byte[] bytes = new byte[batch.size() * POINT_SIZE];
        batch.slice(points).encodeAffine(bytes, 0, COORDINATE_SIZE, POINT_SIZE);
        output.write(bytes);
      }
      output.write(ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
      stream.getFD().sync();
    } catch (IOException exception) {
      // On a full disk, the node's other files need the space more.
      Files.deleteIfExists(file);
      throw exception;
    }
  }
}
