package org.mixvote.trustee.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;

class ElectionMetricsTest {
  private final TestElection election =
      new TestElection(4, 3, 4, builder -> builder.setMinimumBallotCount(1));
  private final ElectionDriver driver = new ElectionDriver(election);
  private final List<TrusteeId> mixers =
      election.getManifest().getCommittee(Role.MIXER).getMembers();

  @Test
  void awaitedTrusteeIsLateOnlyAfterItsLeaseOrBehindMostOfItsCommittee() {
    driver.openPolls();
    driver.castBallot(0, 1);
    mixers.forEach(mixer -> driver.decideCommitment(mixer, true));
    driver.closePolls();
    assertThat(listLateTrustees()).containsExactlyElementsOf(mixers);

    driver.postReady(mixers.getFirst());
    assertThat(listLateTrustees()).isEmpty();
    driver.advanceUptime(
        driver.getLease().expiryUptimeMs() - driver.getSnapshot().clock().uptimeMs() + 1);
    assertThat(listLateTrustees()).containsExactly(mixers.getFirst());

    driver.decideReview(driver.postShuffle(), true);
    driver.completeSteps(mixers.subList(1, 3));
    postShare(mixers.get(0));
    assertThat(driver.getSnapshot().getWaiting().trustees()).hasSize(6);
    assertThat(listLateTrustees()).isEmpty();

    postShare(mixers.get(1));
    assertThat(listLateTrustees()).containsExactly(mixers.get(2));
  }

  @Test
  void awaitedVerdictIsLateOnlyAfterTheDurationOfALease() {
    driver.openPolls();
    driver.castBallot(0, 1);
    mixers.forEach(mixer -> driver.decideCommitment(mixer, true));
    driver.closePolls();
    driver.postReady(mixers.getFirst());
    long leaseDurationMs = driver.getLease().durationMs();
    driver.postShuffle();

    assertThat(driver.getSnapshot().getWaiting().trustees()).hasSize(4);
    assertThat(listLateTrustees()).isEmpty();
    driver.advanceUptime(leaseDurationMs + 1);
    assertThat(listLateTrustees()).hasSize(4);
  }

  private List<TrusteeId> listLateTrustees() {
    return driver.getSnapshot().getWaiting().trustees().stream()
        .filter(trustee -> !ElectionMetrics.isOnSchedule(driver.getSnapshot(), trustee))
        .toList();
  }

  private void postShare(TrusteeId author) {
    driver.postMessage(
        author,
        new PlaceholderMessages(election)
            .createShare(
                author,
                driver.getCascade().getCurrentListHash(),
                driver.getSnapshot().getShards()));
  }
}
