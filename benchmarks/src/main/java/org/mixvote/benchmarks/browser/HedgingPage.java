package org.mixvote.benchmarks.browser;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The page of release 0.2.0. It asks f + 1 replicas for each statement, and its requests to
 * replicas never share the connection of the navigation.
 */
final class HedgingPage extends Page {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(8);

  /** The page checks a receipt that took this long. */
  private static final long UNCONFIRMED_DELAY_NANOS = Duration.ofSeconds(6).toNanos();

  private final HedgingPool pool;
  private final Optional<Origin> pageHost;
  private final int weakQuorumSize;
  private boolean hasDocument;
  private boolean isStatusConfirmed;

  HedgingPage(Browser browser) {
    super(browser);
    pool = new HedgingPool(browser);
    weakQuorumSize = browser.servers.getFaultCount() + 1;
    List<InetSocketAddress> hosts = browser.servers.pageHosts();
    pageHost =
        hosts.isEmpty()
            ? Optional.empty()
            : Optional.of(
                browser.createOrigin(hosts, ThreadLocalRandom.current().nextInt(hosts.size())));
  }

  @Override
  CompletableFuture<?> loadPage() {
    Query<Exchange> manifest =
        Query.createLookup(
            "manifest", "/manifest.json", (exchange, _) -> Optional.of(exchange.requireSuccess()));
    return pageHost
        .map(this::loadDocuments)
        .orElse(CompletableFuture.completedFuture(true))
        .thenCompose(_ -> pool.runQuery(manifest, 1, /* isRetried= */ true));
  }

  @Override
  CompletableFuture<?> fetchSchedule() {
    return fetchStatuses(1);
  }

  @Override
  CompletableFuture<?> signIn(int rollIndex) {
    Set<Origin> signers = new HashSet<>();
    Query<Boolean> lookup =
        Query.createLookup(
            "credential",
            appendQuery("/v1/credentials/" + rollIndex),
            (exchange, origin) -> {
              exchange.requireSuccess();
              signers.add(origin);
              if (signers.size() < weakQuorumSize) {
                return Optional.empty();
              }
              readStatement(exchange.parseJson().getString("statement"));
              return Optional.of(true);
            });
    return pool.runQuery(lookup, weakQuorumSize, /* isRetried= */ true);
  }

  @Override
  CompletableFuture<Long> castBallot(byte[] ballot) {
    long startNanos = System.nanoTime();
    return requestReceipt("cast", "/v1/ballots", ballot, ballot)
        .whenComplete(
            (_, failure) -> {
              if (failure == null && System.nanoTime() - startNanos >= UNCONFIRMED_DELAY_NANOS) {
                var _ = signIn(getRollIndex(ballot));
              }
            });
  }

  @Override
  CompletableFuture<?> checkReceipt(long logIndex, byte[] ballot) {
    return requestReceipt("receipt", "/v1/receipts/" + logIndex, Exchange.NO_BODY, ballot)
        .thenCompose(_ -> signIn(getRollIndex(ballot)));
  }

  /** The first poll, and each after a failure, needs f + 1 replicas. */
  @Override
  CompletableFuture<?> pollStatus() {
    return fetchStatuses(isStatusConfirmed ? 1 : weakQuorumSize)
        .whenComplete((_, failure) -> isStatusConfirmed = failure == null);
  }

  @Override
  Duration choosePollDelay() {
    return Duration.ofSeconds(3);
  }

  private CompletableFuture<Boolean> loadDocuments(Origin host) {
    CompletableFuture<Boolean> document =
        hasDocument
            ? CompletableFuture.completedFuture(true)
            : browser
                .fetchDocument(host, "page", "/", NAVIGATION_TIMEOUT)
                .thenApply(_ -> hasDocument = true);
    return document
        .thenCompose(
            _ -> browser.fetchDocument(host, "configuration", "/election.json", QUERY_TIMEOUT))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Long> requestReceipt(
      String name, String path, byte[] body, byte[] ballot) {
    Query<Long> query =
        new Query<>(
            name,
            appendQuery(path),
            body,
            QUERY_TIMEOUT,
            (exchange, _) -> Optional.of(readReceipt(exchange, ballot)));
    return pool.runQuery(query, 1, /* isRetried= */ true);
  }

  private CompletableFuture<Boolean> fetchStatuses(int requiredCount) {
    Set<Origin> sources = new HashSet<>();
    Query<Boolean> query =
        new Query<>(
            "status",
            "/v1/status",
            Exchange.NO_BODY,
            STATUS_TIMEOUT,
            (exchange, origin) -> {
              exchange.requireSuccess();
              sources.add(origin);
              return Optional.of(true).filter(_ -> sources.size() >= requiredCount);
            });
    return pool.runQuery(query, requiredCount, /* isRetried= */ false);
  }
}
