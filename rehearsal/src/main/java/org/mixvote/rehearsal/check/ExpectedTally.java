package org.mixvote.rehearsal.check;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.rehearsal.load.RowPlan;

/** Counts a workload's choices in the clear, as the reference for the audited tally. */
final class ExpectedTally {
  private ExpectedTally() {}

  /** Describes how the audited tally, which is empty if nothing was decrypted, is wrong. */
  static Optional<String> findMismatch(
      RowPlan plan, int invalidBallotCount, int minimumBallotCount, Optional<Tally> audited) {
    Optional<Tally> expected =
        Optional.of(computeTally(plan, invalidBallotCount))
            .filter(tally -> tally.countedBallotCount() >= minimumBallotCount);
    return audited.equals(expected)
        ? Optional.empty()
        : Optional.of(
            "the audit found %s, but the choices cast give %s"
                .formatted(
                    audited.map(Tally::toString).orElse("too few ballots"),
                    expected.map(Tally::toString).orElse("too few ballots")));
  }

  private static Tally computeTally(RowPlan plan, int invalidBallotCount) {
    List<long[]> countsByAnswer =
        plan.getWorkload().getElection().questions().stream()
            .map(question -> new long[question.choices().size() + 1])
            .toList();
    plan.streamCountedRows()
        .mapToObj(plan.getWorkload()::getAnswers)
        .forEach(
            answers -> {
              for (int index = 0; index < answers.size(); index++) {
                countsByAnswer.get(index)[answers.get(index)]++;
              }
            });
    return new Tally(
        plan.streamCountedRows().count() + invalidBallotCount,
        invalidBallotCount,
        countsByAnswer.stream()
            .map(
                counts ->
                    new QuestionTally(Arrays.stream(counts).skip(1).boxed().toList(), counts[0]))
            .toList());
  }
}
