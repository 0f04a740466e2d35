package org.mixvote.cli.benchmark;

import java.util.concurrent.Callable;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.ShuffleOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.crypto.bayergroth.ProofDimensions;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.math.Parallelism;
import org.mixvote.node.benchmark.BenchmarkRun;
import org.mixvote.node.benchmark.StepTimer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tells an operator how fast this machine does a trustee's cryptography. */
@Command(
    name = "benchmark",
    description = "Time and check one full mixing step and a decryption share on fresh ballots.")
public final class BenchmarkCommand implements Callable<Integer> {
  private static final int MAXIMUM_COMMITTED_BALLOT_COUNT = 16_000_000;
  private static final int MAXIMUM_THREAD_COUNT = 1024;

  /** The prover's and the verifier's lists together, with slack for the collector. */
  private static final long HEAP_BYTES_PER_BALLOT = 950;

  private static final long HEAP_BYTES_PER_COMMITTED_BALLOT = 1400;

  private static final int SMALL_RUN_BALLOT_COUNT = 20_000;
  private static final int MINIMUM_SMALL_RUN_COUNT = 2;

  /**
   * Bounds the last warm-up run, which otherwise has the requested size. A trustee, too, has
   * compiled its code and grown its heap before it mixes.
   */
  private static final int WARM_UP_BALLOTS_PER_THREAD = 200_000;

  @Option(names = "--ballots", required = true, paramLabel = "N", description = "Ballot count.")
  int ballotCount;

  @Option(names = "--threads", paramLabel = "T", description = "Threads for arithmetic.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Mixin ShuffleOptions shuffle;

  @Mixin OutputOptions output;

  @Override
  public Integer call() {
    ShuffleScheme scheme = shuffle.toSettings().toScheme();
    UsageException.requireRange(
        "--ballots",
        ballotCount,
        1,
        scheme.hasCommitments()
            ? MAXIMUM_COMMITTED_BALLOT_COUNT
            : ProofDimensions.MAXIMUM_BALLOT_COUNT);
    UsageException.requireRange("--threads", threadCount, 1, MAXIMUM_THREAD_COUNT);
    requireHeap(scheme);
    Parallelism.setThreadCount(threadCount);
    output.printProgress("Warming up");
    boolean vectorized = Parallelism.warmUpVectorKernels();
    runWarmUpSteps(scheme);
    output.printProgress("Mixing, verifying and decrypting " + ballotCount + " ballots");
    StepTimer timer = BenchmarkRun.measureSteps(scheme, ballotCount);
    BenchmarkReport report =
        BenchmarkReport.of(scheme, ballotCount, threadCount, vectorized, timer);
    output.printResult(report, report.toText());
    return ExitStatus.SUCCESS;
  }

  private void runWarmUpSteps(ShuffleScheme scheme) {
    int coreCount = Math.min(threadCount, Runtime.getRuntime().availableProcessors());
    int lastRunSize = Math.min(ballotCount, WARM_UP_BALLOTS_PER_THREAD * coreCount);
    int smallRunCount =
        Math.max(
            MINIMUM_SMALL_RUN_COUNT,
            (WARM_UP_BALLOTS_PER_THREAD - lastRunSize) / SMALL_RUN_BALLOT_COUNT);
    for (int runIndex = 0; runIndex < smallRunCount; runIndex++) {
      BenchmarkRun.measureSteps(scheme, Math.min(ballotCount, SMALL_RUN_BALLOT_COUNT));
    }
    BenchmarkRun.measureSteps(scheme, lastRunSize);
  }

  private void requireHeap(ShuffleScheme scheme) {
    long bytesPerBallot =
        scheme.hasCommitments() ? HEAP_BYTES_PER_COMMITTED_BALLOT : HEAP_BYTES_PER_BALLOT;
    long requiredMebibytes = (ballotCount * bytesPerBallot) >> 20;
    long availableMebibytes = Runtime.getRuntime().maxMemory() >> 20;
    if (requiredMebibytes > availableMebibytes) {
      throw new UsageException(
          "--ballots %s needs a heap of %s MiB, but the limit (-Xmx) is %s MiB"
              .formatted(ballotCount, requiredMebibytes, availableMebibytes));
    }
  }
}
