package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.ProgressListener;

/** A tilde ends a line. */
class RegisterIdListTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id~7~ab12",
        "\ufeffEnvelopes of 3 May~~Register ID~007~~AB-12~",
        "ID;~7.0;~Ab 12;",
        "city;Voter ID;city~Bern;\"=\"\"007\"\"\";Bern~;;~\"Biel~Bienne\";ab.12;"
      })
  void readsTheSameIdsHoweverTheListIsSaved(String text) throws IOException {
    assertThat(readRows(text, List.of(), true))
        .map(row -> RegisterId.of(row.id()).folded())
        .containsExactly("7", "ab12");
  }

  @Test
  void statesTheErrorOfEachUnreadableRow() throws IOException {
    assertThat(readRows("id,reason~1,paper~1.2E+11,~3~4,a,b~5,\"a~6,b\"", List.of(), true))
        .map(row -> row.lineNumber() + " " + row.error().orElse(row.otherCells().toString()))
        .satisfiesExactly(
            text -> assertThat(text).isEqualTo("2 [paper, ]"),
            text -> assertThat(text).startsWith("3 id").contains("rounded"),
            text -> assertThat(text).startsWith("4 the row has 1 cells"),
            text -> assertThat(text).startsWith("5 the row has 3 cells"),
            text -> assertThat(text).startsWith("6 the row has a quoted cell"));
  }

  @Test
  void refusesMoreRowsThanTheLimitWithoutCountingEmptyOnes() throws IOException {
    assertThat(readRows("id~1~2~~3~4~5~", List.of(), true)).hasSize(5);
    assertThatThrownBy(() -> readRows("id~1~2~3~4~5~6", List.of(), true))
        .hasMessageContaining("more than 5 rows");
  }

  @Test
  void needsAColumnUnlessOnlyOneCanBeTheId() throws IOException {
    assertThat(readRows("1~2", List.of(), false)).map(RegisterIdList.Row::id).contains("1", "2");
    assertThat(readRows("1,2", List.of("2", "1"), false).getFirst().id()).isEqualTo("2-1");
    assertThatThrownBy(() -> readRows("1,2", List.of(), false)).hasMessageContaining("--id-column");
    assertThatThrownBy(() -> readRows("1~2", List.of(), true)).hasMessageContaining("--no-header");
    assertThatThrownBy(() -> readRows("id,voter id~1,2", List.of(), true))
        .hasMessageContaining("all look like the id");
  }

  @Test
  void separatorsMatterOnlyBetweenVotersWhoShareTheDigits() throws IOException {
    Path list =
        Files.writeString(
            directory.resolve("list"), "id,name,address\n1-23,Ann,Way\n12-3,Bob,Way\n4-5,Eve,Way");
    new VoterList(list, ListOptions.DEFAULT, ProgressListener.NONE)
        .importRows(
            AssignmentKey.generate(),
            Optional.empty(),
            directory.resolve("report"),
            directory.resolve("store"));
    List<RegisterId> ids = Stream.of("01.23", "123", "45", "6").map(RegisterId::of).toList();

    Map<RegisterId, List<NumberedVoter>> voters =
        new VoterStore(directory.resolve("store"), 3).findVoters(ids);

    assertThat(voters).containsOnlyKeys(ids.subList(0, 3));
    assertThat(voters.get(ids.get(0))).map(entry -> entry.voter().name()).containsExactly("Ann");
    assertThat(voters.get(ids.get(1))).hasSize(2);
    assertThat(voters.get(ids.get(2))).map(entry -> entry.voter().name()).containsExactly("Eve");
  }

  private List<RegisterIdList.Row> readRows(String text, List<String> idColumns, boolean hasHeader)
      throws IOException {
    List<RegisterIdList.Row> rows = new ArrayList<>();
    new RegisterIdList(
            Files.writeString(directory.resolve("list"), text.replace('~', '\n')),
            idColumns,
            UTF_8,
            hasHeader,
            /* allowsShortRows= */ false)
        .readRows(
            List.of("Reason", "address"),
            /* maximumRowCount= */ 5,
            ProgressListener.NONE,
            rows::add);
    return rows;
  }
}
