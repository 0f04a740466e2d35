package org.mixvote.board.state;

import java.util.Comparator;

/**
 * How far consensus had advanced on a stopped replica's disk.
 *
 * @param height the number of decided blocks
 * @param preparedRound the round of the prepared block at {@code height}, or -1 if there is none
 * @param intact false for a restored, empty or damaged disk, which is no donor and so sorts first
 */
public record DiskProgress(long height, int preparedRound, boolean intact)
    implements Comparable<DiskProgress> {
  @Override
  public int compareTo(DiskProgress other) {
    return Comparator.comparing(DiskProgress::intact)
        .thenComparingLong(DiskProgress::height)
        .thenComparingInt(DiskProgress::preparedRound)
        .compare(this, other);
  }
}
