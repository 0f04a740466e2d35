package org.mixvote.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.RandomTrace;
import org.mixvote.election.testing.TestElection;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Entry;
import org.mixvote.testkit.history.format.Trustee;

/**
 * Checks a log with the entries that a recorded rehearsal lacks: complaints, reissues and a
 * postponement.
 */
class EntryCheckerTest {
  private static final TestElection ELECTION =
      new TestElection(
          4,
          1,
          3,
          builder ->
              builder.setRuleSettings(
                  TestElection.RULE_SETTINGS.withEmbargoTime(
                      TestElection.CLOSING_TIME.plusHours(1))));
  private static final long OPENING_TIME_MS = TestElection.OPENING_TIME.toInstant().toEpochMilli();
  private static final long CLOSING_TIME_MS = TestElection.CLOSING_TIME.toInstant().toEpochMilli();
  private static final long RETURN_TIME_MS = CLOSING_TIME_MS + 120_000;
  private static final TrusteeId COMPLAINER = TrusteeId.ofReplica(0);
  private static final TrusteeId CHEATER = TrusteeId.ofReplica(3);
  private static final DealMessage CHEATING_DEAL = ELECTION.createCheatingDeal(CHEATER);
  private static final ComplaintMessage COMPLAINT =
      ELECTION.createComplaint(COMPLAINER, CHEATER.index(), CHEATING_DEAL.deal());

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final LogFiles files;

  EntryCheckerTest(@TempDir Path directory) {
    files = new LogFiles(directory);
  }

  @BeforeEach
  void buildLog() {
    driver.postMessage(CHEATER, CHEATING_DEAL);
    driver.completeCeremony();
    driver.postMessage(COMPLAINER, COMPLAINT);
    driver.openPolls();
    driver.appendEntry(ELECTION.createReissue(0, 0, 1));
    driver.appendEntry(signReschedule(0, CLOSING_TIME_MS + 60_000));
    driver.appendTick(CLOSING_TIME_MS + 1);
  }

  @Test
  void onlyTheReissuedCredentialVotesUntilThePostponedClose() throws IOException {
    assertThat(findViolations(signBallot(1))).isEmpty();
    assertThat(findViolations(signBallot(0))).containsExactly("ballot_credential");
    byte[] lateBallot = signBallot(1);
    driver.closePolls();
    assertThat(findViolations(lateBallot)).containsExactly("ballot_outside_polls");
  }

  @Test
  void complaintNeedsAnInvalidShareAndItsAuthorsProof() throws IOException {
    ComplaintMessage unfounded =
        ELECTION.createComplaint(
            COMPLAINER, 1, driver.getSnapshot().replicaCeremony().getDeals().get(1));
    assertThat(findViolations(ELECTION.signEntry(COMPLAINER, unfounded)))
        .containsExactly("complaint_unproven");
    assertThat(findViolations(ELECTION.signEntry(TrusteeId.ofReplica(1), COMPLAINT)))
        .containsExactly("complaint_unproven");
  }

  @Test
  void reissueNeedsEveryRegistrarTheCurrentKeyAndAnUnusedOne() throws IOException {
    byte[] reissue = ELECTION.createReissue(0, 1, 2).toEntry();
    assertThat(findViolations(reissue)).isEmpty();
    // The last bytes of the last registrar's signature and proof.
    for (int offset : List.of(reissue.length - 1, reissue.length - 65)) {
      byte[] altered = reissue.clone();
      altered[offset] ^= 1;
      assertThat(findViolations(altered)).containsExactly("reissue_unauthorized");
    }
    assertThat(findViolations(ELECTION.createReissue(0, 0, 2).toEntry()))
        .containsExactly("reissue_invalid");
    assertThat(findViolations(ELECTION.createReissue(0, 1, 0).toEntry()))
        .containsExactly("reissue_invalid");
    driver.closePolls();
    assertThat(findViolations(reissue)).containsExactly("reissue_invalid");
  }

  @Test
  void rescheduleOnlyPostponesOpenPollsInSequence() throws IOException {
    byte[] postponement = signReschedule(1, CLOSING_TIME_MS + 90_000);
    assertThat(findViolations(postponement)).isEmpty();
    assertThat(findViolations(signReschedule(1, CLOSING_TIME_MS + 30_000)))
        .containsExactly("reschedule_invalid");
    assertThat(findViolations(signReschedule(0, CLOSING_TIME_MS + 90_000)))
        .containsExactly("reschedule_invalid");
    driver.closePolls();
    assertThat(findViolations(postponement)).containsExactly("reschedule_invalid");
  }

  @Test
  void outageAcrossTheCloseAdmitsBallotsOnlyAfterAPostponement() throws IOException {
    driver.appendTick(RETURN_TIME_MS);

    assertThat(findViolations(signBallot(1))).containsExactly("ballot_outside_polls");
    assertThat(findViolations(signReschedule(1, RETURN_TIME_MS)))
        .containsExactly("reschedule_invalid");

    driver.appendEntry(signReschedule(1, RETURN_TIME_MS + 1));
    assertThat(findViolations(signBallot(1))).isEmpty();
  }

  @Test
  void closeConfirmationNeedsAQuorumAndTheSuspendingTick() throws IOException {
    byte[] confirmation = ELECTION.signCloseConfirmation(RETURN_TIME_MS).toEntry();
    assertThat(findViolations(confirmation)).containsExactly("close_confirmation_invalid");

    driver.appendTick(RETURN_TIME_MS);
    assertThat(findViolations(confirmation)).isEmpty();

    confirmation[confirmation.length - 1] ^= 1;
    assertThat(findViolations(confirmation)).containsExactly("close_confirmation_unauthorized");
  }

  @Test
  void noDealFollowsTheConfirmation() throws IOException {
    assertThat(findViolations(ELECTION.signEntry(CHEATER, ELECTION.createDeal(CHEATER))))
        .containsExactly("deal_after_confirmation");
  }

  @Test
  void embargoMovesOnlyLaterAndAdmitsNoShare() throws IOException {
    long embargoTimeMs = CLOSING_TIME_MS + 3_660_000;
    byte[] share =
        ELECTION.signEntry(CHEATER, new DecryptionShareMessage(Hash.compute(), List.of()));

    assertThat(findViolations(ELECTION.signEmbargoExtension(embargoTimeMs + 1).toEntry()))
        .isEmpty();
    assertThat(findViolations(ELECTION.signEmbargoExtension(embargoTimeMs).toEntry()))
        .containsExactly("embargo_extension_invalid");
    assertThat(findViolations(share)).contains("decryption_under_embargo");
  }

  @Test
  void embargoExtensionNeedsAQuorum() throws IOException {
    byte[] extension = ELECTION.signEmbargoExtension(Reschedule.MAXIMUM_TIME_MS).toEntry();
    extension[extension.length - 1] ^= 1;

    assertThat(findViolations(extension)).containsExactly("embargo_extension_invalid");
  }

  @Test
  void embargoAlsoCoversAShareThatIsNeverLogged() throws IOException {
    files.writeFile(
        "mixer-0/sent.jsonl",
        """
        {"log_size": 1, "blob_id": "", "purpose": "decryption_share", "valid_shuffle_markers": []}
        """
            .getBytes(UTF_8));
    Violations violations = new Violations();
    ElectionModel model =
        new ElectionModel(files.writeArchive(ELECTION, driver.getLog()), violations);

    new TrusteeChecker(new Trustee(Trustee.MIXER, 0), files.directory(), model, violations)
        .checkSends();

    assertThat(violations.toList())
        .extracting(Violation::check)
        .contains("decryption_under_embargo");
  }

  @Test
  void rollIndexGetsFifteenReissues() throws IOException {
    for (int issueNumber = 2; issueNumber < 15; issueNumber++) {
      driver.appendEntry(ELECTION.createReissue(0, issueNumber - 1, issueNumber));
    }
    assertThat(findViolations(ELECTION.createReissue(0, 14, 15).toEntry())).isEmpty();

    driver.appendEntry(ELECTION.createReissue(0, 14, 15));

    assertThat(findViolations(ELECTION.createReissue(0, 15, 16).toEntry()))
        .containsExactly("reissue_limit_exceeded");
    assertThat(findViolations(ELECTION.createReissue(1, 0, 1).toEntry())).isEmpty();
  }

  @Test
  void shareProofBindsItsChallengeAndEachFieldOfARound() throws IOException {
    TestElection election =
        new TestElection(
            1, 2, 1, builder -> builder.setRuleSettings(TestElection.VERSION_3_RULE_SETTINGS));
    TrusteeId dealer = TrusteeId.ofMixer(0);
    List<byte[]> log =
        List.of(
            election.getFirstTick().toEntry(),
            election.signEntry(dealer, election.createDeal(dealer)));
    byte[] share = election.signEntry(dealer, election.createVerifiableShare(dealer, 1));
    assertThat(files.findViolations(election, log, share)).isEmpty();
    assertThat(
            files.findViolations(
                election,
                log,
                election.signEntry(dealer, election.createCorrectedShare(dealer, 1))))
        .containsExactly("verifiable_share_invalid");

    // The challenge, the opened value and secret, and the unopened point and scalar.
    for (int offset : List.of(71, 103, 135, 136, 200)) {
      byte[] altered = share.clone();
      altered[offset] ^= 1;
      TrusteeMessage message = ((TrusteeEntry) ElectionEntry.fromEntry(altered)).message();
      assertThat(files.findViolations(election, log, election.signEntry(dealer, message)))
          .containsExactly("verifiable_share_unproven");
    }
  }

  @Test
  void modelAgreesWithTheStateRulesOnRandomTraces() throws IOException {
    Set<String> reportedChecks = new HashSet<>();
    int traceCount = Integer.getInteger("traceCount", 6);
    for (int seed = 0; seed < 2 * traceCount; seed++) {
      RandomTrace trace = seed < traceCount ? new RandomTrace(seed) : new RandomTrace(seed, 4);
      Archive archive = files.writeArchive(trace.getElection(), List.of());
      boolean isCancelled = false;
      for (RandomTrace.Step step : trace.getSteps()) {
        archive.entries.add(new Entry(archive.entries.size(), step.entry()));
        Optional<String> expectedCheck = findExpectedCheck(step);
        if (expectedCheck.isPresent() && !isCancelled) {
          assertThat(replayLog(archive)).as("seed %s", seed).contains(expectedCheck.get());
          reportedChecks.add(expectedCheck.get());
        } else if (step.rejection().isPresent() && (isCancelled || isCourtOrder(step))) {
          assertThat(replayLog(archive)).as("seed %s", seed).isNotEmpty();
        }
        isCancelled |= step.rejection().isEmpty() && step.entry()[0] == Entry.CANCELLATION;
        if (step.rejection().isPresent()) {
          archive.entries.removeLast();
        }
      }
      assertThat(replayLog(archive)).as("seed %s", seed).isEmpty();
    }
    assertThat(reportedChecks)
        .containsOnly("commitment_after_cut_off", "overdue_invalid", "verifiable_share_invalid");
  }

  private static boolean isCourtOrder(RandomTrace.Step step) {
    return step.entry()[0] >= Entry.REISSUE && step.entry()[0] <= Entry.CANCELLATION;
  }

  private static Optional<String> findExpectedCheck(RandomTrace.Step step) {
    return step.rejection()
        .map(
            code ->
                switch (step.entry()[0]) {
                  case Entry.COMMITMENT ->
                      code == RejectionCode.PREMATURE ? "commitment_after_cut_off" : null;
                  case Entry.OVERDUE -> "overdue_invalid";
                  case Entry.VERIFIABLE_SHARE -> "verifiable_share_invalid";
                  default -> null;
                });
  }

  private static List<String> replayLog(Archive archive) {
    Violations violations = new Violations();
    var _ = new ElectionModel(archive, violations);
    return violations.toList().stream().map(Violation::check).toList();
  }

  private byte[] signBallot(int issueNumber) {
    return new BallotEntry(
            driver
                .encryptAnswers(1)
                .sign(0, ELECTION.deriveCredential(0, issueNumber), Optional.empty()))
        .toEntry();
  }

  private static byte[] signReschedule(int sequenceNumber, long closingTimeMs) {
    return ELECTION
        .signReschedule(new Reschedule(sequenceNumber, OPENING_TIME_MS, closingTimeMs))
        .toEntry();
  }

  /** Returns the failed checks of the driver's log followed by {@code lastEntry}. */
  private List<String> findViolations(byte[] lastEntry) throws IOException {
    return files.findViolations(ELECTION, driver.getLog(), lastEntry);
  }
}
