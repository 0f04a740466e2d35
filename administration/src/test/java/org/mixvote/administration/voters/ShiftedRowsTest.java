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

/** Properties of the import on generated lists, clean and with shifted cells. */
class ShiftedRowsTest {
  private static final int SEED_COUNT = 100;
  private static final List<Double> DAMAGED_SHARES = List.of(0.01, 0.1, 0.3, 0.7, 1.0);
  private static final List<Damage> DAMAGES = List.of(Damage.values());

  @TempDir Path directory;

  @Test
  void cleanListsGetNoRejectionAndFewWarnings() throws IOException {
    long rowCount = 0;
    long warningCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      GeneratedList list = new GeneratedList(seed);
      if (!list.canLackUsedCells()) {
        ImportSummary summary = checkList(list);
        assertThat(readReportedLines(severity -> !severity.equals("warning")))
            .as("seed %s: %s", seed, summary.firstFindings())
            .hasSize(Math.toIntExact(summary.rejectedCount()))
            .allMatch(
                lineNumber -> list.hasSingleShortRow() && lineNumber == list.getRowCount() + 1);
        rowCount += summary.rowCount();
        warningCount += summary.warningCount();
      }
    }
    assertThat(warningCount).isLessThan(rowCount / 100);
  }

  @Test
  void noShiftExcludesAnEligibleVoterWithoutAFinding() throws IOException {
    int damagedCount = 0;
    for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
      GeneratedList list = new GeneratedList(seed);
      Set<Integer> lineNumbers =
          list.damageRows(
              DAMAGES.get(seed % DAMAGES.size()), DAMAGED_SHARES.get(seed % DAMAGED_SHARES.size()));
      lineNumbers.removeIf(list::isSelected);
      damagedCount += lineNumbers.size();
      if (!lineNumbers.isEmpty()) {
        lineNumbers.removeAll(findReportedLines(list));
        assertThat(lineNumbers).as("seed %s", seed).isEmpty();
      }
    }
    assertThat(damagedCount).isGreaterThan(1000);
  }

  /** The other shifted rows can be clean rows too. */
  @Test
  void mostShiftedEnvelopesGetAFinding() throws IOException {
    int damagedCount = 0;
    int missedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      GeneratedList list = new GeneratedList(seed);
      Set<Integer> lineNumbers =
          list.damageRows(seed % 2 == 0 ? Damage.SPLIT_WITH_SPACE : Damage.MISSING_CELL, 0.1);
      damagedCount += lineNumbers.size();
      lineNumbers.removeAll(findReportedLines(list));
      missedCount += lineNumbers.size();
    }
    assertThat(missedCount).isLessThan(damagedCount / 50);
  }

  private Set<Integer> findReportedLines(GeneratedList list) throws IOException {
    checkList(list);
    return readReportedLines(_ -> true);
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
                Optional.empty()))
        .checkRows(directory.resolve("report"));
  }
}
