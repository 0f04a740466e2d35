package org.mixvote.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.transport.Futures;

/** The SHA-256 hashes of a backup's files by relative path, in the format of {@code sha256sum}. */
record Checksums(SortedMap<String, Hash> hashesByPath) {
  static final String FILE_NAME = "SHA256SUMS";

  private static final int MAXIMUM_BYTE_COUNT = 256 << 20;

  /** Enough concurrent files to overlap their fsyncs. */
  private static final int THREAD_COUNT = 8;

  private static final Pattern LINE = Pattern.compile("([0-9a-f]{64})  ([^\\x00]+)");

  /** Paths are not escaped, so a line break that no hash follows is part of a path. */
  private static final Pattern LINE_END = Pattern.compile("\\r?\\n(?=[0-9a-f]{64}  |\\z)");

  /** Reads or copies the file at a relative path, and returns its hash. */
  @FunctionalInterface
  interface FileHasher {
    Hash hashFile(String path) throws IOException;
  }

  /** Opens the content of one file. */
  @FunctionalInterface
  interface Source {
    InputStream openStream() throws IOException;
  }

  /** Applies {@code hasher} to all paths in parallel. No call is running when this returns. */
  static Checksums compute(Collection<String> paths, FileHasher hasher) throws IOException {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      Map<String, Future<Hash>> futures = new LinkedHashMap<>();
      paths.forEach(path -> futures.put(path, executor.submit(() -> hasher.hashFile(path))));
      SortedMap<String, Hash> hashes = new TreeMap<>();
      try {
        for (Map.Entry<String, Future<Hash>> future : futures.entrySet()) {
          hashes.put(future.getKey(), Futures.await(future.getValue()));
        }
      } finally {
        executor.shutdownNow();
      }
      return new Checksums(hashes);
    }
  }

  /** Durably copies {@code source} to {@code target}, and returns the hash of the copied bytes. */
  static Hash copyFile(Path source, Path target) throws IOException {
    return copyContent(() -> openFile(source), target);
  }

  static Hash copyContent(Source source, Path target) throws IOException {
    MessageDigest digest = Hash.createDigest();
    DurableFiles.createDirectories(Objects.requireNonNull(target.getParent()));
    DurableFiles.createFile(target, output -> transferFile(source, digest, output));
    return Hash.fromBytes(digest.digest());
  }

  static Hash hashFile(Path file) throws IOException {
    MessageDigest digest = Hash.createDigest();
    transferFile(() -> openFile(file), digest, OutputStream.nullOutputStream());
    return Hash.fromBytes(digest.digest());
  }

  static Checksums read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      throw new NoSuchFileException(
          file.toString(), null, "is missing, so this is no complete backup");
    }
    return DocumentFiles.readDocument(file, MAXIMUM_BYTE_COUNT, Checksums::decode);
  }

  void write(Path directory) throws IOException {
    StringBuilder text = new StringBuilder();
    hashesByPath.forEach(
        (path, hash) -> text.append(hash.toHex()).append("  ").append(path).append('\n'));
    DurableFiles.writeFile(directory.resolve(FILE_NAME), text.toString().getBytes(UTF_8));
  }

  Checksums withFile(String path, Hash hash) {
    SortedMap<String, Hash> hashes = new TreeMap<>(hashesByPath);
    hashes.put(path, hash);
    return new Checksums(hashes);
  }

  /** Returns {@code actualHash} if it is the listed hash of {@code path}. */
  Hash requireHash(String path, Hash actualHash) {
    if (!actualHash.equals(hashesByPath.get(path))) {
      throw new VerificationException(
          "backup.checksum",
          "the backup is damaged: %s does not match %s".formatted(path, FILE_NAME));
    }
    return actualHash;
  }

  /** The JDK names no path in a read error, so a copy would attribute it to the target. */
  static InputStream openFile(Path file) throws IOException {
    return new FilterInputStream(Files.newInputStream(file)) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        try {
          return super.read(buffer, offset, length);
        } catch (IOException cause) {
          IOException failure =
              new FileSystemException(
                  file.toString(), null, "cannot be read: " + cause.getMessage());
          failure.initCause(cause);
          throw failure;
        }
      }
    };
  }

  private static void transferFile(Source source, MessageDigest digest, OutputStream output)
      throws IOException {
    try (InputStream input = new DigestInputStream(source.openStream(), digest)) {
      input.transferTo(output);
    }
  }

  private static boolean isInsideDirectory(String path) {
    return Collections.disjoint(List.of(path.split("/", -1)), List.of("", ".", ".."));
  }

  private static Checksums decode(byte[] bytes) {
    SortedMap<String, Hash> hashes = new TreeMap<>();
    for (String line : LINE_END.splitAsStream(new String(bytes, UTF_8)).toList()) {
      Matcher matcher = LINE.matcher(line);
      if (!matcher.matches()
          || !isInsideDirectory(matcher.group(2))
          || hashes.put(matcher.group(2), Hash.fromHex(matcher.group(1))) != null) {
        throw new MalformedDataException(
            "line %s is not a hash and a distinct relative path".formatted(hashes.size() + 1));
      }
    }
    return new Checksums(hashes);
  }
}
