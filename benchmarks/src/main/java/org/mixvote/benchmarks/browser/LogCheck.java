package org.mixvote.benchmarks.browser;

import java.util.HashMap;
import java.util.Map;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;

/**
 * Compares a log with the generators' records. Each acknowledged ballot must be at its receipt's
 * index, and any other logged ballot must have been sent. No ballot may be logged twice.
 */
final class LogCheck {
  private final Map<Hash, Long> expectedIndexes = new HashMap<>();
  private long nextLogIndex;
  private long acknowledgedCount;
  private long matchedCount;
  private long unacknowledgedLoggedCount;
  private long unexpectedCount;

  void addRecords(BallotStore ballots) {
    for (int index = 0; index < ballots.countBallots(); index++) {
      long logIndex = ballots.getLogIndex(index);
      if (logIndex != BallotStore.UNSENT) {
        expectedIndexes.put(Hash.compute(ballots.getBallot(index)), logIndex);
        acknowledgedCount += logIndex >= 0 ? 1 : 0;
      }
    }
  }

  /** Takes the log's entries in order. */
  void checkEntry(byte[] entry) {
    long logIndex = nextLogIndex++;
    if (BallotEntry.isBallot(entry)) {
      Long expectedIndex = expectedIndexes.remove(Hash.compute(entry));
      if (expectedIndex != null && expectedIndex == logIndex) {
        matchedCount++;
      } else if (expectedIndex != null && expectedIndex == BallotStore.UNACKNOWLEDGED) {
        unacknowledgedLoggedCount++;
      } else {
        unexpectedCount++;
      }
    }
  }

  boolean hasPassed() {
    return acknowledgedCount > 0 && matchedCount == acknowledgedCount && unexpectedCount == 0;
  }

  @Override
  public String toString() {
    return "%s: acknowledged=%s missing=%s unexpected_or_duplicate=%s logged_without_receipt=%s"
        .formatted(
            hasPassed() ? "PASSED" : "FAILED",
            acknowledgedCount,
            acknowledgedCount - matchedCount,
            unexpectedCount,
            unacknowledgedLoggedCount);
  }
}
