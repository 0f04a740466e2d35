package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.election.participant.Role;
import picocli.CommandLine.Option;

/** A registrar's data directory. */
public final class RegistrarDirectoryOption {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description =
          "The registrar's directory for this election, which 'registrar import' creates.")
  Path directory;

  public Path getDirectory() {
    return directory;
  }

  public RegistrarDirectory openDirectory(KeyOptions key) throws IOException {
    return new RegistrarDirectory(directory, key.readKey(Role.REGISTRAR));
  }
}
