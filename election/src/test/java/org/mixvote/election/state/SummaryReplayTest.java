package org.mixvote.election.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.common.Hash;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.testing.RandomTrace;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.merkle.MerkleHash;

class SummaryReplayTest {
  private static final int RESTART_INTERVAL = 15;

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restartedStateEqualsTheOriginalAndJudgesEveryEntryAlike(int seed) {
    RandomTrace trace = new RandomTrace(seed, 1 + seed % 4);
    ElectionState original = createState(trace);
    ElectionState restarted = original;
    List<RandomTrace.Step> steps = trace.getSteps();
    for (int index = 0; index < steps.size(); index++) {
      if (index % RESTART_INTERVAL == 0) {
        restarted = createState(trace);
        restarted.replaySummaries(summarizeSteps(steps.subList(0, index)));
        assertSameState(restarted, original);
        restarted.releaseCredentialsIfClosed();
      }
      RandomTrace.Step step = steps.get(index);
      assertThat(restarted.beginSpeculation().tryAppend(step.entry()).map(Rejection::code))
          .isEqualTo(step.rejection());
      if (step.rejection().isEmpty()) {
        original.replayVerifiedEntries(List.of(step.entry()));
        restarted.replayVerifiedEntries(List.of(step.entry()));
      }
    }

    Optional<Hash> inputHash = findInputHash(original);
    ElectionState released = createState(trace);
    released.replaySummaries(summarizeSteps(steps));
    released.releaseCredentialsIfClosed();
    assertThat(findInputHash(released)).isEqualTo(inputHash);
    if (original.getSnapshot().schedule().hasClosed()) {
      assertThatThrownBy(() -> released.readCredentials(0, 1)).hasMessageContaining("released");
    }
  }

  private static ElectionState createState(RandomTrace trace) {
    return new ElectionState(trace.getElection().getManifest(), trace.getElection().getRoll());
  }

  private static List<EntrySummary> summarizeSteps(List<RandomTrace.Step> steps) {
    return steps.stream()
        .filter(step -> step.rejection().isEmpty())
        .map(RandomTrace.Step::entry)
        .map(
            entry ->
                EntrySummary.of(MerkleHash.hashLeaf(entry), ElectionState.summarizeEntry(entry)))
        .toList();
  }

  private static void assertSameState(ElectionState actual, ElectionState expected) {
    assertThat(actual.readCredentials(0, Integer.MAX_VALUE).credentials())
        .usingRecursiveComparison()
        .isEqualTo(expected.readCredentials(0, Integer.MAX_VALUE).credentials());
    assertThat(listSummaryValues(actual)).isEqualTo(listSummaryValues(expected));
  }

  private static List<?> listSummaryValues(ElectionState state) {
    ElectionSnapshot snapshot = state.getSnapshot();
    return List.of(
        snapshot.logSize(),
        snapshot.clock(),
        snapshot.turnout(),
        snapshot.rollChanges(),
        snapshot.getPhase(),
        findInputHash(state));
  }

  private static Optional<Hash> findInputHash(ElectionState state) {
    return state.getSnapshot().cascade().map(cascade -> cascade.getInput().getHash());
  }
}
