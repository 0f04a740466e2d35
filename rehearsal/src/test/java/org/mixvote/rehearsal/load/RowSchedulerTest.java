package org.mixvote.rehearsal.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.rehearsal.workload.TestWorkloads;

class RowSchedulerTest {
  @TempDir Path directory;

  @Test
  void blocksOnlyTheRowsBehindAVotersNextCast() throws IOException {
    RowScheduler scheduler =
        new RowScheduler(
            createPlan(
                "10,1,cast,yes", "20,1,retry,", "30,1,cast,no", "40,1,retry,", "50,2,cast,no"));
    assertThat(pollRows(scheduler, 9)).isEmpty();
    assertThat(pollRows(scheduler, 50)).containsExactly(0, 1, 4);
    scheduler.resolveRow(0);
    assertThat(pollRows(scheduler, 50)).containsExactly(2, 3);
  }

  @Test
  void keepsEachVotersFileOrderInAnUnsortedFile() throws IOException {
    RowScheduler scheduler =
        new RowScheduler(createPlan("500,1,cast,yes", "100,1,retry,", "200,2,cast,no"));
    assertThat(pollRows(scheduler, 499)).containsExactly(2);
    assertThat(pollRows(scheduler, 500)).containsExactly(0, 1);
  }

  @Test
  void closesAfterTheBacklogAndSendsLateRowsAfterTheClose() throws IOException {
    RowScheduler scheduler = new RowScheduler(createPlan("999,1,cast,yes", "1000,2,cast,no"));
    assertThat(pollRows(scheduler, 5000)).containsExactly(0);
    assertThat(scheduler.canClosePolls(5000)).isFalse();
    scheduler.resolveRow(0);
    assertThat(scheduler.canClosePolls(999)).isFalse();
    assertThat(scheduler.canClosePolls(1000)).isTrue();
    scheduler.markPollsClosed();
    assertThat(pollRows(scheduler, 5000)).containsExactly(1);
  }

  @Test
  void resendsTheLatestBallotForARetryAndTheFirstForAReplay() throws IOException {
    RowPlan plan =
        createPlan("1,7,cast,yes", "2,7,cast,no", "3,8,cast,", "4,7,retry,", "5,7,replay,");
    assertThat(IntStream.range(0, 5).map(plan::getEntryRow)).containsExactly(0, 1, 2, 1, 0);
  }

  @Test
  void rollChangeWaitsForTheCastBeforeItAndBlocksEveryLaterRow() throws IOException {
    RowScheduler scheduler =
        new RowScheduler(
            createPlan("10,1,cast,yes", "20,1,reissue,", "30,1,retry,", "40,2,revoke,"));
    assertThat(pollRows(scheduler, 50)).containsExactly(0, 3);
    scheduler.resolveRow(0);
    assertThat(pollRows(scheduler, 50)).containsExactly(1);
    scheduler.resolveRow(1);
    assertThat(pollRows(scheduler, 50)).containsExactly(2);
    assertThat(scheduler.canClosePolls(1000)).isFalse();
    scheduler.resolveRow(3);
    assertThat(scheduler.canClosePolls(1000)).isTrue();
  }

  @Test
  void onlyTheFirstOfARevocationAndACastShouldBeSaved() throws IOException {
    RowPlan plan =
        createPlan(
            "1,1,revoke,",
            "2,1,cast,yes",
            "3,1,reissue,",
            "4,1,revoke,",
            "1,2,reissue,",
            "2,2,cast,no",
            "3,2,revoke,",
            "4,2,reissue,",
            "5,2,cast,yes",
            "1000,3,revoke,");
    assertThat(IntStream.range(0, 10).filter(plan::shouldBeSaved)).containsExactly(0, 4, 5, 7, 8);
    assertThat(plan.getEntryRow(3)).isZero();
    assertThat(IntStream.of(2, 5, 8).map(plan::getReissueCount)).containsExactly(0, 1, 2);
    assertThat(plan.streamCountedRows()).containsExactly(8);
    assertThatThrownBy(() -> createPlan("1,1,reissue,", "2,1,retry,"))
        .hasMessageContaining("no earlier ballot");
  }

  private RowPlan createPlan(String... rows) throws IOException {
    return new RowPlan(TestWorkloads.createWorkload(directory, true, rows));
  }

  private static List<Integer> pollRows(RowScheduler scheduler, long timeMs) {
    return Stream.generate(() -> scheduler.pollRow(timeMs))
        .takeWhile(OptionalInt::isPresent)
        .map(OptionalInt::getAsInt)
        .toList();
  }
}
