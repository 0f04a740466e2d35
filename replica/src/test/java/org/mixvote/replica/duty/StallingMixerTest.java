package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.testing.TestElection;

/** The test sets the clock of the extensions, so that no honest mixer uses any of its budget. */
class StallingMixerTest extends TrusteeFixture {
  private static final long TURN_MS = 1000;
  private static final long BUDGET_MS = 32 * 2 * TURN_MS;
  private static final long HEARTBEAT_INTERVAL_MS = 900;
  private static final TrusteeId STALLING_MIXER = MIXERS.getLast();

  private final AtomicLong timeMs = new AtomicLong();

  @Test
  void mixerThatOnlySendsHeartbeatsExhaustsItsBudgetAndTheCountFinishes() throws Exception {
    RuleSettings settings =
        TestElection.VERSION_3_RULE_SETTINGS.withCascade(
            new CascadeSettings(TURN_MS, TURN_MS, CascadeSettings.NO_DEADLINE_MS, 0));
    election =
        new TestElection(
            4,
            4,
            13,
            builder -> builder.setTimeouts(MANIFEST.getTimeouts()).setRuleSettings(settings));
    board = new InMemoryBoard(election);
    extensionClockMs = timeMs::get;
    getInterceptor(STALLING_MIXER).isWithheld = ReadyMessage.class::isInstance;
    startTrusteesExcept();
    MIXERS.forEach(this::sendHeartbeat);
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);

    getInterceptor(STALLING_MIXER).isWithheld = ShuffleMessage.class::isInstance;
    waitUntil(() -> getCascade().getLease().isPresent());
    int leaseNumber = getCascade().getLease().orElseThrow().number();
    waitUntil(
        () -> {
          timeMs.addAndGet(HEARTBEAT_INTERVAL_MS);
          sendHeartbeat(STALLING_MIXER);
          return getCascade().getLeaseHistory().get(leaseNumber).hasExpired();
        });

    // The clock has stopped, so the last heartbeat stays recent until the result.
    assertThat(timeMs.get()).isGreaterThanOrEqualTo(BUDGET_MS);
    assertThat(awaitCorrectResult().acceptedShuffles()).hasSize(5).doesNotContain(STALLING_MIXER);
    assertThat(getCascade().getStatus(STALLING_MIXER)).isEqualTo(CascadeStatus.OUT_OF_ATTEMPTS);
  }
}
