package org.mixvote.testkit.simulation.invariant;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.mixvote.board.message.Block;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ballots.CascadeInput;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.testkit.simulation.SimulationContext;
import org.mixvote.testkit.simulation.environment.SimulatedElection.PreparedBallot;
import org.mixvote.testkit.simulation.environment.SimulatedTrustees;

/** Checks the replicas' election states against each other and against a model of the log. */
public final class ElectionChecker {
  private final SimulationContext context;
  private final SimulatedTrustees trustees;
  private final Map<Long, List<Object>> summariesByLogSize = new HashMap<>();
  private boolean hasCheckedBallots;

  public ElectionChecker(SimulationContext context, SimulatedTrustees trustees) {
    this.context = context;
    this.trustees = trustees;
  }

  public void checkSnapshot(ElectionSnapshot snapshot) {
    List<Object> summary =
        List.of(
            snapshot.clock(),
            snapshot.schedule(),
            snapshot.turnout(),
            snapshot.rollChanges(),
            snapshot.getPhase(),
            snapshot.cascade().map(Cascade::getCurrentListHash),
            snapshot.cascade().flatMap(Cascade::getLease),
            snapshot.getTally());
    List<Object> expected = summariesByLogSize.putIfAbsent(snapshot.logSize(), summary);
    if (expected != null) {
      Invariant.STATE_DETERMINISM.require(
          summary.equals(expected),
          () ->
              "log size %s gives both %s and %s".formatted(snapshot.logSize(), expected, summary));
      return;
    }
    if (snapshot.schedule().hasClosed()
        && (snapshot.cascade().isPresent() || !snapshot.isCancelled())
        && (!hasCheckedBallots || snapshot.getOutcome().isPresent())) {
      hasCheckedBallots = true;
      checkCountedBallots(snapshot);
    }
    checkVerdicts(snapshot);
    snapshot.getSealedListHash().ifPresent(_ -> checkMixers(snapshot));
  }

  private void checkMixers(ElectionSnapshot snapshot) {
    for (TrusteeId mixer : snapshot.manifest().getCommittee(Role.MIXER).getMembers()) {
      CascadeStatus status = snapshot.cascade().orElseThrow().getStatus(mixer);
      Invariant.MIXER_INCLUSION.require(
          status == CascadeStatus.ACCEPTED || !trustees.isReliable(mixer),
          () -> "the cascade is sealed while %s has the status %s".formatted(mixer, status));
    }
  }

  private void checkVerdicts(ElectionSnapshot snapshot) {
    snapshot.commitments().values().forEach(review -> checkReview(review, true));
    for (Review<?> review : snapshot.cascade().map(Cascade::getShuffles).orElse(List.of())) {
      checkReview(review, !trustees.isCheating(review.getAuthor()));
    }
    Tally expected = SimulatedTrustees.createTally(snapshot.turnout().voterCount(), true);
    Invariant.VERDICT_CORRECTNESS.require(
        snapshot.getTally().orElse(expected).equals(expected), () -> "a false tally is certified");
  }

  private static void checkReview(Review<?> review, boolean isValid) {
    Invariant.VERDICT_CORRECTNESS.require(
        review.status() == ReviewStatus.PENDING || review.isAccepted() == isValid,
        () ->
            "the %s of %s is %s".formatted(review.subject(), review.getAuthor(), review.status()));
  }

  private void checkCountedBallots(ElectionSnapshot snapshot) {
    List<Hash> expected =
        findLastBallots().values().stream().map(PreparedBallot::ciphertextHash).sorted().toList();
    List<Hash> actual =
        snapshot.cascade().map(cascade -> hashCiphertexts(cascade.getInput())).orElse(List.of());
    boolean hasTooFewBallots = expected.size() < snapshot.manifest().getMinimumBallotCount();
    Invariant.BALLOT_COUNTING.require(
        hasTooFewBallots ? actual.isEmpty() : actual.equals(expected),
        () -> "the cascade's input is %s, expected %s".formatted(actual, expected));
  }

  private static List<Hash> hashCiphertexts(CascadeInput input) {
    return IntStream.range(0, input.getBallotCount())
        .mapToObj(
            index ->
                Hash.compute(
                    input.readRecords(index, 1),
                    input.readRecords(input.getBallotCount() + index, 1)))
        .sorted()
        .toList();
  }

  private Map<Integer, PreparedBallot> findLastBallots() {
    Map<Entry, PreparedBallot> ballotsByEntry = new HashMap<>();
    context.election().getBallots().forEach(ballot -> ballotsByEntry.put(ballot.entry(), ballot));
    Map<Integer, PreparedBallot> lastBallots = new HashMap<>();
    for (Block block : context.logChecker().getBlocks()) {
      for (Entry entry : block.getPayload()) {
        if (!BallotEntry.isBallot(entry.getBytes())) {
          continue;
        }
        Invariant.BALLOT_COUNTING.require(
            ballotsByEntry.containsKey(entry)
                && block.getTimeMillis() < context.election().getClosingTimeMillis(),
            () -> entry + " is a forged ballot or is logged after the close");
        PreparedBallot ballot = requireNonNull(ballotsByEntry.get(entry));
        Optional<Hash> replacedHash =
            Optional.ofNullable(lastBallots.put(ballot.rollIndex(), ballot))
                .map(replaced -> replaced.entry().getLeafHash());
        Invariant.BALLOT_COUNTING.require(
            ballot.replacedHash().equals(replacedHash),
            () -> "%s replaced %s".formatted(ballot, replacedHash));
      }
    }
    return lastBallots;
  }
}
