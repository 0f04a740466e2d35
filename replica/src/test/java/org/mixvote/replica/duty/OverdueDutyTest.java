package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.testing.TestElection;

class OverdueDutyTest extends TrusteeFixture {
  private static final long FIRST_TURN_MS = 1500;

  @Test
  void holderThatSendsEveryByteButNoShuffleLosesItsTurnInRealTime() throws Exception {
    configureCascade(new CascadeSettings(FIRST_TURN_MS, 600_000, 100 * BOARD_TIMEOUT_MS, 0));
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ShuffleMessage.class::isInstance);
    startTrusteesExcept();
    awaitPrecomputation();
    long startNanos = System.nanoTime();
    runVoting();
    waitUntil(() -> getCascade().getLease().isPresent());
    expireTimeout();
    waitUntil(() -> getCascade().getLeaseHistory().getFirst().hasExpired());

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
        .isGreaterThanOrEqualTo(FIRST_TURN_MS);
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = _ -> false);
    assertThat(awaitCorrectResult().acceptedShuffles()).containsAll(MIXERS);
  }

  @Test
  void mixerThatMissesTheCommitmentCutOffUploadsNoneAndStillDecrypts() throws Exception {
    configureCascade(new CascadeSettings(600_000, 600_000, 100 * BOARD_TIMEOUT_MS, 1));
    TrusteeId lateMixer = MIXERS.getLast();
    board.updateLog(driver -> driver.completeCeremony());
    startTrusteesExcept(lateMixer);
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    stopTrustee(MIXERS.getFirst());
    startTrustee(lateMixer);
    awaitNextViews();
    assertThat(getInterceptor(lateMixer).uploads).isEmpty();
    expireTimeout();

    assertThat(awaitCorrectResult().acceptedShuffles()).hasSize(5).doesNotContain(lateMixer);
    assertThat(getInterceptor(lateMixer).getMessages(CommitmentMessage.class)).isEmpty();
    assertThat(getInterceptor(REPLICAS.getFirst()).getMessages(OverdueMessage.class)).isEmpty();
  }

  @Test
  void holderThatSendsHeartbeatsKeepsItsLeaseBeyondItsTurn() throws Exception {
    // The first turn elapses at once, and the deadline allows no second.
    configureCascade(new CascadeSettings(1, 600_000, 1, 0));
    TrusteeId slowMixer = MIXERS.getLast();
    getInterceptor(slowMixer).isWithheld = ReadyMessage.class::isInstance;
    startTrusteesExcept();
    awaitPrecomputation();
    MIXERS.forEach(this::sendHeartbeat);
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    getInterceptor(slowMixer).isWithheld = ShuffleMessage.class::isInstance;
    waitUntil(() -> getCascade().getStatus(slowMixer) != CascadeStatus.ABSENT);
    awaitNextViews();
    awaitNextViews();
    getInterceptor(slowMixer).isWithheld = _ -> false;

    assertThat(awaitCorrectResult().acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
    assertThat(getCascade().getLeaseHistory()).noneMatch(LeaseRecord::hasExpired);
  }

  @Test
  void mixerThatSendsHeartbeatsIsAwaitedBeyondTheGraceAndMayStillCommit() throws Exception {
    configureCascade(CascadeSettings.createDefault(13).scaleTimes(20));
    TrusteeId lateMixer = MIXERS.getLast();
    board.updateLog(driver -> driver.completeCeremony());
    startTrusteesExcept(lateMixer);
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    sendHeartbeat(lateMixer);
    expireTimeout();
    awaitNextViews();
    awaitNextViews();
    assertThat(getCascade().hasFailed(lateMixer)).isTrue();
    assertThat(REPLICAS)
        .allMatch(replica -> getCascade().getStatus(replica) == CascadeStatus.ABSENT);
    startTrustee(lateMixer);

    assertThat(awaitCorrectResult().acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
  }

  private void configureCascade(CascadeSettings settings) {
    election =
        new TestElection(
            4,
            4,
            13,
            builder ->
                builder
                    .setTimeouts(MANIFEST.getTimeouts())
                    .setRuleSettings(TestElection.RULE_SETTINGS.withCascade(settings)));
    board = new InMemoryBoard(election);
  }
}
