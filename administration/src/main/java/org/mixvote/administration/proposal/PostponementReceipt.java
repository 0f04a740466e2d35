package org.mixvote.administration.proposal;

import java.io.IOException;
import java.nio.file.Path;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;

/** The verified receipt of a postponement, with its submitter's notes. */
public record PostponementReceipt(Receipt receipt, ReceiptNotes notes) {
  public static PostponementReceipt readFile(Path file, Manifest manifest) throws IOException {
    return new PostponementReceipt(
        ProposalFiles.readReceipt(file, manifest), ReceiptNotes.read(file));
  }

  public ElectionEntry getEntry() {
    return ElectionEntry.fromEntry(receipt.getEntry());
  }

  /** Returns the number of postponements up to and including this one. */
  public int getRescheduleCount() {
    return CurrentSchedule.createAfter(getEntry()).rescheduleCount();
  }

  /** Tells whether the notes or {@code knownRescheduleCount} show a later postponement. */
  public boolean isSuperseded(int knownRescheduleCount) {
    return getRescheduleCount() < Math.max(knownRescheduleCount, notes.rescheduleCount())
        || notes.isSuperseded();
  }
}
