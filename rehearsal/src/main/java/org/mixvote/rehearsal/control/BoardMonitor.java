package org.mixvote.rehearsal.control;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Follows the replicas' unsigned status reports to pace a rehearsal. No result depends on them:
 * that comes from the audit. Replicas are asked in turn and asynchronously, so that a paused one
 * delays nothing. Thread-safe.
 */
public final class BoardMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

  /** The resolution of close-to-tally. Polling this often throughout would slow a small machine. */
  private static final Duration DECRYPTION_POLL_INTERVAL = Duration.ofMillis(50);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final List<HttpEndpoint> endpoints;
  private final StallTimeouts stallTimeouts;
  private final Progress progress;
  private final Map<Integer, ElectionStatus> statusesByReplica = new ConcurrentHashMap<>();
  private final Set<Integer> pendingReplicas = ConcurrentHashMap.newKeySet();
  private final AtomicInteger pollCount = new AtomicInteger();

  /** Creates a monitor whose connections close with {@code vertx}. */
  public BoardMonitor(Vertx vertx, List<URI> urls, StallTimeouts stallTimeouts, Progress progress) {
    endpoints = urls.stream().map(url -> HttpEndpoint.open(vertx, url)).toList();
    this.stallTimeouts = stallTimeouts;
    this.progress = progress;
  }

  /**
   * Waits until {@code describePending} finds nothing pending in the newest status.
   *
   * @throws IOException with the description, if that stays the same for the stall timeout
   */
  public ElectionStatus waitUntil(Function<ElectionStatus, Optional<String>> describePending)
      throws IOException, InterruptedException {
    String previousDescription = "";
    long lastChangeNanos = System.nanoTime();
    while (true) {
      pollNextReplica();
      boolean isDecrypting =
          findNewestStatus().filter(newest -> newest.phase().equals("decryption")).isPresent();
      Thread.sleep(isDecrypting ? DECRYPTION_POLL_INTERVAL : POLL_INTERVAL);
      Optional<ElectionStatus> status = findNewestStatus();
      Optional<String> pending =
          status.map(describePending).orElse(Optional.of("waiting for a quorum of replicas"));
      if (pending.isEmpty()) {
        return status.orElseThrow();
      }
      Duration stallTimeout =
          status
              .map(newest -> stallTimeouts.getTimeout(newest.phase()))
              .orElse(stallTimeouts.base());
      if (!pending.get().equals(previousDescription)) {
        previousDescription = pending.get();
        lastChangeNanos = System.nanoTime();
      } else if (System.nanoTime() - lastChangeNanos > stallTimeout.toNanos()) {
        throw new IOException(
            "no progress for %s s: %s%s%s"
                .formatted(
                    stallTimeout.toSeconds(),
                    pending.get(),
                    describeUnavailableReplicas(),
                    status
                        .map(newest -> "; next step: " + newest.waiting().nextStep())
                        .orElse("")));
      }
      progress.reportPeriodically(() -> pending.get() + describeUnavailableReplicas());
    }
  }

  private void pollNextReplica() {
    int replicaIndex = Math.floorMod(pollCount.getAndIncrement(), endpoints.size());
    if (pendingReplicas.add(replicaIndex)) {
      var _ =
          StatusClient.fetchStatus(endpoints.get(replicaIndex), REQUEST_TIMEOUT)
              .whenComplete(
                  (status, failure) -> {
                    if (failure == null && status.replica().availability().equals("ready")) {
                      statusesByReplica.put(replicaIndex, status);
                    } else {
                      statusesByReplica.remove(replicaIndex);
                    }
                    pendingReplicas.remove(replicaIndex);
                  });
    }
  }

  private Optional<ElectionStatus> findNewestStatus() {
    return statusesByReplica.values().stream()
        .max(Comparator.comparingLong(status -> status.replica().logSize()));
  }

  private String describeUnavailableReplicas() {
    List<Integer> indexes =
        IntStream.range(0, endpoints.size())
            .filter(index -> !statusesByReplica.containsKey(index))
            .boxed()
            .toList();
    return indexes.isEmpty() ? "" : "; unavailable replicas: " + indexes;
  }
}
