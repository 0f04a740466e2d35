package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.ROLL_SIZE;
import static org.mixvote.election.state.rejection.RejectionCode.ALREADY_VOTED;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_PROOF;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.LIMIT_REACHED;
import static org.mixvote.election.state.rejection.RejectionCode.NOT_ON_ROLL;
import static org.mixvote.election.state.rejection.RejectionCode.POLLS_CLOSED;
import static org.mixvote.election.state.rejection.RejectionCode.RATE_LIMITED;
import static org.mixvote.election.state.rejection.RejectionCode.REUSED_EPHEMERAL_KEY;
import static org.mixvote.election.state.rejection.RejectionCode.REVOKED_CREDENTIAL;
import static org.mixvote.election.state.rejection.RejectionCode.STALE_REPLACED_HASH;
import static org.mixvote.election.state.rejection.RejectionCode.UNKNOWN_CREDENTIAL;
import static org.mixvote.election.state.rejection.RejectionCode.UNKNOWN_REPLACED_HASH;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.schnorr.SchnorrProof;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.ReissuePart;
import org.mixvote.election.participant.Role;
import org.mixvote.election.state.ballots.CascadeInput;
import org.mixvote.election.state.ballots.CredentialState;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.MemoryBlob;

class BallotBoxTest {
  private final ElectionDriver driver = Scenarios.startOpen();

  @Test
  void cascadeInputIsTheLatestBallotsInRollOrder() {
    BallotEntry last = driver.castBallot(5, 1);
    driver.castBallot(2, 1);
    BallotEntry first = driver.castBallot(0, 0);
    BallotEntry revote = driver.castBallot(2, 2);
    driver.closePolls();
    ByteWriter firstPoints = new ByteWriter();
    ByteWriter secondPoints = new ByteWriter();
    for (BallotEntry entry : List.of(first, revote, last)) {
      byte[] bytes = entry.ballot().getCiphertextBytes();
      firstPoints.writeBytes(Arrays.copyOf(bytes, 33));
      secondPoints.writeBytes(Arrays.copyOfRange(bytes, 33, 66));
    }
    byte[] records = firstPoints.writeBytes(secondPoints.toBytes()).toBytes();
    CascadeInput input = driver.getCascade().getInput();
    assertThat(driver.getSnapshot().turnout()).isEqualTo(new Turnout(3, 4));
    assertThat(input.readRecords(0, 6)).isEqualTo(records);
    assertThat(input.readRecords(2, 2)).isEqualTo(Arrays.copyOfRange(records, 66, 132));
    assertThat(input.getHash()).isEqualTo(MemoryBlob.of(33, records).getReference().id());
  }

  @Test
  void withheldOrReplayedBallotNeverDisplacesALaterOne() {
    BallotEntry withheldFirst = driver.createBallot(0, 1);
    BallotEntry first = driver.castBallot(0, 1);
    BallotEntry withheldRevote = driver.createBallot(0, 1);
    BallotEntry second = driver.castBallot(0, 2);
    ElectionDriver restarted = new ElectionDriver(ELECTION, driver.getLog());
    for (BallotEntry ballot : List.of(withheldFirst, first, withheldRevote, second)) {
      assertThat(restarted.findRejection(ballot)).contains(STALE_REPLACED_HASH);
    }
    assertThat(
            restarted.getState().readCredentials(0, 1).credentials().getFirst().getCurrentBallot())
        .contains(new LoggedBallot(second.computeHash(), driver.getLog().size() - 1L));
  }

  @Test
  void ballotThatOvertakesItsPredecessorIsNotRefusedPermanently() {
    BallotEntry first = driver.createBallot(0, 1);
    BallotEntry second = signBallot(0, ELECTION.getCredential(0), Optional.of(first.computeHash()));
    assertThat(driver.findRejection(second)).contains(UNKNOWN_REPLACED_HASH);
    assertThat(UNKNOWN_REPLACED_HASH.isPermanent()).isFalse();
    driver.appendEntry(first);
    assertThat(driver.findRejection(second)).isEmpty();
  }

  @Test
  void refusesIneligibleBallots() {
    CredentialKey key = ELECTION.getCredential(0);
    assertThat(driver.findRejection(signBallot(0, key, Optional.empty()))).isEmpty();
    assertThat(driver.findRejection(signBallot(1, key, Optional.empty())))
        .contains(UNKNOWN_CREDENTIAL);
    assertThat(driver.findRejection(signBallot(ROLL_SIZE, key, Optional.empty())))
        .contains(NOT_ON_ROLL);
  }

  @Test
  void refusesAnEphemeralKeyEvenAfterItsBallotWasReplaced() {
    BallotDraft draft = driver.encryptAnswers(1);
    BallotEntry copy = new BallotEntry(draft.sign(1, ELECTION.getCredential(1), Optional.empty()));
    assertThat(driver.findRejection(copy)).isEmpty();
    driver.appendEntry(new BallotEntry(draft.sign(0, ELECTION.getCredential(0), Optional.empty())));
    driver.castBallot(0, 2);
    assertThat(driver.findRejection(copy)).contains(REUSED_EPHEMERAL_KEY);
  }

  @Test
  void allowsABurstOfTwentyRevotesAndThenOnePerInterval() {
    driver.castBallot(0, 1);
    driver.advanceUptime(100 * MANIFEST.getRevoteIntervalMs());
    for (int count = 0; count < 20; count++) {
      driver.castBallot(0, 1);
    }
    BallotEntry next = driver.createBallot(0, 2);
    driver.castBallot(1, 1);
    driver.advanceUptime(MANIFEST.getRevoteIntervalMs() - 1);
    assertThat(driver.findRejection(next)).contains(RATE_LIMITED);
    driver.advanceUptime(1);
    driver.appendEntry(next);
    assertThat(driver.findRejection(driver.createBallot(0, 1))).contains(RATE_LIMITED);
  }

  @Test
  void withoutRevotingTheFirstBallotIsFinal() {
    TestElection election = new TestElection(1, 1, 2, builder -> builder.setRevotingAllowed(false));
    ElectionDriver strictDriver = new ElectionDriver(election);
    strictDriver.openPolls();
    BallotEntry conflicting = strictDriver.createBallot(0, 2);
    strictDriver.castBallot(0, 1);
    assertThat(strictDriver.findRejection(conflicting)).contains(ALREADY_VOTED);
    assertThat(strictDriver.findRejection(strictDriver.createBallot(0, 2))).contains(ALREADY_VOTED);
    Ballot replacing =
        strictDriver
            .encryptAnswers(1)
            .sign(1, election.getCredential(1), Optional.of(conflicting.computeHash()));
    assertThat(strictDriver.findRejection(new BallotEntry(replacing))).contains(INVALID_CONTENT);
  }

  @Test
  void reissueRevokesTheKeyAndKeepsTheSavedBallot() {
    BallotEntry saved = driver.castBallot(0, 1);
    BallotEntry withOldKey = driver.createBallot(0, 2);
    BallotEntry withNewKey =
        signBallot(0, ELECTION.deriveCredential(0, 1), Optional.of(saved.computeHash()));
    assertThat(driver.findRejection(withNewKey)).contains(UNKNOWN_CREDENTIAL);
    assertThat(UNKNOWN_CREDENTIAL.isPermanent()).isFalse();
    driver.appendEntry(ELECTION.createReissue(0, 0, 1));
    CredentialState credential = driver.getState().readCredentials(0, 1).credentials().getFirst();
    assertThat(credential.getKeyBytes())
        .isEqualTo(ELECTION.deriveCredential(0, 1).getPublicKeyBytes());
    assertThat(credential.getCurrentBallot().orElseThrow().ballotHash())
        .isEqualTo(saved.computeHash());
    assertThat(driver.findRejection(withOldKey)).contains(REVOKED_CREDENTIAL);
    assertThat(driver.findRejection(withNewKey)).isEmpty();
  }

  @Test
  void revokedKeyNeverReturns() {
    assertThat(driver.findRejection(ELECTION.createReissue(0, 0, 0))).contains(INVALID_CONTENT);
    driver.appendEntry(ELECTION.createReissue(0, 0, 1));
    assertThat(driver.findRejection(ELECTION.createReissue(0, 1, 0))).contains(INVALID_CONTENT);
    assertThat(driver.findRejection(ELECTION.createReissue(0, 0, 1))).contains(REVOKED_CREDENTIAL);
    assertThat(driver.findRejection(ELECTION.createReissue(0, 1, 2))).isEmpty();
  }

  @Test
  void reissuesAreBoundedAndEndAtClose() {
    for (int issueNumber = 1; issueNumber <= 15; issueNumber++) {
      driver.appendEntry(ELECTION.createReissue(0, issueNumber - 1, issueNumber));
    }
    assertThat(driver.findRejection(ELECTION.createReissue(0, 15, 16))).contains(LIMIT_REACHED);
    driver.closePolls();
    assertThat(driver.findRejection(ELECTION.createReissue(1, 0, 1))).contains(POLLS_CLOSED);
  }

  @Test
  void oneRegistrarCannotReissueAlone() {
    ReissueEntry honest = ELECTION.createReissue(0, 0, 1);
    ReissuePart first = honest.parts().getFirst();
    ReissuePart otherVotersPart = ELECTION.createReissue(1, 0, 1).parts().getLast();
    for (List<ReissuePart> parts :
        List.of(List.of(first), List.of(first, first), List.of(first, otherVotersPart))) {
      assertThat(driver.findRejection(new ReissueEntry(0, honest.replacedKey(), parts)))
          .contains(INVALID_SIGNATURE);
    }
    Point cancellingPart = Point.GENERATOR.subtract(first.keyPart());
    assertThat(driver.findRejection(replaceSecondPart(honest, cancellingPart)))
        .contains(INVALID_PROOF);
    assertThat(driver.findRejection(replaceSecondPart(honest, Point.GENERATOR))).isEmpty();
  }

  /** Lets registrar 1 sign {@code keyPart} and prove it with the secret 1. */
  private static ReissueEntry replaceSecondPart(ReissueEntry entry, Point keyPart) {
    byte[] statement =
        ByteWriter.withLabel("mixvote/v1/reissue")
            .writeHash(MANIFEST.getElectionId())
            .writeUint16(1)
            .writeUint32(0)
            .writeBytes(entry.replacedKey().toBytes())
            .writeBytes(keyPart.toBytes())
            .toBytes();
    ReissuePart part =
        new ReissuePart(
            keyPart,
            SchnorrProof.prove(Hash.compute(statement), Scalar.ONE),
            ELECTION.getKeys(Role.REGISTRAR).get(1).getSigningKey().sign(statement));
    return new ReissueEntry(0, entry.replacedKey(), List.of(entry.parts().getFirst(), part));
  }

  private BallotEntry signBallot(int rollIndex, CredentialKey key, Optional<Hash> replacedHash) {
    return new BallotEntry(driver.encryptAnswers(1).sign(rollIndex, key, replacedHash));
  }
}
