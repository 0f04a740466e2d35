package org.mixvote.trustee.slice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;

class SlicePlanTest {
  private static final Manifest MANIFEST =
      new TestElection(7, 40, 1, builder -> builder.setMinimumBallotCount(1)).getManifest();

  @ParameterizedTest
  @ValueSource(ints = {7, 20, 200_003, 4_000_000, 1 << 27})
  void slicesCoverEachShardInOrder(int ballotCount) {
    SlicePlan plan = createPlan(ballotCount);

    for (int shardIndex = 0; shardIndex < plan.getShards().size(); shardIndex++) {
      int nextIndex = plan.getShards().get(shardIndex).from();
      for (int sliceIndex : plan.listSlices(shardIndex)) {
        IndexRange range = plan.getRange(sliceIndex);
        assertThat(range.from()).isEqualTo(nextIndex);
        assertThat(range.size()).isBetween(1, (1 << 19) + 1);
        nextIndex = range.to();
      }
      assertThat(nextIndex).isEqualTo(plan.getShards().get(shardIndex).to());
    }
  }

  @ParameterizedTest
  @CsvSource({"MIXER, 95", "REPLICA, 60"})
  void everySliceHasItsThresholdBeforeAnyShareIsComplete(Role role, int computedCount) {
    SlicePlan plan = createPlan(4_000_000);
    Committee committee = MANIFEST.getCommittee(role);
    int[] shareCounts = new int[140];

    for (TrusteeId member : committee.getMembers()) {
      List<Integer> order = plan.listComputationOrder(member);
      assertThat(order).hasSize(shareCounts.length).doesNotHaveDuplicates();
      order.subList(0, computedCount).forEach(sliceIndex -> shareCounts[sliceIndex]++);
    }

    assertThat(Arrays.stream(shareCounts).min()).hasValue(committee.threshold());
  }

  private static SlicePlan createPlan(int ballotCount) {
    return new SlicePlan(MANIFEST, IndexRange.split(ballotCount, Math.ceilDiv(ballotCount, 7)));
  }
}
