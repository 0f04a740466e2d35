package org.mixvote.client.query;

import io.vertx.core.Vertx;
import java.net.URI;
import java.time.Duration;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * A replica's public endpoint and its recent health. Times are {@link QueryClock} values.
 *
 * <p>An overdue request marks the replica as slow. Only a timely reply to a request that was sent a
 * probe interval later clears the mark. The interval doubles while the replica keeps being late.
 */
final class ReplicaLink implements AutoCloseable {
  private static final long SUSPICION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MINIMUM_PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAXIMUM_PROBE_INTERVAL_NANOS = Duration.ofSeconds(16).toNanos();

  private final Vertx vertx;
  private HttpEndpoint endpoint;
  private boolean isProtocolFixed;
  private long suspicionEndTime;
  private boolean isSlow;
  private boolean hasTimelyLookup;
  private long probeIntervalNanos;
  private long nextProbeTime;
  private long earliestRecoveryTime;

  ReplicaLink(Vertx vertx, URI url, long now) {
    this.vertx = vertx;
    endpoint = HttpEndpoint.openMultiplexed(vertx, url);
    suspicionEndTime = now;
    nextProbeTime = now;
  }

  synchronized HttpEndpoint getEndpoint() {
    return endpoint;
  }

  /** Without TLS nothing negotiates the protocol, and a proxy may speak only HTTP/1.1. */
  synchronized void selectProtocol(Throwable failure) {
    if (!isProtocolFixed && HttpEndpoint.isHttp2Unsupported(failure)) {
      isProtocolFixed = true;
      HttpEndpoint multiplexed = endpoint;
      endpoint = HttpEndpoint.open(vertx, multiplexed.getBaseUrl());
      // Closing fails other queries' requests, which must not happen under this query's lock.
      vertx.runOnContext(_ -> multiplexed.close());
    }
  }

  synchronized void recordValidReply(long now) {
    isProtocolFixed = true;
    suspicionEndTime = now;
  }

  synchronized void recordTimelyReply(QueryKind kind, long startTime) {
    isSlow &= startTime < earliestRecoveryTime;
    hasTimelyLookup |= kind == QueryKind.LOOKUP;
  }

  /** Returns whether a lookup was answered in time since the last call. */
  synchronized boolean consumeTimelyLookup() {
    boolean wasTimely = hasTimelyLookup;
    hasTimelyLookup = false;
    return wasTimely;
  }

  /** Makes queries prefer other replicas for a while. */
  synchronized void recordFailure(long now) {
    suspicionEndTime = now + SUSPICION_NANOS;
  }

  synchronized boolean isSuspected(long now) {
    return now < suspicionEndTime;
  }

  synchronized void recordOverdueRequest(long now) {
    if (!isSlow) {
      if (now - nextProbeTime > MAXIMUM_PROBE_INTERVAL_NANOS) {
        probeIntervalNanos = 0;
      }
      isSlow = true;
      scheduleProbe(now);
      earliestRecoveryTime = nextProbeTime;
    }
  }

  /** Returns a value that grows with the duration of the slowness, or 0 if there is none. */
  synchronized long getSlowness() {
    return isSlow ? probeIntervalNanos : 0;
  }

  /** Returns true once for each probe interval of a slow replica. */
  synchronized boolean tryBeginProbe(long now) {
    if (!isSlow || now < nextProbeTime) {
      return false;
    }
    scheduleProbe(now);
    return true;
  }

  @Override
  public void close() {
    synchronized (this) {
      isProtocolFixed = true;
    }
    getEndpoint().close();
  }

  private void scheduleProbe(long now) {
    probeIntervalNanos =
        Math.clamp(
            2 * probeIntervalNanos, MINIMUM_PROBE_INTERVAL_NANOS, MAXIMUM_PROBE_INTERVAL_NANOS);
    nextProbeTime = now + probeIntervalNanos;
  }
}
