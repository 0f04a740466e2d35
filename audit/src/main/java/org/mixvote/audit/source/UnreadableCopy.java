package org.mixvote.audit.source;

import java.io.IOException;

/** A copy that could not be opened. Every read fails with the reason. */
public record UnreadableCopy(String location, String reason) implements BoardCopy {
  @Override
  public String getLocation(String path) {
    return path + " in " + location;
  }

  @Override
  public byte[] readBytes(String path, int maximumByteCount) throws IOException {
    throw new ResourceException("file.unavailable", location + ": " + reason);
  }
}
