package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code election check-voters} on invented people in the layouts of real registers. */
class CheckVotersTest {
  private static final String STATUS_LIST =
      """
      id,name,address,Status,Ward
      1,Ann Lee,Way 1,Ａｃｔｉｖｅ,North
      2,Bob Roy,Way 2,Deceased,North
      3,Eve Kim,Way 3, ACTIVE ,South
      4,Max Fox,Way 4,Pending.,North
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "Voter status,A,D",
    "Date of death,'',2029-01-02",
    "Stimmrecht,1,0",
    "Note,'',Décédé en mai",
    "State,Current,Removed"
  })
  void stopsAtAnUnusedStatusColumn(String header, String first, String second) throws IOException {
    String list =
        "id,name,address,%s\n1,Ann Lee,Way 1,%s\n2,Bob Roy,Way 2,%s"
            .formatted(header, first, second);

    checkList(list, "").assertFailure(1, second + ": 1", "--where", "--ignore-column");
    assertThat(listEnvelopes(checkList(list, " --ignore-column " + header.replace(' ', '_'))))
        .containsExactly("Ann Lee/Way 1", "Bob Roy/Way 2");
  }

  @Test
  void selectsAndCountsRowsByTheirValues() throws IOException {
    CommandResult result =
        checkList(STATUS_LIST, " --where Status=active --where status=Pending --where ward=North");

    assertThat(listEnvelopes(result)).containsExactly("Ann Lee/Way 1", "Max Fox/Way 4");
    assertThat(result.getText("excluded_count")).isEqualTo("2");
    assertThat(result.parseJson().required("excluded_values"))
        .hasToString("{\"status\":{\"Deceased\":1},\"ward\":{\"South\":1}}");
    checkList(STATUS_LIST, " --where ward=North").assertFailure(1, "Deceased: 1");
    checkList(STATUS_LIST, " --where ward=South").assertSuccess();
    checkList(STATUS_LIST, " --where stats=Active").assertFailure(1, "no column \"stats\"");
    checkList(STATUS_LIST + "5,Ida,Way,5,Active,North", " --where status=Active")
        .assertFailure(1, "has 6 cells");
  }

  @Test
  void rejectsIdsThatDifferOnlyInSeparatorsIfTheNameIsEqual() throws IOException {
    CommandResult result =
        checkList(
            """
            id,name,address
            12.345.6,Ann Lee,Way 1
            123456,LEE ANN,Way 1
            98 76,Bob Roy,Way 2
            9876,Bob Roy,Way 3
            B-2-31,Eve Kim,Way 4
            B-23-1,Max Fox,Way 4
            """,
            " --expect-rejected 3");

    assertThat(listEnvelopes(result))
        .containsExactly("Ann Lee/Way 1", "Eve Kim/Way 4", "Max Fox/Way 4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Ann,,Lee,NULL,NULL,NULL",
        "Ann,,Lee,*** Confidential ***,,Sion",
        "Ann,,Lee,\\N,,Sion",
        "Ann,,Lee,Adresse unbekannt,,",
        "Ann,,Lee,XXXXX,,*",
        "NULL,,NULL,Way 1,,Sion",
        "Ann,,Lee,REDACTED,Flat 2,Sion",
        "Ann,,Lee,Way 1,,CONFIDENTIAL"
      })
  void rejectsPlaceholdersButNoRealName(String row) throws IOException {
    CommandResult result =
        checkList(
            "id,first name,middle name,last name,address,address 2,city\n1,Kit,NULL,Null,Way 1,NULL,Sion\n2,Na,,NA,Way 2,-,None\n3,"
                + row,
            " --expect-rejected 1");

    assertThat(listEnvelopes(result)).containsExactly("Kit Null/Way 1/Sion", "Na NA/Way 2/None");
    assertThat(result.output()).contains("line 4: rejected", "is a placeholder");
  }

  @Test
  void joinsRepeatedColumnsInOrder() throws IOException {
    CommandResult result =
        checkList(
            "a,b,c,d,e,f\nX-1,2,Lee,Ann,Sion,Way 1\nX,1-2,Roy,Bob,Sion,Way 2\nY,2,Kim,Eve,Sion,Way 3",
            " --column id=a --column id=b --column name=d --column NAME=c --column address=f --column address=e");

    assertThat(listEnvelopes(result))
        .containsExactly("Ann Lee/Way 1/Sion", "Bob Roy/Way 2/Sion", "Eve Kim/Way 3/Sion");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      Strasse,Hausnummer,PLZ,Ort            | Talweg,4,3011,Bern             | /Talweg 4/3011 Bern
      Rue,Numéro de rue,Code postal,Ville   | rue du Pont,4,1950,Sion        | /rue du Pont 4/1950 Sion
      Rue,Numéro de rue,Code postal,Ville   | rue du Pont,4 ter,69001,Lyon   | /4 ter rue du Pont/69001 Lyon
      Street,House no,Zip,City              | Talweg,4,01067,Dresden         | /Talweg 4/01067 Dresden
      Street,House no,Zip,City,Country      | rue Basse,4,6000,Nice,France   | /4 rue Basse/06000 Nice/France
      Street,House no,Postcode,Town         | York Road,4,YO1 9ZZ,York       | /4 York Road/York/YO1 9ZZ
      Address,City,Province,Postal code     | 4 Bay St,Ajax,ON,L1S 9Z9       | /4 Bay St/Ajax ON L1S 9Z9
      Suffix,Address,City,State,Zip         | Jr,4 Oak St,Salem,OR,973011234 | ' Jr/4 Oak St/Salem OR 97301-1234'
      Address,Address 2,PLZ,Ort             | Talweg 4,3011 Bern,3011,Bern   | /Talweg 4/3011 Bern
      Res address,Res city,City,Mailing address,Mailing city | 4 Oak St,Salem,Ward 2,,      | /4 Oak St/Salem
      Address,City,Mailing address 1,Mailing city,Mailing state,Mailing zip | CONFIDENTIAL,Salem,7 Elm St,Bend,OR,97701 | /7 Elm St/Bend OR 97701
      Postcode,Address1,Address2,Address3   | YO1 9ZZ,4 Low St,York,YO1 9ZZ  | /4 Low St/York/YO1 9ZZ
      Postcode,Address1,Address2,Address3,Address4,Address5,Address6 | YO1 9ZZ,Room 1,Flat 2,Ash House,Old Quay,4 Low St,York | /Room 1, Flat 2/Ash House/Old Quay/4 Low St/York/YO1 9ZZ
      Adresszeile 1,Adresszeile 2,Adresszeile 6,Adresszeile 7,Land,Strasse,Hausnummer,Hausnummer Zusatz,Ort | Low St,4,York,YO1 9ZZ,UK,Low St,4,a,York | /4a Low St/York/YO1 9ZZ/UK
      """)
  void showsADeliverableEnvelope(String header, String row, String expected) throws IOException {
    assertThat(listEnvelopes(checkList("id,name," + header + "\n1,Ann Lee," + row, "")))
        .containsExactly("Ann Lee" + expected);
  }

  @Test
  void usesTheGivenCountry() throws IOException {
    String list = "id,name,street,house number,city\n1,Ann Lee,Bay Road,4,Nelson";

    assertThat(listEnvelopes(checkList(list, " --country nz")))
        .containsExactly("Ann Lee/4 Bay Road/Nelson");
    checkList(list, " --country Atlantis").assertFailure(2, "--country");
  }

  @Test
  void keepsEveryLanguage() throws IOException {
    CommandResult result =
        checkList(
            "id,name,address,language\n1,A,B,Português\n2,C,D,de\u200b\n3,E,F,Elvish\n4,G,H,#N/A\n5,I,J,日本語",
            "");

    assertThat(result.assertSuccess().parseJson().required("languages"))
        .hasToString("{\"Elvish\":1,\"de\":1,\"ja\":1,\"pt\":1}");
    assertThat(result.getText("warning_count")).isEqualTo("1");
  }

  @Test
  void namesTheLineAndTheOptionForAnotherEncoding() throws IOException {
    byte[] list = "id,name,address\n1,Ann Lee,Way 1\n2,Zoë Roy,Way 2\n".getBytes(ISO_8859_1);

    checkBytes(list, "").assertFailure(1, "line 3 is not UTF-8", "--encoding");
    assertThat(listEnvelopes(checkBytes(list, " --encoding windows-1252")))
        .contains("Zoë Roy/Way 2");
  }

  @Test
  void namesTheTypeOfAnotherFile() throws IOException {
    checkList("PK\3\4", "").assertFailure(1, ".xlsx");
    checkList("<?xml version=\"1.0\"?>\n<voters/>", "").assertFailure(1, "is an XML document");
  }

  @Test
  void selectsColumnsByNumber() throws IOException {
    String options =
        " --no-header --column id=1 --column name=3 --column name=2 --column address=4";
    String list = "1\tLee\tAnn\tWay 1, Sion\tACT\n2\tRoy\tBob\tWay 2\tINA\n";

    checkList(list, "").assertFailure(1, "--no-header");
    checkList(list, options).assertFailure(1, "ACT: 1, INA: 1");
    checkList(list, options + " --column city=6").assertFailure(1, "columns 1 to 5");
    checkList("id,surname,forename,address\n1,Lee,Ann,Way 1", options)
        .assertFailure(1, "is a header");
    assertThat(listEnvelopes(checkList(list, options + " --where 5=ACT")))
        .containsExactly("Ann Lee/Way 1, Sion");
  }

  @Test
  void readsOrReportsEachRowWithUndoubledQuotes() throws IOException {
    String list =
        "id,name,address\n'1','Ann 'Nan' Lee','Way 1'\n2,'Bob 'B' Roy',Way 2\n'3','Eve Kim','Way 3 'C''\n4,Max Fox,Way 4";
    CommandResult result = checkList(list.replace('\'', '"'), " --expect-rejected 1");

    assertThat(listEnvelopes(result))
        .containsExactly("Ann \"Nan\" Lee/Way 1", "Eve Kim/Way 3 \"C\"", "Max Fox/Way 4");
    assertThat(result.output()).contains("line 3: rejected");
  }

  private CommandResult checkList(String content, String options) throws IOException {
    return checkBytes(content.getBytes(UTF_8), options);
  }

  private CommandResult checkBytes(byte[] content, String options) throws IOException {
    return CommandResult.runCommand(
        "election check-voters ? --json --report ?" + options,
        Files.write(directory.resolve("voters.csv"), content),
        directory.resolve("report.csv"));
  }

  private static List<String> listEnvelopes(CommandResult result) {
    return result
        .assertSuccess()
        .parseJson()
        .required("sample_envelopes")
        .valueStream()
        .map(lines -> lines.valueStream().map(JsonNode::asText).collect(Collectors.joining("/")))
        .toList();
  }
}
