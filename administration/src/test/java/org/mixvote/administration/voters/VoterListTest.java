package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.common.ProgressListener;

class VoterListTest {
  private static final AssignmentKey KEY = AssignmentKey.generate();
  private static final String CLEAN =
      """
      id,first_name,last_name,street,postal_code,city,language
      007,Zoë,Müller,"Hof Süd
      Dorfstrasse 1",01067,Dresden,de
      756.1234.5678.97,Luc,O'Neil,Rue du Pont 2,1950,Sion,fr
      A-3,明,王,Main Street 3,8000,Zürich,
      """;

  @TempDir Path directory;
  private int importCount;

  private record Result(
      ImportSummary summary, List<Voter> voters, Hash assignmentHash, String report) {}

  @Test
  void readsEveryCellAsText() throws IOException {
    assertThat(importText(CLEAN).voters())
        .containsExactlyInAnyOrder(
            new Voter(
                "007", "Zoë Müller", List.of("Hof Süd", "Dorfstrasse 1", "01067 Dresden"), "de"),
            new Voter(
                "756.1234.5678.97", "Luc O'Neil", List.of("Rue du Pont 2", "1950 Sion"), "fr"),
            new Voter("A-3", "明 王", List.of("Main Street 3", "8000 Zürich"), ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "muller", "MÜLLER, Zoe"})
  void findsAVoterByIdOrByANameWithoutAccents(String query) throws IOException {
    int voterCount = importText(CLEAN).voters().size();
    assertThat(new VoterStore(directory.resolve("store-1"), voterCount).searchVoters(query, 10))
        .map(match -> match.voter().id())
        .containsExactly("007");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "D'Arcy,1.1",
        "darcy,1.1",
        "11,1.1",
        "Michal Sorensen,2",
        "GROSS,3",
        "isik,4",
        "نیکنام,5"
      })
  void findsAVoterInAnotherSpelling(String query, String expectedId) throws IOException {
    importText(
        "id,name,address\n1.1,Maeve D’Arcy,Sion\n2,Michał Sørensen,Sion\n3,Uwe Groß,Sion\n4,Ali Işık,Sion\n5,نیک\u200cنام,Sion");
    assertThat(new VoterStore(directory.resolve("store-1"), 5).searchVoters(query, 10))
        .map(match -> match.voter().id())
        .containsExactly(expectedId);
  }

  @Test
  void assignsTheSameNumbersToTwoRegistersSpellings() throws IOException {
    assertThat(
            importText(
                    "id,name,address\n1.01,Uwe Groß,Sion\n2,Ali Işık,Sion\n3,Zoë D’Arcy-Roy,Sion")
                .assignmentHash())
        .isEqualTo(
            importText("id,name,address\n101,UWE GROSS,Sion\n2,ALİ IŞIK,Sion\n3,DARCY ROY ZOE,Sion")
                .assignmentHash());
  }

  static Stream<byte[]> listEquivalentFiles() {
    Stream<String> texts =
        Stream.of(
            CLEAN.replace(',', ';'),
            CLEAN.replace(',', '\t'),
            "sep=|\n" + CLEAN.replace(',', '|'),
            "\ufeff" + CLEAN.replace("\n", "\r\n"),
            CLEAN.replace('\n', '\r'),
            CLEAN.strip(),
            CLEAN.replace("007", "007.0").replace("1950", "1950.00"),
            CLEAN.replace("007", "００７").replace(",fr\n", ",ｆｒ.\n"),
            CLEAN.replace(",", " , "),
            "Register of \"Town, 2030\n,,,\n\n"
                + CLEAN.replace("\nA-3", "\n\n,, ,,,,\nA-3")
                + "\n\n",
            CLEAN.replace("id,first_name,last_name", "Voter ID, FIRST NAME ,Last-Name"),
            CLEAN.replace(
                "first_name,last_name,street,postal_code,city", "Vorname,Name,Straße,PLZ,Ort"),
            CLEAN.replace("007", "=\"007\"").replace("01067", "'01067"),
            CLEAN.replace(",de\n", ",German\n").replace(",fr\n", ",FR_ch\n"),
            CLEAN.replace("Rue du", "Rue\u00a0 du"),
            Normalizer.normalize(CLEAN, Normalizer.Form.NFD));
    return Stream.concat(
        texts.map(text -> text.getBytes(UTF_8)),
        Stream.of(StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)
            .map(("\ufeff" + CLEAN)::getBytes));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listEquivalentFiles")
  void givesTheResultOfTheCleanFile(byte[] content) throws IOException {
    Result expected = importText(CLEAN);
    Result actual = importBytes(content, Map.of());

    assertThat(actual.voters()).isEqualTo(expected.voters());
    assertThat(actual.assignmentHash()).isEqualTo(expected.assignmentHash());
    assertThat(actual.summary().firstFindings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1.2E+11,A,B,Way 1,1,C,de        | was rounded by a spreadsheet
      "7,56123E+12",A,B,Way 1,1,C,de  | was rounded by a spreadsheet
      ,A,B,Way 1,1,C,de               | id is empty
          5,A,B,Way 1,8.001e+03,C,de      | postal_code "8.001e+03" was rounded
      Total,3,,,,,                    | name "3" has no letter
      5,,,Way 1,1,C,de                | name is empty
      5,A,#N/A,Way 1,1,C,de           | last_name "#N/A" is a spreadsheet
      5,A,MÃ¼ller,Way 1,1,C,de        | wrong encoding
      5,A,Dvo?ák,Way 1,1,C,de         | wrong encoding
      5,A,B,,,,de                     | address is empty
      5,A,B,Way,1,8000,Bern,          | has 8 cells, but the header has 7
      5,A,B,Way,1,8000,Bern,de        | has 8 cells, but the header has 7
      5,A,B                           | has 3 cells, but the header has 7
      ID,a,b,street,code,city,language | repeats the header
      """)
  void namesTheLineAndCauseOfARejectedRow(String row, String expectedCause) throws IOException {
    ImportSummary summary = importText(CLEAN + "\n" + row).summary();

    assertThat(
            List.of(
                summary.rowCount(),
                (long) summary.acceptedCount(),
                summary.rejectedCount(),
                summary.emptyCount()))
        .containsExactly(5L, 3L, 1L, 1L);
    assertThat(summary.firstFindings())
        .singleElement()
        .asString()
        .startsWith("line 7: rejected")
        .contains(expectedCause);
  }

  @Test
  void reportsEveryKindOfDuplicate() throws IOException {
    Result result =
        importText(
            "id,name,address\n1,Ann,Bern\n2,Bob,Chur\n001,ANN,Bern\n2,Eve,Sion\n3,Ann,Bern\n2,Bob,Chur\n");

    assertThat(result.voters()).map(Voter::id).containsExactlyInAnyOrder("1", "3");
    assertThat(result.summary().firstFindings())
        .containsExactly(
            "line 3: rejected: id \"2\" is also on line 5, with another name or address",
            "line 4: rejected: id \"001\" is a duplicate of line 2, which is accepted",
            "line 5: rejected: id \"2\" is also on line 3, with another name or address",
            "line 6: warning: line 2 has the same name and address under another id; both get a credential",
            "line 7: rejected: id \"2\" is also on line 5, with another name or address");
  }

  @Test
  void accountsForEveryRowAcrossBatches() throws IOException {
    Result result =
        importText(
            IntStream.range(0, 20_000)
                .mapToObj(row -> "%1$s,Voter %1$s,Bern\n".formatted(row % 19_000))
                .collect(Collectors.joining("", "id,name,address\n", "")));

    assertThat(result.voters().stream().map(Voter::id).distinct().count()).isEqualTo(19_000);
    assertThat(result.report())
        .hasLineCount(1 + 1000)
        .contains("20001,\"rejected\",\"id \"\"999\"\" is a duplicate of line 1001");
  }

  @Test
  void readsRowsThatStrayQuotesEnclose() throws IOException {
    Result result =
        importText("id,name,address,note\n1,Ann,Bern,\"x\n2,Bob,Chur,\n3,Eve,Sion,y\"\n");

    assertThat(result.voters()).map(Voter::id).containsExactlyInAnyOrder("2", "3");
    assertThat(result.summary().firstFindings())
        .containsExactly(
            "line 2: rejected: the row has a quoted cell that is not closed properly; double each quote inside a cell");
    assertThat(result.summary().ignoredColumns()).containsExactly("note");
  }

  @Test
  void warnsOfAnIncompleteNameOrAddress() throws IOException {
    assertThat(importText(CLEAN + "5,,Keller,,7000,,de").summary().firstFindings())
        .containsExactlyInAnyOrder(
            "line 6: warning: first_name is empty",
            "line 6: warning: city is empty",
            "line 6: warning: the address has no street");
  }

  @Test
  void selectsColumnsByOverride() throws IOException {
    byte[] content = "id,AHV-Nr.,name,address\n1,756,Ann,Bern".getBytes(UTF_8);

    assertThat(importBytes(content, Map.of(FieldName.parse("id"), List.of("ahv nr"))).voters())
        .map(Voter::id)
        .containsExactly("756");
    assertThatThrownBy(
            () -> importBytes(content, Map.of(FieldName.parse("city"), List.of("Gemeinde"))))
        .hasMessageContaining("line 1: the header has no column \"Gemeinde\"");
  }

  @Test
  void refusesFilesWhoseRowsCannotBeTrusted() {
    assertThatThrownBy(() -> importText("id,surname,address\n"))
        .hasMessageContaining("no column name (or first_name and last_name)");
    assertThatThrownBy(() -> importText("id,voter id,name,address\n"))
        .hasMessageContaining("both give the field id");
    assertThatThrownBy(() -> importText(CLEAN + "5,\"A\n6,B"))
        .hasMessageContaining("line 6: a quoted cell is not closed");
    assertThatThrownBy(() -> importText(CLEAN + "5,\"" + "A\n".repeat(1 << 20)))
        .hasMessageContaining("line 6: the row has more than");
    assertThatThrownBy(() -> importText("id,name,address\n" + "1,A,B\n".repeat(1001)))
        .hasMessageContaining("must identify one person");
    assertThatThrownBy(() -> importBytes(CLEAN.getBytes(StandardCharsets.ISO_8859_1), Map.of()))
        .hasMessageContaining("save it as UTF-8");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 14, 100})
  void sortsAcrossRunsAndLeavesNoFile(int recordCount) throws IOException {
    List<Hash> hashes =
        IntStream.range(0, recordCount)
            .mapToObj(index -> Hash.compute(new byte[] {(byte) (index % 90)}))
            .toList();
    List<String> sorted = new ArrayList<>();
    try (ExternalSorter sorter = new ExternalSorter(directory, 7)) {
      for (Hash hash : hashes) {
        sorter.addRecord(hash.toBytes());
      }
      sorter.drainRecords(record -> sorted.add(Hash.fromBytes(record).toHex()));
    }

    assertThat(sorted).isEqualTo(hashes.stream().map(Hash::toHex).sorted().toList());
    assertThat(directory).isEmptyDirectory();
  }

  private Result importText(String text) throws IOException {
    return importBytes(text.getBytes(UTF_8), Map.of());
  }

  private Result importBytes(byte[] content, Map<FieldName, List<String>> columns)
      throws IOException {
    Path reportFile = directory.resolve("report-" + ++importCount);
    Path storeFile = directory.resolve("store-" + importCount);
    ImportSummary summary =
        new VoterList(
                Files.write(directory.resolve("list"), content),
                new ListOptions(columns, Map.of(), List.of(), UTF_8, true, false, Optional.empty()),
                ProgressListener.NONE)
            .importRows(KEY, Optional.empty(), reportFile, storeFile);
    VoterStore store = new VoterStore(storeFile, summary.acceptedCount());
    List<Voter> voters = new ArrayList<>();
    store.readVoters(_ -> true, entry -> voters.add(entry.voter()));
    return new Result(
        summary, voters, store.readAssignment().computeHash(), Files.readString(reportFile));
  }
}
