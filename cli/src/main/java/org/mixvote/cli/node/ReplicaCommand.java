package org.mixvote.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.HeapWarmUp;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeInitializer;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PublishedFiles;
import org.mixvote.replica.Replica;
import org.mixvote.replica.ReplicaConfiguration;
import org.mixvote.replica.ReplicaDecorator;
import org.mixvote.trustee.node.AddressesFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** The commands of a replica's operator. */
@Command(
    name = "replica",
    description = "Initialize and run a replica of the bulletin board.",
    subcommands = {ReplicaCommand.Initialize.class, ReplicaCommand.Run.class, RecoverCommand.class})
public final class ReplicaCommand {
  private final ReplicaDecorator decorator;

  public ReplicaCommand(ReplicaDecorator decorator) {
    this.decorator = decorator;
  }

  ReplicaCommand() {
    this(ReplicaDecorator.NONE);
  }

  @Command(
      name = "init",
      description = "Check the manifest and the other files, and pin them in the data directory.")
  static final class Initialize implements Callable<Integer> {
    @Mixin ReplicaOptions options;

    @Option(
        names = "--replacement-disk",
        description =
            "Give it exactly if this replica has run in this election. It then votes only after a working board has admitted it.")
    boolean isReplacementDisk;

    @Mixin PublishedFilesOption published;
    @Mixin OutputOptions output;
    @Mixin CommandClock time;

    @Override
    public Integer call() throws IOException {
      try (PublishedFiles downloads = new PublishedFiles()) {
        return pinElection(
            published.createSettings(
                options.node, Role.REPLICA, options.collectFiles(), downloads));
      }
    }

    private int pinElection(NodeSettings settings) throws IOException {
      Manifest manifest = settings.readManifest();
      KeyFile key = SecretInput.readNodeKey(settings, Role.REPLICA);
      TrusteeId self =
          isReplacementDisk
              ? NodeInitializer.pinElection(settings, manifest, key)
              : NodeInitializer.initializeReplica(
                  settings, manifest, key, time.getClock().instant());
      options.node.printPinnedElection(output, manifest, self);
      if (isReplacementDisk) {
        output.printProgress(
            "With a replacement disk, this replica cannot help to start the board. If it has never run in this election, repeat 'init' on an empty directory without --replacement-disk.");
      }
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "run",
      description = {
        "Serve the board and act as a trustee, until stopped.",
        "After 'replica init', only --data-directory is needed."
      })
  static final class Run implements Callable<Integer> {
    @ParentCommand ReplicaCommand parent;
    @Mixin ReplicaOptions options;
    @Mixin ProxyOptions proxies;
    @Mixin ServerOptions server;
    @Mixin CommandClock time;

    @Override
    public Integer call() throws IOException {
      server.configureProcess();
      NodeSettings settings = options.node.resolveSettings(options.collectFiles());
      Manifest manifest = settings.readManifest();
      boolean isRestart = Files.exists(Replica.getBlobDirectory(settings.dataDirectory()));
      // A rehearsal's polls can be open before the opening time, and growing the heap can take
      // 20 s, during which the board may lack a quorum.
      if (!(isRestart && manifest.isRehearsal())) {
        HeapWarmUp.growHeap(manifest, Role.REPLICA, time.getClock().instant());
      }
      KeyFile key = SecretInput.readNodeKey(settings, Role.REPLICA);
      StopSignals signals = StopSignals.installHandler();
      try (AddressesFile addresses = settings.watchAddresses(manifest, key)) {
        ReplicaConfiguration configuration =
            new ReplicaConfiguration(
                manifest,
                addresses,
                key,
                settings.requireFile(NodeFile.ROLL),
                settings.dataDirectory(),
                settings.findCertificate(),
                settings.readVotingPage(),
                proxies.parseProxies());
        try (Replica replica = Replica.start(configuration, parent.decorator, time.getClock())) {
          signals.awaitSignal(replica.getTermination());
          replica.drainRequests();
        }
      }
      return ExitStatus.SUCCESS;
    }
  }
}
