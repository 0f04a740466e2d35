package org.mixvote.benchmarks.browser;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** The {@code ReplicaPool} of release 0.2.0's page, which hedges and retries without a budget. */
final class HedgingPool {
  private static final long INITIAL_LATENCY_MS = 100;
  private static final long CONNECTION_IDLE_TIMEOUT_MS = 10_000;
  private static final long MAXIMUM_HEDGE_DELAY_MS = 2000;
  private static final long UNKNOWN_LATENCY_MS = Long.MAX_VALUE - 1;
  private static final long DEMOTED_LATENCY_MS = Long.MAX_VALUE;

  private final Browser browser;
  private final List<Origin> shuffledOrigins;
  private final Map<Origin, Long> latenciesMs = new HashMap<>();
  private long lastResponseTimeMs;

  HedgingPool(Browser browser) {
    this.browser = browser;
    shuffledOrigins = browser.createOrigins(browser.servers.replicas());
    Collections.shuffle(shuffledOrigins, ThreadLocalRandom.current());
    shuffledOrigins.forEach(origin -> latenciesMs.put(origin, UNKNOWN_LATENCY_MS));
  }

  /** Starts with {@code parallelism} replicas. Unless {@code isRetried}, it asks each only once. */
  <T> CompletableFuture<T> runQuery(Query<T> query, int parallelism, boolean isRetried) {
    return new Run<>(query, parallelism, isRetried).startRun();
  }

  private long computeHedgeDelayMs(boolean isCast) {
    long fastestMs = Collections.min(latenciesMs.values());
    long latencyMs = fastestMs < UNKNOWN_LATENCY_MS ? fastestMs : INITIAL_LATENCY_MS;
    boolean isIdle = System.currentTimeMillis() - lastResponseTimeMs >= CONNECTION_IDLE_TIMEOUT_MS;
    return Math.min(
        (isIdle ? 2 * latencyMs : 0) + (isCast ? 250 + latencyMs : 150 + 3 * latencyMs),
        MAXIMUM_HEDGE_DELAY_MS);
  }

  private static long computeRetryDelayMs(int attempt) {
    return (long) (Math.min(attempt, 4) * ThreadLocalRandom.current().nextDouble(1000, 1500));
  }

  private final class Run<T> {
    private final Query<T> query;
    private final int parallelism;
    private final boolean isRetried;
    private final long hedgeDelayMs;
    private final int faultCount = browser.servers.getFaultCount();
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Deque<Origin> unusedOrigins = new ArrayDeque<>();
    private final Set<Origin> acceptedOrigins = new HashSet<>();
    private final Map<Origin, Long> pendingStartTimesMs = new HashMap<>();
    private final List<Future<?>> pendingTasks = new ArrayList<>();
    private Future<?> hedgeTimer = new CompletableFuture<>();
    private int addedCount;
    private int failureCount;
    private long lastRetryTimeMs;

    Run(Query<T> query, int parallelism, boolean isRetried) {
      this.query = query;
      this.parallelism = parallelism;
      this.isRetried = isRetried;
      hedgeDelayMs = computeHedgeDelayMs(query.isCast());
      shuffledOrigins.stream()
          .sorted(Comparator.comparing(latenciesMs::get))
          .forEach(unusedOrigins::add);
    }

    CompletableFuture<T> startRun() {
      CompletableFuture<T> cleanedUp =
          browser.limitDuration(result, query.timeout()).whenComplete((_, _) -> endRun());
      scheduleHedge();
      for (int count = 0; count < parallelism; count++) {
        askNextReplica();
      }
      return cleanedUp;
    }

    private void endRun() {
      hedgeTimer.cancel(false);
      pendingStartTimesMs.forEach(
          (origin, startTimeMs) -> {
            if (System.currentTimeMillis() - startTimeMs >= hedgeDelayMs) {
              latenciesMs.put(origin, DEMOTED_LATENCY_MS);
            }
          });
      pendingTasks.forEach(task -> task.cancel(false));
    }

    private void scheduleHedge() {
      hedgeTimer.cancel(false);
      long delayMs = addedCount < faultCount ? hedgeDelayMs : MAXIMUM_HEDGE_DELAY_MS;
      hedgeTimer =
          browser.scheduleTask(
              Duration.ofMillis(delayMs),
              () -> {
                browser.metrics.addCount("hedge." + query.name(), unusedOrigins.isEmpty() ? 0 : 1);
                addReplica();
              });
    }

    private void addReplica() {
      addedCount++;
      scheduleHedge();
      askNextReplica();
    }

    private void askNextReplica() {
      if (!unusedOrigins.isEmpty() && !result.isDone()) {
        askReplica(unusedOrigins.removeFirst(), 1);
      }
    }

    private void askReplica(Origin origin, int attempt) {
      long startTimeMs = System.currentTimeMillis();
      pendingStartTimesMs.put(origin, startTimeMs);
      CompletableFuture<Exchange> request = query.sendRequest(origin);
      pendingTasks.add(request);
      var _ =
          request
              .thenApply(
                  exchange -> {
                    pendingStartTimesMs.remove(origin);
                    lastResponseTimeMs = System.currentTimeMillis();
                    if (!query.isCast()) {
                      latenciesMs.put(origin, lastResponseTimeMs - startTimeMs);
                    }
                    return query.responseHandler().apply(exchange, origin);
                  })
              .whenComplete(
                  (answer, failure) -> {
                    if (!result.isDone()) {
                      continueRun(
                          origin,
                          attempt,
                          failure == null ? answer : Optional.empty(),
                          failure != null);
                    }
                  });
    }

    private void continueRun(Origin origin, int attempt, Optional<T> answer, boolean hasFailed) {
      pendingStartTimesMs.remove(origin);
      if (answer.isPresent()) {
        result.complete(answer.get());
        return;
      }
      long delayMs = computeRetryDelayMs(attempt);
      if (hasFailed) {
        latenciesMs.put(origin, DEMOTED_LATENCY_MS);
        long nowMs = System.currentTimeMillis();
        lastRetryTimeMs =
            Math.max(lastRetryTimeMs, nowMs) + computeRetryDelayMs(++failureCount) / parallelism;
        delayMs = Math.max(delayMs, lastRetryTimeMs - nowMs);
        if (addedCount < faultCount && attempt == 1) {
          addReplica();
        }
      } else if (acceptedOrigins.add(origin) && acceptedOrigins.size() >= parallelism) {
        askNextReplica();
      }
      if (isRetried && !result.isDone()) {
        pendingTasks.add(
            browser.scheduleTask(
                Duration.ofMillis(delayMs),
                () -> {
                  browser.metrics.addCount("retry." + query.name());
                  askReplica(origin, attempt + 1);
                }));
      } else if (failureCount + acceptedOrigins.size() == shuffledOrigins.size()) {
        result.completeExceptionally(new Exchange.Failure("every replica was asked"));
      }
    }
  }
}
