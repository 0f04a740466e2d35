package org.mixvote.rehearsal.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.rehearsal.workload.TestWorkloads.ELECTION;
import static org.mixvote.rehearsal.workload.TestWorkloads.HEADER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.common.MalformedDataException;

class WorkloadFilesTest {
  private static final String VOTES =
      HEADER + "20,417,cast,yes\n900,417,cast,\n1500,417,replay,no\n";
  private static final List<String> EXPECTED_ROWS =
      List.of("20 417 CAST [1]", "900 417 CAST [0]", "1500 417 REPLAY [2]");

  @TempDir Path directory;

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        VOTES,
        "\ufeff" + VOTES.replace("\n", "\r\n"),
        VOTES.replace("\n", "\r").strip(),
        "sep=;\n" + VOTES.replace(',', ';'),
        VOTES.replace(',', '\t'),
        VOTES.replace(",", " , "),
        VOTES.toUpperCase(Locale.ROOT).replace('_', ' '),
        "\"Votes\" of Sunday\n,,,\n" + VOTES.replace("\n", "\n\n,,,\n"),
        VOTES.replace("\n", ",,\n"),
        VOTES.replace("1500", "1'500").replace("417", "417.0").replace("900", "9e+02"),
        VOTES.replaceAll("\\w+", "\"$0\""),
        "note,bridge,action,voter,time_ms\n\"a,\nb\",yes,cast,417,20\n,,cast,417,900\n,no,replay,417,1500");
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsSpreadsheetFormsAsTheCleanFile(String votes) throws IOException {
    assertThat(describeRows(readFiles(ELECTION, votes.getBytes(UTF_8)))).isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void readsMarkedEncodingsAndRefusesUnmarkedOnes() throws IOException {
    assertThat(describeRows(readFiles("\ufeff" + ELECTION, ("\ufeff" + VOTES).getBytes(UTF_16LE))))
        .isEqualTo(EXPECTED_ROWS);
    assertThatThrownBy(() -> readFiles(ELECTION, ("Brücke\n" + VOTES).getBytes(ISO_8859_1)))
        .hasMessageContaining("votes.csv: line 1 is not UTF-8");
  }

  @Test
  void appliesTheDefaultRevoteInterval() throws IOException {
    assertThat(readFiles(ELECTION, HEADER.getBytes(UTF_8)).getElection().revoteIntervalMs())
        .isEqualTo(10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1500        | 1.500         | line 4: time_ms is "1.500", expected a non-negative integer
      900,417     | 900,2000      | line 3: voter is "2000", expected 0 to 1999
      900,417     | 900,-1        | line 3: voter is "-1"
      replay      | vote          | line 4: action is "vote", expected cast, retry, replay, revoke or reissue
      417,replay  | 418,replay    | voter 418 has no earlier ballot
      yes         | maybe         | line 2: bridge is "maybe", expected an empty cell or one of [yes, no]
      cast,yes    | cast          | line 2: has 3 cells, but the header has 4
      1500        | 1,500         | line 4: has 5 cells, but the header has 4
      900         | "900          | line 3: a quoted cell is not closed
      bridge      | tunnel        | line 1: the header has no column bridge
      bridge      | bridge,Bridge | line 1: the header has the column bridge twice
      """)
  void namesTheLineAndCauseOfABadRow(String original, String replacement, String expected) {
    assertThatThrownBy(
            () -> readFiles(ELECTION, VOTES.replace(original, replacement).getBytes(UTF_8)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContainingAll("votes.csv", expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2000      | 0         | roll_size is 0, expected an integer from 1
      2000      | 20.5      | roll_size is 20.5
      roll_size | size      | roll_size is missing
      comment   | roll_size | Duplicate field
      true      | "no"      | revoting_allowed is "no", expected true or false
      "no"      | "YES"     | questions[0].choices[1] is "YES"
      bridge    | Voter     | questions[0].id is "Voter"
      ]}]}      | ]}}       | line 2:
      """)
  void namesTheKeyAndCauseOfABadElection(String original, String replacement, String expected) {
    assertThatThrownBy(
            () -> readFiles(ELECTION.replace(original, replacement), VOTES.getBytes(UTF_8)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContainingAll("election.json", expected);
  }

  @Test
  void readsBackAGeneratedWorkload() throws IOException {
    Workload generated = WorkloadGenerator.generateWorkload(3000, 2500, 1);
    WorkloadWriter.writeWorkload(generated, directory);
    Workload read = WorkloadReader.readWorkload(directory);
    assertThat(read.getElection()).isEqualTo(generated.getElection());
    assertThat(describeRows(read)).isEqualTo(describeRows(generated));
  }

  @Test
  void generatesUnevenTrafficAtTheRequestedRate() {
    Workload workload = WorkloadGenerator.generateWorkload(10_000, 2500, 2);
    List<Integer> rows = IntStream.range(0, workload.getRowCount()).boxed().toList();
    Map<Integer, Long> castCounts =
        rows.stream()
            .filter(row -> workload.getAction(row) == Action.CAST)
            .collect(groupingBy(workload::getVoter, counting()));
    int closeTimeMs = workload.getElection().closeTimeMs();
    assertThat(castCounts.values()).hasSize(10_000).anyMatch(count -> count > 5);
    assertThat(rows).map(workload::getAction).contains(Action.RETRY, Action.REPLAY);
    assertThat(rows).anyMatch(row -> workload.getAnswers(row).contains(0));
    assertThat(rows).filteredOn(row -> workload.getTimeMs(row) >= closeTimeMs).hasSize(10);
    assertThat(1000.0 * rows.size() / closeTimeMs).isBetween(2400.0, 2600.0);
  }

  private Workload readFiles(String election, byte[] votes) throws IOException {
    Files.writeString(directory.resolve("election.json"), election);
    Files.write(directory.resolve("votes.csv"), votes);
    return WorkloadReader.readWorkload(directory);
  }

  private static List<String> describeRows(Workload workload) {
    return IntStream.range(0, workload.getRowCount())
        .mapToObj(
            row ->
                "%s %s %s %s"
                    .formatted(
                        workload.getTimeMs(row),
                        workload.getVoter(row),
                        workload.getAction(row),
                        workload.getAnswers(row)))
        .toList();
  }

  @Test
  void generatesNoRevoteWithinTheRevoteInterval() {
    WorkloadElection election =
        new WorkloadElection(
            5000,
            true,
            0,
            true,
            10_000,
            List.of(new WorkloadElection.WorkloadQuestion("a", List.of("b"))));
    Workload workload = WorkloadGenerator.generateWorkload(election, 100, 3);
    Map<Integer, Integer> castTimesMs = new HashMap<>();
    List<Integer> intervalsMs = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < workload.getRowCount(); rowIndex++) {
      int timeMs = workload.getTimeMs(rowIndex);
      if (workload.getAction(rowIndex) == Action.CAST) {
        Integer previousTimeMs = castTimesMs.put(workload.getVoter(rowIndex), timeMs);
        if (previousTimeMs != null) {
          intervalsMs.add(timeMs - previousTimeMs);
        }
      }
    }
    assertThat(castTimesMs).hasSize(5000);
    assertThat(intervalsMs).isNotEmpty().allMatch(intervalMs -> intervalMs > 10_000);
  }
}
