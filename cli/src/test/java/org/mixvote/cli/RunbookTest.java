package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunbookTest {
  private static final Path RUNBOOK = Path.of("../docs/runbook.md");

  @Test
  void everyFaultScenarioHasASection() throws IOException {
    String covered =
        findMatches(RUNBOOK, "Rehearsed by:\\*\\* (.*)\\.")
            .collect(Collectors.joining("|"))
            .replace(", ", "|")
            .replace("`", "")
            .replace("*", ".*");
    try (Stream<Path> scenarios = Files.list(Path.of("../testkit/scenarios"))) {
      assertThat(scenarios.map(file -> file.getFileName().toString()))
          .isNotEmpty()
          .allMatch(name -> name.matches("(" + covered + ")\\.json"), "named in " + RUNBOOK);
    }
  }

  @Test
  void everyAlertLinksToASection() throws IOException {
    List<String> anchors =
        findMatches(RUNBOOK, "## (.*)")
            .map(heading -> heading.toLowerCase(Locale.ROOT).replace(' ', '-'))
            .toList();
    assertThat(findMatches(Path.of("../deploy/prometheus/alerts.yml"), "runbook.md#(.*)"))
        .isNotEmpty()
        .isSubsetOf(anchors);
  }

  @Test
  void everyAlertIsExplainedAndTested() throws IOException {
    List<String> names =
        findMatches(Path.of("../deploy/prometheus/alerts.yml"), "alert: Mixvote(\\w+)").toList();
    assertThat(findMatches(RUNBOOK, "`(\\w+)`")).containsAll(names);
    assertThat(findMatches(Path.of("../deploy/prometheus/alerts.test.yml"), "\"Mixvote(\\w+)"))
        .hasSameElementsAs(names);
  }

  @Test
  void everyCommandIsInABlockThatTheDrillRuns() throws IOException {
    assertThat(findMatches(RUNBOOK, "`((?:mixvote|curl) [^`]*)`")).isEmpty();
  }

  private static Stream<String> findMatches(Path file, String pattern) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1));
  }
}
