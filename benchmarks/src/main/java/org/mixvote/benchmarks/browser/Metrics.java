package org.mixvote.benchmarks.browser;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counts and latencies of a phase, in intervals from its start. Thread-safe. */
final class Metrics {
  static final int INTERVAL_SECONDS = 5;

  /** The counts of a period, and its latencies in microseconds. */
  record Interval(Map<String, Long> counts, Map<String, Histogram> latencies) {
    Interval() {
      this(new HashMap<>(), new HashMap<>());
    }

    long getCount(String name) {
      return counts.getOrDefault(name, 0L);
    }

    Histogram getHistogram(String name) {
      return latencies.computeIfAbsent(
          name, _ -> new Histogram(/* numberOfSignificantValueDigits= */ 2));
    }

    void addInterval(Interval other) {
      other.counts.forEach((name, count) -> counts.merge(name, count, Long::sum));
      other.latencies.forEach((name, histogram) -> getHistogram(name).add(histogram));
    }
  }

  private final long startNanos;
  private final List<Interval> intervals = new ArrayList<>();

  Metrics(long startNanos) {
    this.startNanos = startNanos;
  }

  void addCount(String name) {
    addCount(name, 1);
  }

  synchronized void addCount(String name, long count) {
    getCurrentInterval().counts().merge(name, count, Long::sum);
  }

  void countError(String name, @Nullable String cause) {
    addCount("error." + name + "[" + cause + "]");
  }

  /** Records the time since {@code sinceNanos} in the current interval. */
  synchronized void recordLatency(String name, long sinceNanos) {
    getCurrentInterval()
        .getHistogram(name)
        .recordValue(Math.max(0, System.nanoTime() - sinceNanos) / 1000);
  }

  synchronized List<Interval> listIntervals() {
    return List.copyOf(intervals);
  }

  synchronized Interval computeTotal() {
    Interval total = new Interval();
    intervals.forEach(total::addInterval);
    return total;
  }

  synchronized JsonArray toJson() {
    JsonArray array = new JsonArray();
    for (Interval interval : intervals) {
      JsonObject members = new JsonObject();
      interval.counts().forEach(members::put);
      interval
          .latencies()
          .forEach((name, histogram) -> members.put(name, encodeHistogram(histogram)));
      array.add(members);
    }
    return array;
  }

  /** Adds the metrics that another generator's {@link #toJson} returned. */
  synchronized void addJson(JsonArray array) {
    for (int index = 0; index < array.size(); index++) {
      JsonObject members = array.getJsonObject(index);
      Interval interval = getInterval(index);
      for (String name : members.fieldNames()) {
        if (members.getValue(name) instanceof Number count) {
          interval.counts().merge(name, count.longValue(), Long::sum);
        } else {
          ByteBuffer encoded = ByteBuffer.wrap(members.getBinary(name));
          interval.getHistogram(name).add(Histogram.decodeFromByteBuffer(encoded, 0));
        }
      }
    }
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int byteCount = histogram.encodeIntoByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), byteCount);
  }

  private Interval getCurrentInterval() {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    return getInterval((int) Math.max(0, seconds / INTERVAL_SECONDS));
  }

  private Interval getInterval(int index) {
    while (intervals.size() <= index) {
      intervals.add(new Interval());
    }
    return intervals.get(index);
  }
}
