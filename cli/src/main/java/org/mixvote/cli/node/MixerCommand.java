package org.mixvote.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.SecretInput;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.HeapWarmUp;
import org.mixvote.node.directory.NodeInitializer;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PublishedFiles;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.mixer.LinkProbe;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.AddressesFile;
import org.mixvote.trustee.storage.TrusteeDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** The commands of a mixer's operator. */
@Command(
    name = "mixer",
    description = "Initialize and run a mixer.",
    subcommands = {MixerCommand.Initialize.class, MixerCommand.Run.class})
public final class MixerCommand {
  private final TrusteeDecorator decorator;

  public MixerCommand(TrusteeDecorator decorator) {
    this.decorator = decorator;
  }

  MixerCommand() {
    this(TrusteeDecorator.NONE);
  }

  @Command(
      name = "init",
      description = "Check the manifest and the other files, and pin them in the data directory.")
  static final class Initialize implements Callable<Integer> {
    @Mixin NodeOptions node;
    @Mixin PublishedFilesOption published;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      try (PublishedFiles downloads = new PublishedFiles()) {
        return pinElection(
            published.createSettings(node, Role.MIXER, node.collectFiles(), downloads));
      }
    }

    private int pinElection(NodeSettings settings) throws IOException {
      Manifest manifest = settings.readManifest();
      TrusteeId self =
          NodeInitializer.pinElection(
              settings, manifest, SecretInput.readNodeKey(settings, Role.MIXER));
      node.printPinnedElection(output, manifest, self);
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "run",
      description = {
        "Take part in the key ceremony, the cascade and the decryption.",
        "After 'mixer init', only --data-directory is needed."
      })
  static final class Run implements Callable<Integer> {
    private static final int MAXIMUM_LINK_RATE_MBPS = 1_000_000;

    @ParentCommand MixerCommand parent;
    @Mixin NodeOptions node;
    @Mixin ServerOptions server;
    @Mixin CommandClock time;

    @Option(
        names = "--link-mbps",
        paramLabel = "RATE",
        description =
            "The link's rate in Mbit/s, instead of measuring it. A mixer below "
                + LinkProbe.SLOW_RATE_MBPS
                + " shuffles last and relays nothing.")
    @Nullable Integer linkRateMbps;

    @Option(
        names = "--measure-link",
        description = "Measure the link even with a small roll, for a dress rehearsal's report.")
    boolean alwaysMeasuresLink;

    @Override
    public Integer call() throws IOException {
      if (linkRateMbps != null) {
        UsageException.requireRange("--link-mbps", linkRateMbps, 1, MAXIMUM_LINK_RATE_MBPS);
        if (alwaysMeasuresLink) {
          throw new UsageException("--link-mbps and --measure-link exclude each other");
        }
      }
      server.configureProcess();
      NodeSettings settings = node.resolveSettings(node.collectFiles());
      Manifest manifest = settings.readManifest();
      boolean isRestart =
          Files.exists(TrusteeDirectory.getCacheDirectory(settings.dataDirectory()));
      // A rehearsal's polls can close long before the closing time.
      if (!(isRestart && manifest.isRehearsal())) {
        HeapWarmUp.growHeap(manifest, Role.MIXER, time.getClock().instant());
      }
      KeyFile key = SecretInput.readNodeKey(settings, Role.MIXER);
      StopSignals signals = StopSignals.installHandler();
      try (AddressesFile addresses = settings.watchAddresses(manifest, key);
          Mixer mixer =
              Mixer.start(
                  new MixerConfiguration(
                      manifest,
                      addresses,
                      key,
                      settings.dataDirectory(),
                      linkRateMbps == null ? OptionalInt.empty() : OptionalInt.of(linkRateMbps),
                      alwaysMeasuresLink),
                  parent.decorator)) {
        signals.awaitSignal(mixer.getTermination());
      }
      return ExitStatus.SUCCESS;
    }
  }
}
