package org.mixvote.replica.status;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.client.status.ElectionStatus.TurnoutSample;
import org.mixvote.election.state.ElectionSnapshot;

/** Samples the turnout over time in bounded memory, by doubling the interval. Thread-safe. */
public final class TurnoutHistory {
  static final int MAXIMUM_SAMPLE_COUNT = 256;

  private final List<TurnoutSample> samples = new ArrayList<>();
  private long intervalMs = 1000;

  /** Records the turnout after a block. The last sample is at the close of polls. */
  public void recordSnapshot(ElectionSnapshot snapshot) {
    if (snapshot.schedule().hasOpened()) {
      long timeMs = snapshot.schedule().closedTimeMs().orElse(snapshot.clock().timeMs());
      recordSample(new TurnoutSample(timeMs, snapshot.turnout().voterCount()));
    }
  }

  synchronized void recordSample(TurnoutSample sample) {
    appendSample(sample);
    while (samples.size() > MAXIMUM_SAMPLE_COUNT) {
      intervalMs *= 2;
      List<TurnoutSample> previousSamples = List.copyOf(samples);
      samples.clear();
      previousSamples.forEach(this::appendSample);
    }
  }

  synchronized List<TurnoutSample> getSamples() {
    return List.copyOf(samples);
  }

  /** Returns the first sample, the last one, and up to {@code intervalCount} - 1 between them. */
  synchronized List<TurnoutSample> selectSamples(int intervalCount) {
    return samples.size() <= intervalCount
        ? getSamples()
        : IntStream.rangeClosed(0, intervalCount)
            .mapToObj(index -> samples.get(index * (samples.size() - 1) / intervalCount))
            .toList();
  }

  /** Keeps the first sample, and the newest one of each interval. */
  private void appendSample(TurnoutSample sample) {
    if (samples.size() > 1
        && samples.getLast().timeMs() / intervalMs == sample.timeMs() / intervalMs) {
      samples.removeLast();
    }
    samples.add(sample);
  }
}
