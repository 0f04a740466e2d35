package org.mixvote.administration.voters;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Counts the values of a column in bounded memory. */
public final class ValueCounts {
  private static final String OTHER_VALUES = "(other values)";

  private final int maximumValueCount;
  private final Map<String, Long> counts = new HashMap<>();

  public ValueCounts(int maximumValueCount) {
    this.maximumValueCount = maximumValueCount;
  }

  /** Counts {@code value}, and returns whether it had no count of its own before. */
  public boolean addValue(String value) {
    boolean isNew = !counts.containsKey(value);
    counts.merge(isNew && counts.size() >= maximumValueCount ? OTHER_VALUES : value, 1L, Long::sum);
    return isNew;
  }

  /** Returns whether some values have no count of their own. */
  boolean hasOverflowed() {
    return counts.size() > maximumValueCount;
  }

  boolean isOverflowLabel(String value) {
    return hasOverflowed() && value.equals(OTHER_VALUES);
  }

  public SortedMap<String, Long> toMap() {
    return new TreeMap<>(counts);
  }

  public static String formatCounts(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(
            entry ->
                "%.40s: %s"
                    .formatted(
                        entry.getKey().isEmpty() ? "(empty)" : entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", "));
  }
}
