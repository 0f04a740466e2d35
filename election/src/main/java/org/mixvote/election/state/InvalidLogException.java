package org.mixvote.election.state;

import org.mixvote.common.VerificationException;
import org.mixvote.election.state.rejection.Rejection;

/** The log holds an entry that the rules of the election forbid. */
public final class InvalidLogException extends VerificationException {
  private final long logIndex;
  private final String reason;

  InvalidLogException(long logIndex, Rejection rejection) {
    super(
        "entry." + rejection.code().getName(),
        "log entry %s is invalid: %s".formatted(logIndex, rejection.message()));
    this.logIndex = logIndex;
    this.reason = rejection.message();
  }

  public String getReason() {
    return reason;
  }

  public long getLogIndex() {
    return logIndex;
  }
}
