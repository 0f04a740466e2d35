package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.administration.voters.GeneratedList.Damage;
import org.mixvote.common.ProgressListener;

/** Properties of the import on generated lists, clean and with shifted cells. */
class ShiftedRowsTest {
  private static final int SEED_COUNT = 100;
  private static final List<Double> DAMAGED_SHARES = List.of(0.01, 0.1, 0.3, 0.7, 1.0);
  private static final List<Damage> DAMAGES = List.of(Damage.values());

  @TempDir Path directory;

  @Test
  void cleanListsGetNoRejection() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      GeneratedList list = new GeneratedList(seed);
      ImportSummary summary = checkList(list);

      assertThat(summary.rejectedCount()).as("seed %s: %s", seed, summary.firstFindings()).isZero();
      if (!list.omitsEmptyCells()) {
        assertThat(summary.firstFindings()).noneMatch(finding -> finding.contains("separator"));
      }
    }
  }

  @Test
  void noShiftExcludesAnEligibleVoterWithoutAFinding() throws IOException {
    int damagedCount = 0;
    for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
      GeneratedList list = new GeneratedList(seed);
      Set<Integer> lineNumbers = damageRows(list, seed);
      lineNumbers.removeIf(list::isSelected);
      damagedCount += lineNumbers.size();
      if (!lineNumbers.isEmpty()) {
        checkList(list);
        lineNumbers.removeAll(readReportedLines(_ -> true));
        assertThat(lineNumbers).as("seed %s", seed).isEmpty();
      }
    }
    assertThat(damagedCount).isGreaterThan(1000);
  }

  @Test
  void everyShiftedRowIsRejectedByDefault() throws IOException {
    int damagedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      GeneratedList list = new GeneratedList(seed);
      if (!list.omitsEmptyCells()) {
        Set<Integer> lineNumbers = damageRows(list, seed);
        damagedCount += lineNumbers.size();
        checkList(list);
        assertThat(readReportedLines("rejected"::equals))
            .as("seed %s", seed)
            .containsAll(lineNumbers);
      }
    }
    assertThat(damagedCount).isGreaterThan(1000);
  }

  private static Set<Integer> damageRows(GeneratedList list, int seed) {
    return list.damageRows(
        DAMAGES.get(seed % DAMAGES.size()), DAMAGED_SHARES.get(seed % DAMAGED_SHARES.size()));
  }

  private Set<Integer> readReportedLines(Predicate<String> severityFilter) throws IOException {
    return Files.readAllLines(directory.resolve("report")).stream()
        .skip(1)
        .map(line -> line.replace("\"", "").split(",", 3))
        .filter(cells -> severityFilter.test(cells[1]))
        .map(cells -> Integer.valueOf(cells[0]))
        .collect(Collectors.toSet());
  }

  private ImportSummary checkList(GeneratedList list) throws IOException {
    Files.deleteIfExists(directory.resolve("report"));
    return new VoterList(
            Files.writeString(directory.resolve("list"), list.formatText()),
            new ListOptions(
                Map.of(),
                list.getFilters(),
                list.listIgnoredColumns(),
                UTF_8,
                true,
                list.omitsEmptyCells(),
                Optional.empty()),
            ProgressListener.NONE)
        .checkRows(directory.resolve("report"));
  }
}
