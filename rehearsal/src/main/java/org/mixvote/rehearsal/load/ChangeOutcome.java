package org.mixvote.rehearsal.load;

import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.board.EntryRejectedException;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;

/** What the board answered to one submission of a roll change. */
sealed interface ChangeOutcome {
  record Saved(Receipt receipt) implements ChangeOutcome {}

  record Refused(SortedSet<String> codes) implements ChangeOutcome {}

  record Unconfirmed(String reason) implements ChangeOutcome {}

  static ChangeOutcome of(Receipt receipt, @Nullable Throwable failure) {
    if (failure == null) {
      return new Saved(receipt);
    }
    Throwable cause = Futures.unwrap(failure);
    return cause instanceof EntryRejectedException rejection
        ? new Refused(rejection.getCodes())
        : new Unconfirmed(String.valueOf(cause.getMessage()));
  }
}
