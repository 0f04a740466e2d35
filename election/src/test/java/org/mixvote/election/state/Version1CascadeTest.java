package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.BALLOT_COUNT;
import static org.mixvote.election.state.Scenarios.MIXERS;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

/** The parts of the schedule that stored elections of manifest version 1 keep. */
class Version1CascadeTest {
  private static final long GRACE_MS = 30_000;
  private static final long LEASE_MS = 22_001;
  private static final TestElection ELECTION =
      Scenarios.createElection(builder -> builder.setRuleSettings(null));
  private static final PlaceholderMessages PLACEHOLDERS = new PlaceholderMessages(ELECTION);
  private static final List<byte[]> CLOSED_LOG = Scenarios.createClosedLog(ELECTION);

  private final ElectionDriver driver = new ElectionDriver(ELECTION, CLOSED_LOG);

  @Test
  void leaseExpiresOnUptimeAndSendsTheHolderToTheBack() {
    MIXERS.subList(0, 3).forEach(driver::postReady);
    ShuffleMessage late = PLACEHOLDERS.createShuffle(driver.getLease(), BALLOT_COUNT);
    driver.appendTick(driver.getSnapshot().clock().timeMs() + 100 * LEASE_MS);
    driver.advanceUptime(LEASE_MS - ELECTION.getManifest().getTimeouts().maximumTickGapMs() - 1);
    assertThat(driver.findRejection(ofMixer(0), late)).isEmpty();
    assertThat(driver.getSnapshot().getWaiting().nextStep()).endsWith("is overdue in 1 ms");
    driver.advanceUptime(1);
    assertThat(driver.findRejection(ofMixer(0), late)).contains(OBSOLETE);
    driver.postReady(ofMixer(0));
    var review = driver.postShuffle();
    driver.advanceUptime(10 * LEASE_MS);
    assertThat(driver.getCascade().getLease()).isEmpty();
    driver.decideReview(review, true);
    assertThat(driver.getLease().holder()).isEqualTo(ofMixer(2));
    assertThat(driver.getCascade().getRemainingGraceMs(ofMixer(4))).isEqualTo(GRACE_MS);
  }

  @Test
  void graceIsSharedAndNeverResets() {
    driver.postReady(ofReplica(0));
    driver.advanceUptime(GRACE_MS - 1);
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.postReady(ofMixer(3));
    driver.expireLease();
    assertThat(driver.getCascade().getLease()).isEmpty();
    assertThat(driver.getSnapshot().getWaiting().trustees())
        .containsExactly(ofMixer(3), ofMixer(4));
    driver.advanceUptime(1);
    assertThat(driver.getLease().holder()).isEqualTo(ofReplica(0));
  }

  @Test
  void leasesDoubleFourTimes() {
    for (int factor : List.of(1, 2, 4, 8, 16, 16)) {
      driver.postReady(ofMixer(0));
      assertThat(driver.getLease().durationMs()).isEqualTo(factor * LEASE_MS);
      driver.expireLease();
    }
  }

  @Test
  void replicaShufflesWhileAMixerIsAwaited() {
    List.of(ofMixer(0), ofReplica(0)).forEach(driver::postReady);
    driver.decideReview(driver.postShuffle(), false);
    assertThat(driver.getLease().holder()).isEqualTo(ofReplica(0));
  }

  @Test
  void thereIsNoWaiverDeadlineOrOverdueEntry() {
    driver.completeSteps(MIXERS.subList(0, 3));
    driver.advanceUptime(1_000_000);
    assertThat(driver.findRejection(ofMixer(3), PLACEHOLDERS.createWaiver(ofMixer(3))))
        .contains(INVALID_CONTENT);
    driver.postReady(ofMixer(3));
    assertThat(driver.findRejection(ofReplica(0), new OverdueMessage(3))).contains(UNAUTHORIZED);
    driver.expireLease();
    driver.postReady(ofMixer(3));
    assertThat(driver.getLease().durationMs()).isEqualTo(2 * LEASE_MS);
  }
}
