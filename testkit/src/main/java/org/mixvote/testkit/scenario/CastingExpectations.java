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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.mixvote.administration.input.Document;
import org.mixvote.testkit.history.format.EventFile;

/**
 * What the voters' history must show: that the load stayed at a limit of the replicas, or that
 * receipts resumed in time.
 *
 * @param refusalSeconds for each error code, the minimum number of distinct seconds in which a
 *     voter got it
 * @param maximumReceiptGapMs if present, the limit on the time between consecutive receipts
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
    private final LongStream.Builder receiptTimesMs = LongStream.builder();

    void addEvent(JsonNode event) {
      if (event.required("event").asText().equals("saved")) {
        receiptTimesMs.accept(event.required("time_us").asLong() / 1000);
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

    long computeLongestReceiptGapMs() {
      long[] timesMs = receiptTimesMs.build().sorted().toArray();
      return IntStream.range(1, timesMs.length)
          .mapToLong(index -> timesMs[index] - timesMs[index - 1])
          .max()
          .orElse(0);
    }
  }
}
