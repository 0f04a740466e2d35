package org.mixvote.benchmarks.browser;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What one person does on a page. Each step gets three attempts, and then the person gives up. */
final class Visit {
  private static final int ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final Page page;
  private final Browser browser;
  private final Metrics metrics;
  private final long arrivalNanos;
  private final Supplier<Duration> thinkTimes;

  Visit(Page page, long arrivalNanos, Supplier<Duration> thinkTimes) {
    this.page = page;
    this.browser = page.browser;
    this.metrics = browser.metrics;
    this.arrivalNanos = arrivalNanos;
    this.thinkTimes = thinkTimes;
  }

  CompletableFuture<?> castVote(BallotStore ballots, int ballotIndex) {
    byte[] ballot = ballots.getBallot(ballotIndex);
    return runStep("page_load", arrivalNanos, page::loadPage)
        .thenCompose(
            _ -> {
              var _ = page.fetchSchedule();
              return runLaterStep("sign_in", () -> page.signIn(Page.getRollIndex(ballot)));
            })
        .thenCompose(
            _ ->
                runLaterStep(
                    "cast",
                    () -> {
                      ballots.recordLogIndex(ballotIndex, BallotStore.UNACKNOWLEDGED);
                      return page.castBallot(ballot);
                    }))
        .thenAccept(logIndex -> ballots.recordLogIndex(ballotIndex, logIndex));
  }

  CompletableFuture<?> checkReceipt(long logIndex, byte[] ballot) {
    return runStep("checker_page", arrivalNanos, () -> page.loadPageWithPart("forms"))
        .thenCompose(_ -> runLaterStep("check", () -> page.checkReceipt(logIndex, ballot)));
  }

  CompletableFuture<?> watchStatus(long endNanos, int pollSpeedup) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    return runStep("watcher_page", arrivalNanos, () -> page.loadPageWithPart("watch-section"))
        .thenCompose(
            _ -> {
              pollUntil(System.nanoTime(), endNanos, pollSpeedup, end);
              return end;
            });
  }

  private void pollUntil(
      long dueNanos, long endNanos, int pollSpeedup, CompletableFuture<Void> end) {
    metrics.addCount("started.poll");
    var _ =
        page.pollStatus()
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    metrics.recordLatency("poll", dueNanos);
                  } else {
                    metrics.addCount("gave_up.poll");
                  }
                  Duration delay = page.choosePollDelay().dividedBy(pollSpeedup);
                  if (System.nanoTime() + delay.toNanos() - endNanos > 0) {
                    end.complete(null);
                  } else {
                    var _ =
                        browser
                            .sleepFor(delay)
                            .thenAccept(due -> pollUntil(due, endNanos, pollSpeedup, end))
                            .exceptionally(
                                error -> {
                                  end.completeExceptionally(error);
                                  return null;
                                });
                  }
                });
  }

  private <T> CompletableFuture<T> runLaterStep(
      String name, Supplier<CompletableFuture<? extends T>> step) {
    return browser
        .sleepFor(thinkTimes.get())
        .thenCompose(dueNanos -> runStep(name, dueNanos, step));
  }

  private <T> CompletableFuture<T> runStep(
      String name, long startNanos, Supplier<CompletableFuture<? extends T>> step) {
    metrics.addCount("started." + name);
    return attemptStep(name, step, 1)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                metrics.recordLatency(name, startNanos);
              } else {
                metrics.addCount("gave_up." + name);
              }
            });
  }

  private <T> CompletableFuture<T> attemptStep(
      String name, Supplier<CompletableFuture<? extends T>> step, int attempt) {
    return step.get()
        .<T>thenApply(value -> value)
        .exceptionallyCompose(
            failure -> {
              metrics.addCount("error_shown." + name, attempt == 1 ? 1 : 0);
              return attempt == ATTEMPT_COUNT
                  ? CompletableFuture.failedFuture(failure)
                  : browser
                      .sleepFor(RETRY_DELAY)
                      .thenCompose(_ -> attemptStep(name, step, attempt + 1));
            });
  }
}
