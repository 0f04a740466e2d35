package org.mixvote.administration.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.TestSetup;
import org.mixvote.administration.voters.ImportSummary;
import org.mixvote.administration.voters.ListOptions;
import org.mixvote.administration.voters.VoterList;
import org.mixvote.common.ProgressListener;

/** A directory is rebuilt from a list that earlier releases read as the roll of the test setup. */
class RebuildTest {
  private static final String LIST =
      """
      id,name,address,suffix,status,note
      007,Zoë Müller,Dorfstrasse 1,,Active,
      8,"=cmd|<script>""x""</script>",Way 8,,Active,
      9,ليلى حسن,Way 9,,Deceased,
      103,Voter 103,CONFIDENTIAL,,Active,
      104,Voter 104,HauptstraÃŸe 4,,Active,
      105,Voter 105,Way 5,Jr,Active,
      106,Voter 106,Way 6, Sion,,Active,
      107,Voter 107,#N/A,,Active,
      107,Voter 107,Way 7,,Active,
      108,Voter 108,Way 8,,Active,"
      201,Enclosed Voter,Way 1,,Active,
      202,Enclosed Voter,Way 2,,Active,"
      203,Once Rejected,Way 3,,Active,
      109,Voter 109,Way 9,,Active,
      110,Voter 110,Way 10,,Active,
      111,Voter 111,Way 11,,Active,
      """;

  private static final ListOptions ACTIVE_ROWS =
      new ListOptions(
          Map.of(),
          Map.of("status", List.of("Active")),
          List.of(),
          UTF_8,
          true,
          false,
          Optional.empty());

  @TempDir Path directory;
  private TestSetup setup;
  private RegistrarDirectory original;

  @BeforeEach
  void issueRoll() throws IOException {
    setup = new TestSetup(directory);
    original = setup.getRegistrar(0);
  }

  @Test
  void acceptsExactlyTheVotersOfTheRollParts() throws IOException {
    ImportSummary summary = rebuildDirectory(LIST, ACTIVE_ROWS);
    RegistrarDirectory rebuilt =
        new RegistrarDirectory(directory.resolve("rebuilt"), original.getKey());

    assertThat(
            RollSigning.signRoll(
                rebuilt,
                List.of(directory.resolve("part-0"), directory.resolve("part-1")),
                directory.resolve("roll"),
                directory.resolve("signature"),
                ProgressListener.NONE))
        .isEqualTo(setup.getManifest().getRollReference().id());
    assertThat(summary.rejectedCount()).isEqualTo(2);
    assertThat(Files.readString(directory.resolve("report")))
        .contains(
            "is a placeholder; the voter is on the issued roll",
            "have no voter with this id and name");
    assertThat(
            rebuilt.getVoters().readVoter(setup.findRollIndex("107")).voter().listEnvelopeLines())
        .containsExactly("Voter 107", "Way 7");
    assertThat(
            rebuilt.getVoters().readVoter(setup.findRollIndex("104")).voter().listEnvelopeLines())
        .containsExactly("Voter 104", "HauptstraÃŸe 4");
  }

  @Test
  void prefersAnInvalidRowToOneWithShiftedCells() throws IOException {
    rebuildDirectory(
        LIST.replace("104,Voter 104,", "104,Voter 104,Old Road, 1,,Moved,x\n104,Voter 104,"),
        ACTIVE_ROWS);

    assertThat(
            RegistrarDirectory.openVoters(directory.resolve("rebuilt"))
                .readVoter(setup.findRollIndex("104"))
                .voter()
                .addressLines())
        .containsExactly("HauptstraÃŸe 4");
  }

  @Test
  void keepsTwoVotersWhoseIdsAreNowOne() throws IOException {
    List<String> rows =
        TestSetup.listRows().stream()
            .map(
                row ->
                    row.replace("110,Voter 110", "1234,Ann")
                        .replace("111,Voter 111", "1'234.00,Ann"))
            .toList();
    // The folded form in which an earlier release tagged the second id.
    RegistrarDirectory issued =
        setup.importAndIssue(
            "issued", 0, rows.stream().map(row -> row.replace("1'234.00", "123400")).toList());

    assertThat(
            RegistrarDirectory.importVoters(
                    directory.resolve("rebuilt"),
                    issued.getDraft(),
                    issued.getKey(),
                    new VoterList(
                        Files.writeString(
                            directory.resolve("list"),
                            "id,name,address,language\n" + String.join("\n", rows)),
                        ListOptions.DEFAULT,
                        ProgressListener.NONE),
                    Optional.of(issued.getAssignment()),
                    directory.resolve("report"),
                    _ -> {})
                .acceptedCount())
        .isEqualTo(TestSetup.ROLL_SIZE);
  }

  @Test
  void refusesAListThatLacksAVoter() {
    assertThatThrownBy(() -> rebuildDirectory(LIST.replace("Voter 110", "Another Person")))
        .hasMessageContaining("the list lacks voters of the roll parts");
    assertThat(directory.resolve("rebuilt")).doesNotExist();
  }

  @Test
  void refusesTwoAddressesForOneVoter() {
    assertThatThrownBy(() -> rebuildDirectory(LIST + "110,Voter 110,New Road 9,,Active,\n"))
        .hasMessageContaining("conflicting rows");
    assertThat(directory.resolve("report"))
        .content(UTF_8)
        .contains("different names or addresses on lines 16 and 18");
  }

  @Test
  void usesAnExcludedRowOnlyIfItsVoterHasNoOther() throws IOException {
    ImportSummary summary =
        rebuildDirectory(
            LIST.replace("110,Voter", "110,Voter 110,Old Road 1,,Moved,\n110,Voter"), ACTIVE_ROWS);

    assertThat(summary.excludedCount()).isEqualTo(1);
    assertThat(summary.firstFindings())
        .anyMatch(finding -> finding.startsWith("line 4: warning: the row is excluded"));
    assertThat(
            RegistrarDirectory.openVoters(directory.resolve("rebuilt"))
                .readVoter(setup.findRollIndex("110"))
                .voter()
                .addressLines())
        .containsExactly("Way 10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Old Road 1,,Moved,    | New Name,Way 10,,Active,    | has the issued name only in
          Old Road 1,,Moved,    | New Name,Way 10,,Inactive,  | has the issued name only in
          Old Road, 1,,Moved,x  | New Name,Way 10,,Active,    | has the issued name only in
          Old Road, 1,,Moved,x  | New Name,Way 10,,Inactive,  | has the issued name only in
          Old Road 1,,Active,   | New Name,Way 10,,Active,    | may be a former one
          Old Road, 1,,Moved,x  | Voter 110,Way 10,,Inactive, | addresses on lines 16 and 17
          """)
  void refusesAFormerAddressBesideARenamedOrExcludedRow(
      String formerCells, String currentCells, String expectedCause) {
    String text = LIST.replace("Way 10,,Active,", formerCells + "\n110," + currentCells);

    assertThatThrownBy(() -> rebuildDirectory(text, ACTIVE_ROWS))
        .hasMessageContaining("other names or conflicting rows");
    assertThat(directory.resolve("report")).content(UTF_8).contains(expectedCause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Active,New Road, 9", "Active,New Road, 9, Sion", "Active New Road 9"})
  void refusesAFormerAddressBesideARowWithAShiftedId(String currentCells) {
    String text =
        formatList("status,address,id,name", "Active,Way 1,$1")
            .replace(
                "Active,Way 1,110", "Moved,Old Road 1,110,Voter 110\n" + currentCells + ",110");

    assertThatThrownBy(() -> rebuildDirectory(text, ACTIVE_ROWS))
        .hasMessageContaining("conflicting rows");
    assertThat(directory.resolve("report")).content(UTF_8).contains("has the issued name only in");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.1E+2,Voter 110,New Road 9,Active | true  | whose id is unreadable
          ,New Name,New Road 9,Active        | true  | whose id is unreadable
          110 Voter 110,New Road 9,Active    | true  | whose id is unreadable
          "#N/A",Voter 110,New Road 9,Active | false | whose id is unreadable
          110,New Name,New Road 9,Active     | false | may be a former one; pass --where
          110,New Name,CONFIDENTIAL,Active   | false | may be a former one; pass --where
          110,Voter 110,New Road, 9,Active   | false | different names or addresses
          """)
  void refusesAFormerAddressBesideAnUnusableCurrentRow(
      String currentRow, boolean hasFilter, String expectedCause) {
    String text =
        formatList("id,name,address,status", "$1,Way 1,Active")
            .replace("Voter 110,Way 1,Active", "Voter 110,Old Road 1,Moved\n" + currentRow);

    assertThatThrownBy(() -> rebuildDirectory(text, hasFilter ? ACTIVE_ROWS : ListOptions.DEFAULT))
        .hasMessageContaining("conflicting rows");
    assertThat(directory.resolve("report")).content(UTF_8).contains(expectedCause);
  }

  @Test
  void acceptsSelectedRowsBesideAnUnreadableId() throws IOException {
    String text = formatList("id,name,address,status", "$1,Way 1,Active") + "\n,Ann,Way 2,Active";

    assertThat(rebuildDirectory(text, ACTIVE_ROWS).acceptedCount()).isEqualTo(TestSetup.ROLL_SIZE);
  }

  @Test
  void excludedRowsDoNotChangeTheAddressOrder() throws IOException {
    String text =
        formatList("id,name,address,zip,status", "$1,Oak St,62701,Active\n$1,Elm St,2134,Moved");

    assertThat(rebuildDirectory(text, ACTIVE_ROWS).country()).isEqualTo("US");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Inactive", "Active"})
  void infersTheAddressOrderFromExcludedRowsThatAreAccepted(String outlierStatus)
      throws IOException {
    String text =
        formatList("id,name,address,zip,status", "$1,Oak St,62701,Inactive")
            .replace("110,Oak St,62701,Inactive", "110,Elm St,2134," + outlierStatus);

    assertThat(rebuildDirectory(text, ACTIVE_ROWS).country()).isEqualTo("US");
  }

  /** In {@code rowTemplate}, $1 is the id and name of each issued voter. */
  private static String formatList(String header, String rowTemplate) {
    return TestSetup.listRows().stream()
        .map(row -> row.replaceFirst("(?s)^([^,]*,[^,]*),.*", rowTemplate))
        .collect(Collectors.joining("\n", header + "\n", ""));
  }

  private ImportSummary rebuildDirectory(String text) throws IOException {
    return rebuildDirectory(text, ListOptions.DEFAULT);
  }

  private ImportSummary rebuildDirectory(String text, ListOptions options) throws IOException {
    return RegistrarDirectory.importVoters(
        directory.resolve("rebuilt"),
        original.getDraft(),
        original.getKey(),
        new VoterList(
            Files.writeString(directory.resolve("list"), text), options, ProgressListener.NONE),
        Optional.of(
            RollSigning.readIssuedAssignment(
                original.getDraft(),
                original.getKey(),
                List.of(directory.resolve("part-1"), directory.resolve("part-0")))),
        directory.resolve("report"),
        _ -> {});
  }
}
