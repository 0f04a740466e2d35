package org.mixvote.cli;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.query.SignedForkException;
import org.mixvote.client.receipt.Evidence;
import org.mixvote.client.voting.ManifestFetcher;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.UrlAuthority;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.node.directory.NodeFile;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.directory.PinnedNode;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import picocli.CommandLine.Option;

/** Where a client finds the replicas of a pinned election. */
public final class BoardOptions {
  /** A command's work on an open connection; returns the exit status. */
  @FunctionalInterface
  public interface ClientAction {
    int run(Manifest manifest, VoterClient client) throws IOException;
  }

  /** A command's work with the pinned manifest; returns the exit status. */
  @FunctionalInterface
  public interface ManifestAction {
    int run(Vertx vertx, Manifest manifest) throws IOException;
  }

  @Option(names = "--election-id", paramLabel = "HEX", description = ElectionIdOption.DESCRIPTION)
  @Nullable Hash electionId;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Instead, use the election id and addresses that this node has pinned.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--replica",
      paramLabel = "URL",
      split = ",",
      description = "The replicas' public URLs.")
  @Nullable List<String> replicaUrls;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "An addresses file, as an alternative to --replica.")
  @Nullable Path addressesFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to retry each request.")
  int timeoutSeconds = 30;

  @Option(
      names = "--evidence-directory",
      paramLabel = "DIR",
      description = "Where to write evidence of a contradiction or a fork.")
  Path evidenceDirectory = Path.of(".");

  public static URI parseUrl(String text) {
    try {
      URI url = new URI(text.strip());
      if (String.valueOf(url.getRawAuthority()).contains("@")) {
        // Reports and errors repeat a URL, so this one omits the password.
        throw new UsageException("a URL has a user name or a password, expected a public URL");
      }
      if (UrlAuthority.isHttpUrl(url)) {
        String scheme = url.getScheme();
        return new URI(scheme.toLowerCase(Locale.ROOT) + url.toString().substring(scheme.length()));
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new UsageException("'" + text + "' is not an http or https URL");
  }

  /** Like {@link #parseUrl}, for a URL to which paths are appended. */
  public static URI parseBaseUrl(String text) {
    URI url = parseUrl(text);
    if (url.getRawQuery() != null || url.getRawFragment() != null) {
      throw new UsageException(
          "the URL %s has a query or a fragment, expected neither"
              .formatted(url.toString().replaceFirst("[?#].*", "")));
    }
    return url;
  }

  public Duration getTimeout() {
    UsageException.requireRange("--timeout", timeoutSeconds, 1, 86_400);
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** Fetches the pinned manifest and runs {@code action} with a client of its replicas. */
  public int runWithClient(ClientAction action) throws IOException {
    return runWithManifest((vertx, manifest) -> runWithClient(vertx, manifest, action));
  }

  public int runWithClient(Vertx vertx, Manifest manifest, ClientAction action) throws IOException {
    try (VoterClient client = VoterClient.connect(vertx, manifest, listReplicaUrls())) {
      return action.run(manifest, client);
    } catch (SignedForkException fork) {
      throw new VerificationException(
          fork.getCheckName(),
          "the board has shown two conflicting logs. Send %s to the election officials and to an auditor."
              .formatted(saveEvidence(Evidence.ofFork(manifest, fork))));
    }
  }

  /** Fetches the pinned manifest from any replica, and runs {@code action}. */
  public int runWithManifest(ManifestAction action) throws IOException {
    return runWithManifest(Optional.empty(), action);
  }

  /** Like {@link #runWithManifest}, but fetches the manifest only if it is not on this machine. */
  public int runPreferringLocalManifest(ManifestAction action) throws IOException {
    return runWithManifest(findLocalManifest(), action);
  }

  /** Like {@link #runWithClient}, but needs no replica if the manifest is on this machine. */
  public int runWithLocalManifest(ClientAction action) throws IOException {
    return runPreferringLocalManifest((vertx, manifest) -> runWithClient(vertx, manifest, action));
  }

  /** Returns the node's manifest, or {@code manifest.json} beside the addresses file, if pinned. */
  private Optional<Manifest> findLocalManifest() throws IOException {
    Hash pinnedElectionId = resolveElectionId();
    Path file = addressesFile == null ? null : addressesFile.resolveSibling(BoardPaths.MANIFEST);
    if (dataDirectory != null) {
      file =
          PinnedNode.read(dataDirectory)
              .toSettings(dataDirectory, Map.of())
              .requireFile(NodeFile.MANIFEST);
    }
    if (file == null || !Files.isRegularFile(file)) {
      return Optional.empty();
    }
    return DocumentFiles.readDocument(
        file,
        bytes ->
            Hash.compute(bytes).equals(pinnedElectionId)
                ? Optional.of(Manifest.decode(bytes))
                : Optional.empty());
  }

  private int runWithManifest(Optional<Manifest> localManifest, ManifestAction action)
      throws IOException {
    Hash pinnedElectionId = resolveElectionId();
    List<URI> urls = listReplicaUrls();
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      Manifest manifest =
          localManifest.isPresent()
              ? localManifest.get()
              : Futures.await(
                  ManifestFetcher.fetchManifest(vertx, urls, pinnedElectionId, getTimeout()));
      return action.run(vertx, manifest);
    } finally {
      vertx.close();
    }
  }

  /** Writes an evidence file and returns its path. */
  public String saveEvidence(Evidence evidence) throws IOException {
    byte[] bytes = evidence.toBytes();
    Path file = evidenceDirectory.resolve("evidence-%.16s.json".formatted(Hash.compute(bytes)));
    DurableFiles.createDirectories(evidenceDirectory);
    DurableFiles.writeFile(file, bytes);
    return file.toString();
  }

  /** Returns the node's data directory, unless an option overrides its election id. */
  public Optional<Path> findPinnedDirectory() {
    return Optional.ofNullable(electionId == null ? dataDirectory : null);
  }

  public boolean hasExplicitReplicas() {
    return replicaUrls != null || addressesFile != null;
  }

  public Hash resolveElectionId() throws IOException {
    if (electionId != null) {
      return electionId;
    }
    if (dataDirectory == null) {
      throw new UsageException("either --election-id or --data-directory is required");
    }
    return PinnedNode.read(dataDirectory).electionId();
  }

  public List<URI> listReplicaUrls() throws IOException {
    List<URI> urls = new ArrayList<>();
    if (replicaUrls != null) {
      replicaUrls.forEach(url -> urls.add(parseBaseUrl(url)));
    }
    if (addressesFile != null) {
      urls.addAll(AddressBook.read(addressesFile).getPublicUrls());
    }
    if (urls.isEmpty() && dataDirectory != null) {
      NodeSettings settings = PinnedNode.read(dataDirectory).toSettings(dataDirectory, Map.of());
      urls.addAll(settings.readAddresses(settings.readManifest()).getPublicUrls());
    }
    if (urls.isEmpty()) {
      throw new UsageException("either --replica or --addresses is required");
    }

    return urls.stream().distinct().toList();
  }
}
