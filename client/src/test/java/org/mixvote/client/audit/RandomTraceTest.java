package org.mixvote.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Directories;
import org.mixvote.election.json.Json;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.testing.RandomTrace;

/** Writes each trace to {@code target/traces}, for the comparison with the TypeScript verifier. */
class RandomTraceTest {
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "traces");
  private static final int TRACE_COUNT = Integer.getInteger("traceCount", 9);

  private record StepDocument(String entry, @Nullable String code, boolean permanent) {}

  private record TraceDocument(String manifest, String roll, List<StepDocument> steps) {}

  @Test
  void noEntryIsAppendedAfterItsPermanentRejection() throws IOException {
    Directories.deleteDirectory(OUTPUT_DIRECTORY);
    Files.createDirectories(OUTPUT_DIRECTORY);
    for (int seed = 0; seed < 2 * TRACE_COUNT; seed++) {
      TraceDocument trace =
          createDocument(seed < TRACE_COUNT ? new RandomTrace(seed) : new RandomTrace(seed, 4));
      Files.write(OUTPUT_DIRECTORY.resolve(seed + ".json"), Json.encode(trace));
      Map<String, StepDocument> permanentRejections = new HashMap<>();
      for (StepDocument step : trace.steps()) {
        if (step.permanent()) {
          permanentRejections.put(step.entry(), step);
        } else if (step.code() == null) {
          assertThat(permanentRejections.get(step.entry())).as("seed %s", seed).isNull();
        }
      }
      assertThat(permanentRejections).isNotEmpty();
    }
  }

  private static TraceDocument createDocument(RandomTrace trace) throws IOException {
    HexFormat hex = HexFormat.of();
    return new TraceDocument(
        hex.formatHex(trace.getElection().getManifest().toBytes()),
        hex.formatHex(trace.getElection().getRoll().toBlob().readChunk(0)),
        trace.getSteps().stream()
            .map(
                step ->
                    new StepDocument(
                        hex.formatHex(step.entry()),
                        step.rejection().map(RejectionCode::getName).orElse(null),
                        step.rejection().filter(RejectionCode::isPermanent).isPresent()))
            .toList());
  }
}
