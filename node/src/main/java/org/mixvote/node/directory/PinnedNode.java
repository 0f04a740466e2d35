package org.mixvote.node.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;

/**
 * What {@code init} records in a data directory. It holds no secret.
 *
 * @param files absolute paths, or names of copies in the same directory as this document
 */
public record PinnedNode(
    int formatVersion, Hash electionId, Role role, int index, Map<NodeFile, String> files) {
  public static final String DIRECTORY_NAME = "pinned";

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
          "has no pinned election. Run 'mixer init' or 'replica init' first; on a replica that has lost its disk, 'replica init --replacement-disk'");
    }
    return DocumentFiles.readDocument(file, bytes -> Json.decode(bytes, PinnedNode.class));
  }

  /** Pins {@code settings}, unless the directory is pinned to another election or node. */
  static void pinNode(NodeSettings settings, TrusteeId self) throws IOException {
    Path dataDirectory = settings.dataDirectory();
    if (Files.exists(getDocumentFile(dataDirectory))) {
      read(dataDirectory).requireOwner(settings, self);
    }
    Path directory = dataDirectory.resolve(DIRECTORY_NAME);
    DurableFiles.createDirectories(directory);
    Map<NodeFile, String> files = new EnumMap<>(NodeFile.class);
    for (Map.Entry<NodeFile, Path> file : settings.files().entrySet()) {
      Optional<String> copyName = file.getKey().findCopyName();
      if (copyName.isPresent()) {
        DurableFiles.writeFile(
            directory.resolve(copyName.get()), output -> Files.copy(file.getValue(), output));
      }
      files.put(file.getKey(), copyName.orElse(file.getValue().toAbsolutePath().toString()));
    }
    DurableFiles.writeFile(
        getDocumentFile(dataDirectory),
        Json.encodePretty(
            new PinnedNode(
                FORMAT_VERSION, settings.electionId(), self.role(), self.index(), files)));
  }

  public TrusteeId toTrustee() {
    return new TrusteeId(role, index);
  }

  /** Returns the pinned settings, in which {@code overrides} replace files. */
  public NodeSettings toSettings(Path dataDirectory, Map<NodeFile, Path> overrides) {
    Map<NodeFile, Path> paths = new EnumMap<>(NodeFile.class);
    files.forEach(
        (kind, path) -> paths.put(kind, dataDirectory.resolve(DIRECTORY_NAME).resolve(path)));
    paths.putAll(overrides);
    return new NodeSettings(dataDirectory, electionId, paths);
  }

  private void requireOwner(NodeSettings settings, TrusteeId self) throws IOException {
    if (!electionId.equals(settings.electionId()) || !toTrustee().equals(self)) {
      throw new IOException(
          "%s belongs to %s of election %s, expected %s of election %s"
              .formatted(
                  settings.dataDirectory(), toTrustee(), electionId, self, settings.electionId()));
    }
  }

  private static Path getDocumentFile(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME).resolve(DOCUMENT_NAME);
  }
}
