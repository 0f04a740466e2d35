package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.ROLL_SIZE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_SIGNATURE;
import static org.mixvote.election.state.rejection.RejectionCode.MALFORMED;
import static org.mixvote.election.state.rejection.RejectionCode.REVOKED_CREDENTIAL;
import static org.mixvote.election.state.rejection.RejectionCode.STALE_REPLACED_HASH;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.state.collection.ByteStringSet;
import org.mixvote.election.state.collection.FingerprintSet;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.testing.ElectionDriver;

class ElectionStateTest {
  private final ElectionDriver driver = Scenarios.startOpen();
  private final ElectionState state = driver.getState();

  @Test
  void refusesARollThatTheManifestDoesNotName() {
    assertThatThrownBy(() -> new ElectionState(MANIFEST, Roll.of(new byte[33 * ROLL_SIZE])))
        .hasMessageStartingWith("roll.hash");
  }

  @Test
  void logStartsWithATick() {
    ElectionState empty = new ElectionState(MANIFEST, ELECTION.getRoll());
    assertThatThrownBy(() -> empty.verifyAndApply(driver.getLog().subList(1, 2)))
        .hasMessageContaining("must start with a tick");
  }

  @Test
  void speculationSeesItsOwnEntriesAndLeavesNoTrace() {
    driver.castBallot(1, 1);
    ElectionDriver future = new ElectionDriver(ELECTION, driver.getLog());
    BallotEntry conflicting = future.createBallot(0, 2);
    future.castBallot(0, 1);
    future.castBallot(0, 2);
    future.castBallot(4, 2);
    future.appendEntry(ELECTION.createReissue(0, 0, 1));
    List<byte[]> block = future.getLog().subList(driver.getLog().size(), future.getLog().size());
    int openLogSize = future.getLog().size();
    future.closePolls();

    Speculation speculation = state.beginSpeculation();
    block.forEach(entry -> assertThat(speculation.tryAppend(entry)).isEmpty());
    assertThat(speculation.tryAppend(conflicting.toEntry()).map(Rejection::code))
        .contains(REVOKED_CREDENTIAL);
    future.getLog().stream()
        .skip(openLogSize)
        .forEach(tick -> assertThat(speculation.tryAppend(tick)).isEmpty());
    assertThat(speculation.getSnapshot().logSize()).isEqualTo(future.getLog().size());
    assertThat(speculation.getSnapshot().cascade().orElseThrow().getInput().getHash())
        .isEqualTo(future.getCascade().getInput().getHash());

    assertThat(driver.findRejection(conflicting)).isEmpty();
    state.verifyAndApply(block);
    assertThatThrownBy(() -> speculation.tryAppend(conflicting.toEntry()))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void forgedBallotIsRefusedOnEveryPathEvenAfterAPrecheck() {
    byte[] valid = driver.createBallot(0, 1).toEntry();
    byte[] forged = driver.createBallot(1, 1).toEntry();
    forged[forged.length - 1] ^= 1;
    assertThat(state.precheckBallot(forged)).isEmpty();
    assertThat(state.preverify(List.of(driver.getLog().getLast(), valid, forged)))
        .containsOnlyKeys(2);
    assertThat(state.beginSpeculation().tryAppend(forged).map(Rejection::code))
        .contains(INVALID_SIGNATURE);

    List<byte[]> log = new ArrayList<>(driver.getLog());
    log.addAll(List.of(valid, forged));
    ElectionState auditor = new ElectionState(MANIFEST, ELECTION.getRoll());
    assertThatThrownBy(() -> auditor.verifyAndApply(log))
        .hasMessageContaining("ballot.signature")
        .isInstanceOfSatisfying(
            InvalidLogException.class,
            failure -> assertThat(failure.getLogIndex()).isEqualTo(log.size() - 1L));
    assertThat(auditor.getSnapshot().turnout()).isEqualTo(new Turnout(1, 1));
  }

  @Test
  void precheckAppliesTheStateRules() {
    byte[] logged = driver.castBallot(0, 1).toEntry();
    assertThat(state.precheckBallot(logged).map(Rejection::code)).contains(STALE_REPLACED_HASH);
    assertThat(state.precheckBallot(driver.getLog().getFirst()).map(Rejection::code))
        .contains(MALFORMED);
  }

  @Test
  void sharedVerifierDoesNotCarryABallotToAnotherElectionKey() {
    EntryVerifier verifier = new EntryVerifier(MANIFEST);
    List<byte[]> ballot = List.of(driver.createBallot(0, 1).toEntry());
    ElectionState first = new ElectionState(verifier, ELECTION.getRoll());
    first.verifyAndApply(driver.getLog());
    assertThat(first.preverify(ballot)).isEmpty();

    ElectionDriver otherCeremony = new ElectionDriver(ELECTION);
    otherCeremony.postMessage(ofMixer(0), ELECTION.createCheatingDeal(ofMixer(0)));
    otherCeremony.openPolls();
    ElectionState second = new ElectionState(verifier, ELECTION.getRoll());
    second.verifyAndApply(otherCeremony.getLog());
    assertThat(second.preverify(ballot).get(0).message()).startsWith("ballot.");
  }

  @Test
  void credentialReadsStopAtTheEndOfTheRoll() {
    assertThat(state.readCredentials(ROLL_SIZE - 2, Integer.MAX_VALUE).credentials()).hasSize(2);
    assertThat(state.readCredentials(ROLL_SIZE, 1).credentials()).isEmpty();
  }

  @Test
  void fingerprintSetAgreesWithAHashSetWhileItGrows() {
    ByteStringSet set = new FingerprintSet();
    Set<Integer> expected = new HashSet<>();
    Random random = new Random(1);
    for (int count = 0; count < 100_000; count++) {
      int value = random.nextInt(100_000);
      byte[] bytes = ByteBuffer.allocate(33).putInt(29, value).array();
      assertThat(set.contains(bytes)).isEqualTo(!expected.add(value));
      set.add(bytes);
    }
  }
}
