package org.mixvote.client.query;

import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;

/** The attempts of one query on one replica. Guarded by the lock of its {@link ReplicaQuery}. */
final class QueryTarget {
  private static final Duration MINIMUM_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAXIMUM_RETRY_AFTER = Duration.ofSeconds(10);

  /** The order in which a query tries replicas. */
  enum Preference {
    RESPONSIVE,
    NEUTRAL,
    SLOW,
    FAILED
  }

  private final ReplicaLink link;
  private final Preference preference;
  private int attemptCount;
  private boolean isInFlight;
  private boolean isOverdue;
  private long startTime;
  private long hedgeDelayNanos;
  private long hedgeTime;
  private long retryTime;
  private @Nullable Throwable lastFailure;

  QueryTarget(ReplicaLink link, Preference preference, long now) {
    this.preference = preference;
    this.link = link;
    this.retryTime = now;
  }

  HttpEndpoint getEndpoint() {
    return link.getEndpoint();
  }

  boolean isInFlight() {
    return isInFlight;
  }

  /** Tells whether a request is in flight and has not been hedged. */
  boolean isAwaited() {
    return isInFlight && !isOverdue;
  }

  boolean hasFailed() {
    return lastFailure != null;
  }

  long getStartTime() {
    return startTime;
  }

  long getRetryTime() {
    return retryTime;
  }

  long getHedgeTime() {
    return hedgeTime;
  }

  void postponeHedge(long now) {
    hedgeTime = now + hedgeDelayNanos;
  }

  /** Orders untried replicas first, and among equally tried ones the healthiest. */
  static Comparator<QueryTarget> compareAt(long now) {
    return Comparator.<QueryTarget>comparingInt(target -> target.attemptCount)
        .thenComparing(
            target -> target.link.isSuspected(now) ? Preference.FAILED : target.preference);
  }

  void beginAttempt(long now, long hedgeDelayNanos) {
    this.hedgeDelayNanos = hedgeDelayNanos;
    attemptCount++;
    isInFlight = true;
    isOverdue = false;
    startTime = now;
    postponeHedge(now);
  }

  void markOverdue(long now) {
    isOverdue = true;
    link.recordOverdueRequest(now);
  }

  /** Begins an additional attempt, for which the query does not wait, if the replica needs one. */
  boolean tryBeginProbe(long now, long hedgeDelayNanos) {
    if (attemptCount > 0 || !link.tryBeginProbe(now)) {
      return false;
    }
    beginAttempt(now, hedgeDelayNanos);
    isOverdue = true;
    return true;
  }

  void recordValidReply(QueryKind kind, long now) {
    isInFlight = false;
    lastFailure = null;
    retryTime = now + MINIMUM_RETRY_DELAY.toNanos();
    link.recordValidReply(now);
    if (now - startTime < hedgeDelayNanos) {
      link.recordTimelyReply(kind, startTime);
    }
  }

  void recordFailure(long now, Throwable failure) {
    isInFlight = false;
    lastFailure = failure;
    link.selectProtocol(failure);
    Optional<HttpStatusException> error =
        failure instanceof HttpStatusException exception
            ? Optional.of(exception)
            : Optional.empty();
    retryTime =
        now
            + error
                .flatMap(HttpStatusException::getRetryAfter)
                .map(
                    delay -> delay.compareTo(MAXIMUM_RETRY_AFTER) > 0 ? MAXIMUM_RETRY_AFTER : delay)
                .orElse(MINIMUM_RETRY_DELAY)
                .toNanos();
    // A 4xx status concerns this request, not the replica's health.
    if (error.isEmpty() || error.get().getStatusCode() >= 500) {
      link.recordFailure(now);
    }
  }

  String describeLastAttempt() {
    if (lastFailure instanceof HttpStatusException error) {
      return error.getErrorCode() + ": " + error.getMessage();
    } else if (lastFailure != null) {
      return String.valueOf(lastFailure.getMessage());
    }
    return isInFlight || attemptCount == 0
        ? "no response"
        : "a statement that too few other replicas confirmed";
  }
}
