package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.state.Scenarios.BALLOT_COUNT;
import static org.mixvote.election.state.Scenarios.MIXERS;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** The cascade's rules under the Bayer-Groth proof. */
class CommitmentFreeCascadeTest {
  private static final TestElection ELECTION =
      Scenarios.createElection(
          builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
  private static final PlaceholderMessages MESSAGES = new PlaceholderMessages(ELECTION);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);

  @BeforeEach
  void openPolls() {
    driver.openPolls();
  }

  @Test
  void admitsNoCommitmentAndNoUploadBeforeALease() {
    assertThat(driver.findRejection(ofMixer(0), MESSAGES.createCommitment(ofMixer(0))))
        .contains(INVALID_CONTENT);
    assertThat(driver.getSnapshot().getAllowedUploads(ofMixer(0))).isEmpty();

    Scenarios.castAndClose(driver);
    assertThat(driver.getSnapshot().getAllowedUploads(ofMixer(0))).isEmpty();
    driver.postReady(ofMixer(0));

    // Three ballots give m = n = 2, r = l = 1: 24 points and 17 scalars are 1,336 bytes.
    assertThat(driver.getSnapshot().getAllowedUploads(ofMixer(0)))
        .containsExactly(new BlobShape(33, 6), new BlobShape(32, 42));
  }

  @Test
  void sealsWithoutCommitments() {
    Scenarios.castAndClose(driver);
    driver.completeSteps(MIXERS);

    assertThat(driver.getSnapshot().getSealedListHash()).isPresent();
  }

  @Test
  void firstReadyAfterTheQueueWindowKeepsTheNextHolderOnlyFromVersion4() {
    Scenarios.castAndClose(driver);
    ElectionDriver older = Scenarios.startClosed();
    for (ElectionDriver run : List.of(driver, older)) {
      List.of(ofMixer(1), ofMixer(2)).forEach(run::postReady);
      run.advanceUptime(Timeouts.DEFAULT.censorshipTimeoutMs() + 1);
      run.postReady(ofMixer(0));
    }

    assertThat(driver.getCascade().predictNextHolder()).contains(ofMixer(2));
    assertThat(driver.getCascade().getTurn(ofMixer(0))).isEqualTo(1);
    assertThat(older.getCascade().predictNextHolder()).contains(ofMixer(0));
  }

  @Test
  void mixersWithAWaiverAreSlowAtOnceUnlessTheyAreTheMajority() {
    Scenarios.castAndClose(driver);
    List.of(ofMixer(3), ofMixer(4)).forEach(driver::postReady);
    List.of(ofMixer(1), ofMixer(0))
        .forEach(mixer -> driver.postMessage(mixer, MESSAGES.createWaiver(mixer)));
    assertThat(driver.getCascade().listSlowMixers()).containsExactly(ofMixer(0), ofMixer(1));

    driver.postMessage(ofMixer(2), MESSAGES.createWaiver(ofMixer(2)));
    assertThat(driver.getCascade().listSlowMixers()).isEmpty();
  }

  @Test
  void rejectsTheEntryFormatsOfTheOtherProof() {
    Scenarios.castAndClose(driver);
    ElectionDriver other = Scenarios.startClosed();
    assertThat(driver.findRejection(ofMixer(0), new ReadyMessage(1, createKeepList())))
        .contains(INVALID_CONTENT);
    assertThat(other.findRejection(ofMixer(0), MESSAGES.createReady(ofMixer(0), 1)))
        .contains(INVALID_CONTENT);

    driver.postReady(ofMixer(0));
    other.postReady(ofMixer(0));
    ShuffleMessage own = MESSAGES.createShuffle(driver.getLease(), BALLOT_COUNT);
    ShuffleMessage foreign = Scenarios.PLACEHOLDERS.createShuffle(other.getLease(), BALLOT_COUNT);

    assertThat(driver.findRejection(ofMixer(0), replaceProof(own, own.reply(), foreign.proof())))
        .contains(INVALID_CONTENT);
    assertThat(other.findRejection(ofMixer(0), replaceProof(foreign, foreign.reply(), own.proof())))
        .contains(INVALID_CONTENT);
  }

  @Test
  void repeatedInputNeedsTheSameOutputButNotTheSameProof() {
    Scenarios.castAndClose(driver);
    MIXERS.subList(0, 2).forEach(driver::postReady);
    Review<ShuffleMessage> rejected = driver.postShuffle();
    ShuffleMessage voided = driver.postShuffle().getMessage();
    List.of(ofMixer(3), ofMixer(2)).forEach(driver::postReady);
    driver.decideReview(rejected, false);
    driver.postMessage(
        ofMixer(2), MESSAGES.createShuffle(driver.getLease(), BALLOT_COUNT, voided.inputHash()));

    ShuffleMessage otherOutput =
        MESSAGES.createShuffle(driver.getLease(), BALLOT_COUNT, Hash.compute());
    ShuffleMessage sameOutput = MESSAGES.createShuffle(driver.getLease(), BALLOT_COUNT);
    ShuffleMessage freshProof =
        replaceProof(sameOutput, otherOutput.reply(), new InlineProof.BayerGroth(Hash.compute()));

    assertThat(sameOutput.getOutputHash()).isEqualTo(voided.getOutputHash());
    assertThat(driver.findRejection(ofMixer(1), otherOutput)).contains(INVALID_CONTENT);
    assertThat(driver.findRejection(ofMixer(1), freshProof)).isEmpty();
  }

  private static StoredBlob createKeepList() {
    return ELECTION.acknowledgeBlob(new BlobReference(Hash.compute(), 1, 1));
  }

  private static ShuffleMessage replaceProof(
      ShuffleMessage shuffle, StoredBlob reply, InlineProof proof) {
    return new ShuffleMessage(
        shuffle.attempt(), shuffle.inputHash(), shuffle.output(), reply, proof);
  }
}
