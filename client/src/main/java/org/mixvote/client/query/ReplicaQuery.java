package org.mixvote.client.query;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.query.QueryTarget.Preference;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/**
 * Keeps as many requests in flight as its collector needs, until a result or the deadline.
 *
 * <p>A failed request is replaced by one to another replica. An overdue request is hedged: it stays
 * open and another is added. Repeated failures, and hedges beyond the first f, back off
 * exponentially. Requests to replicas that have failed this query share a {@link RetryBudget}.
 */
final class ReplicaQuery<T> {
  /** Failures after which the next request is sent without a delay. */
  private static final int IMMEDIATE_RETRY_COUNT = 2;

  private static final long INITIAL_BACKOFF_NANOS = Duration.ofMillis(16).toNanos();
  private static final int MAXIMUM_BACKOFF_EXPONENT = 6;

  private final ReplicaPool pool;
  private final QueryKind kind;
  private final Function<HttpEndpoint, CompletableFuture<Response>> sender;
  private final ReplyCollector<T> collector;
  private final Duration timeout;
  private final Consumer<Attempt> attemptListener;
  private final long deadline;
  private final RetryBudget retryBudget;
  private final List<QueryTarget> targets = new ArrayList<>();
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private int failureCount;
  private int hedgeCount;
  private long backoffEndTime;
  private Runnable timerCanceller = () -> {};

  ReplicaQuery(
      ReplicaPool pool,
      QueryKind kind,
      Function<HttpEndpoint, CompletableFuture<Response>> sender,
      ReplyCollector<T> collector,
      Duration timeout,
      Consumer<Attempt> attemptListener) {
    long now = pool.getClock().getNanos();
    this.pool = pool;
    this.kind = kind;
    this.sender = sender;
    this.collector = collector;
    this.timeout = timeout;
    this.attemptListener = attemptListener;
    this.deadline = now + timeout.toNanos();
    this.backoffEndTime = now;
    this.retryBudget = new RetryBudget(pool.getLinks().size(), now);
    List<ReplicaLink> slowLinks = pool.listSlowestLinks();
    for (ReplicaLink link : pool.getLinks()) {
      // Each lookup steers only one submission, so a shared client still spreads its load.
      Preference preference =
          kind == QueryKind.SUBMISSION && link.consumeTimelyLookup()
              ? Preference.RESPONSIVE
              : Preference.NEUTRAL;
      targets.add(
          new QueryTarget(link, slowLinks.contains(link) ? Preference.SLOW : preference, now));
    }
    Collections.shuffle(targets, pool.getRandom());
  }

  CompletableFuture<T> start() {
    advanceQuery();
    scheduleProbes().forEach(this::sendRequest);
    return result;
  }

  private synchronized List<QueryTarget> scheduleProbes() {
    long now = pool.getClock().getNanos();
    List<QueryTarget> probedTargets = new ArrayList<>();
    for (QueryTarget target : targets) {
      if (target.tryBeginProbe(now, pool.getHedgeDelay(kind).getNanos(0))) {
        probedTargets.add(target);
      }
    }
    return probedTargets;
  }

  private void advanceQuery() {
    long now = pool.getClock().getNanos();
    if (!result.isDone() && (now >= deadline || pool.isClosed())) {
      result.completeExceptionally(createTimeoutException());
    }
    scheduleAttempts(now).forEach(this::sendRequest);
  }

  /** Returns the targets to send to now, and sets the timer for the next decision. */
  private synchronized List<QueryTarget> scheduleAttempts(long now) {
    timerCanceller.run();
    if (result.isDone()) {
      return List.of();
    }
    int missingCount = collector.getMissingReplyCount() - countAwaitedRequests(now);
    List<QueryTarget> selectedTargets = new ArrayList<>();
    while (selectedTargets.size() < missingCount && now >= backoffEndTime) {
      QueryTarget target = selectTarget(now);
      if (target == null) {
        break;
      }
      if (target.hasFailed()) {
        retryBudget.recordRetry(now);
      }
      target.beginAttempt(
          now, pool.getHedgeDelay(kind).getNanos(hedgeCount + 1 - pool.getFaultCount()));
      selectedTargets.add(target);
    }
    long delayNanos = computeWakeTime(selectedTargets.size() < missingCount) - now;
    timerCanceller = pool.getClock().scheduleTask(delayNanos, this::advanceQuery);
    return List.copyOf(selectedTargets);
  }

  /** Marks the requests that have become overdue, and counts the other ones in flight. */
  private int countAwaitedRequests(long now) {
    int awaitedCount = 0;
    for (QueryTarget target : targets) {
      if (target.isAwaited() && now >= target.getHedgeTime() && tryHedge(target, now)) {
        target.markOverdue(now);
        hedgeCount++;
      } else if (target.isAwaited()) {
        awaitedCount++;
      }
    }
    return awaitedCount;
  }

  /** A query takes one of the pool's permits for its first hedge, and holds it until it ends. */
  private boolean tryHedge(QueryTarget target, long now) {
    if (hedgeCount > 0) {
      return true;
    }
    if (!pool.getHedgePermits().tryAcquire()) {
      target.postponeHedge(now);
      return false;
    }
    var _ = result.whenComplete((_, _) -> pool.getHedgePermits().release());
    return true;
  }

  private @Nullable QueryTarget selectTarget(long now) {
    return targets.stream()
        .filter(target -> !target.isInFlight() && now >= computeRetryTime(target))
        .min(QueryTarget.compareAt(now))
        .orElse(null);
  }

  private long computeRetryTime(QueryTarget target) {
    return target.hasFailed()
        ? Math.max(target.getRetryTime(), retryBudget.getRetryTime())
        : target.getRetryTime();
  }

  private long computeWakeTime(boolean needsMoreRequests) {
    long wakeTime = deadline;
    for (QueryTarget target : targets) {
      if (target.isAwaited()) {
        wakeTime = Math.min(wakeTime, target.getHedgeTime());
      } else if (needsMoreRequests && !target.isInFlight()) {
        wakeTime = Math.min(wakeTime, Math.max(backoffEndTime, computeRetryTime(target)));
      }
    }
    return wakeTime;
  }

  private void sendRequest(QueryTarget target) {
    long startTimeMs = System.currentTimeMillis();
    var _ =
        sender
            .apply(target.getEndpoint())
            .handle((response, failure) -> evaluateReply(target, response, failure))
            .thenAccept(
                evaluation -> {
                  attemptListener.accept(
                      new Attempt(
                          target.getEndpoint().getBaseUrl(),
                          startTimeMs,
                          System.currentTimeMillis(),
                          evaluation.outcome()));
                  evaluation.value().ifPresent(result::complete);
                  advanceQuery();
                })
            .exceptionally(
                failure -> {
                  result.completeExceptionally(Futures.unwrap(failure));
                  return null;
                });
  }

  private record Evaluation<T>(String outcome, Optional<T> value) {}

  private synchronized Evaluation<T> evaluateReply(
      QueryTarget target, Response response, @Nullable Throwable failure) {
    if (failure != null && !(failure instanceof HttpStatusException)) {
      return recordFailure(target, "unreachable", failure);
    }
    try {
      Evaluation<T> evaluation =
          failure instanceof HttpStatusException error
              ? new Evaluation<>(error.getErrorCode(), collector.acceptError(error))
              : new Evaluation<>("ok", collector.acceptResponse(response));
      long now = pool.getClock().getNanos();
      // The latency of a hedged request says nothing about the replicas that are healthy.
      if (!result.isDone()) {
        pool.getHedgeDelay(kind).recordLatency(now - target.getStartTime());
      }
      target.recordValidReply(kind, now);
      return evaluation;
    } catch (HttpStatusException error) {
      return recordFailure(target, error.getErrorCode(), error);
    } catch (MalformedDataException | VerificationException exception) {
      return recordFailure(target, "invalid_response", exception);
    }
  }

  private Evaluation<T> recordFailure(QueryTarget target, String outcome, Throwable failure) {
    long now = pool.getClock().getNanos();
    target.recordFailure(now, failure);
    failureCount++;
    if (failureCount > IMMEDIATE_RETRY_COUNT) {
      long backoffNanos =
          INITIAL_BACKOFF_NANOS
              << Math.min(failureCount - IMMEDIATE_RETRY_COUNT, MAXIMUM_BACKOFF_EXPONENT);
      backoffEndTime = now + pool.getRandom().nextLong(backoffNanos / 2, backoffNanos);
    }
    return new Evaluation<>(outcome, Optional.empty());
  }

  private synchronized IOException createTimeoutException() {
    String reasons =
        targets.stream()
            .map(QueryTarget::describeLastAttempt)
            .distinct()
            .sorted()
            .collect(Collectors.joining("; "));
    return new IOException(
        pool.isClosed()
            ? "the client was closed"
            : "no verified answer within " + timeout.toMillis() + " ms (" + reasons + ")");
  }
}
