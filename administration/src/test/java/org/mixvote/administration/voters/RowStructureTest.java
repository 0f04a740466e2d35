package org.mixvote.administration.voters;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No voter is lost or misread because of quotes, cell counts or headers. A tilde ends a line. */
class RowStructureTest {
  private static final String HEADER = "id,first name,last name,street,zip,city,Status,ward,phone";

  private static final String SPLIT_CITY_LIST =
      "id,name,street,city,ward~1,Ann,Way 1,Bern~2,Bob,Way 2,Sion~3,Eve,Way 3,Thun,Nord~4,Ida,Way 4,Biel,Bienne";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void readsTheRowsBetweenTwoStrayQuotes(int columnIndex) throws IOException {
    List<List<String>> rows = createRows(6);
    for (int rowIndex : List.of(1, 4)) {
      rows.get(rowIndex).set(6, "Removed");
      rows.get(rowIndex).set(columnIndex, "\"");
    }
    ImportedList list = importRows(rows);

    assertThat(list.ids()).containsExactly("0", "2", "3", "5");
    assertThat(list.summary().rowCount()).isEqualTo(6);
    assertThat(list.getFindings())
        .map(finding -> finding.substring(0, 16))
        .containsExactly("line 3: rejected", "line 6: rejected");
  }

  @Test
  void stopsAtAListThatOmitsEmptyCells() throws IOException {
    assertThat(importText(SPLIT_CITY_LIST).getFindings())
        .hasSize(2)
        .allMatch(
            finding -> finding.contains("rejected: the row has 4 cells, but the header has 5"))
        .allMatch(finding -> finding.contains("--allow-short-rows"));
  }

  @Test
  @ExpectedToFail("a clean list with a ward named Bienne has the same text")
  void findsASplitCityIfShortRowsAreAllowed() throws IOException {
    assertThat(importShortRows(SPLIT_CITY_LIST).getFindings())
        .anyMatch(finding -> finding.startsWith("line 5"));
  }

  @Test
  void findsACellThatEveryRowLacks() throws IOException {
    assertThat(
            importText(
                    "id,name,address,city,Status,before~1,Ann,Bern,Active,Active,~2,Bob,Bern,Active,Away,~3,Eve,Bern,Active,Away,")
                .getFindings())
        .map(finding -> finding.substring(0, 15))
        .containsExactly("line 3: warning", "line 4: warning");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAMissingCellAmongColumnsWithTheSameValues(boolean allowsShortRows) throws IOException {
    String text =
        "id,name,address,federal,Status,local~1,Ann,Way 1,Active,Active,Away~2,Bob,Way 2,Active,Active~3,Eve,Way 3,Active,Away~4,Ida,Way 4,Away,Away,Away";

    assertThat((allowsShortRows ? importShortRows(text) : importText(text)).getFindings())
        .anyMatch(finding -> finding.startsWith("line 4"));
  }

  @Test
  void warnsOfAShiftedStatusInARowThatASpreadsheetHasPadded() throws IOException {
    String text = "id,name,address,Status,note~1,Ann,Way 1,Active,~2,Bob,Jr.,Way 2,Active";

    assertThat(importText(text).getFindings())
        .singleElement()
        .asString()
        .startsWith("line 3: warning: the column \"status\" excludes the row, but cell 5");
    assertThat(importText(text.replace("Active,~", "Active,Active~")).getFindings()).isEmpty();
  }

  @Test
  void warnsOfAnAcceptedAddressThatMayEncloseARow() throws IOException {
    ImportedList list = importText("id,name,address~1,Ann,\"Way 1~2,Bob,Way 2\"");

    assertThat(list.ids()).containsExactly("1");
    assertThat(list.getFindings())
        .containsExactly(
            "line 2: warning: a quoted cell extends to line 3 and may contain other voters' rows");
  }

  @Test
  void warnsOfEnclosedRowsWithOtherIdsInAnExcludedRow() throws IOException {
    assertThat(
            importText(
                    "id,name,address,Status,note~1,Ann,Way 1,Removed,\"~B-2,Bob,Way 2,Active,5'10\"")
                .getFindings())
        .singleElement()
        .asString()
        .contains("may contain other voters' rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      id,name,address,Status,note~1,Ann,Way 1,Active,~2,Bob, Jr.,Way 2,Active,         | has 6 cells, but the header has 5
      id,name,address,phone~1,Ann,Way 1,~2,Bob, Jr.,Way 2,                             | has 5 cells, but the header has 4
      id,name,address,phone~1,Ann,Way 1,~2,Bob,Way 2, Sion,                            | has 5 cells, but the header has 4
      id,name,street,city,note~1,Ann,Way 1,Sion,new~2,Bob,Way 2, Rear,Bern,            | has 6 cells, but the header has 5
      id,name,address,phone,~1,Ann,Way 1,,~2,Bob, Jr.,Way 2,,                          | has 6 cells, but the header has 5
      id,name,address~1,Ann,Way 1~2,Bob,Way 2,                                         | or end the header with a separator
      id,name,address,~1,Ann,Way 1,~2,Bob, Jr.,Way 2                                   | has a value after the last named column
      id;name;strasse;ort;kreis~1;Ann;Weg 1;Bern;Nord~2;Bob;Weg 2;Ost                  | has 4 cells, but the header has 5
      id;vorname;name;strasse;plz;ort;kreis~1;Ann;Lee;Weg 1;8001;Bern;Nord~2;Roy;Weg 2;8001;Bern;Nord | has 6 cells, but the header has 7
      id,name,address,Status,ward~1,Ann,Way 1,Active,N~2,Bob Way 2,Active,N            | has 4 cells, but the header has 5
      id,name,address,Status~1,Ann,Way 1,Active~ID,Name,Address,Status                 | repeats the header
      """)
  void rejectsARowWhoseCellsAreInOtherColumns(String text, String expectedCause)
      throws IOException {
    ImportedList list = importText(text);

    assertThat(list.ids()).containsExactly("1");
    assertThat(list.getFindings())
        .singleElement()
        .asString()
        .startsWith("line 3: rejected")
        .contains(expectedCause);
  }

  @Test
  void neverMisreadsOrExcludesARowWithOneSeparatorTooManyOrTooFew() throws IOException {
    List<List<String>> rows = createRows(1500);
    List<String> cleanEnvelopes = importRows(rows).envelopes();
    Random random = new Random(1);
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex += 10) {
      int columnIndex = 1 + random.nextInt(6);
      if (random.nextBoolean()) {
        rows.get(rowIndex)
            .add(columnIndex, List.of("Jr.", "Apt 4", "", "12").get(random.nextInt(4)));
      } else {
        rows.get(rowIndex).remove(columnIndex);
      }
    }
    ImportedList list = importRows(rows);

    assertThat(list.summary().rejectedCount()).isEqualTo(150);
    assertThat(list.envelopes()).hasSize(1350).isSubsetOf(cleanEnvelopes);
  }

  @Test
  void acceptsRowsThatOmitEmptyCellsOnlyIfAllowed() throws IOException {
    List<List<String>> rows = createRows(1500);
    List<String> cleanEnvelopes = importRows(rows).envelopes();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      List<String> cells = rows.get(rowIndex);
      while (rowIndex % 3 == 0 && cells.getLast().isEmpty()) {
        cells.removeLast();
      }
    }

    assertThat(importShortRows(formatRows(rows)).envelopes()).isEqualTo(cleanEnvelopes);
    assertThat(importRows(rows).summary().rejectedCount())
        .isEqualTo(rows.stream().filter(cells -> cells.size() < 9).count())
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,\"Postal~address\"~1,Ann,Way 1~2,Bob,Way 2",
        "\"Title~of the list\"~\"Voter~ID\";\"Full~name\";address;\"Phone~(home; work)\"~1;Ann;Way 1;~2;Bob;Way 2;",
        "id,name,address,\"phone~1,Ann,Way 1,~2,Bob,Way 2,5\"",
        "id,name,address,~1,Ann,Way 1,~2,Bob,Way 2,",
        "name,address,id~\"Ann~c/o Roy\",Way 1,1~Bob,Way 2,2",
        "name,note,id,address~Ann,\"registered~2019, by letter\",1,Way 1~Bob,,2,Way 2",
        "id,name,address,note~1,Ann,Way 1,\"Before:~2015, Old Road 4, Bern, BE\"~2,Bob,Way 2,",
        "id,name,address~1,Ann,\"c/o Roy~12, Rose Court, Flat 3~45, High St, Leeds\"~2,Bob,Way 2",
        "id,name,address,,~1,Ann,Way 1,,~2,Bob,Way 2,,",
        "id,name,address~1,Ann,\"Flat 2~12, rue Haute, Lyon\"~2,Bob,Way 2"
      })
  void acceptsEveryRowOfAnOrdinaryList(String text) throws IOException {
    ImportedList list = importText(text);

    assertThat(list.ids()).containsExactly("1", "2");
    assertThat(list.summary().rowCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2,Bob, Jr.,Way 2,Active | warning: the column "status" excludes the row, but cell 5
      2,Bob,Way 2,Activenew   | warning: the column "status" excludes the row, but cell 4
      2,Bob,Way 2Active,new   | warning: the column "status" excludes the row, but cell 3
      2,Bob,Active,new        | warning: the column "status" excludes the row, but cell 3
      2,Bob,Active            | rejected: the row has 3 cells
      2,Bob,Way 2,Active,new, | rejected: the row has 6 cells
      """)
  void findsAShiftedStatusIfShortRowsAreAllowed(String row, String expectedFinding)
      throws IOException {
    ImportedList list = importShortRows("id,name,address,Status,note~1,Ann,Way 1,Active~" + row);

    assertThat(list.ids()).containsExactly("1");
    assertThat(list.getFindings())
        .singleElement()
        .asString()
        .startsWith("line 3: " + expectedFinding);
  }

  @ParameterizedTest
  @CsvSource({
    "language,de",
    "country,France",
    "address 2,Flat 2",
    "mailing address,Box 1 3001 Bern"
  })
  void acceptsRowsThatOmitAUsedLastColumnOnlyIfAllowed(String name, String value)
      throws IOException {
    String text =
        "id,name,address,%s~1,Ann,Way 1,~2,Bob,Way 2,%s~3,Eve,Way 3,~".formatted(name, value);
    ImportedList list = importText(text.replace(",~", "~"));

    assertThat(list.ids()).containsExactly("2");
    assertThat(list.getFindings())
        .filteredOn(finding -> finding.contains("has 3 cells, but the header has 4"))
        .hasSize(2);
    assertThat(importShortRows(text.replace(",~", "~")).envelopes())
        .hasSize(3)
        .isEqualTo(importText(text).envelopes());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      language | de    | Way 1,3011,Be
      language | de    | 3011,Bern,de
      ward     | North | 3011,Bern,North
      ward     | North | Way 1,3011,North
      """)
  void rejectsEveryShortRowOfAListWithoutEmptyCells(String name, String value, String shortCells)
      throws IOException {
    StringBuilder text = new StringBuilder("id,name,street,zip,city," + name);
    for (int index = 0; index < 2000; index++) {
      text.append(
          "~%s,Ann,%s"
              .formatted(
                  index,
                  index % 50 == 0 ? shortCells : "Way %s,3011,Bern,%s".formatted(index, value)));
    }

    assertThat(importText(text.toString()).ids())
        .hasSize(1960)
        .noneMatch(id -> Integer.parseInt(id) % 50 == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      language | 3011,Bern | 900
      ward     | Bern,     | 1000
      ward     | Rear,3011,Bern, | 1000
      """)
  void acceptsTheSameRowsInEveryOrder(String name, String firstCells, int firstRowCount)
      throws IOException {
    String header = "id,name,street,zip,city," + name + "~";
    List<String> lines =
        IntStream.range(0, 2500)
            .mapToObj(
                index ->
                    "%1$s,Ann,Way %1$s,%2$s"
                        .formatted(index, index < firstRowCount ? firstCells : "3600,Thun,"))
            .collect(Collectors.toCollection(ArrayList::new));
    List<String> expectedIds = importText(header + String.join("~", lines)).ids();
    Collections.shuffle(lines, new Random(1));

    assertThat(importText(header + String.join("~", lines)).ids())
        .contains("2499")
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,address~1,Ann,\"Way 1~2,Bob,Way 2~3,Eve,Way 3\"",
        "id,name,address,city,Status~1,Ann,\"Way 1~2,Bob,Way 2,Bern,Active~3,Eve,Way 3\",Bern,Moved",
        "id,name,address,phone,email,note~1,Ann,\"Way 1~2,Bob,Way 2,555~3,Eve,Way 3\",556",
        "id,name,address,language~1,\"Ann,Way 1~2,Bob,Way 2,~3,Eve\",Way 3"
      })
  void readsARowThatStrayQuotesEncloseInAUsedCell(String text) throws IOException {
    ImportedList list = importShortRows(text);

    assertThat(list.ids()).contains("2");
    assertThat(list.summary().rowCount()).isEqualTo(3);
    assertThat(list.getFindings()).anyMatch(finding -> finding.startsWith("line 2: rejected"));
  }

  @Test
  void stopsAtAnAppendedFileWithAnotherColumnOrder() {
    assertThatThrownBy(
            () ->
                importText(
                    "id,name,address,Status~1,Ann,Way 1,Active~Status,Name,Address,ID~Active,Bob,Way 2,2"))
        .hasMessageContaining("line 3: the header repeats with another column order");
  }

  @Test
  void warnsOfAVoterAboveTheHeader() throws IOException {
    assertThat(
            importText("Register of 2030,,~1,Ann,Way 1~id,name,address~x2,Bob,Way 2").getFindings())
        .singleElement()
        .asString()
        .startsWith("line 2: warning")
        .contains("above the header");
  }

  private static List<List<String>> createRows(int rowCount) {
    List<List<String>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      String letters = Integer.toString(index, 26).replaceAll("\\d", "x");
      rows.add(
          new ArrayList<>(
              List.of(
                  Integer.toString(index),
                  "Ann" + letters,
                  "Lee" + letters,
                  "Way " + index,
                  Integer.toString(1000 + index),
                  "Sion" + letters,
                  "Active",
                  index % 7 == 0 ? "North" : "",
                  index % 11 == 0 ? "555 " + index : "")));
    }
    return rows;
  }

  private ImportedList importRows(List<List<String>> rows) throws IOException {
    return importText(formatRows(rows));
  }

  private static String formatRows(List<List<String>> rows) {
    return HEADER
        + "~"
        + String.join("~", rows.stream().map(cells -> String.join(",", cells)).toList());
  }

  private ImportedList importShortRows(String text) throws IOException {
    return ImportedList.importText(directory, text.replace('~', '\n'), /* allowsShortRows= */ true);
  }

  private ImportedList importText(String text) throws IOException {
    return ImportedList.importText(directory, text.replace('~', '\n'));
  }
}
