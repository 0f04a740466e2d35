package org.mixvote.transport.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.mixvote.transport.Futures;

/**
 * Repeats downloads from the same web servers after rate limits, server errors and network errors.
 * Thread-safe.
 */
public final class DownloadRetrier {
  private static final Duration MINIMUM_DELAY = HttpStatusException.RETRY_AFTER;
  private static final Duration MAXIMUM_DELAY = Duration.ofMinutes(5);
  private static final Duration MAXIMUM_BACKOFF = Duration.ofMinutes(1);
  private static final int MAXIMUM_ERROR_ATTEMPT_COUNT = 10;

  /** A download fails after this time plus {@link #DELAY_FACTOR} times its longest delay. */
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(25);

  private static final int DELAY_FACTOR = 5;

  /**
   * Throws the failure of one server, or an exception that suppresses those of several. The cause
   * of an error status is its {@link HttpStatusException}.
   */
  @FunctionalInterface
  public interface Attempt<T> {
    T download() throws IOException;
  }

  interface Timer {
    long getNanos();

    void sleep(Duration duration) throws InterruptedIOException;
  }

  private static final class SystemTimer implements Timer {
    @Override
    public long getNanos() {
      return System.nanoTime();
    }

    @Override
    public void sleep(Duration duration) throws InterruptedIOException {
      Futures.sleep(duration);
    }
  }

  private final Timer timer;
  private final AtomicLong successCount = new AtomicLong();

  public DownloadRetrier() {
    this(new SystemTimer());
  }

  DownloadRetrier(Timer timer) {
    this.timer = timer;
  }

  /** Tells whether a later request may get another status. */
  public static boolean isTransientStatus(int statusCode) {
    return statusCode == 408 || statusCode == 429 || statusCode >= 500;
  }

  static Duration limitDelay(Duration delay) {
    return Duration.ofMillis(
        Math.clamp(delay.toMillis() + 1, MINIMUM_DELAY.toMillis(), MAXIMUM_DELAY.toMillis()));
  }

  public <T> T callWithRetries(Attempt<T> attempt) throws IOException {
    long startNanos = timer.getNanos();
    long earlierSuccessCount = successCount.get();
    Duration longestDelay = Duration.ZERO;
    for (int failureCount = 1; ; failureCount++) {
      try {
        T value = attempt.download();
        successCount.incrementAndGet();
        return value;
      } catch (InterruptedIOException interruption) {
        throw interruption;
      } catch (IOException exception) {
        List<Throwable> failures = listFailures(exception).toList();
        // A rate limit that this program's other downloads have used up is no fault of the server.
        if (successCount.get() > earlierSuccessCount
            && failures.stream().anyMatch(DownloadRetrier::isRateLimit)) {
          startNanos = timer.getNanos();
          earlierSuccessCount = successCount.get();
        }
        Duration delay = findShortestDelay(failures, failureCount).orElseThrow(() -> exception);
        longestDelay = Collections.max(List.of(longestDelay, delay));
        Duration timeout = BASE_TIMEOUT.plus(longestDelay.multipliedBy(DELAY_FACTOR));
        if (failureCount > 1 && timer.getNanos() - startNanos > timeout.toNanos()) {
          throw exception;
        }
        timer.sleep(delay);
      }
    }
  }

  private Optional<Duration> findShortestDelay(List<Throwable> failures, int failureCount) {
    return failures.stream()
        .flatMap(failure -> findDelay(failure, failureCount).stream())
        .min(Comparator.naturalOrder());
  }

  private Optional<Duration> findDelay(Throwable failure, int failureCount) {
    if (failure.getCause() instanceof HttpStatusException status
        && isTransientStatus(status.getStatusCode())) {
      if (status.getRequestedDelay().isPresent()) {
        return status.getRequestedDelay().map(DownloadRetrier::limitDelay);
      }
      if (isRateLimit(failure)) {
        // Doubling outlasts the window of the limit.
        Duration backoff = MINIMUM_DELAY.multipliedBy(1L << Math.min(failureCount - 1, 16));
        return Optional.of(Collections.min(List.of(backoff, MAXIMUM_BACKOFF)));
      }
      return Optional.of(MINIMUM_DELAY)
          .filter(_ -> status.getStatusCode() == 503 || failureCount < MAXIMUM_ERROR_ATTEMPT_COUNT);
    }
    // Any failure may be that of a stale connection, or of one server behind a load balancer.
    if (failureCount == 1) {
      return Optional.of(Duration.ZERO);
    }
    return Optional.of(MINIMUM_DELAY)
        .filter(
            _ -> failureCount < MAXIMUM_ERROR_ATTEMPT_COUNT && isTransientNetworkError(failure));
  }

  /** A server that has never answered is more likely to be mistyped than to be restarting. */
  private boolean isTransientNetworkError(Throwable failure) {
    return failure instanceof RequestFailedException
        && switch (failure.getCause()) {
          case ResponseSizeException _ -> false;
          case ConnectException _,
              UnknownHostException _,
              SSLHandshakeException _,
              TimeoutException _ ->
              successCount.get() > 0;
          case null, default -> true;
        };
  }

  private static boolean isRateLimit(Throwable failure) {
    return failure.getCause() instanceof HttpStatusException status
        && (status.getStatusCode() == 429
            || status.getRetryAfter().filter(delay -> !delay.equals(MINIMUM_DELAY)).isPresent());
  }

  private static Stream<Throwable> listFailures(Throwable exception) {
    return exception.getSuppressed().length == 0
        ? Stream.of(exception)
        : Arrays.stream(exception.getSuppressed());
  }
}
