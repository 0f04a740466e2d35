package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;

/** Mixer 1 receives two chunks from each of 6 mixers and 4 replicas. */
class StripeProgressTest {
  private static final int CHUNK_COUNT = 20;
  private static final RelayAssignment ASSIGNMENT = RelayAssignment.ofAllRelays(Hash.compute());
  private static final StripePlan PLAN =
      new StripePlan(new TestElection(4, 7, 10).getManifest(), TrusteeId.ofMixer(0), ASSIGNMENT);

  private final StripeProgress progress = new StripeProgress(PLAN, TrusteeId.ofMixer(1));

  @Test
  void chunksOfASlowRelayAreDueSinceTheOtherStripesPassedThem() {
    deliverStripes(relay -> !relay.equals(TrusteeId.ofReplica(0)));
    progress.updateMedian(100);
    progress.updateMedian(200);

    assertThat(PLAN.getRelay(16)).isEqualTo(TrusteeId.ofReplica(0));
    assertThat(progress.getLagNanos(16, 250)).isEqualTo(150);
  }

  @Test
  void slowMixersCannotHoldBackTheMedian() {
    deliverStripes(relay -> !relay.isMixer());
    progress.updateMedian(100);

    assertThat(progress.getLagNanos(12, 250)).isEqualTo(150);
  }

  @Test
  void fastMixersAndOneReplicaCannotMakeOtherStripesDue() {
    deliverStripes(relay -> relay.isMixer() || relay.index() == 0);
    progress.updateMedian(100);

    assertThat(progress.getLagNanos(17, 250)).isZero();
  }

  @Test
  void chunksOfALaterBlobAreNotDueBeforeItsAnnouncement() {
    deliverStripes(_ -> true);
    progress.updateMedian(100);
    progress.recordAnnouncement(CHUNK_COUNT);

    assertThat(progress.getLagNanos(CHUNK_COUNT, 250)).isZero();
  }

  @Test
  void noChunkIsDueWhileTheOnlyReplicaHoldsTheLease() {
    TrusteeId holder = TrusteeId.ofReplica(0);
    StripeProgress holderProgress =
        new StripeProgress(
            new StripePlan(new TestElection(1, 2, 10).getManifest(), holder, ASSIGNMENT), holder);
    holderProgress.updateMedian(100);

    assertThat(holderProgress.getLagNanos(0, 250)).isZero();
  }

  private void deliverStripes(Predicate<TrusteeId> isDelivered) {
    IntStream.range(0, CHUNK_COUNT).forEach(progress::recordAnnouncement);
    IntStream.range(0, CHUNK_COUNT)
        .filter(number -> isDelivered.test(PLAN.getRelay(number)))
        .forEach(progress::recordDelivery);
  }
}
