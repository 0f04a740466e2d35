package org.mixvote.board.environment;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.LongStream;

/** The median of the last five samples, which two outliers do not change. It starts at 0. */
public final class MovingMedian {
  private static final int SAMPLE_COUNT = 5;

  private final Deque<Long> samples = new ArrayDeque<>();
  private long value;

  public void addSample(long sample) {
    samples.addLast(sample);
    if (samples.size() > SAMPLE_COUNT) {
      samples.removeFirst();
    }
    value = selectLargest(samples.stream().mapToLong(Long::longValue), samples.size() / 2 + 1);
  }

  public boolean isFull() {
    return samples.size() == SAMPLE_COUNT;
  }

  public long getValue() {
    return value;
  }

  /** Returns the largest of {@code values} for {@code rank} 1, and so on; 0 if there are fewer. */
  public static long selectLargest(LongStream values, int rank) {
    long[] sorted = values.sorted().toArray();
    return rank <= sorted.length ? sorted[sorted.length - rank] : 0;
  }
}
