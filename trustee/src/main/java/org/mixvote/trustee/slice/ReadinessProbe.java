package org.mixvote.trustee.slice;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.mixvote.election.participant.TrusteeId;

/**
 * Finds the trustees that are down or still verifying, long before their results are due, so that
 * their substitutes finish with everyone else. Not thread-safe.
 */
public final class ReadinessProbe implements AutoCloseable {
  /** A trustee is late this many hedge delays after most of the others were ready. */
  private static final int GRACE_HEDGE_COUNT = 2;

  private final Duration graceDuration;
  private final Map<TrusteeId, CompletableFuture<byte[]>> answers = new LinkedHashMap<>();
  private OptionalLong deadlineNanos = OptionalLong.empty();

  /** Sends the requests. */
  public ReadinessProbe(SlicePlan plan, SliceExchange exchange, List<TrusteeId> peers) {
    graceDuration = plan.getHedgeDelay().multipliedBy(GRACE_HEDGE_COUNT);
    for (TrusteeId peer : peers) {
      answers.computeIfAbsent(
          peer, _ -> exchange.sendRequest(peer, new SliceRequest.Readiness(), 0));
    }
  }

  /** Returns the ready peers once the others are late, and nothing before. The caller polls. */
  public Optional<List<TrusteeId>> findReadyPeers() {
    List<TrusteeId> readyPeers =
        answers.entrySet().stream()
            .filter(answer -> answer.getValue().state() == Future.State.SUCCESS)
            .map(Map.Entry::getKey)
            .toList();
    if (deadlineNanos.isEmpty() && 2 * readyPeers.size() > answers.size()) {
      deadlineNanos = OptionalLong.of(System.nanoTime() + graceDuration.toNanos());
    }
    return deadlineNanos.isPresent() && System.nanoTime() - deadlineNanos.getAsLong() >= 0
        ? Optional.of(readyPeers)
        : Optional.empty();
  }

  @Override
  public void close() {
    answers.values().forEach(answer -> answer.cancel(false));
  }
}
