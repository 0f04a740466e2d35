package org.mixvote.replica.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;

/**
 * Delays responses, so that their clients' windows limit their rate. Otherwise bulk transfers fill
 * the link, and votes and receipts queue behind them. Thread-safe.
 */
public final class TransferThrottle {

  /** Well below the clients' request timeout. */
  private static final long MAXIMUM_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final long totalNanosPerByte;
  private final long requestNanosPerByte;
  private final BooleanSupplier isActive;
  private long linkFreeTime = Long.MIN_VALUE;

  private TransferThrottle(
      long totalNanosPerByte, long requestNanosPerByte, BooleanSupplier isActive) {
    this.totalNanosPerByte = totalNanosPerByte;
    this.requestNanosPerByte = requestNanosPerByte;
    this.isActive = isActive;
  }

  /**
   * Gives trustees' blobs 40 MB/s, a third of a gigabit link. One request gets 2.5 MB/s, which also
   * limits a replica that uploads to all its peers.
   */
  public static TransferThrottle createForTrustees(BooleanSupplier arePollsOpen) {
    return new TransferThrottle(25, 400, arePollsOpen);
  }

  /** Gives public downloads 20 MB/s; an auditor follows the cascade from seven such replicas. */
  static TransferThrottle createForDownloads(BooleanSupplier isElectionRunning) {
    return new TransferThrottle(50, 0, isElectionRunning);
  }

  /** Gives the status document 10 MB/s. */
  static TransferThrottle createForStatus() {
    return new TransferThrottle(100, 0, () -> true);
  }

  public RouteHandler throttleHandler(RouteHandler handler) {
    return request -> {
      long requestByteCount = request.getBody().length;
      return handler
          .handle(request)
          .thenCompose(
              response -> {
                long delayNanos =
                    reserveDelayNanos(
                        requestByteCount + response.getBody().length, System.nanoTime());
                return delayNanos == 0
                    ? CompletableFuture.completedFuture(response)
                    : new CompletableFuture<Response>()
                        .completeOnTimeout(response, delayNanos, TimeUnit.NANOSECONDS);
              });
    };
  }

  synchronized long reserveDelayNanos(long byteCount, long now) {
    if (!isActive.getAsBoolean()) {
      return 0;
    }
    linkFreeTime =
        Math.min(
            Math.max(now, linkFreeTime) + byteCount * totalNanosPerByte, now + MAXIMUM_DELAY_NANOS);
    return Math.max(linkFreeTime - now, byteCount * requestNanosPerByte);
  }
}
