package org.mixvote.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.net.NetServer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.Response;

/** Runs queries in simulated time against seven replicas that are only a latency function. */
class ReplicaPoolTest {
  private static final int HEALTHY_LATENCY_MS = 230;
  private static final int CASTS_PER_SECOND = 2000;
  private static final List<URI> URLS =
      IntStream.range(0, 7).mapToObj(index -> URI.create("http://127.0.0.1/" + index)).toList();

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final SimulatedClock clock = new SimulatedClock();
  private final Random random = new Random(1);
  private final List<Long> latenciesMs = new ArrayList<>();
  private final int[] requestCounts = new int[URLS.size()];
  private ReplicaPool pool = new ReplicaPool(vertx, URLS, clock, random);

  private static final class SimulatedClock implements QueryClock {
    private record Task(long time, long sequenceNumber, Runnable action) {}

    private final NavigableSet<Task> tasks =
        new TreeSet<>(Comparator.comparingLong(Task::time).thenComparingLong(Task::sequenceNumber));
    private long now;
    private long taskCount;

    @Override
    public long getNanos() {
      return now;
    }

    @Override
    public Runnable scheduleTask(long delayNanos, Runnable action) {
      Task task = new Task(now + Math.max(1, delayNanos), taskCount++, action);
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    void runAllTasks() {
      while (!tasks.isEmpty()) {
        Task task = tasks.removeFirst();
        now = task.time();
        task.action().run();
      }
    }
  }

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 2500, 19_000})
  void noCastWaitsForTwoSlowReplicas(int slowLatencyMs) {
    runCasts(5, index -> index < 2 ? slowLatencyMs : HEALTHY_LATENCY_MS);
    assertThat(Collections.max(latenciesMs)).isLessThan(1000);

    runCasts(10, index -> index < 2 ? slowLatencyMs : HEALTHY_LATENCY_MS);
    assertThat(Collections.max(latenciesMs)).isEqualTo(HEALTHY_LATENCY_MS);
    assertThat(requestCounts[0]).isBetween(1, 5);
  }

  @Test
  void avoidsReplicasThatAreLateForHalfOfTheirRequests() {
    runCasts(30, index -> index < 2 && random.nextBoolean() ? 3000 : HEALTHY_LATENCY_MS);

    assertThat(Collections.max(latenciesMs)).isLessThan(1000);
    List<Long> settled = latenciesMs.subList(5 * CASTS_PER_SECOND, latenciesMs.size());
    assertThat(settled.stream().filter(latency -> latency >= 500).count())
        .isLessThan(settled.size() / 100);
  }

  @Test
  void usesARecoveredReplicaAgain() {
    runCasts(3, index -> index == 0 ? 5000 : HEALTHY_LATENCY_MS);
    runCasts(5, _ -> HEALTHY_LATENCY_MS);

    assertThat(requestCounts[0]).isGreaterThan(latenciesMs.size() / 10);
  }

  @Test
  void addsLittleLoadToABoardThatIsSlowEverywhere() {
    runCasts(10, _ -> 2000);

    assertThat(IntStream.of(requestCounts).sum()).isLessThan(latenciesMs.size() * 11 / 10);
    assertThat(IntStream.of(requestCounts).max().orElseThrow()).isLessThan(latenciesMs.size() / 4);
  }

  @Test
  void budgetLimitsTheRateOfRetriesButNotTheirNumber() {
    long outageEndTime = Duration.ofMinutes(2).toNanos();
    List<Long> requestTimes = new ArrayList<>();
    CompletableFuture<Response> result =
        pool.runQuery(
            _ -> {
              requestTimes.add(clock.getNanos());
              return clock.getNanos() < outageEndTime
                  ? CompletableFuture.failedFuture(new IOException("connection refused"))
                  : CompletableFuture.completedFuture(Response.ofJson(new byte[0]));
            },
            Optional::of,
            Duration.ofMinutes(3),
            _ -> {});
    clock.runAllTasks();

    long intervalNanos = RetryBudget.REFILL_INTERVAL.toNanos();
    assertThat(result).isCompleted();
    assertThat(requestTimes).hasSizeLessThanOrEqualTo(2 * URLS.size() + 60);
    assertThat(requestTimes.getLast()).isBetween(outageEndTime, outageEndTime + intervalNanos);
  }

  @Test
  void aNewVoterCastsAtAReplicaThatAnsweredTheLookup() {
    for (int voterIndex = 0; voterIndex < 30; voterIndex++) {
      pool = new ReplicaPool(vertx, URLS, clock, random);
      var _ =
          startQuery(QueryKind.LOOKUP, index -> index < 2 ? 19_000 : 50)
              .thenCompose(
                  _ ->
                      startQuery(
                          QueryKind.SUBMISSION, index -> index < 2 ? 19_000 : HEALTHY_LATENCY_MS))
              .thenAccept(latenciesMs::add);
      clock.runAllTasks();
      pool.close();
    }

    assertThat(latenciesMs).hasSize(30).containsOnly((long) HEALTHY_LATENCY_MS);
  }

  @Test
  void worksThroughAPlainProxyWithoutHttp2() {
    NetServer proxy =
        vertx
            .createNetServer()
            .connectHandler(
                socket ->
                    socket.handler(
                        request ->
                            socket.write(
                                "HTTP/1.1 %s\r\nContent-Length: 2\r\n\r\nok"
                                    .formatted(
                                        request.toString(UTF_8).startsWith("GET")
                                            ? "200 OK"
                                            : "400 Bad Request"))))
            .listen(0, "127.0.0.1")
            .await();
    try (ReplicaPool proxied =
        new ReplicaPool(vertx, List.of(URI.create("http://127.0.0.1:" + proxy.actualPort())))) {
      assertThat(
              proxied
                  .fetchDocument("/", 100, body -> new String(body, UTF_8), Duration.ofSeconds(30))
                  .join())
          .isEqualTo("ok");
    }
  }

  private void runCasts(int durationSeconds, IntUnaryOperator latencyMsByReplica) {
    latenciesMs.clear();
    Arrays.fill(requestCounts, 0);
    int castCount = durationSeconds * CASTS_PER_SECOND;
    for (long index = 0; index < castCount; index++) {
      clock.scheduleTask(
          Duration.ofSeconds(index).toNanos() / CASTS_PER_SECOND,
          () -> {
            var _ =
                startQuery(QueryKind.SUBMISSION, latencyMsByReplica).thenAccept(latenciesMs::add);
          });
    }
    clock.runAllTasks();
    assertThat(latenciesMs.size()).isEqualTo(castCount);
  }

  /** Returns the query's latency in milliseconds. */
  private CompletableFuture<Long> startQuery(QueryKind kind, IntUnaryOperator latencyMsByReplica) {
    long startTime = clock.getNanos();
    return pool.runQuery(
            kind,
            endpoint -> {
              int index = URLS.indexOf(endpoint.getBaseUrl());
              requestCounts[index]++;
              CompletableFuture<Response> reply = new CompletableFuture<>();
              clock.scheduleTask(
                  MILLISECONDS.toNanos(latencyMsByReplica.applyAsInt(index)),
                  () -> reply.complete(Response.ofJson(new byte[0])));
              return reply;
            },
            Optional::of,
            Duration.ofSeconds(60),
            _ -> {})
        .thenApply(_ -> NANOSECONDS.toMillis(clock.getNanos() - startTime));
  }
}
