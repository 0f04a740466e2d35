package org.mixvote.election.verification;

import org.mixvote.common.VerificationException;
import org.mixvote.election.result.Tally;
import org.mixvote.math.Point;

/** What the check of a shard's plaintexts needs of them. It is known before any aggregate share. */
public sealed interface PlaintextSummary {
  record Malformed(VerificationException defect) implements PlaintextSummary {}

  /** {@code tally} is only claimed until aggregate shares prove {@code maskSum}. */
  record Decoded(Point maskSum, Tally tally) implements PlaintextSummary {}
}
