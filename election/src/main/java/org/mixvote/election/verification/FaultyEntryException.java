package org.mixvote.election.verification;

import java.util.List;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.EntryHeader;

/** A failure of an election, with the entry that causes it and the misconduct that explains it. */
public final class FaultyEntryException extends VerificationException {
  private final transient EntryHeader entry;
  private final transient List<Misconduct> misconduct;

  public FaultyEntryException(
      String checkName, String message, EntryHeader entry, List<Misconduct> misconduct) {
    super(checkName, message);
    this.entry = entry;
    this.misconduct = Misconduct.sortByLogIndex(misconduct);
  }

  public EntryHeader getEntry() {
    return entry;
  }

  public List<Misconduct> getMisconduct() {
    return misconduct;
  }
}
