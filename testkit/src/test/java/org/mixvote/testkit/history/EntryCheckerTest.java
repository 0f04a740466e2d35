package org.mixvote.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.testkit.history.format.Archive;
import org.mixvote.testkit.history.format.Bytes;
import org.mixvote.tlog.blob.Blob;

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
  @TempDir Path directory;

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
    List<byte[]> log = Stream.concat(driver.getLog().stream(), Stream.of(lastEntry)).toList();
    writeFile("manifest.json", ELECTION.getManifest().toBytes());
    writeFile("checkpoint", ("\n" + log.size()).getBytes(UTF_8));
    writeFile(
        "tile/entries/000.p/" + log.size(),
        log.stream()
            .map(entry -> Bytes.concatenate(Bytes.encodeShort(entry.length), entry))
            .toArray(byte[][]::new));
    Blob roll = ELECTION.getRoll().toBlob();
    writeFile(
        "blob/" + roll.getReference().id().toHex() + "/descriptor", roll.getDescriptor().toBytes());
    writeFile("blob/" + roll.getReference().id().toHex() + "/0", roll.readChunk(0));
    Archive archive = new Archive(directory);
    Violations violations = new Violations();
    new EntryChecker(archive, new ElectionModel(archive, violations), violations).checkEntries();
    return violations.toList().stream().map(Violation::check).toList();
  }

  private void writeFile(String name, byte[]... parts) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.write(directory.resolve(name), Bytes.concatenate(parts));
  }
}
