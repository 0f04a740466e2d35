package org.mixvote.replica.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.board.LogFollower;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.InvalidLogException;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.LogSegment;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

@Timeout(120)
class FollowerTest {
  private static final TestElection ELECTION = new TestElection(7, 2, 3);
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final String SEGMENT_ROUTE = "/" + BoardPaths.SEGMENT;

  private final BlockingQueue<ElectionSnapshot> snapshots = new LinkedBlockingQueue<>();
  private final MemoryLog otherLog = new MemoryLog(ELECTION);
  @TempDir private Path directory;

  @Test
  void catchesUpAndFollowsDespiteALyingAndASilentReplica() throws Exception {
    AtomicInteger lieCount = new AtomicInteger();
    AtomicInteger silenceCount = new AtomicInteger();
    BiConsumer<Integer, Router> mocks =
        (index, router) -> {
          if (index == 0) {
            router.addGet(
                SEGMENT_ROUTE,
                DataCluster.MOCK_LIMIT,
                request -> {
                  lieCount.incrementAndGet();
                  return forgeEntries(request);
                });
          } else if (index == 1) {
            router.addGet(
                SEGMENT_ROUTE,
                DataCluster.MOCK_LIMIT,
                _ -> {
                  silenceCount.incrementAndGet();
                  return new CompletableFuture<>();
                });
          }
        };
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks);
        LogFollower _ = startFollower(cluster.openPublicSource(0, 1, 2, 3, 4, 5, 6))) {
      long size = 0;
      for (long nextSize = 30_000;
          nextSize < 30_020 || lieCount.get() == 0 || silenceCount.get() == 0;
          size = nextSize++) {
        otherLog.appendEntries(MemoryLog.createTicks(size, nextSize));
        cluster.appendEntries(MemoryLog.createTicks(size, nextSize));
        ElectionSnapshot snapshot = snapshots.take();
        assertThat(snapshot.logSize()).isEqualTo(nextSize);
        assertThat(snapshot.clock().timeMs()).isEqualTo(nextSize);
      }
    }
  }

  @Test
  void nextHolderSeesItsLeaseWithoutWaitingForSilentReplicas() throws Exception {
    // The hedge delay follows the tick interval, so one silent replica would outlast this test.
    Timeouts timeouts = new Timeouts(500, 4000, 5000, 600_000, 700_000, 600_000, 5000, 8, 30_000);
    TestElection election =
        new TestElection(
            7, 2, 3, builder -> builder.setTimeouts(timeouts).setMinimumBallotCount(1));
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    driver.decideCommitment(MIXER, true);
    driver.castBallot(0, 1);
    driver.closePolls();
    MemoryLog log = new MemoryLog(election);
    Map<Long, LogSegment> segments = new HashMap<>();
    segments.put(0L, LogSegment.read(log, 0, log.appendEntries(driver.getLog())));
    int closedLogSize = driver.getLog().size();
    IntStream.range(0, 7).forEach(_ -> driver.advanceUptime(1));
    driver.postReady(MIXER);
    for (int index = closedLogSize; index < driver.getLog().size(); index++) {
      CertifiedCheckpoint checkpoint = log.appendEntries(List.of(driver.getLog().get(index)));
      segments.put((long) index, LogSegment.read(log, index, checkpoint));
    }
    BiConsumer<Integer, Router> mocks =
        (index, router) ->
            router.addGet(
                SEGMENT_ROUTE,
                DataCluster.MOCK_LIMIT,
                request -> {
                  long startIndex = request.getLongQueryParameter("start", 0);
                  return segments.containsKey(startIndex) && (startIndex == 0 || index >= 2)
                      ? serveSegment(segments.get(startIndex))
                      : new CompletableFuture<>();
                });
    CompletableFuture<Lease> lease = new CompletableFuture<>();

    try (DataCluster cluster = new DataCluster(election, directory, mocks);
        LogFollower _ =
            LogFollower.start(
                cluster.openPublicSource(0, 1, 2, 3, 4, 5, 6),
                election.getManifest(),
                MIXER,
                directory.resolve("cache"),
                (snapshot, _) ->
                    snapshot.cascade().flatMap(Cascade::getLease).ifPresent(lease::complete))) {
      assertThat(lease).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(driver.getLease());
    }
  }

  @Test
  void refusesAnAuthenticSegmentThatIsTruncated() throws Exception {
    CertifiedCheckpoint checkpoint = otherLog.appendEntries(MemoryLog.createTicks(0, 3));
    LogSegment whole = LogSegment.read(otherLog, 0, checkpoint);
    LogSegment truncated =
        new LogSegment(
            whole.start(),
            whole.entries().subList(0, 1),
            MerkleProofs.buildConsistencyProof(otherLog, 1, 3),
            checkpoint);
    BlockingQueue<Long> startIndexes = new LinkedBlockingQueue<>();
    RouteHandler handler =
        request -> {
          startIndexes.add(request.getLongQueryParameter("start", 0));
          return serveSegment(truncated);
        };

    try (DataCluster cluster =
            new DataCluster(
                ELECTION,
                directory,
                (_, router) -> router.addGet(SEGMENT_ROUTE, DataCluster.MOCK_LIMIT, handler));
        LogFollower _ = startFollower(cluster.openPublicSource(0))) {
      assertThat(List.of(startIndexes.take(), startIndexes.take())).containsExactly(0L, 0L);
    }
  }

  @Test
  void stopsWithBothCheckpointsOfAFork() throws Exception {
    CertifiedCheckpoint forked = otherLog.appendEntries(MemoryLog.createTicks(1, 9));
    MemoryLog firstLog = new MemoryLog(ELECTION);
    CertifiedCheckpoint first = firstLog.appendEntries(MemoryLog.createTicks(0, 5));
    RouteHandler equivocator =
        request ->
            serveSegment(
                readSegment(
                    request.getLongQueryParameter("start", 0) == 0 ? firstLog : otherLog, request));
    try (DataCluster cluster =
            new DataCluster(
                ELECTION,
                directory,
                (_, router) -> router.addGet(SEGMENT_ROUTE, DataCluster.MOCK_LIMIT, equivocator));
        LogFollower follower = startFollower(cluster.openPublicSource(0))) {
      assertFork(follower, first, forked);
      assertThat(snapshots).extracting(ElectionSnapshot::logSize).containsExactly(5L);
    }
  }

  @Test
  void restartResumesAfterTheCachedEntriesAndDetectsAForkOfThem() throws Exception {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    driver.castBallot(0, 1);
    long cachedSize = driver.getLog().size();
    MemoryLog firstLog = new MemoryLog(ELECTION);
    CertifiedCheckpoint first = firstLog.appendEntries(driver.getLog());
    AtomicReference<MemoryLog> servedLog = new AtomicReference<>(firstLog);
    BlockingQueue<Long> startIndexes = new LinkedBlockingQueue<>();
    BiConsumer<Integer, Router> mocks =
        (index, router) ->
            router.addGet(
                SEGMENT_ROUTE,
                DataCluster.MOCK_LIMIT,
                request -> {
                  if (index == 1) {
                    startIndexes.add(request.getLongQueryParameter("start", 0));
                  }
                  return serveSegment(readSegment(servedLog.get(), request));
                });
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks)) {
      try (LogFollower _ = startFollower(cluster.openPublicSource(0))) {
        assertThat(snapshots.take().turnout().ballotCount()).isOne();
      }
      firstLog.appendEntries(List.of(driver.castBallot(1, 1).toEntry()));
      try (LogFollower _ = startFollower(cluster.openPublicSource(1))) {
        assertThat(snapshots.take().turnout().ballotCount()).isEqualTo(2);
      }
      assertThat(startIndexes.peek()).isEqualTo(cachedSize);

      CertifiedCheckpoint forked = otherLog.appendEntries(MemoryLog.createTicks(0, cachedSize + 1));
      servedLog.set(otherLog);

      try (LogFollower follower = startFollower(cluster.openPublicSource(2))) {
        assertFork(follower, first, forked);
      }
      assertThat(snapshots).isEmpty();
    }
  }

  @Test
  void stopsAtAnInvalidCertifiedEntry() throws Exception {
    try (DataCluster cluster = new DataCluster(ELECTION, directory);
        LogFollower follower = startFollower(cluster.connectAsMixer().getSource())) {
      cluster.appendEntries(List.of(new Tick(1).toEntry(), new byte[] {0x7f}));
      assertThatThrownBy(() -> Futures.await(follower.getTermination()))
          .isInstanceOfSatisfying(
              InvalidLogException.class, failure -> assertThat(failure.getLogIndex()).isEqualTo(1));
    }
  }

  @Test
  void openingALogComparesTheCheckpointsOfAllReplicas() throws IOException {
    LogIdentity identity = ELECTION.getManifest().getLogIdentity();
    BiConsumer<Integer, Router> mocks =
        (index, router) -> {
          if (index == 0) {
            router.addGet(
                "/checkpoint",
                DataCluster.MOCK_LIMIT,
                _ ->
                    CompletableFuture.completedFuture(
                        Response.ofBytes(
                            otherLog.getCertifiedCheckpoint().orElseThrow().toNote(identity))));
          }
        };
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks)) {
      BoardSource source = cluster.openPublicSource(0, 1);
      CertifiedCheckpoint newest = cluster.appendEntries(MemoryLog.createTicks(0, 700));
      CertifiedCheckpoint stale = otherLog.appendEntries(MemoryLog.createTicks(0, 300));
      assertThat(source.openLog(identity).getCheckpoint()).isEqualTo(newest);
      assertThat(source.readRoot(300, newest)).isEqualTo(stale.getRoot());
      otherLog.appendEntries(MemoryLog.createTicks(301, 302));
      assertThatThrownBy(() -> source.openLog(identity)).isInstanceOf(ForkException.class);
    }
  }

  @Test
  void replicaThatIsNotReadyServesNoCheckpoint() throws IOException {
    try (DataCluster cluster = new DataCluster(ELECTION, directory);
        HttpEndpoint replica =
            HttpEndpoint.open(cluster.vertx, cluster.addresses.getPublicUrls().getFirst())) {
      cluster.appendEntries(MemoryLog.createTicks(0, 3));
      Function<String, Response> getPath =
          path -> replica.get(path, 10_000, Duration.ofMinutes(1)).join();
      assertThat(getPath.apply("/checkpoint").getHeader("cache-control")).contains("no-store");
      cluster.isReady.set(false);
      assertThatThrownBy(() -> getPath.apply("/checkpoint"))
          .hasMessageContaining("no current checkpoint");
      assertThat(getPath.apply("/tile/0/000.p/3").getBody()).hasSize(96);
      assertThat(getPath.apply("/tile/0/000.p/3").getHeader("cache-control")).contains("no-cache");
      assertThatThrownBy(() -> getPath.apply("/tile/0/000.p/4"))
          .hasMessageContaining("not on this board");
    }
  }

  private static void assertFork(
      LogFollower follower, CertifiedCheckpoint first, CertifiedCheckpoint second) {
    assertThatThrownBy(() -> Futures.await(follower.getTermination()))
        .isInstanceOfSatisfying(
            ForkException.class,
            fork ->
                assertThat(List.of(fork.getFirst(), fork.getSecond()))
                    .containsExactly(first, second));
  }

  private LogFollower startFollower(BoardSource source) {
    return LogFollower.start(
        source,
        ELECTION.getManifest(),
        MIXER,
        directory.resolve("cache"),
        (snapshot, _) -> snapshots.add(snapshot));
  }

  /** Serves genuine proofs and a genuine checkpoint around other entries. */
  private CompletableFuture<Response> forgeEntries(Request request) {
    LogSegment genuine = readSegment(otherLog, request);
    List<byte[]> entries =
        MemoryLog.createTicks(1_000_000, 1_000_000L + Math.max(1, genuine.entries().size()));
    return serveSegment(
        new LogSegment(genuine.start(), entries, genuine.endProof(), genuine.checkpoint()));
  }

  private static LogSegment readSegment(MemoryLog log, Request request) {
    return LogSegment.read(
        log, request.getLongQueryParameter("start", 0), log.getCertifiedCheckpoint().orElseThrow());
  }

  private static CompletableFuture<Response> serveSegment(LogSegment segment) {
    return CompletableFuture.completedFuture(Response.ofBytes(segment.toBytes()));
  }
}
