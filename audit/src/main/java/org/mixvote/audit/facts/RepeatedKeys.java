package org.mixvote.audit.facts;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.mixvote.audit.facts.ElectionFacts.RollKeys;
import org.mixvote.election.manifest.Roll;

/** Finds equal keys on a roll, with 8 bytes of memory for each key. */
final class RepeatedKeys {
  private RepeatedKeys() {}

  static RollKeys findRepeatedKeys(Roll roll) {
    // A row is a key's hash code followed by its roll index, so sorting groups equal keys.
    long[] rows = new long[roll.getSize()];
    Arrays.parallelSetAll(
        rows, index -> ((long) Arrays.hashCode(roll.getKeyBytes(index)) << Integer.SIZE) | index);
    Arrays.sort(rows);
    BitSet repeatedIndexes = new BitSet();
    Map<ByteBuffer, Integer> groupIndexes = new TreeMap<>();
    for (int rowIndex = 0; rowIndex < rows.length; rowIndex++) {
      if (!sharesHashCode(rows, rowIndex)) {
        groupIndexes.clear();
        // Most groups have one key, and reading it would miss the cache.
        if (!sharesHashCode(rows, rowIndex + 1)) {
          continue;
        }
      }
      int rollIndex = (int) rows[rowIndex];
      Integer earlierIndex =
          groupIndexes.putIfAbsent(ByteBuffer.wrap(roll.getKeyBytes(rollIndex)), rollIndex);
      if (earlierIndex != null) {
        repeatedIndexes.set(earlierIndex);
        repeatedIndexes.set(rollIndex);
      }
    }
    return new RollKeys(
        roll.getSize(),
        repeatedIndexes.cardinality(),
        repeatedIndexes.stream().limit(ElectionFacts.MAXIMUM_SAMPLE_SIZE).boxed().toList());
  }

  /** Tells whether the row at {@code rowIndex} exists and has the hash code of its predecessor. */
  private static boolean sharesHashCode(long[] rows, int rowIndex) {
    return rowIndex > 0
        && rowIndex < rows.length
        && (rows[rowIndex] >> Integer.SIZE) == (rows[rowIndex - 1] >> Integer.SIZE);
  }
}
