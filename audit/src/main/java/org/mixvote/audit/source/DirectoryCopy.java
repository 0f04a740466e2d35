package org.mixvote.audit.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A board in an archive directory. */
public record DirectoryCopy(Path directory) implements BoardCopy {
  @Override
  public String getLocation(String path) {
    return directory.resolve(path).toString();
  }

  @Override
  public byte[] readBytes(String path, int maximumByteCount) throws IOException {
    Path file = directory.resolve(path);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new ResourceException(
          Files.isRegularFile(file) ? "file.unavailable" : "file.missing",
          file + ": the file is missing or unreadable");
    }
    long byteCount = Files.size(file);
    if (byteCount > maximumByteCount) {
      throw new ResourceException(
          "file.size",
          "%s: the file has %s bytes, expected at most %s"
              .formatted(file, byteCount, maximumByteCount));
    }
    return Files.readAllBytes(file);
  }
}
