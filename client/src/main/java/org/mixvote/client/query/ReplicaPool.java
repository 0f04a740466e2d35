package org.mixvote.client.query;

import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.mixvote.common.MalformedDataException;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Response;

/** Sends queries to the replicas' public listeners with failover and hedging. Thread-safe. */
public final class ReplicaPool implements AutoCloseable {
  /**
   * When the whole board is slow, every request is overdue, and hedging all would multiply the
   * load.
   */
  private static final int MAXIMUM_HEDGED_QUERY_COUNT = 256;

  private final QueryClock clock;
  private final RandomGenerator random;
  private final List<ReplicaLink> links;

  /** The first lookups also wait for TLS handshakes. */
  private final HedgeDelay lookupDelay = new HedgeDelay(Duration.ofMillis(400));

  private final HedgeDelay submissionDelay = new HedgeDelay(Duration.ofMillis(200));
  private final Semaphore hedgePermits = new Semaphore(MAXIMUM_HEDGED_QUERY_COUNT);
  private volatile boolean isClosed;

  public ReplicaPool(Vertx vertx, List<URI> replicaUrls) {
    this(vertx, replicaUrls, QueryClock.of(vertx), () -> ThreadLocalRandom.current().nextLong());
  }

  ReplicaPool(Vertx vertx, List<URI> replicaUrls, QueryClock clock, RandomGenerator random) {
    if (replicaUrls.isEmpty()) {
      throw new MalformedDataException("replicaUrls is empty");
    }
    this.clock = clock;
    this.random = random;
    this.links =
        replicaUrls.stream().map(url -> new ReplicaLink(vertx, url, clock.getNanos())).toList();
  }

  /**
   * Repeats a request until {@code collector} has a result. After {@code timeout} the future fails
   * with an {@code IOException} that names each replica's last failure.
   */
  public <T> CompletableFuture<T> runQuery(
      Function<HttpEndpoint, CompletableFuture<Response>> sender,
      ReplyCollector<T> collector,
      Duration timeout,
      Consumer<Attempt> attemptListener) {
    return runQuery(QueryKind.LOOKUP, sender, collector, timeout, attemptListener);
  }

  <T> CompletableFuture<T> runQuery(
      QueryKind kind,
      Function<HttpEndpoint, CompletableFuture<Response>> sender,
      ReplyCollector<T> collector,
      Duration timeout,
      Consumer<Attempt> attemptListener) {
    return new ReplicaQuery<>(this, kind, sender, collector, timeout, attemptListener).start();
  }

  /** Returns the first document at {@code path} that {@code decoder} accepts. */
  public <T> CompletableFuture<T> fetchDocument(
      String path, int maximumByteCount, Function<byte[], T> decoder, Duration timeout) {
    return runQuery(
        endpoint -> endpoint.get(path, maximumByteCount, timeout),
        response -> Optional.of(decoder.apply(response.getBody())),
        timeout,
        _ -> {});
  }

  @Override
  public void close() {
    isClosed = true;
    links.forEach(ReplicaLink::close);
  }

  QueryClock getClock() {
    return clock;
  }

  RandomGenerator getRandom() {
    return random;
  }

  List<ReplicaLink> getLinks() {
    return links;
  }

  Semaphore getHedgePermits() {
    return hedgePermits;
  }

  boolean isClosed() {
    return isClosed;
  }

  HedgeDelay getHedgeDelay(QueryKind kind) {
    return kind == QueryKind.LOOKUP ? lookupDelay : submissionDelay;
  }

  /** Returns f, the number of replicas that may be faulty, and at least 1. */
  int getFaultCount() {
    return Math.max(1, (links.size() - 1) / 3);
  }

  /** Returns at most f replicas: avoiding more would overload the rest of a slow board. */
  List<ReplicaLink> listSlowestLinks() {
    return links.stream()
        .map(link -> Map.entry(link, link.getSlowness()))
        .filter(entry -> entry.getValue() > 0)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(getFaultCount())
        .map(Map.Entry::getKey)
        .toList();
  }
}
