package org.mixvote.administration.deposit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.mixvote.common.Directories;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.KeyFile;

/** The files that a deposit copies: the release's manual, licence and verifier, and attachments. */
public final class DepositSources {
  static final String DOCS_DIRECTORY_NAME = "docs";
  static final String DESIGN_DIRECTORY_NAME = "design";
  static final String ATTACHMENTS_DIRECTORY_NAME = "attachments";

  /** A line of SHA256SUMS would have to escape these. */
  private static final Pattern UNLISTABLE_CHARACTER = Pattern.compile("[\\\\\\p{Cc}]");

  private final Map<String, Path> filesByPath = new TreeMap<>();

  private DepositSources() {}

  /** Requires every file to exist. {@code releaseDirectory} is a package or a built checkout. */
  public static DepositSources findFiles(Path releaseDirectory, List<Path> attachments)
      throws IOException {
    DepositSources sources = new DepositSources();
    requireFile(releaseDirectory.resolve(DOCS_DIRECTORY_NAME).resolve("specification.md"));
    for (String name : List.of(DOCS_DIRECTORY_NAME, DESIGN_DIRECTORY_NAME)) {
      Path realDirectory = releaseDirectory.resolve(name).toRealPath();
      for (Path file : Directories.listFiles(realDirectory)) {
        sources.addFile(name + "/" + realDirectory.relativize(file), file);
      }
    }
    Path builtVerifier = releaseDirectory.resolve("web/dist/verify.mjs");
    sources.addFile(
        "verify.mjs",
        Files.exists(builtVerifier) ? builtVerifier : releaseDirectory.resolve("web/verify.mjs"));
    sources.addFile("LICENSE", releaseDirectory.resolve("LICENSE"));
    for (Path file : attachments) {
      sources.addFile(ATTACHMENTS_DIRECTORY_NAME + "/" + file.getFileName(), file);
      requireNoKeyFile(file);
    }
    return sources;
  }

  /** Returns each source file by its path in the deposit. */
  Map<String, Path> getFilesByPath() {
    return filesByPath;
  }

  private void addFile(String path, Path file) throws IOException {
    requireFile(file);
    if (UNLISTABLE_CHARACTER.matcher(path).find()) {
      throw new MalformedDataException(file + ": the name has a backslash or a control character");
    }
    Path previous = filesByPath.put(path, file);
    if (previous != null) {
      throw new MalformedDataException(
          "%s and %s would both be %s; rename one".formatted(previous, file, path));
    }
  }

  /** A deposit is public, and the trustees' keys decrypt its ballots. */
  private static void requireNoKeyFile(Path file) throws IOException {
    VerificationException refusal =
        new VerificationException(
            "deposit.attachment", file + " is a key file, which must not be deposited");
    try {
      var _ =
          KeyFile.read(
              file,
              () -> {
                throw refusal;
              });
    } catch (MalformedDataException _) {
      return;
    }
    throw refusal;
  }

  private static void requireFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, expected a file");
    }
    if (!Files.isRegularFile(file)) {
      throw new NoSuchFileException(file.toString());
    }
  }
}
