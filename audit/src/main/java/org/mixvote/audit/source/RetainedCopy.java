package org.mixvote.audit.source;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Resources that a source may stop supplying, in one temporary file. Thread-safe. */
final class RetainedCopy implements BoardCopy {
  private record Extent(long offset, int byteCount) {}

  private final Map<String, Extent> extents = new ConcurrentHashMap<>();

  /** Opened at the first write. The JDK closes it once this copy is unreachable. */
  private @Nullable FileChannel file;

  boolean hasResource(String path) {
    return extents.containsKey(path);
  }

  synchronized void retainResource(String path, byte[] bytes) {
    if (hasResource(path)) {
      return;
    }
    try {
      if (file == null) {
        file =
            FileChannel.open(Files.createTempFile("mixvote-", null), READ, WRITE, DELETE_ON_CLOSE);
      }
      long offset = file.size();
      Channels.newOutputStream(file.position(offset)).write(bytes);
      extents.put(path, new Extent(offset, bytes.length));
    } catch (IOException _) {
      // A full temporary directory must not fail an audit whose sources stay available.
    }
  }

  @Override
  public String getLocation(String path) {
    return "the temporary copy of " + path;
  }

  @Override
  public synchronized byte[] readBytes(String path, int maximumByteCount) throws IOException {
    Extent extent = extents.get(path);
    if (file == null || extent == null) {
      throw new NoSuchFileException(getLocation(path));
    }
    return Channels.newInputStream(file.position(extent.offset())).readNBytes(extent.byteCount());
  }
}
