package org.mixvote.benchmarks.browser;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** The {@code ReplicaPool} of web/src/client/replicas.ts, for queries with a parallelism of 1. */
final class BudgetedPool {
  private static final long INITIAL_LATENCY_MS = 150;
  private static final long CONNECTION_IDLE_TIMEOUT_MS = 10_000;
  private static final long BOARD_ALLOWANCE_MS = 250;
  private static final long SILENCE_TIMEOUT_MS = 4000;
  private static final long SLOW_LATENCY_MS = 1000;
  private static final long DEMOTION_LATENCY_MS = 500;
  private static final long OVERLOAD_MEMORY_MS = 30_000;
  private static final long BACKOFF_MS = 1000;
  private static final long MAXIMUM_BACKOFF_MS = 8000;
  private static final long MAXIMUM_RETRY_AFTER_MS = 10_000;
  private static final long MAXIMUM_DELAY_MS = 15_000;
  private static final long BUDGET_INTERVAL_MS = 2000;

  private enum Outcome {
    PARTIAL,
    FAILED,
    SILENT
  }

  private final Browser browser;
  private final List<Origin> rankedOrigins;
  private final int faultCount;
  private final Map<Origin, Long> retryTimesMs = new HashMap<>();
  private long fastestLatencyMs = Long.MAX_VALUE;
  private long lastLatencyMs;
  private Optional<Origin> slowOrigin = Optional.empty();
  private long overloadTimeMs;
  private long budgetTimeMs;
  private long lastResponseTimeMs;
  private int unansweredCount;

  BudgetedPool(Browser browser, List<Origin> origins) {
    this.browser = browser;
    rankedOrigins = new ArrayList<>(origins);
    Collections.shuffle(rankedOrigins, ThreadLocalRandom.current());
    faultCount = (origins.size() - 1) / 3;
  }

  void promoteOrigin(Origin origin) {
    if (rankedOrigins.remove(origin)) {
      rankedOrigins.addFirst(origin);
    }
  }

  /** A poll asks no origin twice, and leaves a silent one only after the silence timeout. */
  <T> CompletableFuture<T> runQuery(Query<T> query, boolean isPoll) {
    slowOrigin.filter(_ -> !isPoll).ifPresent(this::demoteOrigin);
    return new Run<>(query, isPoll).startRun();
  }

  private void demoteOrigin(Origin origin) {
    rankedOrigins.remove(origin);
    rankedOrigins.addLast(origin);
  }

  private long reserveRetry() {
    long nowMs = System.currentTimeMillis();
    long burstMs = faultCount * BUDGET_INTERVAL_MS;
    long debtMs = Math.clamp(budgetTimeMs - nowMs, 0, burstMs + MAXIMUM_DELAY_MS);
    budgetTimeMs = nowMs + debtMs + BUDGET_INTERVAL_MS;
    return debtMs - burstMs;
  }

  private long getRetryDelayMs(Origin origin, long nowMs) {
    return Math.max(0, retryTimesMs.getOrDefault(origin, 0L) - nowMs);
  }

  private static long addJitter(long durationMs) {
    return (long) (durationMs * ThreadLocalRandom.current().nextDouble(1, 1.5));
  }

  private final class Run<T> {
    private final Query<T> query;
    private final boolean isPoll;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Map<Origin, Integer> attemptCounts = new HashMap<>();
    private final Set<Origin> pendingOrigins = new HashSet<>();
    private final Set<Origin> acceptedOrigins = new HashSet<>();
    private final Set<Origin> overloadedOrigins = new HashSet<>();
    private final List<Future<?>> pendingTasks = new ArrayList<>();
    private int failureCount;

    Run(Query<T> query, boolean isPoll) {
      this.query = query;
      this.isPoll = isPoll;
    }

    CompletableFuture<T> startRun() {
      CompletableFuture<T> cleanedUp =
          result.whenComplete((_, _) -> pendingTasks.forEach(task -> task.cancel(false)));
      scheduleTimeout();
      scheduleAttempt(0);
      return cleanedUp;
    }

    private void scheduleTimeout() {
      scheduleTask(
          query.timeout().toMillis(),
          () -> {
            if (!isPoll && overloadedOrigins.size() > faultCount) {
              scheduleTimeout();
            } else {
              result.completeExceptionally(new Exchange.Failure("timeout"));
            }
          });
    }

    private void scheduleAttempt(long minimumDelayMs) {
      long originDelayMs =
          selectOrigin()
              .map(origin -> getRetryDelayMs(origin, System.currentTimeMillis()))
              .orElse(BACKOFF_MS);
      Runnable attempt =
          () -> selectOrigin().ifPresentOrElse(this::askOrigin, () -> scheduleAttempt(0));
      long delayMs = Math.max(minimumDelayMs, originDelayMs);
      if (delayMs > 0) {
        scheduleTask(delayMs, attempt);
      } else {
        attempt.run();
      }
    }

    private Optional<Origin> selectOrigin() {
      long nowMs = System.currentTimeMillis();
      return rankedOrigins.stream()
          .filter(origin -> !pendingOrigins.contains(origin))
          .filter(origin -> !(isPoll && attemptCounts.containsKey(origin)))
          .min(
              Comparator.comparingLong((Origin origin) -> getRetryDelayMs(origin, nowMs))
                  .thenComparingInt(origin -> attemptCounts.getOrDefault(origin, 0)));
    }

    private void askOrigin(Origin origin) {
      long startTimeMs = System.currentTimeMillis();
      attemptCounts.merge(origin, 1, Integer::sum);
      pendingOrigins.add(origin);
      CompletableFuture<Outcome> outcome = new CompletableFuture<>();
      var _ = outcome.thenAccept(value -> continueRun(origin, value));
      scheduleTask(computeHedgeDelayMs(), () -> outcome.complete(Outcome.SILENT));
      CompletableFuture<Exchange> request = query.sendRequest(origin);
      pendingTasks.add(request);
      var _ =
          request
              .whenComplete((_, _) -> overloadedOrigins.remove(origin))
              .thenApply(
                  exchange -> {
                    recordResponse(origin, exchange, startTimeMs);
                    return query.responseHandler().apply(exchange, origin);
                  })
              .whenComplete(
                  (answer, failure) -> {
                    if (result.isDone()) {
                      return;
                    }
                    pendingOrigins.remove(origin);
                    if (failure != null) {
                      demoteOrigin(origin);
                    } else if (answer.isPresent()) {
                      rankAnsweringOrigin(origin);
                      result.complete(answer.get());
                    }
                    if (isPoll
                        && attemptCounts.size() == rankedOrigins.size()
                        && pendingOrigins.isEmpty()) {
                      result.completeExceptionally(new Exchange.Failure("every origin was asked"));
                    }
                    outcome.complete(
                        failure == null && acceptedOrigins.add(origin)
                            ? Outcome.PARTIAL
                            : Outcome.FAILED);
                  });
    }

    private void rankAnsweringOrigin(Origin origin) {
      boolean isSlow = !query.isCast() && lastLatencyMs >= DEMOTION_LATENCY_MS;
      boolean isOverloaded = System.currentTimeMillis() - overloadTimeMs < OVERLOAD_MEMORY_MS;
      slowOrigin =
          Optional.of(origin)
              .filter(_ -> isSlow && failureCount + unansweredCount == 0 && !isOverloaded);
      promoteOrigin(origin);
    }

    private void continueRun(Origin origin, Outcome outcome) {
      if (result.isDone()) {
        return;
      }
      if (outcome == Outcome.PARTIAL) {
        browser.metrics.addCount("partial_answer." + query.name());
        scheduleAttempt(0);
        return;
      }
      browser.metrics.addCount((outcome == Outcome.SILENT ? "hedge." : "retry.") + query.name());
      demoteOrigin(origin);
      if (++failureCount == 1 && !isPoll) {
        slowOrigin.ifPresent(BudgetedPool.this::promoteOrigin);
      }
      long limitMs = 0;
      if (lastResponseTimeMs == 0 && ++unansweredCount > faultCount) {
        limitMs = 2 * computeBackoffLimitMs(unansweredCount);
      } else if (failureCount > faultCount && outcome == Outcome.FAILED) {
        limitMs = computeBackoffLimitMs(failureCount);
      }
      long backoffMs = (long) (limitMs * ThreadLocalRandom.current().nextDouble(0.5, 1));
      scheduleAttempt(Math.max(backoffMs, reserveRetry()));
    }

    private long computeBackoffLimitMs(int count) {
      return Math.min(BACKOFF_MS << Math.min(count - faultCount - 1, 8), MAXIMUM_BACKOFF_MS);
    }

    private void recordResponse(Origin origin, Exchange exchange, long startTimeMs) {
      lastResponseTimeMs = System.currentTimeMillis();
      if (exchange.statusCode == 503
          && "overloaded".equals(exchange.parseJson().getString("error"))) {
        overloadTimeMs = lastResponseTimeMs;
        overloadedOrigins.add(origin);
      }
      if (exchange.retryAfterSeconds > 0 && exchange.statusCode != 200) {
        long delayMs = Math.min(1000L * exchange.retryAfterSeconds, MAXIMUM_RETRY_AFTER_MS);
        retryTimesMs.put(origin, lastResponseTimeMs + addJitter(delayMs));
      }
      if (!query.isCast()) {
        lastLatencyMs = lastResponseTimeMs - startTimeMs;
        fastestLatencyMs = Math.min(fastestLatencyMs, lastLatencyMs);
      }
    }

    private long computeHedgeDelayMs() {
      long nowMs = System.currentTimeMillis();
      boolean isCongested =
          nowMs - overloadTimeMs < OVERLOAD_MEMORY_MS || lastLatencyMs >= SLOW_LATENCY_MS;
      if (isPoll || isCongested || failureCount >= faultCount) {
        return addJitter(SILENCE_TIMEOUT_MS);
      }
      boolean isIdle = nowMs - lastResponseTimeMs >= CONNECTION_IDLE_TIMEOUT_MS;
      int roundTripCount = isIdle ? 3 : 1;
      long latencyMs = fastestLatencyMs == Long.MAX_VALUE ? INITIAL_LATENCY_MS : fastestLatencyMs;
      return Math.min(BOARD_ALLOWANCE_MS + roundTripCount * latencyMs, SILENCE_TIMEOUT_MS);
    }

    private void scheduleTask(long delayMs, Runnable task) {
      pendingTasks.add(browser.scheduleTask(Duration.ofMillis(delayMs), task));
    }
  }
}
