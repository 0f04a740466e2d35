package org.mixvote.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.key.PassphraseOption;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.node.preflight.Preflight;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tells an operator whether this machine can serve the pinned election. */
@Command(
    name = "preflight",
    description = "Check this machine and its network against the pinned election.")
public final class PreflightCommand implements Callable<Integer> {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "The directory that 'init' has prepared.")
  Path dataDirectory;

  @Mixin PassphraseOption passphrase;
  @Mixin OutputOptions output;
  @Mixin CommandClock time;

  @Override
  public Integer call() throws IOException {
    PinnedNode node = PinnedNode.read(dataDirectory);
    Path passphraseFile = passphrase.getFile();
    NodeSettings settings =
        node.toSettings(
            dataDirectory,
            passphraseFile == null ? Map.of() : Map.of(NodeFile.PASSPHRASE, passphraseFile));
    Preflight preflight =
        Preflight.runChecks(
            settings,
            SecretInput.readNodeKey(settings, node.role()),
            time.getClock(),
            output::printProgress);
    output.printResult(preflight, preflight.toText());
    return ExitStatus.of(preflight.passed());
  }
}
