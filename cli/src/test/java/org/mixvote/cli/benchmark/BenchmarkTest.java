package org.mixvote.cli.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.mixvote.cli.OutputOptions;
import org.mixvote.node.benchmark.BenchmarkRun;
import org.mixvote.node.benchmark.Step;
import org.mixvote.node.benchmark.StepTimer;

class BenchmarkTest {
  @Test
  void checksAndReportsEveryStep() {
    StepTimer timer = BenchmarkRun.measureSteps(50);
    BenchmarkReport report = BenchmarkReport.of(50, 1, false, timer);

    assertThat(Step.values()).allMatch(step -> timer.getWallNanoseconds(step) > 0);
    assertThat(report.cpuMicrosecondsPerBallot().keySet())
        .containsExactly(
            "precompute", "verify_commitment", "shuffle", "verify_shuffle", "decryption_share");
    assertThat(OutputOptions.formatJson(report)).contains("\"cpu_microseconds_per_ballot\":{");
    assertThat(report.toText()).contains(report.cpuMicrosecondsPerBallot().keySet());
  }
}
