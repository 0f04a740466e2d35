package org.mixvote.trustee.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;

/** One step of 4,000,000 ballots among 40 mixers and 7 replicas, of which 13 and 2 are skipped. */
class StripePlanTest {
  private static final int CHUNK_COUNT = 734;
  private static final StripePlan PLAN =
      new StripePlan(
          new TestElection(7, 40, 10).getManifest(),
          TrusteeId.ofMixer(39),
          RelayAssignment.ofAllRelays(Hash.compute()));

  @Test
  void chunksOfSkippedRelaysAreSpreadOverAllOtherTrustees() {
    Map<TrusteeId, Integer> sentChunkCounts = new HashMap<>();
    for (int sequenceNumber = 0; sequenceNumber < CHUNK_COUNT; sequenceNumber++) {
      for (TrusteeId receiver : listHonestReceivers()) {
        sentChunkCounts.merge(selectSource(receiver, sequenceNumber), 1, Integer::sum);
      }
    }

    sentChunkCounts.remove(PLAN.getHolder());
    // Without substitutes, each honest replica would send over two copies.
    assertThat(Collections.max(sentChunkCounts.values())).isLessThan(CHUNK_COUNT * 4 / 3);
  }

  @Test
  void sourcesOfEveryChunkLeadToTheHolderWithoutACycle() {
    for (int sequenceNumber = 0; sequenceNumber < CHUNK_COUNT; sequenceNumber++) {
      for (TrusteeId receiver : listHonestReceivers()) {
        TrusteeId source = receiver;
        for (int hopCount = 0; hopCount < 4 && !source.equals(PLAN.getHolder()); hopCount++) {
          source = selectSource(source, sequenceNumber);
        }
        assertThat(source).isEqualTo(PLAN.getHolder());
      }
    }
  }

  @Test
  void holderSendsEachChunkToAtMostFourTrusteesOfWhichThreeAreReplicas() {
    for (int index = 0; index < CHUNK_COUNT; index++) {
      int sequenceNumber = index;
      assertThat(PLAN.getReceivers())
          .filteredOn(
              receiver -> PLAN.listSources(receiver, sequenceNumber).contains(PLAN.getHolder()))
          .hasSize(4)
          .filteredOn(receiver -> !receiver.isMixer())
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  private static TrusteeId selectSource(TrusteeId receiver, int sequenceNumber) {
    return PLAN.listSources(receiver, sequenceNumber).stream()
        .filter(StripePlanTest::isHonest)
        .findFirst()
        .orElseThrow();
  }

  private static List<TrusteeId> listHonestReceivers() {
    return PLAN.getRelays().stream().filter(StripePlanTest::isHonest).toList();
  }

  private static boolean isHonest(TrusteeId trustee) {
    return trustee.index() >= (trustee.isMixer() ? 13 : 2);
  }
}
