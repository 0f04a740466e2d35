package org.mixvote.cli.observer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.result.PublishedResult;
import org.mixvote.audit.AuditReport;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ElectionIdOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.audit.AuditListener;
import org.mixvote.client.audit.AuditOptions;
import org.mixvote.client.audit.AuditSummary;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Recomputes an election's result from its board alone. */
@Command(name = "audit", description = "Verify a whole election and recompute its tally.")
public final class AuditCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Mixin BoardLocations board;
  @Mixin ElectionIdOption pinned;

  @Option(
      names = "--follow",
      description = "Verify a running election as it proceeds, until its outcome. Needs URLs.")
  boolean isFollowing;

  @Option(
      names = "--state-file",
      paramLabel = "FILE",
      description =
          "Record verified work in FILE and resume from it. Use only a file that you created.")
  @Nullable Path stateFile;

  @Option(
      names = "--result",
      paramLabel = "FILE",
      description = "Also require that this published result.json agrees with the board.")
  @Nullable Path resultFile;

  @Mixin OutputOptions output;
  @Mixin CommandClock time;

  @Override
  public Integer call() throws IOException {
    if (isFollowing) {
      board.requireUrl("--follow");
    }
    if (stateFile != null) {
      OutputFiles.requireOutsideArchive(stateFile);
    }
    AuditOptions options =
        new AuditOptions(
            isFollowing ? Optional.of(POLL_INTERVAL) : Optional.empty(),
            Optional.ofNullable(stateFile));
    AuditListener listener = new ProgressPrinter(new Progress(output::printProgress));
    PublishedResult published = resultFile == null ? null : PublishedResult.readFile(resultFile);
    AuditSummary summary =
        AuditSummary.from(
            board.callWithSource(
                source -> {
                  AuditReport report =
                      Audit.auditBoard(source, pinned.getElectionId(), options, listener);
                  return published != null && report.isVerified()
                      ? report.withCheck(
                          published.compareWithBoard(report.election().orElseThrow(), source))
                      : report;
                }));
    AuditDocument document =
        AuditDocument.create(
            time.getClock().instant(), board.listLocations(), pinned.getElectionId(), summary);
    output.printResult(document, document.formatText());
    if (!summary.verified()) {
      output.printProgress("error: " + summary.failure());
    }
    return ExitStatus.of(summary.verified());
  }

  private static final class ProgressPrinter implements AuditListener {
    private final Progress progress;
    private String printedReason = "";

    ProgressPrinter(Progress progress) {
      this.progress = progress;
    }

    @Override
    public void reportProgress(String checkName, long completedCount, long totalCount) {
      progress.reportCount(checkName, completedCount, totalCount);
    }

    @Override
    public void reportWaiting(String reason) {
      if (!reason.equals(printedReason)) {
        progress.reportPeriodically(
            () -> {
              printedReason = reason;
              return "waiting: " + reason;
            });
      }
    }
  }
}
