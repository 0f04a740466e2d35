package org.mixvote.cli.voter;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.observer.BoardLocations;
import org.mixvote.client.receipt.BallotLookup;
import org.mixvote.client.receipt.FinishedLog;
import org.mixvote.client.receipt.ReplicaLookup;
import org.mixvote.client.status.StatusClient;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Hash;
import org.mixvote.transport.Futures;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a voter looks up ballots: at running replicas, or in one copy of a finished log. */
final class LookupOptions {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds how long a silent replica delays the lookup in an unfinished election. */
  private static final Duration MAXIMUM_STATUS_TIMEOUT = Duration.ofSeconds(10);

  /** A command's lookups; returns the exit status. */
  @FunctionalInterface
  interface LookupAction {
    int run(BallotLookup lookup) throws IOException;
  }

  @Mixin BoardOptions board;

  @Option(
      names = "--archive",
      paramLabel = "BOARD",
      description = "Instead of replicas, the directory or URL of a finished election's archive.")
  @Nullable String archiveLocation;

  int runWithLookup(OutputOptions output, LookupAction action) throws IOException {
    if (archiveLocation != null) {
      return runWithLog(List.of(archiveLocation), action);
    }
    List<URI> urls = board.listReplicaUrls();
    return board.runWithManifest(
        (vertx, manifest) -> {
          if (urls.size() < manifest.getLogIdentity().getWeakQuorumSize()
              && isFinished(vertx, urls)) {
            return runWithReplicaLog(urls, output, action);
          }
          return board.runWithClient(
              vertx,
              manifest,
              (_, client) ->
                  !hasStatements(client) && isFinished(vertx, urls)
                      ? runWithReplicaLog(urls, output, action)
                      : action.run(new ReplicaLookup(client, board.getTimeout())));
        });
  }

  private static boolean hasStatements(VoterClient client) {
    try {
      var _ = new ReplicaLookup(client, PROBE_TIMEOUT).readCredential(0);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** One replica's claim, which only decides whether the download is worthwhile. */
  private boolean isFinished(Vertx vertx, List<URI> urls) throws IOException {
    return Futures.await(
        StatusClient.isFinishedAtAnyReplica(
            vertx,
            urls,
            board.resolveElectionId(),
            Collections.min(List.of(board.getTimeout(), MAXIMUM_STATUS_TIMEOUT))));
  }

  private int runWithReplicaLog(List<URI> urls, OutputOptions output, LookupAction action)
      throws IOException {
    output.printProgress("Too few replicas answer, so the whole finished log is read.");
    return runWithLog(urls.stream().map(URI::toString).toList(), action);
  }

  private int runWithLog(List<String> locations, LookupAction action) throws IOException {
    Hash electionId = board.resolveElectionId();
    return BoardLocations.callWithSource(
        locations, source -> action.run(FinishedLog.read(source, electionId)));
  }
}
