package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.replica.LocalElection.TIMEOUT;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.TrusteeProver;
import org.mixvote.trustee.slice.SliceExchange;
import org.mixvote.trustee.slice.SliceRequest;

/** The board's clock is a day behind, so the trustees' own clocks hold back no share. */
@Timeout(300)
class ShareReleaseTest {
  private static final Clock BOARD_CLOCK = Clock.offset(Clock.systemUTC(), Duration.ofDays(-1));
  private static final int IDLE_TICK_COUNT = 3;

  private final AtomicInteger releaseCount = new AtomicInteger();
  private final AtomicInteger sliceAnswerCount = new AtomicInteger();
  private final AtomicInteger computationCount = new AtomicInteger();
  private final TrusteeDecorator decorator =
      new TrusteeDecorator(this::countReleases, this::countComputations);
  private volatile int minimumSlicedBallotCount;

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void sharesLeaveOnlyAfterAnImposedEmbargoAndWithoutACancellation(
      boolean isCancelled, boolean isSliced, @TempDir Path directory) throws Exception {
    minimumSlicedBallotCount = isSliced ? 1 : Integer.MAX_VALUE;
    OffsetDateTime now = OffsetDateTime.now(BOARD_CLOCK.withZone(ZoneOffset.UTC));
    try (LocalElection local =
            new LocalElection(
                directory,
                1,
                1,
                builder ->
                    builder
                        .setOpeningTime(now)
                        .setClosingTime(now.plusHours(1))
                        .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
        VoterClient client = local.connectClient()) {
      TestElection election = local.getElection();
      Replica replica = startReplica(local, BOARD_CLOCK);
      local.startMixer(decorator);
      LocalElection.saveBallot(client, local.buildBallot(client, 0, 1));
      submitEntry(
          local, election.signEmbargoExtension(now.plusHours(2).toInstant().toEpochMilli()));
      submitEntry(local, election.signReschedule(new Reschedule(0, 0, 0)));
      waitForIdleTicks(client, status -> status.phase().equals("embargoed"));
      waitForIdleTicks(client, _ -> !isSliced || computationCount.get() == 2);
      assertThat(releaseCount).hasValue(0);
      assertThat(sliceAnswerCount).hasValue(0);

      if (isCancelled) {
        submitEntry(local, election.signCancellation("Order 7"));
      }
      replica.close();
      startReplica(local, Clock.offset(BOARD_CLOCK, Duration.ofHours(3)));

      long endTimeMs = now.plusHours(3).toInstant().toEpochMilli();
      ElectionStatus last =
          waitForIdleTicks(
              client, status -> status.result() != null && status.boardTimeMs() >= endTimeMs);
      assertThat(last.result().outcome()).isEqualTo(isCancelled ? "cancelled" : "certified");
      assertThat(releaseCount.get() == 0).isEqualTo(isCancelled);
      assertThat(sliceAnswerCount.get() > 0).isEqualTo(isSliced && !isCancelled);
    }
  }

  private Replica startReplica(LocalElection local, Clock clock) throws IOException {
    local.setClock(clock);
    return local.startReplica(
        0,
        Optional.empty(),
        Optional.empty(),
        new ReplicaDecorator(decorator, UnaryOperator.identity(), _ -> {}));
  }

  private static void submitEntry(LocalElection local, ElectionEntry entry) {
    try (HttpEndpoint endpoint = local.openEndpoint(0)) {
      endpoint.post("/v1/entries", entry.toEntry(), Receipt.MAXIMUM_BYTE_COUNT, TIMEOUT).join();
    }
  }

  /** Waits for {@code condition}, and then for ticks on which the trustees could act. */
  private static ElectionStatus waitForIdleTicks(
      VoterClient client, Predicate<ElectionStatus> condition) throws InterruptedException {
    long logSize = waitForStatus(client, condition).replica().logSize();
    return waitForStatus(client, status -> status.replica().logSize() >= logSize + IDLE_TICK_COUNT);
  }

  private static ElectionStatus waitForStatus(
      VoterClient client, Predicate<ElectionStatus> condition) throws InterruptedException {
    ElectionStatus status = client.fetchStatus(TIMEOUT).join();
    while (!condition.test(status)) {
      Thread.sleep(100);
      status = client.fetchStatus(TIMEOUT).join();
    }
    return status;
  }

  /**
   * Counts the shards that a trustee sends, its entries with their proofs, and its slice server.
   */
  private TrusteeBoard countReleases(TrusteeBoard board) {
    return createProxy(
        TrusteeBoard.class,
        board,
        (name, arguments, result) -> {
          if (name.equals("sendBlob")
              || (arguments != null && arguments[0] instanceof DecryptionShareMessage)) {
            releaseCount.incrementAndGet();
          }
          return result instanceof SliceExchange exchange ? countSlices(exchange) : result;
        });
  }

  /** Also asks both trustees for a slice, in every phase, as a curious peer would. */
  private SliceExchange countSlices(SliceExchange exchange) {
    for (TrusteeId peer : List.of(TrusteeId.ofMixer(0), TrusteeId.ofReplica(0))) {
      var _ =
          exchange
              .sendRequest(peer, new SliceRequest.Share(0), Point.BYTE_COUNT)
              .thenRun(sliceAnswerCount::incrementAndGet);
    }
    return createProxy(
        SliceExchange.class,
        exchange,
        (name, _, result) -> {
          if (name.equals("serveRequests")) {
            releaseCount.incrementAndGet();
          }
          return name.equals("getMinimumBallotCount") ? minimumSlicedBallotCount : result;
        });
  }

  private TrusteeProver countComputations(TrusteeProver prover) {
    return createProxy(
        TrusteeProver.class,
        prover,
        (name, _, result) -> {
          if (name.equals("computeSharePoints")) {
            computationCount.incrementAndGet();
          }
          return result;
        });
  }

  private interface CallObserver {
    Object replaceResult(String methodName, Object[] arguments, Object result);
  }

  private static <T> T createProxy(Class<T> type, T target, CallObserver observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return observer.replaceResult(
                    method.getName(), arguments, method.invoke(target, arguments));
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            }));
  }
}
