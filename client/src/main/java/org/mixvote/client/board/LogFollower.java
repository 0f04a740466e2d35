package org.mixvote.client.board;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.VerificationPipeline;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.cache.LogPosition;
import org.mixvote.tlog.cache.VerifiedLogCache;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies and folds the log of a running election on a thread of its own. */
public final class LogFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogFollower.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  /**
   * While polls are open, ballots accumulate for this long, because large batches verify faster.
   */
  private static final long CASTING_INTERVAL_MILLIS = 500;

  /** Observes the election on the follower's thread. An exception stops the follower. */
  @FunctionalInterface
  public interface Listener {
    /** Receives the state after exactly the entries under {@code checkpoint}. */
    void acceptState(ElectionSnapshot snapshot, CertifiedCheckpoint checkpoint);
  }

  private final BoardSource source;
  private final Manifest manifest;
  private final TrusteeId self;
  private final VerifiedLogCache cache;
  private final RollCache rollCache;
  private final Listener listener;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("log-follower").unstarted(this::runUntilClosed);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private LogFollower(
      BoardSource source,
      Manifest manifest,
      TrusteeId self,
      Path cacheDirectory,
      Listener listener) {
    this.cache = new VerifiedLogCache(cacheDirectory, manifest.getElectionId());
    this.rollCache = new RollCache(cacheDirectory);
    this.source = source;
    this.manifest = manifest;
    this.self = self;
    this.listener = listener;
  }

  /**
   * Resumes after the verified entries in {@code cacheDirectory}, and retries for as long as the
   * replicas are unavailable. {@code listener} sees no state before they have proven that their log
   * starts with those entries.
   */
  public static LogFollower start(
      BoardSource source,
      Manifest manifest,
      TrusteeId self,
      Path cacheDirectory,
      Listener listener) {
    LogFollower follower = new LogFollower(source, manifest, self, cacheDirectory, listener);
    follower.thread.start();
    return follower;
  }

  /** Returns a future that completes on close, and fails on a fork or an invalid logged entry. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Waits for the thread, so that the caller can hand the cache directory to another process. */
  @Override
  public void close() {
    termination.complete(null);
    thread.interrupt();
    try {
      thread.join(SHUTDOWN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runUntilClosed() {
    try {
      followLog();
    } catch (IOException | RuntimeException | Error failure) {
      termination.completeExceptionally(failure);
    }
  }

  private void followLog() throws IOException {
    ElectionState state = new ElectionState(manifest, loadRoll());
    LogCursor cursor = new LogCursor(source, manifest.getLogIdentity(), replayCache(state));
    VerificationPipeline pipeline = new VerificationPipeline(state);
    TiledLog.BatchConsumer verification =
        entries -> {
          LogPosition end = cursor.getPosition();
          pipeline.addEntries(entries, () -> cacheEntries(entries, end));
        };
    Phase flushedPhase = state.getSnapshot().getPhase();
    long ballotCount = state.getSnapshot().turnout().ballotCount();
    while (!termination.isDone()) {
      Optional<CertifiedCheckpoint> checkpoint =
          retryUntilAvailable(
              _ -> cursor.readEntries(computeHedgeDelay(state.getSnapshot()), verification));
      pipeline.flushEntries();
      state.releaseCredentialsIfClosed();
      if (checkpoint.isPresent()) {
        ElectionSnapshot snapshot = state.getSnapshot();
        listener.acceptState(snapshot, checkpoint.get());
        if (snapshot.getPhase() != flushedPhase) {
          cache.flushEntries(cursor.getPosition());
          flushedPhase = snapshot.getPhase();
        }
        if (snapshot.turnout().ballotCount() > ballotCount && isFarFromClose(snapshot)) {
          Futures.sleep(Duration.ofMillis(CASTING_INTERVAL_MILLIS));
        }
        ballotCount = snapshot.turnout().ballotCount();
      }
    }
  }

  /**
   * An honest replica answers within one tick interval. A trustee that may get the next lease asks
   * all replicas at once, because its turn would run while it waited for silent ones.
   */
  private Duration computeHedgeDelay(ElectionSnapshot snapshot) {
    boolean mayGetNextLease =
        snapshot
            .cascade()
            .filter(cascade -> cascade.getSealedListHash().isEmpty())
            .filter(cascade -> cascade.findShuffle(self).isEmpty())
            .filter(cascade -> cascade.predictNextHolder().orElse(self).equals(self))
            .isPresent();
    return Duration.ofMillis(mayGetNextLease ? 0 : manifest.getTimeouts().tickIntervalMs() * 3 / 2);
  }

  private Roll loadRoll() throws InterruptedIOException {
    Optional<Roll> cached = rollCache.findRoll(manifest);
    if (cached.isPresent()) {
      return cached.get();
    }
    Roll roll = retryUntilAvailable(board -> board.readRoll(manifest));
    rollCache.storeRoll(roll);
    return roll;
  }

  private LogPosition replayCache(ElectionState state) {
    return cache.replaySegments(
        segment -> {
          if (termination.isDone()) {
            throw new CancellationException("the follower was closed");
          }
          segment.batches().forEach(state::replaySummaries);
          return true;
        });
  }

  private void cacheEntries(List<byte[]> entries, LogPosition end) {
    cache.appendEntries(LogEntries.mapEntries(entries, LogFollower::summarizeEntry), end);
  }

  private static EntrySummary summarizeEntry(byte[] entry) {
    return EntrySummary.of(MerkleHash.hashLeaf(entry), ElectionState.summarizeEntry(entry));
  }

  /** The board's time is up to one tick old, and the previous pause has made it older still. */
  private boolean isFarFromClose(ElectionSnapshot snapshot) {
    long remainingMillis = snapshot.schedule().closingTimeMs() - snapshot.clock().timeMs();
    return remainingMillis
        > manifest.getTimeouts().tickIntervalMs() + (2 * CASTING_INTERVAL_MILLIS);
  }

  private <T> T retryUntilAvailable(ServerPool.Call<BoardSource, T> call)
      throws InterruptedIOException {
    for (boolean isFirstFailure = true; ; isFirstFailure = false) {
      try {
        return call.callServer(source);
      } catch (InterruptedIOException exception) {
        throw exception;
      } catch (IOException exception) {
        if (isFirstFailure) {
          LOGGER.warn("waiting for the board: {}", exception.getMessage());
        }
        Futures.sleep(RETRY_DELAY);
      }
    }
  }
}
