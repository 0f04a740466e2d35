package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;
import static org.mixvote.election.state.Scenarios.ELECTION;
import static org.mixvote.election.state.Scenarios.MANIFEST;
import static org.mixvote.election.state.Scenarios.PLACEHOLDERS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.LeaseRecord;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.testing.ElectionDriver;

/** Safety and progress of the cascade under arbitrary orders of requests, verdicts and delays. */
class RandomCascadeTest {
  private static final int RANDOM_STEP_COUNT = 60;
  private static final int MAXIMUM_RECOVERY_STEP_COUNT = 30;

  /** The trustees whose shuffles are rejected; the others suffice for both floors. */
  private static final Set<TrusteeId> CHEATERS = Set.of(ofMixer(1), ofReplica(0), ofReplica(3));

  @Property(tries = 40, seed = "1")
  void everyScheduleSealsOneChainThatPreservesPrivacy(@ForAll long seed) {
    Random random = new Random(seed);
    ElectionDriver driver = Scenarios.startClosed();
    List<byte[]> requests = new ArrayList<>();
    for (int attempt = 1; attempt <= 3; attempt++) {
      requests.add(ELECTION.signEntry(ofMixer(0), PLACEHOLDERS.createReady(ofMixer(0), attempt)));
    }
    Set<Integer> refusedIndexes = new HashSet<>();
    for (int step = 0; step < RANDOM_STEP_COUNT; step++) {
      switch (random.nextInt(4)) {
        case 0 -> driver.advanceUptime(random.nextInt(40_000));
        case 1 -> advanceStep(driver, random);
        default -> requestLease(driver, MANIFEST.getTrustees().get(random.nextInt(12)));
      }
      assertRefusalsStayPermanent(driver.getState(), requests, refusedIndexes);
    }
    Optional<Hash> earlySeal = driver.getSnapshot().getSealedListHash();
    for (int step = 0; step < MAXIMUM_RECOVERY_STEP_COUNT; step++) {
      MANIFEST.getTrustees().forEach(trustee -> requestLease(driver, trustee));
      advanceStep(driver, random);
    }
    earlySeal.ifPresent(
        hash -> assertThat(driver.getSnapshot().getSealedListHash()).contains(hash));
    assertSealedChain(driver.getCascade());
  }

  private static void assertRefusalsStayPermanent(
      ElectionState state, List<byte[]> entries, Set<Integer> refusedIndexes) {
    for (int index = 0; index < entries.size(); index++) {
      if (state
          .beginSpeculation()
          .tryAppend(entries.get(index))
          .filter(Rejection::isPermanent)
          .isPresent()) {
        refusedIndexes.add(index);
      } else {
        assertThat(refusedIndexes).doesNotContain(index);
      }
    }
  }

  private static void assertSealedChain(Cascade cascade) {
    Hash listHash = cascade.getInput().getHash();
    for (Review<ShuffleMessage> shuffle : cascade.getAcceptedShuffles()) {
      assertThat(shuffle.getMessage().inputHash()).isEqualTo(listHash);
      listHash = shuffle.getMessage().getOutputHash();
    }
    assertThat(cascade.getSealedListHash()).contains(listHash);
    List<TrusteeId> authors =
        cascade.getAcceptedShuffles().stream().map(Review::getAuthor).toList();
    assertThat(authors).doesNotHaveDuplicates();
    assertThat(authors).filteredOn(TrusteeId::isMixer).hasSizeBetween(3, 4);
    assertThat(authors).filteredOn(author -> !author.isMixer()).hasSize(3);
    Map<String, Hash> inputsByGeneration = new HashMap<>();
    for (LeaseRecord record : cascade.getLeaseHistory()) {
      Lease lease = record.lease();
      assertThat(
              inputsByGeneration.computeIfAbsent(
                  lease.holder() + "/" + lease.generation(), _ -> lease.inputHash()))
          .isEqualTo(lease.inputHash());
    }
  }

  private static void requestLease(ElectionDriver driver, TrusteeId trustee) {
    if (driver.getSnapshot().findReadyAttempt(trustee).isPresent()) {
      driver.postReady(trustee);
    }
  }

  private static void advanceStep(ElectionDriver driver, Random random) {
    if (driver.getCascade().getLease().isPresent()
        && (driver.getCascade().getPendingShuffle().isEmpty() || random.nextBoolean())) {
      driver.postShuffle();
    } else {
      driver
          .getCascade()
          .getPendingShuffle()
          .ifPresent(review -> driver.decideReview(review, !CHEATERS.contains(review.getAuthor())));
    }
  }
}
