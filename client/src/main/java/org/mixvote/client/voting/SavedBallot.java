package org.mixvote.client.voting;

import java.util.Optional;
import org.mixvote.common.Hash;

/** What a verified receipt proves: a credential's ballot is in the log at an index. */
public interface SavedBallot {
  int getRollIndex();

  Hash getBallotHash();

  long getLogIndex();

  /** Returns the receipt, unless it was discarded after its verification. */
  Optional<BallotReceipt> findReceipt();
}
