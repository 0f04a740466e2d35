package org.mixvote.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.draft.ElectionPreview;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.PassphraseOption;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The election, key, addresses and disk of one node. What {@code init} has pinned may be omitted.
 */
final class NodeOptions {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "Where this node stores its data and its pinned election.")
  Path dataDirectory;

  @Option(
      names = "--manifest",
      paramLabel = "FILE",
      description = "The manifest. With it, no pinned setting is used.")
  @Nullable Path manifestFile;

  @Option(names = "--election-id", paramLabel = "HEX", description = ElectionIdOption.DESCRIPTION)
  @Nullable Hash electionId;

  @Option(names = "--key", paramLabel = "FILE", description = "This node's key file.")
  @Nullable Path keyFile;

  @Mixin PassphraseOption passphrase;

  @Option(names = "--addresses", paramLabel = "FILE", description = "The addresses of all nodes.")
  @Nullable Path addressesFile;

  /** Returns the given files by kind, in a new map. */
  Map<NodeFile, Path> collectFiles() {
    Map<NodeFile, Path> files = new EnumMap<>(NodeFile.class);
    putIfGiven(files, NodeFile.MANIFEST, manifestFile);
    putIfGiven(files, NodeFile.KEY, keyFile);
    putIfGiven(files, NodeFile.PASSPHRASE, passphrase.getFile());
    putIfGiven(files, NodeFile.ADDRESSES, addressesFile);
    return files;
  }

  static void putIfGiven(Map<NodeFile, Path> files, NodeFile kind, @Nullable Path file) {
    if (file != null) {
      files.put(kind, file);
    }
  }

  /** Returns settings that consist of {@code files} alone. */
  NodeSettings createSettings(Map<NodeFile, Path> files) {
    if (manifestFile == null || electionId == null) {
      throw new UsageException("expected both --manifest and --election-id");
    }
    return new NodeSettings(dataDirectory, electionId, files);
  }

  /** Returns the pinned settings with {@code files} as overrides, unless a manifest is given. */
  NodeSettings resolveSettings(Map<NodeFile, Path> files) throws IOException {
    return manifestFile == null && electionId == null
        ? PinnedNode.read(dataDirectory).toSettings(dataDirectory, files)
        : createSettings(files);
  }

  /** Prints the result of {@code init}. */
  void printPinnedElection(OutputOptions output, Manifest manifest, TrusteeId self) {
    output.printResult(
        Map.of(self.role() + "_index", self.index()),
        ElectionPreview.formatManifest(manifest)
            + """

        Pinned this election for %1$s in %2$s. Next:
          mixvote preflight --data-directory %2$s
          mixvote %3$s run --data-directory %2$s
        """
                .formatted(self, dataDirectory, self.role()));
  }
}
