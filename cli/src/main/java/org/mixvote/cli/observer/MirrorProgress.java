package org.mixvote.cli.observer;

import org.mixvote.cli.DownloadProgress;
import org.mixvote.cli.OutputOptions;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** Prints what {@code archive --follow} does, in few enough lines for a run of several days. */
final class MirrorProgress extends DownloadProgress {
  /** Has its own period, so that progress never hides a warning. */
  private final Progress warnings;

  private boolean hasWarned;

  MirrorProgress(OutputOptions output) {
    super(output);
    warnings = new Progress(output::printProgress);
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
