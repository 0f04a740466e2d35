package org.mixvote.benchmarks.browser;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The page of release 0.2.0. It asks f + 1 replicas for each statement, and its requests to
 * replicas never share the connection of the navigation.
 */
final class HedgingPage extends Page {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(8);

  private final HedgingPool pool;
  private final List<Origin> pageHosts;
  private final int weakQuorumSize;
  private boolean isStatusConfirmed;

  HedgingPage(Browser browser) {
    super(browser);
    pool = new HedgingPool(browser);
    weakQuorumSize = browser.servers.getFaultCount() + 1;
    pageHosts = browser.choosePageHosts(browser.createOrigins(browser.servers.replicas()));
  }

  @Override
  CompletableFuture<?> loadPage() {
    Query<Exchange> manifest =
        Query.createLookup(
            "manifest", "/manifest.json", (exchange, _) -> Optional.of(exchange.requireSuccess()));
    return loadDocuments(pageHosts)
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
    return confirmLateReceipt(
        pool.runQuery(createCast(ballot), 1, /* isRetried= */ true),
        () -> signIn(getRollIndex(ballot)));
  }

  @Override
  CompletableFuture<?> checkReceipt(long logIndex, byte[] ballot) {
    return pool.runQuery(createReceiptLookup(logIndex, ballot), 1, /* isRetried= */ true)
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
