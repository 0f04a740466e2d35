package org.mixvote.rehearsal.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.election.result.QuestionTally;
import org.mixvote.election.result.Tally;
import org.mixvote.rehearsal.load.RowPlan;
import org.mixvote.rehearsal.workload.TestWorkloads;

class ExpectedTallyTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"true, 0, 1, 1", "false, 2, 0, 0"})
  void countsOneTimelyCastOfEachVoter(boolean revotingAllowed, long yes, long no, long blank)
      throws IOException {
    String rows =
        "1,1,cast,yes\n2,1,cast,no\n3,1,replay,yes\n4,2,cast,yes\n5,2,cast,\n1000,2,cast,no\n1001,3,cast,no";
    RowPlan plan = new RowPlan(TestWorkloads.createWorkload(directory, revotingAllowed, rows));
    Optional<Tally> correct =
        Optional.of(new Tally(2, 0, List.of(new QuestionTally(List.of(yes, no), blank))));
    Optional<Tally> swapped =
        Optional.of(new Tally(2, 0, List.of(new QuestionTally(List.of(no, yes), blank))));
    assertThat(ExpectedTally.findMismatch(plan, 0, 2, correct)).isEmpty();
    assertThat(ExpectedTally.findMismatch(plan, 0, 2, swapped)).isPresent();
    assertThat(ExpectedTally.findMismatch(plan, 0, 2, Optional.empty()).orElseThrow())
        .contains("found too few");
    assertThat(ExpectedTally.findMismatch(plan, 0, 3, Optional.empty())).isEmpty();
    assertThat(ExpectedTally.findMismatch(plan, 0, 3, correct).orElseThrow())
        .contains("give too few");
  }
}
