package org.mixvote.testkit.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.mixvote.administration.input.Document;
import org.mixvote.testkit.history.format.EventFile;

/**
 * What the voters' history must show: that the load stayed at a limit of the replicas, or that
 * receipts resumed in time.
 *
 * @param refusalSeconds for each error code, the minimum number of distinct seconds in which a
 *     voter got it
 * @param maximumReceiptGapMs if present, the limit on the wait for a receipt of a higher log index
 */
record CastingExpectations(
    Map<String, Integer> refusalSeconds, Optional<Integer> maximumReceiptGapMs) {

  static CastingExpectations parseExpectations(Document expected) {
    Map<String, Integer> refusalSeconds = new TreeMap<>();
    expected
        .findField("refusal_seconds")
        .ifPresent(
            counts -> {
              for (String code : counts.listKeys()) {
                refusalSeconds.put(code, counts.getField(code).toInteger(1, Integer.MAX_VALUE));
              }
            });
    return new CastingExpectations(
        refusalSeconds,
        expected
            .findField("maximum_receipt_gap_ms")
            .map(gap -> gap.toInteger(0, Integer.MAX_VALUE)));
  }

  /** Lists the unmet expectations. If polls never opened, {@code historyFile} does not exist. */
  List<String> listFailures(Path historyFile) throws IOException {
    Responses responses = new Responses();
    if (Files.exists(historyFile)) {
      EventFile.readEvents(historyFile, responses::addEvent);
    }
    List<String> failures = new ArrayList<>();
    refusalSeconds.forEach(
        (code, minimumCount) -> {
          if (responses.countSeconds(code) < minimumCount) {
            failures.add(
                "refusal_seconds.%s is %s, expected at least %s"
                    .formatted(code, responses.countSeconds(code), minimumCount));
          }
        });
    long gapMs = responses.computeLongestReceiptGapMs();
    maximumReceiptGapMs
        .filter(limitMs -> gapMs > limitMs)
        .map(
            limitMs ->
                "no receipt arrived for %s ms, expected at most %s".formatted(gapMs, limitMs))
        .ifPresent(failures::add);
    return failures;
  }

  private static final class Responses {
    private final Map<String, Set<Long>> epochSecondsByOutcome = new HashMap<>();
    private final NavigableMap<Long, Long> firstReceiptTimesByLogIndex = new TreeMap<>();

    void addEvent(JsonNode event) {
      if (event.required("event").asText().equals("saved")) {
        firstReceiptTimesByLogIndex.merge(
            event.required("log_index").asLong(),
            event.required("time_us").asLong() / 1000,
            Math::min);
      }
      for (JsonNode request : event.path("requests")) {
        long endTimeMs =
            request.required("epoch_time_ms").asLong() + request.required("duration_ms").asLong();
        epochSecondsByOutcome
            .computeIfAbsent(request.required("outcome").asText(), _ -> new HashSet<>())
            .add(endTimeMs / 1000);
      }
    }

    int countSeconds(String outcome) {
      return epochSecondsByOutcome.getOrDefault(outcome, Set.of()).size();
    }

    /** Ignores receipts for earlier log indexes, which replicas can issue without a quorum. */
    long computeLongestReceiptGapMs() {
      long longestGapMs = 0;
      long laterTimeMs = Long.MAX_VALUE;
      for (long timeMs : firstReceiptTimesByLogIndex.descendingMap().values()) {
        if (laterTimeMs != Long.MAX_VALUE) {
          longestGapMs = Math.max(longestGapMs, laterTimeMs - timeMs);
        }
        laterTimeMs = Math.min(laterTimeMs, timeMs);
      }
      return longestGapMs;
    }
  }
}
