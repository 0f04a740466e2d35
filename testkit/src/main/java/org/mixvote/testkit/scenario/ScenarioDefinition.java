package org.mixvote.testkit.scenario;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.administration.input.Document;
import org.mixvote.election.manifest.Roll;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.workload.WorkloadGenerator;
import org.mixvote.rehearsal.workload.WorkloadWriter;
import org.mixvote.testkit.fault.FaultSchedule;
import org.mixvote.testkit.scenario.cluster.JsonLines;

/** A committed scenario: a {@code faults.json} with the keys {@code load} and {@code expected}. */
record ScenarioDefinition(Path file, Load load, Expectations expectations) {
  private static final String SUFFIX = ".json";
  private static final String ELECTION_FILE_NAME = "election.json";
  private static final int LISTED_ROLL_SIZE = 20;
  private static final int DEFAULT_REVOTE_COUNT = 8;
  private static final int MAXIMUM_REVOTE_COUNT = 10_000;

  /** Writes {@code election.json} and {@code votes.csv}. */
  @FunctionalInterface
  interface Load {
    void writeFiles(Path workloadDirectory) throws IOException;
  }

  static List<String> listNames(Path definitionDirectory) throws IOException {
    try (Stream<Path> files = Files.list(definitionDirectory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  static ScenarioDefinition readDefinition(Path definitionDirectory, String name)
      throws IOException {
    Path file = definitionDirectory.resolve(name + SUFFIX);
    return Document.parseFile(
        file,
        new JsonMapper(),
        root -> {
          root.requireKnownKeys(
              List.of(
                  "description",
                  "load",
                  "manifest_version",
                  "default_timeouts",
                  "replica_count",
                  "mixer_count",
                  "faults",
                  "expected"));
          return new ScenarioDefinition(
              file,
              parseLoad(root.getField("load")),
              Expectations.parseExpectations(root.getField("expected")));
        });
  }

  void writeWorkload(Path workloadDirectory) throws IOException {
    load.writeFiles(Files.createDirectories(workloadDirectory));
    Files.copy(file, workloadDirectory.resolve(FaultSchedule.FILE_NAME));
  }

  /** Runs the scenario under {@code outputDirectory}, and returns every failure. */
  List<String> runAndCheck(Path outputDirectory, Progress progress)
      throws IOException, InterruptedException {
    Path workloadDirectory = outputDirectory.resolve("workload");
    Path dataDirectory = outputDirectory.resolve("data");
    writeWorkload(workloadDirectory);
    ScenarioReport report = ScenarioRun.runScenario(workloadDirectory, dataDirectory, progress);
    JsonLines.appendLine(outputDirectory.resolve("report.json"), report);
    return expectations.listFailures(report, new ClusterDirectory(dataDirectory));
  }

  /** Returns the load of {@link #parseVotes} under the rules that {@code load} sets. */
  private static Load parseLoad(Document load) {
    Load votes = parseVotes(load);
    JsonMapper mapper = new JsonMapper();
    ObjectNode rules = mapper.createObjectNode();
    for (String key : List.of("revoting_allowed", "scheduled_close")) {
      load.findField(key).ifPresent(value -> rules.put(key, value.toBoolean()));
    }
    load.findField("revote_interval_ms")
        .ifPresent(value -> rules.put("revote_interval_ms", value.toInteger(0, Integer.MAX_VALUE)));
    return directory -> {
      votes.writeFiles(directory);
      File file = directory.resolve(ELECTION_FILE_NAME).toFile();
      mapper.writeValue(file, mapper.readValue(file, ObjectNode.class).setAll(rules));
    };
  }

  private static Load parseVotes(Document load) {
    Optional<Document> answers = load.findField("answers");
    if (answers.isPresent()) {
      List<String> choices =
          answers.get().toList(0, LISTED_ROLL_SIZE).stream().map(Document::toText).toList();
      int revoteCount =
          load.findField("revote_count")
              .map(count -> count.toInteger(0, MAXIMUM_REVOTE_COUNT))
              .orElse(DEFAULT_REVOTE_COUNT);
      return directory -> writeListedAnswers(choices, revoteCount, directory);
    }
    int voterCount = load.getField("voter_count").toInteger(1, Roll.MAXIMUM_SIZE);
    int rate = load.getField("rate").toInteger(1, Integer.MAX_VALUE);
    int seed = load.getField("seed").toInteger(0, Integer.MAX_VALUE);
    return directory ->
        WorkloadWriter.writeWorkload(
            WorkloadGenerator.generateWorkload(voterCount, rate, seed), directory);
  }

  /**
   * Voter i revotes {@code revoteCount} / (i + 1) times, and ends with {@code answers[i]}: yes, no
   * or blank.
   */
  private static void writeListedAnswers(List<String> answers, int revoteCount, Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve(ELECTION_FILE_NAME),
        """
        {"roll_size": %s, "revoting_allowed": true, "close_time_ms": 2000,
         "questions": [{"id": "bridge", "choices": ["yes", "no"]}]}
        """
            .formatted(LISTED_ROLL_SIZE));
    StringBuilder rows = new StringBuilder("time_ms,voter,action,bridge\n");
    for (int voter = 0; voter < answers.size(); voter++) {
      String prefix = "%s,%s,cast,".formatted(50 * voter, voter);
      rows.repeat(prefix + "yes\n", revoteCount / (voter + 1));
      rows.append(prefix).append(answers.get(voter).replace("blank", "")).append('\n');
    }
    Files.writeString(directory.resolve("votes.csv"), rows);
  }
}
