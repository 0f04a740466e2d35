package org.mixvote.cli;

import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.rehearsal.control.Progress;

/** Prints the progress and warnings of a command that copies a board. */
public class DownloadProgress implements ArchiveWriter.ProgressListener {
  private final OutputOptions output;
  protected final Progress progress;

  public DownloadProgress(OutputOptions output) {
    this.output = output;
    progress = new Progress(output::printProgress);
  }

  @Override
  public void reportProgress(String stage, long completedCount, long totalCount) {
    progress.reportCount(stage, completedCount, totalCount);
  }

  @Override
  public void reportWarning(String warning) {
    output.printProgress("warning: " + warning);
  }
}
