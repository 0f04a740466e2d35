package org.mixvote.administration.voters;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No ineligible or repeated person gets a credential without a finding. */
class EligibilityTest {
  @TempDir Path directory;

  @Test
  void findsADeathAmongSeveralFilteredCells() throws IOException {
    ImportedList list =
        ImportedList.importText(
            directory,
            "id,name,address,Status,County\n1,Ann,Way 1,Active,Kent\n1,Ann,Way 1,Dead,Kent\n2,Bob,Way 2,Active,Kent",
            Map.of("Status", List.of("Active"), "County", List.of("Kent")));

    assertThat(list.ids()).containsExactly("2");
  }

  @Test
  void comparesSelectedRowsWithExcludedOnes() throws IOException {
    ImportedList list =
        ImportedList.importText(
            directory,
            """
        id,name,address,Status
        001,Ann,,Deceased
        1,Ann,Way 1,Active
        2,Bob,Way 2,Active
        2,Bob,Way 9,Moved
        3-45,Eve,Way 3,Active
        34-5,Max,Way 4,Deceased
        """
                + "3-4,Ida,Way 5,Removed\n".repeat(1001));

    assertThat(list.ids()).containsExactly("2", "3-45");
    assertThat(list.getFindings())
        .containsExactly(
            "line 3: rejected: id \"1\" is also on line 2, which is excluded with \"Deceased\"",
            "line 4: warning: id \"2\" is also on line 5, which is excluded with \"Moved\"; it gets a credential");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1'234.00",
        "1’234.0",
        "1,234.00",
        "1.234,00",
        "1 234,00",
        "1\u202f234,00",
        "1234.000",
        "1234,0000"
      })
  void rejectsAnIdThatRepeatsAsAFormattedNumber(String id) throws IOException {
    assertThat(
            ImportedList.importText(
                    directory, "id;name;address\n1234;Ann;Way 1\n%s;Ann;Way 9".formatted(id))
                .summary()
                .rejectedCount())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "Code,A,A,D",
    "Flag,1,0,1",
    "Situación,Alta,Baja,Alta",
    "DOD,'','',2029-01-02",
    "Note,Ask Bob,Calls often,Reported deceased"
  })
  void warnsOfAStatusUnderAnUnknownHeader(String header, String first, String second, String third)
      throws IOException {
    String text =
        "id,name,address,%s\n1,Ann,Way 1,%s\n2,Bob,Way 2,%s\n3,Eve,Way 3,%s"
            .formatted(header, first, second, third);

    assertThat(ImportedList.importText(directory, text).getFindings())
        .singleElement()
        .asString()
        .contains("may be a status", third);
  }

  @Test
  void staysSilentAboutUnrelatedColumns() throws IOException {
    assertThat(
            ImportedList.importText(
                    directory,
                    "id,name,address,Sex,Ward,Card,Type\n1,Ann,Way 1,F,N,10001,R\n2,Bob,Way 2,M,S,10002,R")
                .getFindings())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ann Lee (deceased),Way 1", "Ann Lee †,Way 1", "Ann Lee,VERSTORBEN"})
  void rejectsADeathNoteOnTheEnvelope(String cells) throws IOException {
    assertThat(ImportedList.importText(directory, "id,name,address\n1," + cells).getFindings())
        .singleElement()
        .asString()
        .contains("rejected", "states a death");
  }
}
