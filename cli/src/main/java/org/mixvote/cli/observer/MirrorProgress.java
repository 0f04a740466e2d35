package org.mixvote.cli.observer;

import org.mixvote.cli.OutputOptions;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** Prints what {@code archive --follow} does, in few enough lines for a run of several days. */
final class MirrorProgress implements ArchiveWriter.ProgressListener {
  private final Progress progress;

  /** Has its own period, so that progress never hides a warning. */
  private final Progress warnings;

  private boolean hasWarned;

  MirrorProgress(OutputOptions output) {
    progress = new Progress(output::printProgress);
    warnings = new Progress(output::printProgress);
  }

  @Override
  public void reportProgress(String stage, long completedCount, long totalCount) {
    progress.reportCount(stage, completedCount, totalCount);
  }

  @Override
  public void reportWarning(String warning) {
    if (hasWarned) {
      warnings.reportPeriodically(() -> "warning: " + warning);
    } else {
      warnings.reportStep("warning: " + warning);
    }
    hasWarned = true;
  }

  @Override
  public void reportCheckpoint(CertifiedCheckpoint checkpoint) {
    progress.reportPeriodically(() -> "the mirror has %s entries".formatted(checkpoint.getSize()));
  }
}
