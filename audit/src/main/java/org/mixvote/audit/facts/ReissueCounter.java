package org.mixvote.audit.facts;

import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mixvote.audit.facts.ElectionFacts.ReissueHour;
import org.mixvote.audit.facts.ElectionFacts.Reissues;

/** Counts reissues and the ballots that follow them. Its sets hold roll indexes. */
final class ReissueCounter {
  private final BitSet reissuedIndexes = new BitSet();
  private final BitSet indexesWithBallot = new BitSet();
  private final BitSet indexesWithBallotOfRevokedKey = new BitSet();
  private final BitSet indexesWithBallotOfReissuedKey = new BitSet();
  private final Map<Long, ReissueHour> hours = new LinkedHashMap<>();
  private int afterBallotCount;
  private long ballotCount;
  private int replacedBallotCount;

  void recordReissue(int rollIndex, long timeMs) {
    reissuedIndexes.set(rollIndex);
    if (indexesWithBallot.get(rollIndex)) {
      indexesWithBallotOfRevokedKey.set(rollIndex);
      afterBallotCount++;
    }
    hours.merge(
        Duration.ofMillis(timeMs).toHours(),
        new ReissueHour(timeMs, timeMs, 1),
        (hour, _) -> new ReissueHour(hour.firstTimeMs(), timeMs, hour.count() + 1));
  }

  void recordBallot(int rollIndex) {
    indexesWithBallot.set(rollIndex);
    if (reissuedIndexes.get(rollIndex)) {
      indexesWithBallotOfReissuedKey.set(rollIndex);
      ballotCount++;
    }
    if (indexesWithBallotOfRevokedKey.get(rollIndex)) {
      indexesWithBallotOfRevokedKey.clear(rollIndex);
      replacedBallotCount++;
    }
  }

  Reissues toReissues() {
    return new Reissues(
        hours.values().stream().mapToInt(ReissueHour::count).sum(),
        reissuedIndexes.cardinality(),
        afterBallotCount,
        ballotCount,
        indexesWithBallotOfReissuedKey.cardinality(),
        replacedBallotCount,
        List.copyOf(hours.values()));
  }
}
