package org.mixvote.administration.deposit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.List;
import org.mixvote.client.archive.ArchiveWriter.ProgressListener;
import org.mixvote.common.Hash;

/** Formats the input of {@code sha256sum --check}. */
final class ChecksumList {
  private ChecksumList() {}

  /** Lists {@code files} in the order of their paths, relative to {@code root}. */
  static byte[] formatChecksums(Path root, List<Path> files, ProgressListener listener)
      throws IOException {
    List<String> paths = files.stream().map(root::relativize).map(Path::toString).sorted().toList();
    StringBuilder text = new StringBuilder();
    long completedCount = 0;
    for (String path : paths) {
      text.append(hashFile(root.resolve(path)).toHex()).append("  ").append(path).append('\n');
      listener.reportProgress("checksums", ++completedCount, paths.size());
    }
    return text.toString().getBytes(UTF_8);
  }

  private static Hash hashFile(Path file) throws IOException {
    MessageDigest digest = Hash.createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return Hash.fromBytes(digest.digest());
  }
}
