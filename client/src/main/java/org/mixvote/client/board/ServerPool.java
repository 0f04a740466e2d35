package org.mixvote.client.board;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.mixvote.audit.source.BoardReader.Responses;

/**
 * Calls interchangeable, untrusted servers with failover and hedging. Thread-safe.
 *
 * <p>The next server is called at once when one fails, and concurrently when one is slow. Outrun
 * calls are left to finish, because aborting one would close its TLS connection, unless the
 * operation was so slow that they would congest the link.
 */
final class ServerPool<S> {
  private static final Duration MINIMUM_HEDGE_DELAY = Duration.ofMillis(500);
  private static final Duration MAXIMUM_HEDGE_DELAY = Duration.ofSeconds(5);
  private static final int HEDGE_LATENCY_FACTOR = 4;

  /** A congestion delays hedging for this multiple of its duration. */
  private static final int CONGESTION_EXPIRY_FACTOR = 10;

  /**
   * A blocking call that validates its response, ends within a timeout, and may run concurrently.
   */
  @FunctionalInterface
  interface Call<S, T> {
    /** Throws IOException to try another server; any other exception ends the whole operation. */
    T callServer(S server) throws IOException;
  }

  private record Member<S>(S server, ServerStatistics statistics) {}

  private record Success<T>(int orderIndex, long startNanos, T value) {}

  /** A time in which more calls ran than can be Byzantine, so that this client's link was slow. */
  private record Congestion(long durationNanos, long endNanos) {
    long getHedgeDelayNanos() {
      return System.nanoTime() - endNanos < CONGESTION_EXPIRY_FACTOR * durationNanos
          ? durationNanos
          : 0;
    }
  }

  private final List<Member<S>> members;
  private final Duration requestTimeout;
  private final AtomicInteger rotation = new AtomicInteger();
  private volatile Congestion congestion = new Congestion(0, 0);

  ServerPool(List<S> servers) {
    this(servers, HttpCopy.REQUEST_TIMEOUT);
  }

  /** No slow call delays the call of another server by more than {@code requestTimeout}. */
  ServerPool(List<S> servers, Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("servers is empty");
    }
    List<S> shuffled = new ArrayList<>(servers);
    Collections.shuffle(shuffled, ThreadLocalRandom.current());
    members =
        shuffled.stream().map(server -> new Member<>(server, new ServerStatistics())).toList();
  }

  int getServerCount() {
    return members.size();
  }

  /** Returns the least hedge delay that a recent congestion of this client's link demands. */
  long getCongestionDelayNanos() {
    return congestion.getHedgeDelayNanos();
  }

  /** Returns the first valid response, starting with the server that should be fastest. */
  <T> T callFastest(Call<S, T> call) throws IOException {
    return callFastest(call, getByzantineCount());
  }

  /**
   * Like {@link #callFastest}, but fails only when every call has, since one server may be the only
   * intact one.
   */
  <T> T callFastestOfAll(Call<S, T> call) throws IOException {
    return callFastest(call, 0);
  }

  private <T> T callFastest(Call<S, T> call, int maximumAbandonedCount) throws IOException {
    List<Member<S>> order = sortMembers(ServerStatistics::estimateCost);
    long hedgeNanos =
        Math.clamp(
            HEDGE_LATENCY_FACTOR * order.getFirst().statistics().getLatencyNanos(),
            MINIMUM_HEDGE_DELAY.toNanos(),
            MAXIMUM_HEDGE_DELAY.toNanos());
    return callInOrder(
        order,
        Duration.ofNanos(Math.max(hedgeNanos, getCongestionDelayNanos())),
        maximumAbandonedCount,
        this::recordCongestion,
        member -> measureCall(member, call));
  }

  /**
   * Returns the first valid response, starting with another server each time. Up to a third of the
   * servers are skipped while suspected, so the others always include an honest one.
   */
  <T> T callNext(Duration hedgeDelay, Call<S, T> call) throws IOException {
    List<Member<S>> skipped =
        sortMembers(ServerStatistics::getRemainingSuspicionNanos).reversed().stream()
            .limit(members.size() / 3)
            .filter(member -> member.statistics().isSuspected())
            .toList();
    List<Member<S>> order = new ArrayList<>(members);
    order.removeAll(skipped);
    Collections.rotate(order, -rotation.getAndIncrement());
    order.addAll(skipped);
    return callInOrder(
        order,
        hedgeDelay,
        getByzantineCount(),
        _ -> {},
        member -> call.callServer(member.server()));
  }

  /** Waits for every server, and throws unless at least one response is valid. */
  <T> Responses<T> callAll(Call<S, T> call) throws IOException {
    TaskGroup<T> tasks = new TaskGroup<>();
    members.forEach(member -> tasks.startTask(() -> call.callServer(member.server())));
    List<T> responses = new ArrayList<>();
    while (tasks.getPendingCount() > 0) {
      tasks.pollResult(MAXIMUM_HEDGE_DELAY).ifPresent(responses::add);
    }
    if (responses.isEmpty()) {
      throw tasks.combineFailures();
    }
    return new Responses<>(responses, tasks.getFailures());
  }

  /** Once all other servers have failed, these may be Byzantine and must not delay a retry. */
  private int getByzantineCount() {
    return (members.size() - 1) / 3;
  }

  /** On a slow link, a hedged call only takes bandwidth from the first one. */
  private void recordCongestion(long durationNanos) {
    if (durationNanos > MAXIMUM_HEDGE_DELAY.toNanos()) {
      congestion =
          new Congestion(Math.min(durationNanos, requestTimeout.toNanos()), System.nanoTime());
    }
  }

  /** Evaluates {@code sortKey} once for each member, because statistics change concurrently. */
  private List<Member<S>> sortMembers(Function<ServerStatistics, Long> sortKey) {
    return members.stream()
        .map(member -> Map.entry(member, sortKey.apply(member.statistics())))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private <T> T callInOrder(
      List<Member<S>> order,
      Duration hedgeDelay,
      int maximumAbandonedCount,
      LongConsumer congestionListener,
      Call<Member<S>, T> call)
      throws IOException {
    long startNanos = System.nanoTime();
    TaskGroup<Success<T>> tasks = new TaskGroup<>();
    int startedCount = 0;
    long congestionStartNanos = startNanos;
    try {
      while (startedCount < order.size() || tasks.getPendingCount() > 0) {
        if (startedCount < order.size()) {
          int orderIndex = startedCount++;
          tasks.startTask(
              () ->
                  new Success<>(
                      orderIndex, System.nanoTime(), callMember(order.get(orderIndex), call)));
        } else {
          tasks.restartFailedTasks(requestTimeout);
        }
        // The delay grows with the calls in flight, so that hedging does not amplify an overload.
        int pendingCount = tasks.getPendingCount();
        Optional<Success<T>> success =
            tasks.pollResult(
                startedCount < order.size()
                    ? Collections.min(
                        List.of(hedgeDelay.multipliedBy(pendingCount), requestTimeout))
                    : MAXIMUM_HEDGE_DELAY);
        if (pendingCount <= Math.max(1, getByzantineCount())) {
          congestionStartNanos = System.nanoTime();
        }
        if (success.isPresent()) {
          int orderIndex = success.get().orderIndex();
          // Servers that were called at the same time as the fastest one need not be slow.
          if (hedgeDelay.isPositive()) {
            order.subList(0, orderIndex).forEach(member -> member.statistics().recordSuspicion());
          }
          order.get(orderIndex).statistics().clearSuspicion(startNanos);
          // The time before the successful call consists of hedge delays, whatever the link's
          // speed.
          long endNanos = System.nanoTime();
          congestionListener.accept(
              Math.min(endNanos - congestionStartNanos, endNanos - success.get().startNanos()));
          return success.get().value();
        }
        boolean hasTimedOut = tasks.getPendingCount() == pendingCount;
        if (hasTimedOut && startedCount == order.size() && pendingCount <= maximumAbandonedCount) {
          break;
        }
      }
      throw tasks.combineFailures();
    } finally {
      if (System.nanoTime() - startNanos > MAXIMUM_HEDGE_DELAY.toNanos()) {
        tasks.interruptTasks();
      }
    }
  }

  private <T> T callMember(Member<S> member, Call<Member<S>, T> call) throws IOException {
    try {
      return call.callServer(member);
    } catch (IOException exception) {
      if (!Thread.currentThread().isInterrupted()) {
        member.statistics().recordSuspicion();
      }
      throw exception;
    }
  }

  private <T> T measureCall(Member<S> member, Call<S, T> call) throws IOException {
    long startNanos = System.nanoTime();
    member.statistics().recordStart();
    try {
      T value = call.callServer(member.server());
      member.statistics().recordLatency(System.nanoTime() - startNanos);
      return value;
    } finally {
      member.statistics().recordEnd();
    }
  }
}
