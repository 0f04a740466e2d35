package org.mixvote.election.state;

import java.util.Optional;
import org.mixvote.election.entry.ElectionEntry;

/** Observes each entry that an {@link ElectionState} applies, on the applying thread. */
@FunctionalInterface
public interface EntryObserver {
  /** Receives the state after {@code entry}, which is empty for a tick or a rejoin nonce. */
  void acceptEntry(Optional<ElectionEntry> entry, ElectionSnapshot next);
}
