package org.mixvote.audit.facts;

import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.mixvote.audit.facts.ElectionFacts.ReissueHour;
import org.mixvote.audit.facts.ElectionFacts.Reissues;
import org.mixvote.election.state.ballots.RollChanges;

/** Counts the facts on reissues that the state lacks. Its sets hold roll indexes. */
final class ReissueCounter {
  private final BitSet reissuedIndexes = new BitSet();
  private final BitSet indexesWithBallot = new BitSet();
  private final BitSet indexesWithBallotOfReissuedKey = new BitSet();
  private final Map<Long, ReissueHour> hours = new LinkedHashMap<>();
  private int afterBallotCount;

  void recordReissue(int rollIndex, long timeMs) {
    reissuedIndexes.set(rollIndex);
    if (indexesWithBallot.get(rollIndex)) {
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
    }
  }

  Reissues toReissues(RollChanges totals) {
    return new Reissues(
        totals.reissueCount(),
        reissuedIndexes.cardinality(),
        afterBallotCount,
        totals.ballotCountAfterReissue(),
        indexesWithBallotOfReissuedKey.cardinality(),
        totals.replacedBallotCount(),
        List.copyOf(hours.values()));
  }
}
