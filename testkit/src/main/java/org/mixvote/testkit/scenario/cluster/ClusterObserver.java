package org.mixvote.testkit.scenario.cluster;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.Phase;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;
import org.mixvote.trustee.TrusteeStatus;

/** Reads the nodes' checkpoints and status reports, as a client would. Thread-safe. */
public final class ClusterObserver implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAXIMUM_RESPONSE_BYTE_COUNT = 1 << 16;
  private static final long LONG_WAIT_MS = 5000;

  private record CheckpointLine(
      int replica, long requestEpochTimeMs, long epochTimeMs, String note) {}

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final AddressBook addresses;
  private final Path checkpointFile;
  private final Map<URI, HttpEndpoint> endpoints = new ConcurrentHashMap<>();
  private final Map<TrusteeId, String> notesByReplica = new ConcurrentHashMap<>();
  private final Set<List<TrusteeId>> longWaits = new LinkedHashSet<>();
  private Optional<ElectionStatus> newestStatus = Optional.empty();

  ClusterObserver(AddressBook addresses, Path checkpointFile) throws IOException {
    this.addresses = addresses;
    this.checkpointFile = Files.createFile(checkpointFile);
  }

  public static List<TrusteeId> listAwaitedNodes(ElectionStatus status) {
    return status.waiting().nodes().stream().map(ElectionStatus.Node::toTrustee).toList();
  }

  /** Reads the replica's checkpoint, and records it if it differs from the previous one. */
  public void recordCheckpoint(TrusteeId replica) throws IOException {
    long requestTimeMs = System.currentTimeMillis();
    Futures.await(fetchBody(getPublicUrl(replica), "/checkpoint", MAXIMUM_RESPONSE_BYTE_COUNT))
        .map(body -> new String(body, StandardCharsets.UTF_8))
        .filter(note -> !note.equals(notesByReplica.put(replica, note)))
        .ifPresent(
            note ->
                JsonLines.appendLine(
                    checkpointFile,
                    new CheckpointLine(
                        replica.index(), requestTimeMs, System.currentTimeMillis(), note)));
  }

  /** Returns the replica's status, or empty if it does not answer. */
  public CompletableFuture<Optional<ElectionStatus>> fetchStatus(TrusteeId replica) {
    return fetchBody(getPublicUrl(replica), ElectionStatus.PATH, ElectionStatus.MAXIMUM_BYTE_COUNT)
        .thenApply(body -> body.map(ElectionStatus::fromJson));
  }

  /** Returns a counter of the replica's status, or 0 if it does not answer. */
  long fetchCounter(TrusteeId replica, String name) {
    return fetchStatus(replica)
        .join()
        .map(status -> status.replica().counters().get(name))
        .orElse(0L);
  }

  /** Returns the leader that most of {@code replicas} name, preferring those that are ready. */
  OptionalInt findLeaderIndex(List<TrusteeId> replicas) {
    List<ElectionStatus.ReplicaStatus> statuses =
        replicas.stream().map(this::fetchStatus).toList().stream()
            .flatMap(status -> status.join().stream())
            .map(ElectionStatus::replica)
            .toList();
    List<ElectionStatus.ReplicaStatus> ready =
        statuses.stream().filter(status -> status.availability().equals("ready")).toList();
    List<Integer> leaders =
        (ready.isEmpty() ? statuses : ready)
            .stream().map(ElectionStatus.ReplicaStatus::leaderIndex).toList();
    return leaders.stream()
        .max(Comparator.comparingInt(leader -> Collections.frequency(leaders, leader)))
        .map(OptionalInt::of)
        .orElseGet(OptionalInt::empty);
  }

  /** Returns why the node's trustee has not followed the election to its end, if it has not. */
  public Optional<String> describeLag(TrusteeId node) throws IOException {
    Address admin =
        node.isMixer()
            ? addresses.mixers().get(node.index()).admin()
            : addresses.replicas().get(node.index()).admin();
    Optional<byte[]> body =
        Futures.await(
            fetchBody(URI.create("http://" + admin), "/v1/trustee", MAXIMUM_RESPONSE_BYTE_COUNT));
    if (body.isEmpty()) {
      return Optional.of(node + " does not answer");
    }
    TrusteeStatus status = Json.decodeIgnoringUnknownKeys(body.get(), TrusteeStatus.class);
    if (status.alarm() != null) {
      return Optional.of(node + " raised an alarm: " + status.alarm());
    }
    if (status.phase() != Phase.FINISHED) {
      return Optional.of(node + " is still at log size " + status.logSize());
    }
    return node.isMixer() || fetchCounter(node, "shares_checked") == 1
        ? Optional.empty()
        : Optional.of(node + " has not checked the decryption shares that it received");
  }

  public synchronized void recordStatus(ElectionStatus status) {
    if (newestStatus.isEmpty()
        || status.replica().logSize() > newestStatus.get().replica().logSize()) {
      newestStatus = Optional.of(status);
      if (status.boardTimeMs() - status.waiting().sinceTimeMs() >= LONG_WAIT_MS
          && !status.waiting().nodes().isEmpty()) {
        longWaits.add(listAwaitedNodes(status));
      }
    }
  }

  public synchronized Optional<ElectionStatus> findNewestStatus() {
    return newestStatus;
  }

  /** Returns each set of nodes that a status named as awaited in a step of 5 seconds or more. */
  public synchronized List<List<TrusteeId>> listLongWaits() {
    return List.copyOf(longWaits);
  }

  @Override
  public void close() {
    vertx.close();
  }

  private URI getPublicUrl(TrusteeId replica) {
    return addresses.replicas().get(replica.index()).publicUrl();
  }

  private CompletableFuture<Optional<byte[]>> fetchBody(
      URI baseUrl, String path, int maximumByteCount) {
    return endpoints
        .computeIfAbsent(baseUrl, url -> HttpEndpoint.open(vertx, url))
        .get(path, maximumByteCount, REQUEST_TIMEOUT)
        .handle((response, _) -> Optional.ofNullable(response).map(Response::getBody));
  }
}
