package org.mixvote.administration.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetCsvTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "3/4",
        "0%",
        "+5%",
        "007",
        "1e5",
        "(2)",
        "1 May",
        "März 2030",
        "8:30 PM",
        "CHF 20",
        "€5",
        "True",
        "#N/A",
        "=A1"
      })
  void marksTextThatASpreadsheetWouldConvert(String label) {
    assertThat(SpreadsheetCsv.COMMA.formatRow(List.of(label, 7)))
        .isEqualTo("\"'" + label + "\",7\r\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "May",
        "Yes",
        "8001 Zürich",
        "1 May Street",
        "E1 6FR",
        "1234-5E78-9012-3A56-7890-1234"
      })
  void leavesOtherTextUnchanged(String label) {
    assertThat(SpreadsheetCsv.COMMA.formatRow(List.of(label))).isEqualTo("\"" + label + "\"\r\n");
  }
}
