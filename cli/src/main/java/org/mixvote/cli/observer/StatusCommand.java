package org.mixvote.cli.observer;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.ManifestFetcher;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints one replica's unsigned view of the election. */
@Command(
    name = "status",
    description = {
      "Show the phase, the turnout, each node's problems and the margin above each threshold.",
      "With a replica's --data-directory alone, it shows that replica's view."
    })
public final class StatusCommand implements Callable<Integer> {
  @Mixin BoardOptions board;

  @Option(
      names = "--require-ready",
      description = {
        "Exit 1 after an alarm, or unless every threshold survives one more failure.",
        "After the outcome, exit 1 unless enough replicas answer receipt checks."
      })
  boolean isReadinessRequired;

  @Mixin OutputOptions output;
  @Mixin CommandClock time;

  @Override
  public Integer call() throws IOException {
    Duration timeout = board.getTimeout();
    Hash electionId = board.resolveElectionId();
    List<URI> urls = board.listReplicaUrls();
    Optional<Path> dataDirectory = board.findPinnedDirectory();
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      Manifest manifest;
      if (dataDirectory.isPresent()) {
        PinnedNode node = PinnedNode.read(dataDirectory.get());
        NodeSettings settings = node.toSettings(dataDirectory.get(), Map.of());
        manifest = settings.readManifest();
        if (node.role() == Role.REPLICA && !board.hasExplicitReplicas()) {
          urls = List.of(getOwnUrl(settings.readAddresses(manifest), node.toTrustee()));
        }
      } else {
        manifest = Futures.await(ManifestFetcher.fetchManifest(vertx, urls, electionId, timeout));
      }
      ElectionStatus status =
          Futures.await(StatusClient.fetchAnyStatus(vertx, urls, electionId, timeout));
      Instant now = time.getClock().instant();
      output.printResult(status, new StatusReport(manifest, status).toText(now));
      return ExitStatus.of(
          !isReadinessRequired || new HealthReport(manifest, status, now).listProblems().isEmpty());
    } finally {
      vertx.close();
    }
  }

  /**
   * Prefers the admin listener, which also answers behind NAT, under load and with a bad
   * certificate.
   */
  private static URI getOwnUrl(AddressBook addresses, TrusteeId replica) {
    return addresses
        .findAdminAddress(replica)
        .map(admin -> URI.create("http://" + admin))
        .orElse(addresses.getPublicUrls().get(replica.index()));
  }
}
