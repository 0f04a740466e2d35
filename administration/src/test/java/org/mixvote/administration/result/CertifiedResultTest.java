package org.mixvote.administration.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardSource;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestArchive;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.blob.BlobReference;

class CertifiedResultTest {
  private static final TestElection ELECTION =
      new TestElection(
          1,
          1,
          8,
          builder ->
              builder
                  .setMinimumBallotCount(3)
                  .setTitle(LocalizedText.of(Map.of("en", "<Bridge>", "de", "Brücke"))));
  private static final TestElection EMBARGOED_REHEARSAL =
      new TestElection(
          1,
          1,
          8,
          builder ->
              builder
                  .setRehearsal(true)
                  .setTitle(LocalizedText.of(Map.of("en", "Bridge", "de", "Brücke", "fr", "Pont")))
                  .setRuleSettings(
                      TestElection.RULE_SETTINGS.withEmbargoTime(
                          TestElection.CLOSING_TIME.plusHours(1))));
  private static final long OPENING_TIME_MS = TestElection.OPENING_TIME.toInstant().toEpochMilli();
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final long HOUR_MS = 3_600_000;

  @TempDir Path directory;
  private TestElection election = ELECTION;
  private ElectionDriver driver = new ElectionDriver(ELECTION);
  private final ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);

  @Test
  void exportsTheSameTotalsInEveryFormat() throws IOException {
    decryptBallots();
    trustees.certifyTally(createTally(2, 1));
    Path output = directory.resolve("result");

    auditElection().writeFiles(output, SpreadsheetCsv.SEMICOLON, Optional.empty());

    JsonNode json = Json.decode(Files.readAllBytes(output.resolve("result.json")), JsonNode.class);
    assertThat(
            Stream.of(
                    "/questions/0/choices/0/count",
                    "/questions/0/choices/1/count",
                    "/questions/0/blank_count",
                    "/counted_ballot_count",
                    "/replaced_ballot_count")
                .map(path -> json.requiredAt(path).asInt()))
        .containsExactly(2, 1, 3, 6, 1);
    assertThat(output.resolve("result.csv"))
        .content(UTF_8)
        .hasLineCount(5)
        .contains(
            "\"yes\";2;8;", "\"no\";1;8;", "\"blank\";\"\";\"\";3;", "\"invalid\";\"\";\"\";0;");
    assertThat(output.resolve("certificate-en.html"))
        .content(UTF_8)
        .contains(
            "&lt;Bridge&gt;", "<td>yes</td><td>2</td><td>66.67%</td>", "<dt>Turnout</dt><dd>75.00%")
        .doesNotContain("Rehearsal");
    assertThat(output.resolve("certificate-de.html")).content(UTF_8).contains("Brücke", "66,67");
  }

  @Test
  void refusesAnUncertifiedTallyAndACertifiedFalseOne() {
    decryptBallots();
    assertThatThrownBy(this::auditElection)
        .hasMessageContainingAll("result.unverified", "unfinished");

    trustees.certifyTally(createTally(1, 2));

    assertThatThrownBy(this::auditElection).hasMessageContainingAll("result.unverified", "tally");
  }

  @Test
  void certifiesThatThereWereTooFewBallots() throws IOException {
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();

    Path output = exportFiles("result");

    assertThat(output.resolve("result.csv")).doesNotExist();
    assertThat(output.resolve("result.json"))
        .content(UTF_8)
        .contains("too_few_ballots")
        .doesNotContain("blank_count");
    assertThat(output.resolve("certificate-en.html"))
        .content(UTF_8)
        .contains("(1 of the required 3)", "<td>yes</td><td>–</td>")
        .doesNotContain("These totals", "the decryption");
  }

  @Test
  void statesTheConductOfTheVote() throws IOException {
    driver.openPolls();
    long openingTimeMs = driver.getSnapshot().schedule().openingTimeMs();
    driver.castBallot(0, 1);
    driver.appendEntry(ELECTION.createReissue(0, 0, 1));
    driver.appendEntry(ELECTION.createReissue(1, 0, 1));
    driver.appendEntry(ELECTION.createReissue(1, 1, 2));
    driver.appendTick(driver.getSnapshot().clock().timeMs() + 3_723_000);
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(
                0, openingTimeMs, Instant.parse("2030-06-03T10:00:00Z").toEpochMilli())));
    driver.closePolls();

    assertThat(exportFiles("result").resolve("certificate-en.html"))
        .content(UTF_8)
        .contains(
            "Replacements of codes: 3. Voters concerned: 2. Replacements after the voter had voted: 1.",
            ": 1 h 2 min 3 s</li>",
            "to Sunday, 2 June 2030, 20:00 (UTC+02:00)</p>",
            "to Monday, 3 June 2030, 12:00 (UTC+02:00)</li>",
            "share their key with another: 0",
            "Brücke");
  }

  @Test
  void statesTheClosingTimeInsteadOfTheEndOfASuspension() throws IOException {
    suspendPolls();
    driver.appendEntry(ELECTION.signCloseConfirmation(CLOSING_TIME_MS + HOUR_MS));

    assertClosingTime("20:00");
    assertThat(directory.resolve("result/result.json"))
        .content(UTF_8)
        .contains("\"closed_time\" : \"2030-06-02T21:00:01");
  }

  @Test
  void statesThePostponedClosingTimeAfterASuspension() throws IOException {
    suspendPolls();
    driver.appendEntry(
        ELECTION.signReschedule(new Reschedule(0, OPENING_TIME_MS, CLOSING_TIME_MS + 2 * HOUR_MS)));
    driver.appendTick(CLOSING_TIME_MS + 3 * HOUR_MS);
    driver.advanceUptime(TestElection.RULE_SETTINGS.suspensionWindowMs());

    assertClosingTime("22:00");
  }

  @Test
  void doesNotBackdateTheEarlyCloseOfARehearsal() throws IOException {
    selectRehearsal();
    driver.openPolls();
    driver.appendTick(CLOSING_TIME_MS - HOUR_MS);
    driver.appendEntry(
        EMBARGOED_REHEARSAL.signReschedule(new Reschedule(0, OPENING_TIME_MS, OPENING_TIME_MS)));
    driver.advanceUptime(1);

    assertClosingTime("19:00");
  }

  @Test
  void statesEmbargoExtensionsInEveryLanguage() throws IOException {
    selectRehearsal();
    driver.openPolls();
    driver.appendEntry(EMBARGOED_REHEARSAL.signEmbargoExtension(CLOSING_TIME_MS + 3 * HOUR_MS));
    driver.closePolls();

    Path output = exportFiles("result");

    for (String tag : List.of("en", "de", "fr")) {
      assertThat(output.resolve("certificate-" + tag + ".html")).content(UTF_8).contains("23:00");
    }
  }

  private void selectRehearsal() {
    election = EMBARGOED_REHEARSAL;
    driver = new ElectionDriver(election);
  }

  private void suspendPolls() {
    driver.openPolls();
    driver.appendTick(CLOSING_TIME_MS + HOUR_MS);
    driver.advanceUptime(1000);
    assertThat(driver.getSnapshot().schedule().isSuspended()).isTrue();
  }

  private void assertClosingTime(String expected) throws IOException {
    assertThat(exportFiles("result").resolve("certificate-en.html"))
        .content(UTF_8)
        .contains("<dt>Polls close</dt><dd>Sunday, 2 June 2030, " + expected);
  }

  @Test
  void exportsTheSameBytesFromALongerLog() throws IOException {
    decryptBallots();
    trustees.certifyTally(createTally(2, 1));
    int outcomeLogSize = driver.getLog().size();
    Path first = exportFiles("first");
    driver.advanceUptime(10_000);
    Path second = exportFiles("second");

    for (String name : List.of("result.json", "result.csv", "certificate-en.html")) {
      assertThat(second.resolve(name)).hasSameBinaryContentAs(first.resolve(name));
    }
    assertThat(second.resolve("certificate-en.html"))
        .content(UTF_8)
        .contains("after " + outcomeLogSize + " entries");
  }

  private Path exportFiles(String directoryName) throws IOException {
    Path output = directory.resolve(directoryName);
    auditElection().writeFiles(output, SpreadsheetCsv.COMMA, Optional.empty());
    return output;
  }

  /** Two voters say yes, one revotes from yes to no, and three vote blank. */
  @Test
  void statesAPostponedCloseInTheGivenZone() throws IOException {
    assertThat(exportAfterClockChange(Optional.of(ZoneId.of("Europe/Zurich"))))
        .content(UTF_8)
        .contains("27 October 2030, 12:00 Europe/Zurich (UTC+01:00)")
        .doesNotContain("13:00");
  }

  @Test
  @ExpectedToFail("A manifest names no region, so the log does not determine the local time")
  void statesAPostponedCloseInLocalTimeByDefault() throws IOException {
    assertThat(exportAfterClockChange(Optional.empty()))
        .content(UTF_8)
        .contains("27 October 2030, 12:00");
  }

  private Path exportAfterClockChange(Optional<ZoneId> zone) throws IOException {
    driver.openPolls();
    driver.appendEntry(
        ELECTION.signReschedule(
            new Reschedule(
                0,
                TestElection.OPENING_TIME.toInstant().toEpochMilli(),
                Instant.parse("2030-10-27T11:00:00Z").toEpochMilli())));
    driver.closePolls();
    auditElection().writeFiles(directory.resolve("result"), SpreadsheetCsv.COMMA, zone);
    return directory.resolve("result/certificate-en.html");
  }

  private void decryptBallots() {
    driver.openPolls();
    IntStream.range(0, 6).forEach(rollIndex -> driver.castBallot(rollIndex, rollIndex < 3 ? 1 : 0));
    driver.castBallot(2, 2);
    driver.closePolls();
    trustees.runHonestSteps(0, 1);
    trustees.decryptHonestly(ELECTION.getManifest().getTrustees());
  }

  private static Tally createTally(long yesCount, long noCount) {
    return new Tally(6, 0, List.of(new QuestionTally(List.of(yesCount, noCount), 3)));
  }

  private CertifiedResult auditElection() throws IOException {
    Path archiveDirectory = Files.createTempDirectory(directory, "archive");
    TestArchive archive = new TestArchive(election, archiveDirectory);
    for (BlobReference reference : driver.getSnapshot().blobs()) {
      archive.writeBlob(trustees.openBlob(reference));
    }
    archive.writeLog(driver.getLog());
    try (BoardSource source = BoardSource.openDirectory(archiveDirectory)) {
      return CertifiedResult.from(
          Audit.auditBoard(source, election.getManifest().getElectionId(), (_, _, _) -> {}));
    }
  }
}
