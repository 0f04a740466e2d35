package org.mixvote.benchmarks.browser;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The current page, which uses one replica: its own host if that is one. It takes every status as
 * current, so it omits the further polls that the page sends during an outage of the board.
 */
final class CollectingPage extends Page {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(13);
  private static final int STATUS_SAMPLING_INTERVAL = 16;

  private final BudgetedPool replicas;
  private final List<Origin> mirrorOrigins;
  private final Optional<BudgetedPool> mirrors;
  private final List<Origin> pageHosts;
  private int requestedIntervalSeconds;

  CollectingPage(Browser browser) {
    super(browser);
    Browser.Servers servers = browser.servers;
    List<Origin> origins = browser.createOrigins(servers.replicas());
    replicas = new BudgetedPool(browser, origins);
    mirrorOrigins = browser.createOrigins(servers.statusHosts());
    mirrors =
        Optional.of(mirrorOrigins)
            .filter(hosts -> !hosts.isEmpty())
            .map(hosts -> new BudgetedPool(browser, hosts));
    pageHosts = browser.choosePageHosts(origins);
    pageHosts.forEach(replicas::promoteOrigin);
  }

  @Override
  CompletableFuture<?> loadPage() {
    return loadDocuments(pageHosts);
  }

  @Override
  CompletableFuture<?> loadPageWithPart(String partName) {
    return loadPage().thenCompose(_ -> fetchPart(partName));
  }

  /** Unlike a browser, it then closes its connection to the mirror, to save a descriptor. */
  @Override
  CompletableFuture<?> fetchSchedule() {
    return pollStatus().whenComplete((_, _) -> mirrorOrigins.forEach(Origin::closeConnection));
  }

  @Override
  CompletableFuture<?> signIn(int rollIndex) {
    return lookUpCredential(rollIndex, "&collect=true&with_time=true");
  }

  @Override
  CompletableFuture<Long> castBallot(byte[] ballot) {
    return confirmLateReceipt(
        replicas.runQuery(createCast(ballot), /* isPoll= */ false),
        () -> lookUpCredential(getRollIndex(ballot), "&collect=true"));
  }

  @Override
  CompletableFuture<?> checkReceipt(long logIndex, byte[] ballot) {
    return replicas
        .runQuery(createReceiptLookup(logIndex, ballot), /* isPoll= */ false)
        .thenCompose(_ -> lookUpCredential(getRollIndex(ballot), "&collect=true"));
  }

  @Override
  CompletableFuture<?> pollStatus() {
    Query<Exchange> poll =
        new Query<>(
            "status",
            "/v1/signed-status",
            Exchange.NO_BODY,
            STATUS_TIMEOUT,
            (exchange, _) -> Optional.of(readStatus(exchange.requireSuccess())));
    CompletableFuture<Exchange> first = mirrors.orElse(replicas).runQuery(poll, /* isPoll= */ true);
    return mirrors.isEmpty()
        ? first
        : first.exceptionallyCompose(_ -> replicas.runQuery(poll, /* isPoll= */ true));
  }

  @Override
  Duration choosePollDelay() {
    long intervalMs = Math.clamp(1000L * requestedIntervalSeconds, 8000, 20_000);
    return Duration.ofMillis(ThreadLocalRandom.current().nextLong(intervalMs, intervalMs * 5 / 4));
  }

  private CompletableFuture<Boolean> lookUpCredential(int rollIndex, String parameters) {
    Set<Origin> collectors = new HashSet<>();
    Query<Boolean> lookup =
        Query.createLookup(
            "credential",
            appendQuery("/v1/credentials/" + rollIndex) + parameters,
            (exchange, origin) -> {
              JsonObject answer = exchange.requireSuccess().parseJson();
              collectors.add(origin);
              int peerCount = answer.getJsonArray("peer_statements", new JsonArray()).size();
              if (collectors.size() + peerCount < browser.servers.requiredStatementCount()) {
                return Optional.empty();
              }
              readStatement(answer.getString("statement"));
              return Optional.of(true);
            });
    return replicas.runQuery(lookup, /* isPoll= */ false);
  }

  private Exchange readStatus(Exchange exchange) {
    requestedIntervalSeconds = exchange.retryAfterSeconds;
    if (ThreadLocalRandom.current().nextInt(STATUS_SAMPLING_INTERVAL) == 0) {
      JsonObject status = new JsonObject(exchange.parseJson().getString("status"));
      long ageMs = System.currentTimeMillis() - status.getLong("board_time_ms");
      browser.metrics.recordLatency(
          "status_age", System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs));
    }
    return exchange;
  }
}
