package org.mixvote.cli.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.node.benchmark.BenchmarkRun;
import org.mixvote.node.benchmark.Step;
import org.mixvote.node.benchmark.StepTimer;
import picocli.CommandLine;

class BenchmarkTest {
  static List<ShuffleScheme> listSchemes() {
    return List.of(new ShuffleScheme.BayerGroth(1), ShuffleScheme.TERELIUS_WIKSTROM);
  }

  @ParameterizedTest
  @CsvSource({
    "neff, , 'the shuffle proof is \"neff\", expected'",
    "bayer-groth, 7, round_limit is 7",
    "terelius-wikstrom, 1, has no round_limit"
  })
  void refusesAnUnknownProofOrRoundLimit(String shuffleProof, Integer roundLimit, String message) {
    BenchmarkCommand command = new BenchmarkCommand();
    new CommandLine(command)
        .parseArgs(
            ("--ballots 1 --shuffle-proof "
                    + shuffleProof
                    + (roundLimit == null ? "" : " --round-limit " + roundLimit))
                .split(" "));

    assertThatThrownBy(command::call)
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @MethodSource("listSchemes")
  void checksAndReportsEveryStep(ShuffleScheme scheme) {
    StepTimer timer = BenchmarkRun.measureSteps(scheme, 50);
    BenchmarkReport report = BenchmarkReport.of(scheme, 50, 1, false, timer);

    assertThat(List.of(Step.values()))
        .filteredOn(step -> timer.getWallNanoseconds(step) == 0)
        .isEqualTo(scheme.hasCommitments() ? List.of() : List.of(Step.VERIFY_COMMITMENT));
    assertThat(report.cpuMicrosecondsPerBallot().keySet())
        .containsExactly(
            "precompute", "verify_commitment", "shuffle", "verify_shuffle", "decryption_share");
    assertThat(OutputOptions.formatJson(report)).contains("\"cpu_microseconds_per_ballot\":{");
    assertThat(report.toText()).contains(report.cpuMicrosecondsPerBallot().keySet());
  }
}
