package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Directories;
import org.mixvote.election.json.Json;

/** A voter of the register's "Seeweg" whose reissued letter was sent to "Newtown". */
class ReissueAddressTest {
  private static final String DATA = " --data-directory ./registrar-0/data";
  private static final String REGISTRAR = " --key ./registrar-0/secret.key" + DATA;
  private static final String LETTER =
      "reissue letter ./public/reissue.receipt --url https://vote.example.org --output ";
  private static final String REPRINT =
      "registrar letters --url https://vote.example.org --output-directory ";

  private ReleaseFixture fixture;
  private int rollIndex;

  @BeforeEach
  void writeFirstLetter(@TempDir Path directory) throws Exception {
    fixture = ReleaseFixture.extractRelease("0.1.0", directory);
    rollIndex =
        runCommand(LETTER + "./first.html --address-line Newtown --json")
            .assertSuccess()
            .parseJson()
            .required("roll_index")
            .asInt();
  }

  @Test
  void signShowsTheAddressOfTheNextLetter() throws IOException {
    CommandResult result =
        runCommand("reissue sign ./public/reissue.json --yes --signature ./reissue.bin");

    assertThat(result.assertSuccess().errors()).contains("Newtown").doesNotContain("Seeweg");
  }

  @Test
  void findShowsTheAddressOfTheNextLetter() {
    assertThat(fixture.runCommand("registrar find Muster" + DATA).assertSuccess().output().lines())
        .hasSize(12)
        .allSatisfy(
            line ->
                assertThat(line)
                    .contains(line.contains(" " + rollIndex + ":") ? "Newtown" : "Seeweg"));
  }

  @Test
  void conflictingRebuildStopsLettersUntilAnAddressIsGiven() throws IOException {
    rebuildDirectory("Bergweg");

    runCommand(LETTER + "./second.html").assertFailure(1, "reissue.address");
    runCommand(REPRINT + "./reprint").assertFailure(1, "Bergweg");
    assertThat(fixture.resolvePath("reprint")).doesNotExist();
    runCommand(REPRINT + "./other --first-voter %1$s --last-voter %1$s".formatted(rollIndex ^ 1))
        .assertSuccess();

    runCommand(LETTER + "./second.html --address-line Bergweg").assertSuccess();
    assertLetterAddress("Bergweg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Seeweg $1", "Newtown"})
  void rebuildWithEitherKnownAddressKeepsTheGivenOne(String address) throws IOException {
    rebuildDirectory(address);

    assertLetterAddress("Newtown");
  }

  @Test
  void readsAHistoryOfVersion1() throws IOException {
    Path file = fixture.resolvePath("registrar-0/data/reissues/" + rollIndex + ".json");
    ObjectNode history = Json.decode(Files.readAllBytes(file), ObjectNode.class);
    history.put("format_version", 1).withObjectProperty("latest").remove("register_address_lines");
    Files.write(file, Json.encode(history));

    assertLetterAddress("Newtown");
  }

  private void assertLetterAddress(String expected) throws IOException {
    runCommand(REPRINT + "./reprint --first-voter %1$s --last-voter %1$s".formatted(rollIndex))
        .assertSuccess();
    runCommand(LETTER + "./last.html").assertSuccess();
    assertThat(Directories.listFiles(fixture.resolvePath("reprint")).getFirst())
        .content(UTF_8)
        .contains(expected);
    assertThat(fixture.resolvePath("last.html")).content(UTF_8).contains(expected);
  }

  /** Gives every voter {@code address}, in which "$1" is the former house number. */
  private void rebuildDirectory(String address) throws IOException {
    Path list = fixture.resolvePath("officials/voters.csv");
    Files.writeString(list, Files.readString(list).replaceAll("Seeweg (\\d+)", address));
    Path data = fixture.resolvePath("registrar-0/data");
    Path previousData = Files.move(data, fixture.resolvePath("previous-data"));
    String parts = " --roll-part ./public/part-registrar-0.bin ./public/part-registrar-1.bin";
    fixture
        .runCommand(
            "registrar import ./officials/voters.csv --draft ./public/draft.json --report ./report.csv"
                + parts
                + REGISTRAR)
        .assertSuccess();
    fixture
        .runCommand("registrar sign --roll ./roll.bin --signature ./roll.sig" + parts + REGISTRAR)
        .assertSuccess();
    Files.move(previousData.resolve("reissues"), data.resolve("reissues"));
  }

  private CommandResult runCommand(String command) throws IOException {
    return fixture.runCommand(
        "%s%s --manifest ./public/manifest.json --election-id %s"
            .formatted(command, REGISTRAR, fixture.readManifest().getElectionId()));
  }
}
