package org.mixvote.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.administration.input.Document;

class CastingExpectationsTest {
  private static final String HISTORY =
      """
      {"event": "saved", "time_us": 3000000, "log_index": 6, "requests": [
        {"epoch_time_ms": 1000, "duration_ms": 10, "outcome": "overloaded"},
        {"epoch_time_ms": 1500, "duration_ms": 10, "outcome": "overloaded"},
        {"epoch_time_ms": 1900, "duration_ms": 200, "outcome": "overloaded"},
        {"epoch_time_ms": 2900, "duration_ms": 100, "outcome": "ok"}]}
      {"event": "saved", "time_us": 2900000, "log_index": 5}
      {"event": "refused", "time_us": 5000000}
      {"event": "saved", "time_us": 5000000, "log_index": 4}
      {"event": "saved", "time_us": 6000000, "log_index": 6}
      {"event": "saved", "time_us": 7000000, "log_index": 8}
      """;

  @TempDir Path directory;

  @Test
  void countsTheDistinctSecondsOfEachRefusal() throws IOException {
    assertThat(listFailures("{'refusal_seconds': {'overloaded': 2}}")).isEmpty();
    assertThat(listFailures("{'refusal_seconds': {'overloaded': 3, 'rate_limited': 1}}"))
        .containsExactly(
            "refusal_seconds.overloaded is 2, expected at least 3",
            "refusal_seconds.rate_limited is 0, expected at least 1");
  }

  @Test
  void onlyAReceiptOfAHigherLogIndexEndsAGap() throws IOException {
    assertThat(listFailures("{'maximum_receipt_gap_ms': 4000}")).isEmpty();
    assertThat(listFailures("{'maximum_receipt_gap_ms': 3999}"))
        .containsExactly("no receipt arrived for 4000 ms, expected at most 3999");
  }

  private List<String> listFailures(String expected) throws IOException {
    Path file = Files.writeString(directory.resolve("expected.json"), expected.replace('\'', '"'));
    return Document.parseFile(file, new JsonMapper(), CastingExpectations::parseExpectations)
        .listFailures(Files.writeString(directory.resolve("history.jsonl"), HISTORY));
  }
}
