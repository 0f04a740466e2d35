package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.TestElection;

/** The test stops the clock of the extensions, so that no heartbeat expires. */
class ReturningMixerTest extends TrusteeFixture {
  private static final long TURN_MS = 1000;
  private static final TrusteeId RETURNING_MIXER = MIXERS.getLast();

  @Test
  void mixerWhoseHeartbeatsResumeAfterAReplicaPostsReadyStillShuffles() throws Exception {
    RuleSettings settings =
        TestElection.VERSION_3_RULE_SETTINGS.withCascade(
            new CascadeSettings(TURN_MS, 600_000, CascadeSettings.NO_DEADLINE_MS, 0));
    election =
        new TestElection(
            4,
            4,
            13,
            builder -> builder.setTimeouts(MANIFEST.getTimeouts()).setRuleSettings(settings));
    board = new InMemoryBoard(election);
    extensionClockMs = () -> 0;
    getInterceptor(RETURNING_MIXER).isWithheld = ReadyMessage.class::isInstance;
    startTrusteesExcept();
    MIXERS.subList(0, 3).forEach(this::sendHeartbeat);
    REPLICAS.forEach(
        replica -> getInterceptor(replica).messageFault = this::resumeHeartbeatsAtReady);
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    expireTimeout();
    waitUntil(() -> getCascade().getLeaseHistory().size() > 3);
    Lease replicaLease = getCascade().getLeaseHistory().get(3).lease();
    long endTimeMs = OverdueDuty.readClockMs() + 2 * TURN_MS;
    waitUntil(() -> OverdueDuty.readClockMs() >= endTimeMs);
    assertThat(getCascade().getLease()).contains(replicaLease);

    getInterceptor(RETURNING_MIXER).isWithheld = _ -> false;

    assertThat(awaitCorrectResult().acceptedShuffles()).containsAll(MIXERS);
  }

  private TrusteeMessage resumeHeartbeatsAtReady(TrusteeMessage message) {
    if (message instanceof ReadyMessage) {
      sendHeartbeat(RETURNING_MIXER);
    }
    return message;
  }
}
