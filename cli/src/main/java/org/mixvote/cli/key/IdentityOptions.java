package org.mixvote.cli.key;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.NodeAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.Role;
import picocli.CommandLine.Option;

/** An identity file to create, and the addresses that it states. */
final class IdentityOptions {
  @Option(
      names = "--identity",
      required = true,
      paramLabel = "FILE",
      description = "The public file to create.")
  Path file;

  @Option(
      names = "--node",
      paramLabel = "HOST:PORT",
      description = "Where the other mixers and replicas reach this node.")
  @Nullable String node;

  @Option(
      names = "--consensus",
      paramLabel = "HOST:PORT",
      description = "Where the other replicas reach this replica.")
  @Nullable String consensus;

  @Option(
      names = "--public-url",
      paramLabel = "URL",
      description = "Where voters reach this replica.")
  @Nullable String publicUrl;

  @Option(
      names = "--public-listener",
      paramLabel = "HOST:PORT",
      description = "The local address that serves --public-url, such as 0.0.0.0:443.")
  @Nullable String publicListener;

  @Option(
      names = "--admin",
      paramLabel = "HOST:PORT",
      description = "The loopback address for metrics and backups.")
  @Nullable String admin;

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      description = "The local host of --node and --consensus, behind NAT.")
  @Nullable String bindHost;

  /** Returns empty if no address is given. */
  Optional<NodeAddresses> parseAddresses(Role role) {
    boolean hasReplicaOption =
        Stream.of(consensus, publicUrl, publicListener).anyMatch(Objects::nonNull);
    if (!hasReplicaOption && Stream.of(node, admin, bindHost).allMatch(Objects::isNull)) {
      return Optional.empty();
    }
    Address adminAddress = admin == null ? null : Address.parse(admin);
    if (role == Role.MIXER && node != null && !hasReplicaOption) {
      return Optional.of(
          new NodeAddresses(null, new MixerAddresses(Address.parse(node), adminAddress, bindHost)));
    }
    if (role == Role.REPLICA
        && node != null
        && consensus != null
        && publicUrl != null
        && publicListener != null) {
      return Optional.of(
          new NodeAddresses(
              new ReplicaAddresses(
                  BoardOptions.parseUrl(publicUrl),
                  Address.parse(publicListener),
                  Address.parse(node),
                  Address.parse(consensus),
                  adminAddress,
                  bindHost),
              null));
    }
    throw new UsageException(
        switch (role) {
          case REPLICA ->
              "a replica's addresses need --node, --consensus, --public-url and --public-listener";
          case MIXER -> "a mixer's addresses are --node, and optionally --admin and --bind-host";
          case REGISTRAR -> "a registrar has no addresses";
        });
  }
}
