package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.MIXERS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.crypto.dkg.ShareRecipient;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;

/** Defects in the state rules of stored version 2 manifests, which no release can change. */
class Version2LimitsTest {
  private static final TrusteeId LATE_MIXER = MIXERS.getLast();
  private static final List<TrusteeId> OTHER_MIXERS = MIXERS.subList(0, MIXERS.size() - 1);

  @Test
  @ExpectedToFail(
      value = "the manifest's deadline omits a late mixer",
      withExceptions = AssertionError.class)
  void mixerThatIsReadyAfterTheDeadlineGetsATurn() {
    ElectionDriver driver = Scenarios.startClosed();
    driver.completeSteps(OTHER_MIXERS);
    driver.advanceUptime(TestElection.CASCADE_WITH_DEADLINE.deadlineMs() + 1);

    assertThat(driver.getSnapshot().findReadyAttempt(LATE_MIXER)).isPresent();
  }

  @Test
  @ExpectedToFail(
      value = "the manifest's cut-off omits a late mixer",
      withExceptions = AssertionError.class)
  void mixerThatMissedTheCutOffMayCommit() {
    CascadeSettings settings = new CascadeSettings(13_000, 19_000, 420_000, Scenarios.ROLL_SIZE);
    ElectionDriver driver =
        new ElectionDriver(
            Scenarios.createElection(
                builder ->
                    builder.setRuleSettings(TestElection.RULE_SETTINGS.withCascade(settings))));
    driver.openPolls();
    OTHER_MIXERS.forEach(mixer -> driver.decideCommitment(mixer, true));
    Scenarios.castAndClose(driver);

    assertThat(driver.getSnapshot().admitsCommitments(Role.MIXER)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "version 2 has no verifiable shares",
      withExceptions = AssertionError.class)
  void mixerThatMissedTheCeremonyHasAValidShareOfTheConfirmedKey() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    for (TrusteeId mixer : OTHER_MIXERS) {
      driver.postMessage(
          mixer,
          mixer.index() == 0
              ? ELECTION.createCheatingDeal(mixer, LATE_MIXER.index())
              : ELECTION.createDeal(mixer));
    }
    driver.advanceUptime(MANIFEST.getTimeouts().ceremonyTimeoutMs());
    OTHER_MIXERS.forEach(
        mixer ->
            driver.postMessage(mixer, driver.getSnapshot().mixerCeremony().createConfirmation()));
    Ceremony ceremony = driver.getSnapshot().mixerCeremony();
    ShareRecipient recipient =
        new ShareRecipient(
            MANIFEST.getDkgParameters(Role.MIXER),
            LATE_MIXER.index(),
            ELECTION.getKey(LATE_MIXER).getDecryptionKey());

    assertThat(
            ceremony.getKey().isEmpty()
                || recipient.recoverKeyShare(ceremony.getDeals()).isPresent())
        .isTrue();
  }
}
