package org.mixvote.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.cli.OfficeElection.REPLICA_COUNT;
import static org.mixvote.cli.OfficeElection.REQUEST_TIMEOUT;
import static org.mixvote.cli.OfficeElection.formatRegistrarOptions;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.statement.Statement;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.Directories;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.checkpoint.Receipt;

/** Runs batches of revocations and reissues through the registrars' commands. */
@Timeout(300)
class ChangeRollCommandTest {
  /** The reissues need three requests. */
  private static final int ROLL_SIZE = 400;

  private static final int FIRST_REISSUED_ID = 10;
  private static final String UNCONFIRMED_NOTE = "unconfirmed: the change may be logged";
  private static final String URL = " --url https://vote.example.org --format csv";

  @TempDir Path directory;
  private OfficeElection election;
  private int fileCount;

  @BeforeEach
  void createElection() throws IOException {
    election = new OfficeElection(directory, ROLL_SIZE);
  }

  @AfterEach
  void closeElection() {
    election.close();
  }

  @Test
  void batchThatIsSignedOfflineResumesAndGivesEveryRowAnOutcome() throws Exception {
    writeList(
        "first",
        "\ufeffChanges of 2 June;\r\nID;Change\r\nv0;Paper\r\nV1; ineligible\r\n\r\nV2;paper\r\nV0;paper\r\n"
            + "V3;paper\r\nV3;reissue\r\nV9999;paper\r\nV4;moved\r\nV5;paper;x\r\n"
            + IntStream.range(FIRST_REISSUED_ID, ROLL_SIZE)
                .mapToObj("V%s;reissue\r\n"::formatted)
                .collect(joining()));
    writeList("longer", Files.readString(directory.resolve("first.csv")) + "V6;paper\r\n");
    signList("longer", "first", 0, "").assertSuccess();
    signList("first", "first", 1, "").assertSuccess();
    CredentialKey lostKey = readLatestKey("V10");

    election.startReplicas(1, TestElection.OPENING_TIME);
    submitBatch("first", " --timeout 1").assertFailure(1, "393 pending", "Repeat this command");
    assertThat(reportRows("first", "first")).startsWith("3 pending", "4 pending");
    election.stopNodes();
    election.startReplicas(REPLICA_COUNT, TestElection.OPENING_TIME);
    election.startMixers();
    election.waitForPhase("voting");
    assertThat(castBallot("V2", readLatestKey("V2"))).isEqualTo("saved");

    assertThat(submitBatch("first", " --json").assertSuccess().parseJson().get("outcomes"))
        .hasToString(
            "{\"reissued\":390,\"revoked\":2,\"already_voted\":1,\"not_signed_by_all\":1}");
    List<Long> logIndexes = readLogIndexes("first");
    assertThat(logIndexes).hasSize(392).isSorted();
    Files.delete(directory.resolve("first.jsonl"));
    submitBatch("first", "").assertSuccess();
    assertThat(readLogIndexes("first")).isEqualTo(logIndexes);
    assertThat(reportRows("longer", "first"))
        .hasSize(400)
        .startsWith(
            "3 revoked",
            "4 revoked",
            "6 already_voted",
            "7 revoked",
            "8 conflicting_rows",
            "9 conflicting_rows",
            "10 unknown_id",
            "11 invalid_row",
            "12 invalid_row",
            "13 reissued")
        .endsWith("402 reissued", "403 not_signed_by_all");

    CredentialKey newKey = writeLetters("first", "V10", 390);
    assertThat(readLatestKey("V10").getPublicKeyBytes()).isEqualTo(newKey.getPublicKeyBytes());
    assertThat(castBallot("V0", readLatestKey("V0"))).isEqualTo("revoked_index");
    assertThat(castBallot("V10", lostKey)).isEqualTo("revoked_credential");
    assertThat(castBallot("V10", newKey)).isEqualTo("saved");

    election
        .runBoardCommand("reissue propose --output ./single --voter " + findRollIndex("V0"))
        .assertFailure(1, "reissue.revoked");
    assertVoterCanCheckTheRevocation();
    assertLaterBatchesUseTheReissuedKeys();
    assertLoggedRevocationCannotBeReportedAsRefused();
    assertForgedOutcomesAreRefused();
    election
        .runBoardCommand(election.signOrder("cancel", "order", "--reason Test"))
        .assertSuccess();
    assertThat(election.exportCertificate())
        .contains(
            "<dt>Eligible voters</dt><dd>397</dd>",
            "original roll: 400. Revoked as no longer eligible: 2. Revoked to vote on paper: 1.",
            "Replacements of codes: 391.",
            "Ballots cast with replacement codes: 1.");

    writeList("late", "id,change\nV7,paper\nV8,reissue\n");
    signList("late", "late", 0, "").assertSuccess();
    signList("late", "late", 1, "").assertSuccess();
    submitBatch("late", "").assertSuccess();
    assertThat(reportRows("late", "late")).containsExactly("2 polls_closed", "3 polls_closed");
    assertThat(readReportRow("late", "late", 0)).doesNotContain(UNCONFIRMED_NOTE);
    assertThat(readReportRow("late", "late", 1)).contains(UNCONFIRMED_NOTE);

    election.stopNodes();
    submitBatch("late", " --timeout 1").assertFailure(1, "Repeat this command");
    assertThat(reportRows("late", "late")).containsExactly("2 polls_closed", "3 pending");
  }

  @Test
  void wrongFilesAreRefusedBeforeAnythingIsSigned() throws IOException {
    writeList("ids", "id\nV1\nV2\n");
    signList("ids", "ids", 0, "").assertFailure(1, "pass --change");
    writeList("unknown", "id\nW1\n");
    signList("unknown", "ids", 0, " --change paper").assertFailure(1, "no row can be signed");
    Path rollFile = directory.resolve("roll-0");
    byte[] roll = Files.readAllBytes(rollFile);
    roll[roll.length - 1] ^= 1;
    Files.write(rollFile, roll);
    signList("ids", "ids", 0, " --change paper").assertFailure(1, "roll.hash");

    assertThat(directory.resolve("ids-0.bin")).doesNotExist();
    assertThat(
            election
                .runSetupCommand(
                    "change-roll check ./ids.csv --change paper --data-directory ./data-0 --report ./check.csv")
                .assertSuccess()
                .output())
        .contains("2 accepted");
    assertThat(directory.resolve("check.csv")).content(UTF_8).contains("\"Voter 2\"");
  }

  private void assertVoterCanCheckTheRevocation() throws IOException {
    String line =
        Files.readAllLines(directory.resolve("first.jsonl")).stream()
            .filter(text -> text.contains("\"ineligible\""))
            .findAny()
            .orElseThrow();
    String receipt = Json.decode(line.getBytes(UTF_8), JsonNode.class).get("receipt").asText();
    Files.writeString(directory.resolve("revocation.txt"), receipt);
    String command = "receipt check-revocation ./revocation.txt";
    assertThat(election.runBoardCommand(command).assertSuccess().output())
        .contains("Voter number " + findRollIndex("V1") + " is revoked", "ineligible");
    Files.writeString(
        directory.resolve("revocation.txt"), receipt.replaceFirst("\nindex \\d+", "\nindex 0"));
    election.runBoardCommand(command).assertFailure(1, "error");
  }

  private void assertLaterBatchesUseTheReissuedKeys() throws IOException {
    writeList("second", "id,change\nV11,ineligible\nV12,reissue\nV0,ineligible\n");
    for (int index = 0; index < 2; index++) {
      signList("second", "second", index, "").assertSuccess();
      signList("second", "third", index, " --repeat-reissues").assertSuccess();
    }
    election
        .runBoardCommand(
            "change-roll submit --signature ./second-0.bin ./second-1.bin --outcomes ./first.jsonl")
        .assertFailure(1, "outcomes of another batch");
    submitBatch("second", "").assertSuccess();
    assertThat(reportRows("second", "second"))
        .containsExactly("2 revoked", "3 already_reissued", "4 already_revoked");

    assertThat(
            election
                .runCommand(
                    "change-roll letters ./second.jsonl --output-directory ./none"
                        + URL
                        + formatRegistrarOptions(0))
                .assertSuccess()
                .output())
        .contains("Wrote 0 letters");

    submitBatch("third", "").assertSuccess();
    assertThat(castBallot("V11", readLatestKey("V11"))).isEqualTo("revoked_index");
    CredentialKey replacedKey = readLatestKey("V12");
    writeLetters("third", "V12", 1);
    assertThat(castBallot("V12", replacedKey)).isEqualTo("revoked_credential");
    writeLetters("first", "V10", 389);
  }

  /** V0 is revoked by the batch, and V2 has a ballot. */
  private void assertLoggedRevocationCannotBeReportedAsRefused() throws IOException {
    for (String outcome : List.of("already_voted", "already_revoked", "polls_closed")) {
      forgeOutcome("V0", outcome, null);
      assertForgeryIsRefused("has no statements");
    }
    List<String> revokedStatements = fetchStatements("V0");
    forgeOutcome("V0", "already_voted", revokedStatements);
    assertForgeryIsRefused("do not prove the outcome already_voted");
    List<String> votedStatements = fetchStatements("V2");
    forgeOutcome("V0", "already_voted", votedStatements);
    assertForgeryIsRefused("not on the voter number");
    forgeOutcome("V7", "polls_closed", fetchStatements("V7"));
    assertForgeryIsRefused("do not prove the outcome polls_closed");

    String first = votedStatements.getFirst();
    forgeOutcome("V2", "already_voted", List.of(first, first));
    assertForgeryIsRefused("1 replicas signed");
    List<String> mixedStatements = new ArrayList<>(revokedStatements);
    mixedStatements.set(0, first);
    forgeOutcome("V2", "already_voted", mixedStatements);
    assertForgeryIsRefused("statements differ");
    Statement content = SignedStatement.fromBase64(first).statement();
    forgeOutcome(
        "V2",
        "already_voted",
        revokedStatements.stream()
            .map(SignedStatement::fromBase64)
            .map(signed -> new SignedStatement(signed.context(), content, signed.signature()))
            .map(SignedStatement::toBase64)
            .toList());
    assertForgeryIsRefused("signature");

    forgeOutcome("V0", "already_revoked", revokedStatements);
    assertThat(readReportRow("first", "forged", 0)).contains("reason paper, log entry");
    forgeOutcome("V0", "outdated_key", null);
    assertThat(readReportRow("first", "forged", 0)).contains(UNCONFIRMED_NOTE);
  }

  /** Writes the batch {@code forged}, whose only line is a revocation of {@code id}. */
  private void forgeOutcome(String id, String outcome, @Nullable List<String> statements)
      throws IOException {
    Map<String, Object> line =
        new HashMap<>(
            Map.of("voter_number", findRollIndex(id), "change", "paper", "outcome", outcome));
    if (statements != null) {
      line.put("statements", statements);
    }
    String header = Files.readAllLines(directory.resolve("first.jsonl")).getFirst();
    Files.write(
        directory.resolve("forged.jsonl"),
        List.of(
            header.replaceFirst("\"change_count\":\\d+", "\"change_count\":1"),
            new String(Json.encode(line), UTF_8)));
  }

  private void assertForgeryIsRefused(String expectedMessage) {
    runReport("first", "forged", createFileName()).assertFailure(1, expectedMessage);
  }

  private List<String> fetchStatements(String id) throws IOException {
    try (VoterClient client = election.connectClient()) {
      return client
          .getQueries()
          .lookUpCredentials(findRollIndex(id), 1, Optional.empty(), REQUEST_TIMEOUT)
          .join()
          .statements()
          .stream()
          .map(SignedStatement::toBase64)
          .toList();
    }
  }

  private void assertForgedOutcomesAreRefused() throws IOException {
    String text = Files.readString(directory.resolve("first.jsonl"));
    for (String forged :
        List.of(
            text.replace("already_voted", "revoked"),
            text.replace("\"ineligible\"", "\"paper\""),
            text.substring(0, text.lastIndexOf('{')))) {
      Files.writeString(directory.resolve("forged.jsonl"), forged);
      runReport("first", "forged", "forged-report.csv").assertFailure(1, "intact outcomes file");
    }
    Path signatureFile = directory.resolve("second-1.bin");
    byte[] signature = Files.readAllBytes(signatureFile);
    signature[signature.length - 1] ^= 1;
    Files.write(signatureFile, signature);
    submitBatch("second", "").assertFailure(1, "second-1.bin: is damaged");
  }

  private void writeList(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name + ".csv"), text);
  }

  private CommandResult signList(String list, String batch, int registrarIndex, String options) {
    return election.runCommand(
        "change-roll sign ./%s.csv --yes --roll ./roll-0 --signature ./%s-%s.bin --report ./%s"
                .formatted(list, batch, registrarIndex, createFileName())
            + formatRegistrarOptions(registrarIndex)
            + options);
  }

  private CommandResult submitBatch(String batch, String options) {
    return election.runBoardCommand(
        "change-roll submit --signature ./%1$s-1.bin ./%1$s-0.bin --outcomes ./%1$s.jsonl"
                .formatted(batch)
            + options);
  }

  private CommandResult runReport(String list, String batch, String reportName) {
    return election.runCommand(
        "change-roll report ./%s.csv --outcomes ./%s.jsonl --report ./%s --data-directory ./data-1 --manifest ./manifest.json"
            .formatted(list, batch, reportName));
  }

  private String readReportRow(String list, String batch, int rowIndex) throws IOException {
    String reportName = createFileName();
    runReport(list, batch, reportName).assertSuccess();
    return Files.readAllLines(directory.resolve(reportName)).get(1 + rowIndex);
  }

  /** Returns the line number and the outcome of each row. */
  private List<String> reportRows(String list, String batch) throws IOException {
    String reportName = createFileName();
    runReport(list, batch, reportName).assertSuccess();
    return Files.readAllLines(directory.resolve(reportName)).stream()
        .skip(1)
        .map(line -> line.replace("\"", "").split(",", -1))
        .map(cells -> cells[0] + " " + cells[3])
        .toList();
  }

  /** Returns the log indexes of the batch's receipts, in ascending order of roll index. */
  private List<Long> readLogIndexes(String batch) throws IOException {
    List<JsonNode> lines =
        Files.readAllLines(directory.resolve(batch + ".jsonl")).stream()
            .map(line -> Json.decode(line.getBytes(UTF_8), JsonNode.class))
            .filter(line -> line.has("receipt"))
            .toList();
    assertThat(lines).map(line -> line.get("voter_number").asInt()).isSorted();
    return lines.stream()
        .map(line -> line.get("receipt").asText().getBytes(UTF_8))
        .map(text -> Receipt.parseText(election.getManifest().getLogIdentity(), text).getIndex())
        .toList();
  }

  /**
   * Writes both registrars' letters of a batch, and returns the key of the letters to {@code id}.
   */
  private CredentialKey writeLetters(String batch, String id, int expectedCount)
      throws IOException {
    return printCodes(id, "change-roll letters ./%s.jsonl".formatted(batch), expectedCount);
  }

  private CredentialKey readLatestKey(String id) throws IOException {
    return printCodes(
        id,
        "registrar letters --first-voter %1$s --last-voter %1$s".formatted(findRollIndex(id)),
        1);
  }

  private CredentialKey printCodes(String id, String command, int expectedCount)
      throws IOException {
    int rollIndex = findRollIndex(id);
    List<VoterCode> codes = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      String name = createFileName();
      election
          .runCommand(
              command + URL + formatRegistrarOptions(index) + " --output-directory ./" + name)
          .assertSuccess();
      List<String> lines =
          Files.readAllLines(Directories.listFiles(directory.resolve(name)).getFirst());
      assertThat(lines).hasSize(1 + expectedCount);
      lines.stream()
          .filter(line -> line.startsWith(rollIndex + ","))
          .forEach(line -> codes.add(VoterCode.parse(line.split(",", -1)[2].replace("\"", ""))));
    }
    return CredentialKey.derive(election.getManifest().getNonce(), rollIndex, codes);
  }

  /** Returns "saved" or the code of the refusal. */
  private String castBallot(String id, CredentialKey key) throws IOException {
    Manifest manifest = election.getManifest();
    try (VoterClient client = election.connectClient()) {
      BallotDraft draft =
          BallotDraft.encrypt(
              client.fetchBallotContext(REQUEST_TIMEOUT).join(),
              manifest.getAnswerCodec().encode(List.of(1)));
      return switch (client
          .castBallot(draft.sign(findRollIndex(id), key, Optional.empty()), REQUEST_TIMEOUT)
          .join()) {
        case CastOutcome.Saved _ -> "saved";
        case CastOutcome.Refused refused -> refused.code();
        case CastOutcome.Unconfirmed unconfirmed -> unconfirmed.reason();
      };
    }
  }

  private int findRollIndex(String id) throws IOException {
    return RegistrarDirectory.openVoters(directory.resolve("data-0"))
        .searchVoters(id, 1)
        .getFirst()
        .rollIndex();
  }

  private String createFileName() {
    return "output-" + fileCount++;
  }
}
