package org.mixvote.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.node.directory.NodeSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A local manifest file and the election id that it must have. */
public final class ManifestOptions {
  @Option(names = "--manifest", required = true, paramLabel = "FILE", description = "The manifest.")
  Path manifestFile;

  @Mixin ElectionIdOption pinned;

  public Manifest readManifest() throws IOException {
    return NodeSettings.readManifest(manifestFile, pinned.getElectionId());
  }
}
