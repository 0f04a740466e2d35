package org.mixvote.node.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.replica.page.VotingPage;

/**
 * What {@code init} records in a data directory. It holds no secret.
 *
 * @param files absolute paths, or names of copies in the same directory as this document
 */
public record PinnedNode(
    int formatVersion, Hash electionId, Role role, int index, Map<NodeFile, String> files) {
  public static final String DIRECTORY_NAME = "pinned";

  public static final String DOCUMENT_PATH = DIRECTORY_NAME + "/" + PinnedNode.DOCUMENT_NAME;

  private static final int FORMAT_VERSION = 1;
  private static final String DOCUMENT_NAME = "node.json";

  public PinnedNode {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    files = Collections.unmodifiableMap(new TreeMap<>(files));
    if (files.containsValue(null)) {
      throw new MalformedDataException("files contains null, expected a path");
    }
  }

  public static PinnedNode read(Path dataDirectory) throws IOException {
    Path file = getDocumentFile(dataDirectory);
    if (Files.notExists(file)) {
      throw new NoSuchFileException(
          dataDirectory.toString(),
          null,
          "has no pinned election. Run 'mixer init' or 'replica init' first; on a replica that has run in this election and lost its disk, 'replica init --replacement-disk'");
    }
    return DocumentFiles.readDocument(file, bytes -> Json.decode(bytes, PinnedNode.class));
  }

  /** Pins {@code settings}, unless the directory is pinned to another election or node. */
  static void pinNode(NodeSettings settings, TrusteeId self) throws IOException {
    Path dataDirectory = settings.dataDirectory();
    requireSameOwner(settings, self);
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    DurableFiles.createDirectories(directory);
    Map<NodeFile, String> files = new EnumMap<>(NodeFile.class);
    for (Map.Entry<NodeFile, Path> file : settings.files().entrySet()) {
      Optional<String> copyName = file.getKey().findCopyName();
      if (copyName.isPresent()) {
        DurableFiles.writeFile(
            directory.resolve(copyName.get()), output -> Files.copy(file.getValue(), output));
        if (file.getKey() == NodeFile.VOTING_PAGE) {
          VotingPage.read(file.getValue()).writeBrotliCopy(directory.resolve(copyName.get()));
        }
      }
      if (isRereadable(file.getValue())) {
        files.put(file.getKey(), copyName.orElse(file.getValue().toAbsolutePath().toString()));
      }
    }
    DurableFiles.writeFile(
        getDocumentFile(dataDirectory),
        Json.encodePretty(
            new PinnedNode(
                FORMAT_VERSION, settings.electionId(), self.role(), self.index(), files)));
  }

  /**
   * Returns the paths of this document and of the pinned copies, relative to the data directory.
   */
  public List<String> listStoredPaths() {
    return Stream.concat(
            Stream.of(DOCUMENT_NAME),
            files.entrySet().stream()
                .filter(file -> file.getKey().findCopyName().isPresent())
                .map(file -> Path.of(file.getValue()).normalize())
                .filter(path -> !path.isAbsolute() && !path.startsWith("..")))
        .map(name -> DIRECTORY_NAME + "/" + name)
        .toList();
  }

  public TrusteeId toTrustee() {
    return new TrusteeId(role, index);
  }

  /** Returns the pinned settings, in which {@code overrides} replace files. */
  public NodeSettings toSettings(Path dataDirectory, Map<NodeFile, Path> overrides) {
    Map<NodeFile, Path> paths = new EnumMap<>(NodeFile.class);
    files.forEach(
        (kind, path) -> paths.put(kind, dataDirectory.resolve(DIRECTORY_NAME).resolve(path)));
    // Release 0.1.0 pinned these, although they end with the process.
    paths.values().removeIf(PinnedNode::isFileDescriptor);
    paths.putAll(overrides);
    return new NodeSettings(dataDirectory, electionId, paths);
  }

  /** Refuses a data directory that is pinned to another election or node. */
  static void requireSameOwner(NodeSettings settings, TrusteeId self) throws IOException {
    Path dataDirectory = settings.dataDirectory();
    if (Files.notExists(getDocumentFile(dataDirectory))) {
      return;
    }
    PinnedNode owner = read(dataDirectory);
    if (!owner.electionId().equals(settings.electionId()) || !owner.toTrustee().equals(self)) {
      throw new IOException(
          "%s belongs to %s of election %s, expected %s of election %s: give each node of each election its own empty directory"
              .formatted(
                  dataDirectory,
                  owner.toTrustee(),
                  owner.electionId(),
                  self,
                  settings.electionId()));
    }
  }

  /** Tells whether a later process can read the same content from {@code file}. */
  static boolean isRereadable(Path file) {
    return Files.isRegularFile(file) && !isFileDescriptor(file) && !file.startsWith("/dev/stdin");
  }

  private static boolean isFileDescriptor(Path file) {
    return file.startsWith("/dev/fd") || file.startsWith("/proc/self/fd");
  }

  private static Path getDocumentFile(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve(DOCUMENT_NAME);
  }
}
