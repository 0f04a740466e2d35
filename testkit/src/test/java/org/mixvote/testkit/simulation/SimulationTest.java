package org.mixvote.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.environment.BoardLimits;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.election.result.Outcome;
import org.mixvote.testkit.simulation.environment.SimulatedElection;
import org.mixvote.testkit.simulation.environment.SimulatedRules;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.testkit.simulation.plan.SimulationPlan;

class SimulationTest {
  private static final int SEED_COUNT = 300;
  private static final int REGRESSION_SEED_COUNT = 10;
  private static final SimulatedElection ELECTION = new SimulatedElection(SimulatedRules.DEFAULTS);

  @Test
  void randomSeedsPassAndFireEveryFault() throws InterruptedException, ExecutionException {
    SimulationReport report = assertSeedsPass(/* hasDefaultRules= */ true);

    assertThat(ELECTION.getManifest().getRules().requiresVerifiableShares()).isTrue();
    assertThat(report.getOutcomeCount(Outcome.CERTIFIED)).isGreaterThan(SEED_COUNT / 2);
  }

  @Test
  void randomSeedsPassWithShortTimesAndVersion2() throws InterruptedException, ExecutionException {
    assertSeedsPass(/* hasDefaultRules= */ false);
  }

  @Test
  void randomSeedsPassWithRollChangesAndCourtOrders() {
    SimulatedElection election = SimulatedElection.createWithOrders();

    List<SimulationResult> results =
        LongStream.range(0, 3 * REGRESSION_SEED_COUNT)
            .mapToObj(SimulationPlan::fromSeed)
            .map(plan -> Simulation.runPlan(election, plan, Instrumentation.NONE))
            .toList();

    assertThat(results).allMatch(result -> result.violation().isEmpty());
    assertThat(results)
        .map(result -> result.outcome().orElseThrow())
        .contains(Outcome.CERTIFIED, Outcome.CANCELLED);
  }

  @Test
  void randomSeedsPassWithFrequentInvalidBlocks() {
    List<SimulationPlan> plans =
        LongStream.range(SimulationPlan.SEED_RANGE_SIZE, 2 * SimulationPlan.SEED_RANGE_SIZE)
            .mapToObj(SimulationPlan::fromSeed)
            .filter(plan -> plan.faults().contains(Fault.INVALID_PROPOSAL))
            .toList();

    assertThat(plans)
        .isNotEmpty()
        .allSatisfy(
            plan -> {
              assertThat(plan.getInvalidBlockInterval()).isEqualTo(3);
              assertThat(Simulation.runPlan(ELECTION, plan, Instrumentation.NONE).violation())
                  .isEmpty();
            });
  }

  @Test
  void seedReplaysExactlyWithOtherBallotsAndAnEmptyMemo() {
    SimulatedElection otherElection = new SimulatedElection(SimulatedRules.DEFAULTS);
    for (long seed = 0; seed < REGRESSION_SEED_COUNT; seed++) {
      SimulationPlan plan = SimulationPlan.fromSeed(seed);
      assertThat(Simulation.runPlan(otherElection, plan, Instrumentation.NONE))
          .isEqualTo(Simulation.runPlan(ELECTION, plan, Instrumentation.NONE));
    }
  }

  @Test
  void everyReceiptCountsAcrossTheCloseWithSkewedClocks() {
    List<SimulationResult> results =
        assertPlansPass(List.of(), Instrumentation.NONE, Fault.CLOCK_SKEW, Fault.CRASH);

    assertThat(results).allMatch(result -> result.voterCount() > 0);
    assertThat(results)
        .as("some first ballots miss the close")
        .anyMatch(result -> result.voterCount() < ELECTION.getManifest().getRollSize());
  }

  @Test
  void twinsOnBothSidesOfAPartitionCannotCertifyTwoLogs() {
    List<SimulationResult> results =
        assertPlansPass(List.of(0, 1), Instrumentation.NONE, Fault.TWINS, Fault.PARTITION);

    assertThat(results).anyMatch(result -> result.voterCount() > 0);
  }

  @Test
  void censorWhoseBlocksAreProposedAgainLosesTheLeadership() {
    AtomicBoolean hasRepeatedCensorsBlock = new AtomicBoolean();
    Instrumentation firstRoundNeverDecides =
        new Instrumentation() {
          @Override
          public void deliverMessage(
              ReplicaCore core, int replicaIndex, int senderIndex, Message message) {
            if (message instanceof Proposal proposal
                && !proposal.isFresh()
                && proposal.block().getAuthorIndex() == 0) {
              hasRepeatedCensorsBlock.set(true);
            }
            if (!(message instanceof Vote vote
                && vote.getPhase() == VotePhase.COMMIT
                && vote.getRound() == 0)) {
              core.onMessage(senderIndex, message);
            }
          }
        };

    List<SimulationResult> results =
        assertPlansPass(List.of(0), firstRoundNeverDecides, Fault.CENSORSHIP);

    assertThat(hasRepeatedCensorsBlock).isTrue();
    assertThat(results).allMatch(result -> result.outcome().equals(Optional.of(Outcome.CERTIFIED)));
  }

  @Test
  void noBlockIsRefusedAsCensorshipWhenALostQuorumReturns() {
    List<String> refusals = new ArrayList<>();
    Instrumentation totalPartition =
        new Instrumentation() {
          private boolean isPartitioned;

          @Override
          public void deliverMessage(
              ReplicaCore core, int replicaIndex, int senderIndex, Message message) {
            if (!isPartitioned) {
              core.onMessage(senderIndex, message);
            }
          }

          @Override
          public void traceEvent(long timeMillis, Supplier<String> description) {
            isPartitioned = timeMillis >= 3000 && timeMillis < 13_000;
            if (timeMillis >= 13_000
                && timeMillis < 17_000
                && description.get().endsWith(": " + Refusal.CENSORSHIP)) {
              refusals.add(description.get());
            }
          }
        };

    assertThat(assertPlansPass(List.of(), totalPartition))
        .allMatch(result -> result.voterCount() > 0);
    assertThat(refusals).isEmpty();
  }

  @Test
  void prunedOrForgedVoteDoesNotMakeAnIntactDiskStale() {
    List<SimulationResult> results =
        assertPlansPass(
            List.of(0, 1),
            Instrumentation.NONE,
            Fault.CLUSTER_POWER_LOSS,
            Fault.PRUNED_VOTE_CLAIM,
            Fault.FALSE_REJOIN_CLAIM);

    assertThat(results).allMatch(result -> result.outcome().isPresent());
  }

  private static SimulationReport assertSeedsPass(boolean hasDefaultRules)
      throws InterruptedException, ExecutionException {
    SimulationReport report = SimulationReport.runSeeds(0, SEED_COUNT, 2, hasDefaultRules);
    assertThat(report.getFailures()).isEmpty();
    assertThat(Fault.values()).allMatch(fault -> report.getFiringCount(fault) > 0);
    return report;
  }

  /** Runs plans in which replica 0 leads first and {@code faults} last beyond the close. */
  private static List<SimulationResult> assertPlansPass(
      List<Integer> byzantineIndexes, Instrumentation instrumentation, Fault... faults) {
    List<SimulationResult> results =
        LongStream.range(0, REGRESSION_SEED_COUNT)
            .mapToObj(
                seed ->
                    new SimulationPlan(
                        seed,
                        Set.of(faults),
                        byzantineIndexes,
                        0,
                        20_000,
                        26_000,
                        new BoardLimits(8192, 32_768, 16 << 20, 50)))
            .map(plan -> Simulation.runPlan(ELECTION, plan, instrumentation))
            .toList();
    assertThat(results).allMatch(result -> result.violation().isEmpty());
    assertThat(results.stream().flatMap(result -> result.faultCounts().keySet().stream()))
        .contains(faults);
    return results;
  }
}
