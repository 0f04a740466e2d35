package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.OffsetDateTime;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.Phase;
import org.mixvote.election.testing.TestElection;

/** The trustees' own clocks are after the year 2001, and before the year 9001. */
class EmbargoDutyTest extends TrusteeFixture {
  private final AtomicBoolean hasSentShare = new AtomicBoolean();

  @Test
  void trusteesWaitForACertifiedTick() throws Exception {
    sealCascade(2001);
    awaitIdleDuties();
    assertThat(hasSentShare).isFalse();

    endEmbargoOnBoard();

    awaitCorrectResult();
    assertThat(hasSentShare).isTrue();
  }

  @Test
  void trusteesWaitForTheirOwnClocks() throws Exception {
    sealCascade(9001);

    endEmbargoOnBoard();
    awaitIdleDuties();

    assertThat(board.getSnapshot().getPhase()).isEqualTo(Phase.DECRYPTION);
    assertThat(hasSentShare).isFalse();
  }

  private void sealCascade(int year) throws Exception {
    OffsetDateTime closingTime = TestElection.CLOSING_TIME.withYear(year);
    election =
        new TestElection(
            1,
            1,
            BALLOT_COUNT,
            builder ->
                builder
                    .setTimeouts(MANIFEST.getTimeouts())
                    .setOpeningTime(closingTime.minusHours(1))
                    .setClosingTime(closingTime)
                    .setRuleSettings(
                        TestElection.RULE_SETTINGS.withEmbargoTime(closingTime.plusHours(1))));
    board = new InMemoryBoard(election);
    for (TrusteeId trustee : election.getManifest().getTrustees()) {
      getInterceptor(trustee).messageFault =
          message -> {
            hasSentShare.compareAndSet(false, message instanceof DecryptionShareMessage);
            return message;
          };
      startTrustee(trustee);
    }
    runVoting();
    waitUntil(() -> board.getSnapshot().getPhase() == Phase.EMBARGOED);
  }

  private void endEmbargoOnBoard() {
    board.updateLog(driver -> driver.appendTick(driver.getSnapshot().schedule().embargoTimeMs()));
  }

  /** Leaves the trustees several times what a share of these few ballots takes. */
  private void awaitIdleDuties() throws InterruptedException {
    for (int count = 0; count < 8; count++) {
      awaitNextViews();
    }
  }
}
