package org.mixvote.audit.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.LogSelection.Candidate;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;

/**
 * Selects a board's log repeatedly, and compares the checkpoints of all polls, also of failed ones,
 * with the longest log. Not thread-safe.
 */
public final class LogTracker {
  /** The smallest are dropped first, since a conflict persists in the larger ones of its branch. */
  private static final int MAXIMUM_UNCOMPARED_COUNT = 4096;

  private final BoardReader source;
  private final LogIdentity identity;
  private final Predicate<BoardCopy> needsBlobCheck;
  private final NavigableMap<Long, CertifiedCheckpoint> uncomparedCheckpoints = new TreeMap<>();
  private @Nullable TiledLog longestLog;

  /** A copy that meets {@code needsBlobCheck} is skipped if it adds a blob which no copy has. */
  public LogTracker(BoardReader source, LogIdentity identity, Predicate<BoardCopy> needsBlobCheck) {
    this.source = source;
    this.identity = identity;
    this.needsBlobCheck = needsBlobCheck;
  }

  /**
   * Like {@link BoardReader#selectLog}. The selected log may be shorter than an earlier one.
   *
   * @throws ForkException if the checkpoints of two copies or two polls conflict
   */
  public LogSelection selectLog() throws IOException {
    BoardReader.Responses<Candidate> responses = source.pollCandidates(identity, needsBlobCheck);
    responses.values().forEach(candidate -> addUncompared(candidate.checkpoint()));
    LogSelection selection;
    try {
      selection = LogSelection.select(source, responses);
    } catch (InterruptedIOException interruption) {
      throw interruption;
    } catch (IOException failure) {
      // A checkpoint proves a fork even if its source lacks the files.
      compareCheckpoints();
      throw failure;
    }
    if (addLog(selection.log())) {
      long logSize = selection.log().getCheckpoint().getSize();
      responses.values().stream()
          .map(candidate -> candidate.checkpoint().getSize())
          .filter(size -> size <= logSize)
          .forEach(uncomparedCheckpoints::remove);
    }
    compareCheckpoints();
    return selection;
  }

  /** Includes {@code log} in the comparisons, and returns whether it is now the longest log. */
  public boolean addLog(TiledLog log) throws IOException {
    if (longestLog != null) {
      if (longestLog.getCheckpoint().getSize() > log.getCheckpoint().getSize()) {
        addUncompared(log.getCheckpoint());
        return false;
      }
      log.requirePrefix(longestLog.getCheckpoint());
    }
    longestLog = log;
    return true;
  }

  public Optional<TiledLog> findLongestLog() {
    return Optional.ofNullable(longestLog);
  }

  private void addUncompared(CertifiedCheckpoint checkpoint) {
    LogSelection.addBySize(uncomparedCheckpoints, checkpoint);
    if (uncomparedCheckpoints.size() > MAXIMUM_UNCOMPARED_COUNT) {
      uncomparedCheckpoints.pollFirstEntry();
    }
  }

  /** Checkpoints beyond the longest log stay uncompared until a log reaches them. */
  private void compareCheckpoints() throws IOException {
    if (longestLog == null) {
      return;
    }
    NavigableMap<Long, CertifiedCheckpoint> covered =
        uncomparedCheckpoints.headMap(longestLog.getCheckpoint().getSize(), true);
    while (!covered.isEmpty()) {
      longestLog.requirePrefix(covered.lastEntry().getValue());
      covered.pollLastEntry();
    }
  }
}
