package org.mixvote.client.board;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.LogSegment;
import org.mixvote.tlog.cache.LogPosition;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;

/** Reads ever longer prefixes of one certified log from replicas. Not thread-safe. */
final class LogCursor {
  /** Beyond this lag, tiles are faster than segments because they download in parallel. */
  private static final int MAXIMUM_SEGMENT_LAG = 4 * LogSegment.MAXIMUM_ENTRY_COUNT;

  private record VerifiedSegment(LogSegment segment, MerkleFrontier endFrontier) {}

  private final BoardSource source;
  private final LogIdentity identity;

  private LogPosition position;

  LogCursor(BoardSource source, LogIdentity identity, LogPosition start) {
    this.position = start;
    this.source = source;
    this.identity = identity;
  }

  LogPosition getPosition() {
    return position;
  }

  /**
   * Waits for new entries and passes them to {@code consumer}, each exactly once across calls.
   *
   * @param hedgeDelay the wait for one replica before the next is asked too; zero asks all at once
   * @return the checkpoint of exactly the entries read so far, unless more are known to follow
   * @throws ForkException if a quorum certified a log that does not extend those entries
   */
  Optional<CertifiedCheckpoint> readEntries(Duration hedgeDelay, TiledLog.BatchConsumer consumer)
      throws IOException {
    VerifiedSegment verified = fetchSegment(hedgeDelay, position.frontier(), position.checkpoint());
    CertifiedCheckpoint target = verified.segment().checkpoint();
    position = new LogPosition(verified.endFrontier(), Optional.of(target));
    consumer.acceptEntries(verified.segment().entries());
    if (target.getSize() - position.frontier().getSize() > MAXIMUM_SEGMENT_LAG) {
      TiledLog.open(source, target)
          .scanEntries(
              position.frontier().getSize(),
              entries -> {
                position =
                    new LogPosition(
                        extendFrontier(position.frontier(), entries), position.checkpoint());
                consumer.acceptEntries(entries);
              });
    }
    return position.checkpoint().filter(_ -> target.getSize() == position.frontier().getSize());
  }

  /** Asks another replica each time, so that none can hold this reader back with stale segments. */
  private VerifiedSegment fetchSegment(
      Duration hedgeDelay, MerkleFrontier start, Optional<CertifiedCheckpoint> knownCheckpoint)
      throws IOException {
    String path = BoardPaths.SEGMENT + "?start=" + start.getSize();
    BoardCopy.Decoder<VerifiedSegment> decoder =
        bytes -> verifySegment(LogSegment.fromBytes(bytes), start, knownCheckpoint);
    return source
        .getCopies()
        .callNext(
            hedgeDelay, copy -> copy.readResource(path, LogSegment.MAXIMUM_BYTE_COUNT, decoder));
  }

  private VerifiedSegment verifySegment(
      LogSegment segment, MerkleFrontier start, Optional<CertifiedCheckpoint> knownCheckpoint) {
    CertifiedCheckpoint target = segment.checkpoint();
    segment.start().verify(start.getSize(), target.getSize(), target.getRoot());
    target.verify(identity);
    if (!segment.start().root().equals(start.computeRoot())) {
      // The empty log has one root, so a differing root implies an earlier checkpoint.
      throw new ForkException(knownCheckpoint.orElseThrow(), target);
    }
    MerkleFrontier end = extendFrontier(start, segment.entries());
    // Otherwise the fastest replica could limit this reader to one entry for each round trip.
    if (end.getSize() < target.getSize() && !segment.isFull()) {
      throw new MalformedDataException(
          "the segment ends at index %s, before its size limit and the checkpoint's size %s"
              .formatted(end.getSize(), target.getSize()));
    }
    MerkleProofs.verifyConsistency(
        end.getSize(), end.computeRoot(), target.getSize(), target.getRoot(), segment.endProof());
    return new VerifiedSegment(segment, end);
  }

  private static MerkleFrontier extendFrontier(MerkleFrontier start, List<byte[]> entries) {
    MerkleFrontier end = start.copy();
    LogEntries.mapEntries(entries, MerkleHash::hashLeaf).forEach(end::append);
    return end;
  }
}
