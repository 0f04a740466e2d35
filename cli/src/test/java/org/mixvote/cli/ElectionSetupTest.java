package org.mixvote.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.rehearsal.cluster.LoopbackPorts;

class ElectionSetupTest {
  @TempDir Path directory;

  @BeforeEach
  void createKeysAndElectionFile() throws IOException {
    for (String role : List.of("replica", "mixer", "registrar")) {
      for (int index = 0; index < 4; index++) {
        String name = role + "-" + index;
        runCommand(
                "keygen --role ? --name ? --key ? --identity ?",
                role,
                name,
                getFile(name + ".key"),
                getFile(name + ".json"))
            .assertSuccess();
      }
    }
    runCommand("election template --output ?", getFile("election.toml")).assertSuccess();
    editElectionFile("2030", "2130");
    editElectionFile("roll_size = 1000", "roll_size = 12");
    Files.write(
        getFile("voters.csv"),
        Stream.concat(
                Stream.of("id,name,address"),
                IntStream.range(0, 12).mapToObj(id -> id + ",Voter " + id + ",Bern"))
            .toList());
  }

  @Test
  void buildsAManifestWhoseRollMatchesTheIssuedCodes() throws IOException {
    writeDraft("draft").assertSuccess();
    issueCodes("draft", 0).assertSuccess();
    issueCodes("draft", 1).assertSuccess();
    signRoll(0, 1, 0).assertSuccess();
    signRoll(1, 0, 1).assertSuccess();
    String electionId =
        runCommand(
                "election manifest --json --draft ? --roll ? --signature ? ? --output ?",
                getFile("draft"),
                getFile("roll-0"),
                getFile("signature-1"),
                getFile("signature-0"),
                getFile("manifest"))
            .assertSuccess()
            .getText("election_id");
    writeMailMerge(0, electionId).assertSuccess();
    writeMailMerge(1, electionId).assertSuccess();

    CredentialKey key =
        CredentialKey.derive(
            Manifest.read(getFile("manifest")).getNonce(),
            7,
            List.of(readCode(0, 7), readCode(1, 7)));
    assertThat(Roll.read(getFile("roll-1")).getKeyBytes(7)).isEqualTo(key.getPublicKeyBytes());
    assertThat(Files.getPosixFilePermissions(getMailMergeFile(0)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(runCommand("election show ?", getFile("manifest")).output())
        .contains(electionId, "Duration:    14 hours");
    try (LoopbackPorts ports = LoopbackPorts.reserveBlock()) {
      ports.allocateAddresses(4, 4).write(getFile("addresses"));
    }
    initializeNode("mixer", "mixer-2", electionId).assertSuccess();
    initializeNode("mixer", "mixer-2", electionId.replaceAll(".{8}", "$0 ")).assertSuccess();
    initializeNode("replica", "mixer-2", electionId).assertFailure(1, "expected a replica key");
    initializeNode("mixer", "mixer-2", "0".repeat(64)).assertFailure(1, "manifest.election_id");
  }

  @Test
  void printsLargeLettersInAnAddedLanguageOnceNoTextIsMissing() throws IOException {
    Path textsFile = getFile("italian.csv");
    runCommand("election translation-template --output ?", textsFile).assertSuccess();
    editElectionFile("# [translations]\n# it", "[translations]\nit");
    editElectionFile("# helpline", "helpline");
    editElectionFile("# explanation", "explanation");
    writeDraft("draft").assertFailure(1, "letter.cast has no translation");
    Files.writeString(
        textsFile,
        Files.readString(textsFile).replaceAll("\"([^\"]*)\",\"\"\r", "\"$1\",\"IT $1\"\r"));
    writeDraft("draft")
        .assertFailure(1, "explanation of question bridge has no text in language it");
    editElectionFile(" de = ", " it = ");
    assertThat(writeDraft("draft").assertSuccess().output())
        .contains("Translation [it]", "explanation: [it]");
    issueCodes("draft", 0).assertSuccess();
    issueCodes("draft", 1).assertSuccess();
    signRoll(0, 1, 0).assertSuccess();
    signRoll(1, 0, 1).assertSuccess();
    runCommand(
            "election manifest --draft ? --roll ? --signature ? ? --output ?",
            getFile("draft"),
            getFile("roll-0"),
            getFile("signature-1"),
            getFile("signature-0"),
            getFile("manifest"))
        .assertSuccess();

    writeLargeLetters("id\n3\n12").assertFailure(1, "line 3: 0 voters have the id \"12\"");
    assertThat(writeLargeLetters("id\n3\n011").assertSuccess().output())
        .contains("Wrote 2 letters");

    try (Stream<Path> files = Files.list(getFile("large"))) {
      assertThat(Files.readString(files.findAny().orElseThrow()))
          .contains(
              "Voter 3<",
              "Voter 11<",
              "IT How to vote",
              "Telefon 0800",
              "https://check.example.net")
          .doesNotContain("Voter 1<");
    }
  }

  @Test
  void refusesRepeatedPartsAndPartsOfAnotherDraft() {
    writeDraft("draft").assertSuccess();
    writeDraft("other-draft").assertSuccess();
    issueCodes("draft", 0).assertSuccess();
    issueCodes("other-draft", 1).assertSuccess();
    importVoters("draft", 2, 0).assertFailure(1, "not among the draft's registrars");
    signRoll(0, 0, 0).assertFailure(1, "a second roll-part file of registrar 0");
    signRoll(0, 0, 1).assertFailure(1, "part-1: was made for another draft");
  }

  @Test
  void importsAListWithRejectedRowsOnlyIfTheirCountIsAcknowledged() throws IOException {
    writeDraft("draft").assertSuccess();
    Files.writeString(getFile("voters.csv"), "1.2E+11,Rounded,Bern\n", StandardOpenOption.APPEND);

    runCommand("election check-voters ? --report ?", getFile("voters.csv"), getFile("report"))
        .assertFailure(1, "12 accepted, 1 rejected", "line 14", "--expect-rejected 1");
    importVoters("draft", 0, 0).assertFailure(1, "line 14", "rounded by a spreadsheet");
    importVoters("draft", 0, 2).assertFailure(1, "rejected row count is 1, expected 2");
    assertThat(getFile("data-0")).doesNotExist();
    importVoters("draft", 0, 1).assertSuccess();
  }

  @Test
  void selectsAndIgnoresColumnsByOption() throws IOException {
    Path list =
        Files.writeString(getFile("other.csv"), "AHV-Nr;Name;Adresse;Sprache\n7;Ann;Bern;01");

    assertThat(
            runCommand(
                    "election check-voters ? --column id=AHV-Nr --column language= --report ? --json",
                    list,
                    getFile("report"))
                .assertSuccess()
                .getText("accepted_count"))
        .isEqualTo("1");
  }

  @Test
  void previewsTimesAndCoalitionsInWords() throws IOException {
    editElectionFile("2130-03-03 21:00", "2130-04-02 12:00");

    assertThat(runCommand("election preview ?", getFile("election.toml")).assertSuccess().output())
        .contains(
            "Friday, 3 March 2130, 07:00 (UTC+01:00)",
            "Sunday, 2 April 2130, 12:00 Europe/Zurich (UTC+02:00)",
            "30 days 4 hours (the two UTC offsets differ)",
            "all 4 mixers together, or 3 mixers with 2 replicas",
            "no: [de] Nein")
        .doesNotContain("Warning", "UNSAFE");
  }

  @Test
  void marksUnsafeSettingsOfARehearsalAndMissingTranslations() throws IOException {
    editElectionFile("# rehearsal = false", "rehearsal = true");
    editElectionFile(", \"registrar-1.json\"", "");
    editElectionFile(", de = \"Nein\"", "");

    assertThat(writeDraft("draft").assertSuccess().output())
        .contains(
            "UNSAFE: registrar count is 1",
            "Warning: choice no of question bridge has no text in language de");
  }

  @Test
  void readsUtf16WithCarriageReturnsAsLineEnds() throws IOException {
    Path file = getFile("election.toml");
    CommandResult expected = runCommand("election preview ?", file).assertSuccess();

    Files.writeString(file, Files.readString(file).replace('\n', '\r'), StandardCharsets.UTF_16);

    assertThat(runCommand("election preview ?", file)).isEqualTo(expected);
  }

  @Test
  void namesTheTextThatIsTooLong() throws IOException {
    editElectionFile("Nein", "N".repeat(5000));
    writeDraft("draft")
        .assertFailure(1, "question bridge: length of questions[0].choices[1].text.de is 5000");
    editElectionFile("title = { en = \"", "title = { en = \"" + "Act ".repeat(150));
    writeDraft("draft").assertFailure(1, "length of title.en", "600");
  }

  @Test
  void keepsParagraphsAndReplacesTabs() throws IOException {
    editElectionFile("Nein", "1.\tNein\\n\\nNie");
    writeDraft("draft").assertSuccess();
    assertThat(readDraft().questions().getFirst().choices().getLast().text().getText("de"))
        .isEqualTo("1. Nein\n\nNie");
  }

  @Test
  void namesAnOrganisationWithSeveralRoles() throws IOException {
    for (String role : List.of("replica", "mixer")) {
      runCommand(
              "keygen --role ? --name ? --key ? --identity ?",
              role,
              "Sion " + role,
              getFile(role + ".key"),
              getFile(role + ".json"))
          .assertSuccess();
      editElectionFile(role + "-1.json", role + ".json");
    }

    assertThat(writeDraft("draft").assertSuccess().output())
        .containsOnlyOnce("one organisation runs")
        .contains("replica 1 (Sion replica) and mixer 1 (Sion mixer)");
  }

  @Test
  void namesATrailingComma() throws IOException {
    for (String json :
        List.of(
            "{\n\"format_version\": 1,\n}",
            "{\"mixers\": [\n{\"node\": \"127.0.0.1:1\", \"admin\": \"127.0.0.1:2\"},\n]}")) {
      runCommand(
              "status --election-id ? --addresses ?",
              "0".repeat(64),
              Files.writeString(getFile("addresses"), json))
          .assertFailure(1, "remove the comma", "line 3");
    }
  }

  @Test
  void neverOverwritesAFile() throws IOException {
    writeDraft("draft").assertSuccess();
    ElectionDraft original = readDraft();
    writeDraft("draft").assertFailure(1, "already exists");
    assertThat(readDraft()).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2130-03-03T07:00:00+01:00",
        "'2130-03-02 24:00 America/Chicago'",
        "'2130-03-02 10:00 PM America/Los_Angeles'",
        "'2130-03-03 6:00 a.m. UTC'",
        "\"2130-03-03 7:00 europe/zurich\"",
        "'2130-03-03 06:00 UTC'"
      })
  void readsEquivalentSpellingsOfAnElectionFile(String time) throws IOException {
    editElectionFile("\"2130-03-03 07:00 +01:00\"", time);
    editElectionFile("# A text", "\ufeff# A text");
    editElectionFile("roll_size", "Roll_Size");
    editElectionFile("# [timeouts]\n# grace_ms = 30000", "[timeouts]\ngrace_ms = 45000");
    editElectionFile("\n", "\r\n");
    writeDraft("draft").assertSuccess();
    assertThat(readDraft().rules().openingTime().toInstant())
        .isEqualTo(Instant.parse("2130-03-03T06:00:00Z"));
    assertThat(readDraft().rules().timeouts().graceMs()).isEqualTo(45_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      07:00 +01:00     | 07:00            | expected a time with a UTC offset or a known time zone
      Europe/Zurich    | CET              | expected a time with a UTC offset or a known time zone
      2130-03-03 21:00 | 2030-10-27 02:30 | a clock change repeats this time
      2130-03-03 21:00 | 2030-03-31 02:30 | a clock change skips this time
      2130-03-03 21:00 | 03/03/2130 21:00 | expected year-month-day
      2130-03-03 21:00 | 2130-02-30 21:00 | expected a date and time that exist
      21:00            | 12:00 AM         | a 24-hour time without AM or PM
      21:00            | 24:30            | a date and time that exist
      Nein             | Ein "Nein" dazu  | a text contains a straight quote
      21:00            | 06:00            | must be before closing_time
      2130             | 2020             | has passed
      revoting_allowed | revoting         | unknown key revoting
      , "replica-3.json" | ''             | replica count is 3, expected 3f + 1
      mixer-3.json     | registrar-3.json | is listed as a mixer
      mixer-3.json     | mixer-9.json     | mixer-9.json: no such file
      roll_size = 12   | roll_size = = 12 | line 5
          , "replica-1.json", "replica-2.json", "replica-3.json" | '' | one operator could stop
          , "mixer-3.json" | ''               | one lost key would void the election
          , "registrar-1.json" | ''           | one registrar could vote
          roll_size = 12   | roll_size\u00a0= 12 | roll_size<NO-BREAK SPACE>= 12
          roll_size = 12   | roll_size = 9    | there could never be a result
          roll_size = 12   | roll_size = 67108865 | from 1 to 67108864
          '# minimum_ballot_count = 10' | minimum_ballot_count = 2 | reveal individual choices
          Nein             | Ja               | two choices that read "Ja" in language de
          Nein             | J\u00ada         | two choices that read "Ja" in language de
      """)
  void namesTheCauseOfABadElectionFile(String original, String replacement, String expected)
      throws IOException {
    editElectionFile(original, replacement);
    writeDraft("draft").assertFailure(1, expected);
    assertThat(getFile("draft")).doesNotExist();
  }

  private CommandResult writeDraft(String name) {
    return runCommand("election draft ? --output ?", getFile("election.toml"), getFile(name));
  }

  private CommandResult importVoters(String draftName, int registrar, int rejectedCount) {
    return runAsRegistrar(
        registrar,
        "import ? --draft ? --report ? --expect-rejected ?",
        getFile("voters.csv"),
        getFile(draftName),
        getFile("report-" + registrar + "-" + rejectedCount),
        rejectedCount);
  }

  private CommandResult issueCodes(String draftName, int registrar) {
    importVoters(draftName, registrar, 0).assertSuccess();
    return runAsRegistrar(registrar, "issue --roll-part ?", getFile("part-" + registrar));
  }

  private CommandResult writeLargeLetters(String registerIds) throws IOException {
    return runAsRegistrar(
        0,
        "letters --format large-print --language IT --url https://vote.example.org --checker-url https://check.example.net --register-ids ? --manifest ? --election-id ? --output-directory ?",
        Files.writeString(getFile("ids.csv"), registerIds),
        getFile("manifest"),
        Manifest.read(getFile("manifest")).getElectionId(),
        getFile("large"));
  }

  private CommandResult writeMailMerge(int registrar, String electionId) {
    return runAsRegistrar(
        registrar,
        "letters --format csv --url https://vote.example.org --manifest ? --election-id ? --output-directory ?",
        getFile("manifest"),
        electionId,
        getFile("codes-" + registrar));
  }

  private CommandResult runAsRegistrar(int registrar, String template, Object... values) {
    Stream<Path> ownFiles =
        Stream.of(getFile("registrar-" + registrar + ".key"), getFile("data-" + registrar));
    return runCommand(
        "registrar " + template + " --key ? --data-directory ?",
        Stream.concat(Stream.of(values), ownFiles).toArray());
  }

  private Path getMailMergeFile(int registrar) {
    return getFile("codes-" + registrar + "/mail-merge-00000000-00000011.csv");
  }

  private CommandResult signRoll(int registrar, int firstPart, int secondPart) {
    return runAsRegistrar(
        registrar,
        "sign --roll-part ? ? --roll ? --signature ?",
        getFile("part-" + firstPart),
        getFile("part-" + secondPart),
        getFile("roll-" + registrar),
        getFile("signature-" + registrar));
  }

  private CommandResult initializeNode(String role, String keyName, String electionId) {
    return runCommand(
        "? init --addresses ? --manifest ? --election-id ? --key ? --data-directory ?",
        role,
        getFile("addresses"),
        getFile("manifest"),
        electionId,
        getFile(keyName + ".key"),
        getFile("data"));
  }

  private VoterCode readCode(int registrar, int voter) throws IOException {
    String row = Files.readAllLines(getMailMergeFile(registrar)).get(voter + 1);
    return VoterCode.parse(row.split("\"", -1)[1]);
  }

  private ElectionDraft readDraft() throws IOException {
    return DraftFile.read(getFile("draft")).election();
  }

  private void editElectionFile(String original, String replacement) throws IOException {
    Path file = getFile("election.toml");
    Files.writeString(file, Files.readString(file).replace(original, replacement));
  }

  private Path getFile(String name) {
    return directory.resolve(name);
  }
}
