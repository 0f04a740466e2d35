package org.mixvote.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.election.participant.Role;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PublishedFiles;
import picocli.CommandLine.Option;

/** Where {@code init} gets the public files that no option names. */
final class PublishedFilesOption {
  @Option(
      names = "--from",
      paramLabel = "URL",
      description =
          "Download manifest.json, addresses.json and a replica's roll.bin from this directory.")
  @Nullable String baseUrl;

  /** The settings are valid until {@code downloads} is closed. */
  NodeSettings createSettings(
      NodeOptions node, Role role, Map<NodeFile, Path> files, PublishedFiles downloads)
      throws IOException {
    if (baseUrl == null) {
      return node.createSettings(files);
    }
    if (node.electionId == null) {
      throw new UsageException("--from needs --election-id");
    }
    return downloads.completeSettings(
        BoardOptions.parseBaseUrl(baseUrl), role, node.dataDirectory, node.electionId, files);
  }
}
