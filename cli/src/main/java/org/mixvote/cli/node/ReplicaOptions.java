package org.mixvote.cli.node;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.page.VotingPageOption;
import org.mixvote.node.directory.NodeFile;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a node, and the files that only a replica has. */
final class ReplicaOptions {
  @Mixin NodeOptions node;

  @Option(names = "--roll", paramLabel = "FILE", description = "The roll.")
  @Nullable Path rollFile;

  @Option(names = "--serve-voting-page", description = "Serve this release's voting page.")
  boolean isServingVotingPage;

  @Option(
      names = "--voting-page",
      paramLabel = "FILE",
      description = "Serve this bundle of the voting page instead.")
  @Nullable Path votingPageFile;

  @Option(
      names = "--certificate",
      paramLabel = "FILE",
      description = "The public listener's certificate chain (PEM); optional on loopback.")
  @Nullable Path certificateFile;

  @Option(
      names = "--certificate-key",
      paramLabel = "FILE",
      description = "That certificate's private key (PEM).")
  @Nullable Path certificateKeyFile;

  Map<NodeFile, Path> collectFiles() {
    Map<NodeFile, Path> files = node.collectFiles();
    if (isServingVotingPage) {
      files.put(NodeFile.VOTING_PAGE, VotingPageOption.getDefaultFile());
    }
    NodeOptions.putIfGiven(files, NodeFile.VOTING_PAGE, votingPageFile);
    NodeOptions.putIfGiven(files, NodeFile.ROLL, rollFile);
    NodeOptions.putIfGiven(files, NodeFile.CERTIFICATE, certificateFile);
    NodeOptions.putIfGiven(files, NodeFile.CERTIFICATE_KEY, certificateKeyFile);
    return files;
  }
}
