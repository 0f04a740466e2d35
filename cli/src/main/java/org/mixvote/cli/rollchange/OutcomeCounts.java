package org.mixvote.cli.rollchange;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.mixvote.administration.rollchange.ChangeOutcome;

/** How many rows or changes have each outcome. */
record OutcomeCounts(SortedMap<ChangeOutcome, Long> countsByOutcome) {
  static OutcomeCounts of(List<ChangeOutcome> outcomes) {
    return new OutcomeCounts(
        outcomes.stream().collect(groupingBy(outcome -> outcome, TreeMap::new, counting())));
  }

  Map<String, Long> toJsonValue() {
    Map<String, Long> counts = new LinkedHashMap<>();
    countsByOutcome.forEach((outcome, count) -> counts.put(outcome.toString(), count));
    return counts;
  }

  String formatText() {
    return countsByOutcome.entrySet().stream()
        .map(
            count ->
                "%7s %s: %s\n"
                    .formatted(count.getValue(), count.getKey(), count.getKey().getExplanation()))
        .collect(joining());
  }
}
