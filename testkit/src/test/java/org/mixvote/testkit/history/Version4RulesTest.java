package org.mixvote.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Trustee;

/** Ends valid logs with correctly signed entries that manifest version 4 forbids. */
class Version4RulesTest {
  private static final TestElection ELECTION = createElection(TestElection.VERSION_4_RULE_SETTINGS);
  private static final TestElection VERSION_3 =
      createElection(TestElection.VERSION_3_RULE_SETTINGS);
  private static final long OPENING_TIME_MS = TestElection.OPENING_TIME.toInstant().toEpochMilli();
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final ElectionEntry CANCELLATION = ELECTION.signCancellation("Ruling 7");

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final LogFiles files;

  Version4RulesTest(@TempDir Path directory) {
    files = new LogFiles(directory);
  }

  @Test
  void revokedIndexGetsNoBallotReissueOrSecondRevocation() throws IOException {
    driver.completeCeremony();
    driver.openPolls();
    ElectionEntry ballot = driver.createBallot(0, 1);
    driver.appendEntry(createRevocation(0, 0));

    assertThat(findViolations(driver.createBallot(1, 1))).isEmpty();
    for (ElectionEntry entry :
        List.of(
            ballot,
            ELECTION.createReissue(0, 0, 1),
            ELECTION.createRevocation(0, 0, RevocationReason.INELIGIBLE))) {
      assertThat(findViolations(entry)).containsExactly("revoked_index_used");
    }
  }

  @Test
  void revocationNeedsEveryRegistrarTheCurrentKeyAndNoBallot() throws IOException {
    driver.completeCeremony();
    driver.openPolls();
    driver.castBallot(0, 1);

    assertThat(findViolations(createRevocation(1, 0))).isEmpty();
    assertThat(findViolations(flipLastBit(createRevocation(1, 0))))
        .containsExactly("revocation_unauthorized");
    assertThat(findViolations(createRevocation(1, 1))).containsExactly("revocation_invalid");
    assertThat(findViolations(createRevocation(0, 0))).containsExactly("revocation_after_ballot");
    driver.closePolls();
    assertThat(findViolations(createRevocation(1, 0))).containsExactly("revocation_invalid");
  }

  @Test
  void historyAccountsForEveryRollChange() throws IOException {
    driver.completeCeremony();
    driver.openPolls();
    driver.castBallot(0, 1);
    ElectionEntry logged = createRevocation(1, 0);
    ElectionEntry refused = createRevocation(0, 0);
    driver.appendEntry(logged);
    String send = formatSend(1, logged);
    String refusal = "{'event': 'change_refused', 'row': 2, 'codes': ['not_on_roll', '%s']}";

    assertThat(checkHistory(send, formatSend(2, refused), refusal.formatted("already_voted")))
        .isEmpty();
    assertThat(checkHistory(send, formatSend(2, refused), refusal.formatted("revoked_index")))
        .containsExactly("refusal_unjustified");
    assertThat(checkHistory(formatSend(2, logged), refusal.formatted("revoked_index")))
        .containsExactly("refused_roll_change_logged");
    assertThat(checkHistory()).containsExactly("roll_change_not_sent");
    assertThat(checkHistory(send, "{'event': 'outcome_reached', 'time_us': 0}"))
        .containsExactly("cast_unresolved");
  }

  @Test
  void openingIsDelayedOnlyBeforeItHappensAndWithTheClose() throws IOException {
    driver.completeCeremony();

    assertThat(findViolations(signDelay(ELECTION, 2, 2))).isEmpty();
    assertThat(findViolations(signDelay(ELECTION, 2, 1))).containsExactly("reschedule_invalid");
    assertThat(findViolations(signDelay(ELECTION, -1, 1))).containsExactly("reschedule_invalid");
    driver.openPolls();
    assertThat(findViolations(signDelay(ELECTION, 2, 2))).containsExactly("reschedule_invalid");
  }

  @Test
  void ordersEndAtTheSeal() throws IOException {
    closeWithBallot();
    long timeMs = driver.getSnapshot().clock().timeMs();
    ElectionEntry embargo = ELECTION.signEmbargoExtension(timeMs + 1);

    assertThat(findViolations(embargo)).isEmpty();
    assertThat(findViolations(ELECTION.signEmbargoExtension(timeMs)))
        .containsExactly("embargo_extension_invalid");
    assertThat(findViolations(CANCELLATION)).isEmpty();
    assertThat(findViolations(flipLastBit(CANCELLATION)))
        .containsExactly("cancellation_unauthorized");
    driver.completeSteps(List.of(MIXER));
    assertThat(findViolations(embargo)).containsExactly("embargo_extension_invalid");
    assertThat(findViolations(CANCELLATION)).containsExactly("cancellation_invalid");
  }

  @Test
  void embargoAdmitsACancellationAfterTheSealAndThenNoShareLeaves() throws IOException {
    closeWithBallot();
    long embargoTimeMs = driver.getSnapshot().clock().timeMs() + 1;
    driver.appendEntry(ELECTION.signEmbargoExtension(embargoTimeMs));
    driver.completeSteps(List.of(MIXER));
    driver.appendEntry(CANCELLATION);
    driver.appendTick(embargoTimeMs);
    files.writeFile(
        "mixer-0/sent.jsonl",
        """
        {"log_size": 99, "blob_id": "", "purpose": "decryption_share", "valid_shuffle_markers": []}
        """
            .getBytes(UTF_8));
    Violations violations = new Violations();
    ElectionModel model =
        new ElectionModel(files.writeArchive(ELECTION, driver.getLog()), violations);
    assertThat(violations.toList()).isEmpty();

    new TrusteeChecker(new Trustee(Trustee.MIXER, 0), files.directory(), model, violations)
        .checkSends();

    assertThat(violations.toList())
        .extracting(Violation::check)
        .contains("decryption_of_cancelled_election");
  }

  @Test
  void noBallotFollowsACancellation() throws IOException {
    driver.completeCeremony();
    driver.openPolls();
    ElectionEntry ballot = driver.createBallot(0, 1);
    driver.appendEntry(CANCELLATION);

    assertThat(findViolations(ballot)).containsExactly("entry_after_cancellation");
  }

  @Test
  void bayerGrothAdmitsNoCommitmentOrKeepList() throws IOException {
    closeWithBallot();
    PlaceholderMessages placeholders = new PlaceholderMessages(VERSION_3);
    ReadyMessage ready = placeholders.createReady(MIXER, 1);

    assertThat(findViolations(ELECTION.signEntry(MIXER, placeholders.createCommitment(MIXER))))
        .containsExactly("entry_of_other_proof");
    assertThat(findViolations(ELECTION.signEntry(MIXER, ready)))
        .containsExactly("entry_of_other_proof");
  }

  @ParameterizedTest
  @CsvSource({"4000, 0, 2", "4001, 2, 0"})
  void firstReadyAfterTheQueueWindowJoinsTheBack(long delayMs, int holderIndex, int otherIndex)
      throws IOException {
    TestElection election =
        new TestElection(
            1,
            3,
            2,
            builder ->
                builder
                    .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)
                    .setMinimumBallotCount(1));
    ElectionDriver run = new ElectionDriver(election);
    run.completeCeremony();
    run.openPolls();
    run.castBallot(0, 1);
    run.closePolls();
    List.of(1, 2).forEach(index -> run.postReady(TrusteeId.ofMixer(index)));
    run.advanceUptime(delayMs);
    run.postReady(MIXER);
    run.postShuffle();
    ShuffleMessage shuffle = new PlaceholderMessages(election).createShuffle(run.getLease(), 1);

    assertThat(
            files.findViolations(
                election,
                run.getLog(),
                election.signEntry(TrusteeId.ofMixer(holderIndex), shuffle)))
        .isEmpty();
    assertThat(
            files.findViolations(
                election, run.getLog(), election.signEntry(TrusteeId.ofMixer(otherIndex), shuffle)))
        .containsExactly("shuffle_without_lease");
  }

  @Test
  void version3AdmitsNoRevocationOrCourtOrder() throws IOException {
    assertThat(findVersion3Violations(VERSION_3.createRevocation(0, 0, RevocationReason.PAPER)))
        .containsExactly("revocation_invalid");
    assertThat(findVersion3Violations(VERSION_3.signCancellation("Ruling 7")))
        .containsExactly("cancellation_invalid");
    assertThat(findVersion3Violations(signDelay(VERSION_3, 2, 2)))
        .containsExactly("reschedule_invalid");
    assertThat(findVersion3Violations(VERSION_3.signEmbargoExtension(CLOSING_TIME_MS)))
        .containsExactly("embargo_extension_invalid");
  }

  private static TestElection createElection(RuleSettings settings) {
    return new TestElection(
        1, 1, 2, builder -> builder.setRuleSettings(settings).setMinimumBallotCount(1));
  }

  private static ElectionEntry createRevocation(int rollIndex, int issueNumber) {
    return ELECTION.createRevocation(rollIndex, issueNumber, RevocationReason.PAPER);
  }

  private static ElectionEntry signDelay(TestElection election, long delayMs, long extensionMs) {
    return election.signReschedule(
        new Reschedule(0, OPENING_TIME_MS + delayMs, CLOSING_TIME_MS + extensionMs));
  }

  private static byte[] flipLastBit(ElectionEntry entry) {
    byte[] bytes = entry.toEntry();
    bytes[bytes.length - 1] ^= 1;
    return bytes;
  }

  private static String formatSend(int row, ElectionEntry change) {
    return "{'event': 'change_send', 'row': %s, 'entry': '%s'}"
        .formatted(row, Base64.getEncoder().encodeToString(change.toEntry()));
  }

  /** Voter 0's ballot needs no event. In {@code events}, apostrophes stand for quotation marks. */
  private List<String> checkHistory(String... events) throws IOException {
    files.writeFile("history.jsonl", String.join("\n", events).replace('\'', '"').getBytes(UTF_8));
    Archive archive = files.writeArchive(ELECTION, driver.getLog());
    Violations violations = new Violations();
    var _ =
        new VoterChecker(
                new ElectionModel(archive, violations),
                new LogChecker(archive, violations),
                violations)
            .checkHistory(files.directory().resolve("history.jsonl"), Set.of(0));
    return violations.toList().stream().map(Violation::check).toList();
  }

  private void closeWithBallot() {
    driver.completeCeremony();
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();
  }

  private List<String> findVersion3Violations(ElectionEntry entry) throws IOException {
    return files.findViolations(
        VERSION_3, List.of(VERSION_3.getFirstTick().toEntry()), entry.toEntry());
  }

  private List<String> findViolations(ElectionEntry lastEntry) throws IOException {
    return findViolations(lastEntry.toEntry());
  }

  private List<String> findViolations(byte[] lastEntry) throws IOException {
    return files.findViolations(ELECTION, driver.getLog(), lastEntry);
  }
}
