package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.entry.RevocationReason.INELIGIBLE;
import static org.mixvote.election.entry.RevocationReason.PAPER;
import static org.mixvote.election.state.rejection.RejectionCode.ALREADY_VOTED;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.MALFORMED;
import static org.mixvote.election.state.rejection.RejectionCode.NOT_ON_ROLL;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_CLOSED;
import static org.mixvote.election.state.rejection.RejectionCode.REVOKED_CREDENTIAL;
import static org.mixvote.election.state.rejection.RejectionCode.REVOKED_INDEX;
import static org.mixvote.election.state.rejection.RejectionCode.UNKNOWN_CREDENTIAL;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.state.ballots.CredentialState;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.state.ballots.LoggedRevocation;
import org.mixvote.election.state.ballots.RollChanges;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.tlog.key.Signature;

class RevocationTest {
  private static final int ROLL_SIZE = 4;
  private static final TestElection ELECTION = createElection(TestElection.VERSION_4_RULE_SETTINGS);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @Test
  void revocationBeforeTheOpeningIsPermanent() {
    ElectionSnapshot previous = driver.getSnapshot();
    driver.appendEntry(ELECTION.createRevocation(1, 0, PAPER));
    driver.openPolls();

    assertThat(readCredential(1).getRevocation())
        .contains(new LoggedRevocation(previous.logSize(), previous.clock().timeMs(), PAPER));
    assertThat(readCredential(1).getKeyBytes())
        .isEqualTo(ELECTION.getCredential(1).getPublicKeyBytes());
    assertThat(driver.findRejection(driver.createBallot(1, 1))).contains(REVOKED_INDEX);
    assertThat(driver.findRejection(ELECTION.createReissue(1, 0, 1))).contains(REVOKED_INDEX);
    assertThat(driver.findRejection(ELECTION.createRevocation(1, 0, INELIGIBLE)))
        .contains(REVOKED_INDEX);
    assertThat(driver.findRejection(driver.createBallot(0, 1))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheFirstOfARevocationAndABallotIsValidWithinOneBlock(boolean isBallotFirst) {
    driver.openPolls();
    byte[] ballot = driver.createBallot(2, 1).toEntry();
    byte[] revocation = ELECTION.createRevocation(2, 0, INELIGIBLE).toEntry();
    List<byte[]> block = isBallotFirst ? List.of(ballot, revocation) : List.of(revocation, ballot);
    assertThat(driver.getState().preverify(block)).isEmpty();

    Speculation speculation = driver.getState().beginSpeculation();
    assertThat(speculation.tryAppend(block.getFirst())).isEmpty();
    assertThat(speculation.tryAppend(block.getLast()).map(Rejection::code))
        .contains(isBallotFirst ? ALREADY_VOTED : REVOKED_INDEX);
    assertThat(readCredential(2).getRevocation()).isEmpty();
    assertThat(driver.getState().beginSpeculation().getSnapshot().rollChanges())
        .isEqualTo(RollChanges.NONE);

    assertThatThrownBy(() -> driver.appendEntries(block)).isInstanceOf(InvalidLogException.class);
    assertThat(readCredential(2).getCurrentBallot().isPresent()).isEqualTo(isBallotFirst);
    assertThat(readCredential(2).getRevocation().isEmpty()).isEqualTo(isBallotFirst);
  }

  @Test
  void reissueDoesNotMakeAVotedIndexRevocable() {
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.appendEntry(ELECTION.createReissue(0, 0, 1));

    assertThat(driver.findRejection(ELECTION.createRevocation(0, 1, PAPER)))
        .contains(ALREADY_VOTED);
  }

  @Test
  void revocationNamesTheCurrentKeyOfAnIndexOnTheRollBeforeTheClose() {
    assertThat(driver.findRejection(ELECTION.createRevocation(0, 1, PAPER)))
        .contains(UNKNOWN_CREDENTIAL);
    driver.appendEntry(ELECTION.createReissue(0, 0, 1));

    assertThat(driver.findRejection(ELECTION.createRevocation(0, 0, PAPER)))
        .contains(REVOKED_CREDENTIAL);
    assertThat(driver.findRejection(ELECTION.createRevocation(ROLL_SIZE, 0, PAPER)))
        .contains(NOT_ON_ROLL);
    assertThat(driver.findRejection(ELECTION.createRevocation(0, 1, PAPER))).isEmpty();
    driver.closePolls();
    assertThat(driver.findRejection(ELECTION.createRevocation(0, 1, PAPER))).contains(POLLS_CLOSED);
  }

  @Test
  void everyRegistrarSignsEveryField() {
    RevocationEntry valid = ELECTION.createRevocation(0, 0, PAPER);
    Point key = valid.revokedKey();
    List<Signature> signatures = valid.signatures();
    Signature first = signatures.getFirst();

    assertThat(
            List.of(
                new RevocationEntry(1, key, PAPER, signatures),
                new RevocationEntry(0, key.add(key), PAPER, signatures),
                new RevocationEntry(0, key, INELIGIBLE, signatures),
                new RevocationEntry(0, key, PAPER, List.of(first)),
                new RevocationEntry(0, key, PAPER, List.of(first, first)),
                new RevocationEntry(0, key, PAPER, signatures.reversed())))
        .allSatisfy(entry -> assertThat(driver.findRejection(entry)).contains(INVALID_SIGNATURE));
  }

  @Test
  void stateCountsBothKindsOfChangeAndTheBallotsAfterAReissue() {
    driver.openPolls();
    driver.appendEntry(ELECTION.createRevocation(0, 0, PAPER));
    driver.appendEntry(ELECTION.createRevocation(1, 0, INELIGIBLE));
    driver.castBallot(2, 1);
    driver.appendEntry(ELECTION.createReissue(2, 0, 1));
    driver.appendEntry(ELECTION.createReissue(3, 0, 1));
    List.of(2, 2, 3).forEach(this::castReissuedBallot);

    assertThat(driver.getSnapshot().rollChanges()).isEqualTo(new RollChanges(2, 1, 1, 3, 1));
    assertThat(driver.getSnapshot().getEligibleVoterCount()).isEqualTo(2);
    assertThat(new ElectionDriver(ELECTION, driver.getLog()).getSnapshot().rollChanges())
        .isEqualTo(driver.getSnapshot().rollChanges());
  }

  @Test
  void version3HasNoRevocation() {
    TestElection election = createElection(TestElection.VERSION_3_RULE_SETTINGS);

    assertThat(new ElectionDriver(election).findRejection(election.createRevocation(0, 0, PAPER)))
        .contains(MALFORMED);
  }

  private void castReissuedBallot(int rollIndex) {
    Optional<LoggedBallot> current = readCredential(rollIndex).getCurrentBallot();
    driver.appendEntry(
        new BallotEntry(
            driver
                .encryptAnswers(1)
                .sign(
                    rollIndex,
                    ELECTION.deriveCredential(rollIndex, 1),
                    current.map(LoggedBallot::ballotHash))));
  }

  private CredentialState readCredential(int rollIndex) {
    return driver.getState().readCredentials(rollIndex, 1).credentials().getFirst();
  }

  private static TestElection createElection(RuleSettings settings) {
    return new TestElection(4, 1, ROLL_SIZE, builder -> builder.setRuleSettings(settings));
  }
}
