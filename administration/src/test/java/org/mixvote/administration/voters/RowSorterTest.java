package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.ProgressListener;

class RowSorterTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void repeatedHeadersDoNotFillTheSample(int voterCount) throws IOException {
    String header = "Street,City,House number,Name,ZIP,State,Voter ID\n";
    String rows =
        IntStream.range(0, voterCount)
            .mapToObj("Oak St,Springfield,1%1$s,Ann Lee,62701,IL,%1$s\n"::formatted)
            .collect(Collectors.joining());

    assertThat(ImportedList.importText(directory, header + rows + header.repeat(1000)).envelopes())
        .hasSize(voterCount)
        .allMatch(envelope -> envelope.endsWith("IL 62701"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s.0", "'%s", "00%s"})
  void spreadsheetFormsOfIdsGiveTheSameOrder(String idFormat) throws IOException {
    assertThat(sortLineNumbers(idFormat)).hasSize(20).isEqualTo(sortLineNumbers("%s"));
  }

  private List<Long> sortLineNumbers(String idFormat) throws IOException {
    String text =
        IntStream.range(703000, 703020)
            .mapToObj(id -> idFormat.formatted(id) + ",Ann Lee,Way 1\n")
            .collect(Collectors.joining("", "id,name,address\n", ""));
    CsvReader csv = CsvReader.open(new BufferedReader(new StringReader(text)), _ -> List.of());
    ListOptions options =
        new ListOptions(Map.of(), Map.of(), List.of(), UTF_8, true, false, Optional.empty());
    List<Long> lineNumbers = new ArrayList<>();
    try (RowSorter sorter =
        new RowSorter(
            new VoterColumns(csv.getHeader(), options), directory, ProgressListener.NONE)) {
      csv.readRows(sorter::addRow);
      sorter.drainRows(row -> lineNumbers.add(row.firstLineNumber()));
    }
    return lineNumbers;
  }
}
