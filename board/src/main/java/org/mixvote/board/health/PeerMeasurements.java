package org.mixvote.board.health;

import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.mixvote.board.environment.MovingMedian;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Probe;
import org.mixvote.common.DuplicateKeyDetector;

/** What the probes of one peer show. A Byzantine peer can choose every value. */
final class PeerMeasurements {
  private static final int MAXIMUM_UNANSWERED_COUNT = 256;

  private final ReplicaContext context;
  private final MovingMedian roundTripMillis = new MovingMedian();
  private final MovingMedian clockOffsetMillis = new MovingMedian();
  private final DuplicateKeyDetector duplicateKeyDetector = new DuplicateKeyDetector();
  private Optional<Probe> lastProbe = Optional.empty();
  private long arrivalMillis = ReplicaContext.DISTANT_PAST_MILLIS;
  private long echoedMillis = ReplicaContext.DISTANT_PAST_MILLIS;
  private long sampleMillis = ReplicaContext.DISTANT_PAST_MILLIS;
  private final NavigableSet<Long> unansweredSendMillis = new TreeSet<>();

  PeerMeasurements(ReplicaContext context) {
    this.context = context;
  }

  void recordProbe(Probe probe) {
    if (findRecentProbe()
        .filter(previous -> previous.startNonce().equals(probe.startNonce()))
        .isEmpty()) {
      // The peer has just started or returned, so it could not answer earlier.
      unansweredSendMillis.clear();
    }
    duplicateKeyDetector.recordNonce(probe.startNonce(), context.getNowMillis());
    lastProbe = Optional.of(probe);
    arrivalMillis = context.getNowMillis();
    probe.echo().ifPresent(echo -> recordEcho(echo, probe.wallTimeMillis()));
  }

  Optional<Probe> findRecentProbe() {
    return isRecent(arrivalMillis) ? lastProbe : Optional.empty();
  }

  /**
   * Returns the probes sent after the last echoed one. Unlike a time, it ignores this replica's
   * pauses.
   */
  long getUnansweredCount() {
    return unansweredSendMillis.size();
  }

  /** Counts a probe to this peer, and returns its echo. */
  Optional<Probe.Echo> beginProbe() {
    if (unansweredSendMillis.size() < MAXIMUM_UNANSWERED_COUNT) {
      unansweredSendMillis.add(context.getNowMillis());
    }
    int holdMillis = Math.clamp(context.getNowMillis() - arrivalMillis, 0, Integer.MAX_VALUE);
    return findRecentProbe().map(probe -> new Probe.Echo(probe.sendMillis(), holdMillis));
  }

  boolean hasAllSamples() {
    return roundTripMillis.isFull();
  }

  OptionalLong findRoundTripMillis() {
    return findIfRecent(roundTripMillis);
  }

  OptionalLong findClockOffsetMillis() {
    return findIfRecent(clockOffsetMillis);
  }

  OptionalLong findFsyncMillis() {
    return findRecentProbe()
        .map(probe -> OptionalLong.of(probe.fsyncMillis()))
        .orElseGet(OptionalLong::empty);
  }

  boolean hasDuplicateKey() {
    return duplicateKeyDetector.hasDuplicateKey(context.getNowMillis());
  }

  long getDuplicateKeyCount() {
    return duplicateKeyDetector.getReturnCount();
  }

  /** Ignores a repeated echo, and one of a time that this process has not reached. */
  private void recordEcho(Probe.Echo echo, long peerTimeMillis) {
    if (echo.sendMillis() > echoedMillis && echo.sendMillis() <= arrivalMillis) {
      // Rounding to milliseconds can make a fast round trip negative.
      long durationMillis = Math.max(0, arrivalMillis - echo.holdMillis() - echo.sendMillis());
      roundTripMillis.addSample(durationMillis);
      clockOffsetMillis.addSample(
          peerTimeMillis - context.getHost().getWallTimeMillis() + durationMillis / 2);
      echoedMillis = echo.sendMillis();
      unansweredSendMillis.headSet(echoedMillis, true).clear();
      sampleMillis = arrivalMillis;
    }
  }

  private OptionalLong findIfRecent(MovingMedian median) {
    return isRecent(sampleMillis) ? OptionalLong.of(median.getValue()) : OptionalLong.empty();
  }

  private boolean isRecent(long timeMillis) {
    return context.getNowMillis() - timeMillis <= context.getTimeouts().getStalenessMillis();
  }
}
