package org.mixvote.trustee.slice;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.mixvote.election.participant.TrusteeId;

/** Hands the answers to one thread's requests to that thread. Closing aborts the other requests. */
final class PendingRequests implements AutoCloseable {
  /** {@code body} is empty if the request failed. */
  record Answer(TrusteeId peer, SliceRequest request, Optional<byte[]> body) {}

  private record Pending(TrusteeId peer, SliceRequest request, CompletableFuture<?> outcome) {}

  private static final long POLL_INTERVAL_MS = 25;

  private final SliceExchange exchange;
  private final BooleanSupplier isCancelled;
  private final List<Pending> requests = new ArrayList<>();
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();

  PendingRequests(SliceExchange exchange, BooleanSupplier isCancelled) {
    this.exchange = exchange;
    this.isCancelled = isCancelled;
  }

  void sendRequest(TrusteeId peer, SliceRequest request, int maximumByteCount) {
    CompletableFuture<byte[]> outcome = exchange.sendRequest(peer, request, maximumByteCount);
    requests.removeIf(pending -> pending.outcome().isDone());
    requests.add(new Pending(peer, request, outcome));
    var _ =
        outcome.whenComplete(
            (body, _) -> answers.add(new Answer(peer, request, Optional.ofNullable(body))));
  }

  /**
   * Returns the next answer, or nothing after a short wait.
   *
   * @throws CancellationException once the answers are no longer needed
   */
  Optional<Answer> pollAnswer() throws InterruptedException {
    if (isCancelled.getAsBoolean()) {
      throw new CancellationException("the answers are no longer needed");
    }
    return Optional.ofNullable(answers.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS));
  }

  void cancelRequests(BiPredicate<TrusteeId, SliceRequest> isSelected) {
    requests.stream()
        .filter(pending -> isSelected.test(pending.peer(), pending.request()))
        .forEach(pending -> pending.outcome().cancel(false));
  }

  @Override
  public void close() {
    cancelRequests((_, _) -> true);
  }
}
