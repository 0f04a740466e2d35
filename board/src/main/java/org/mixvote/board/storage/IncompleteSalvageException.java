package org.mixvote.board.storage;

import java.io.IOException;

/**
 * A salvage kept fewer blocks than were replayed. The store opens again with a new state machine.
 */
public final class IncompleteSalvageException extends IOException {
  IncompleteSalvageException(String message) {
    super(message);
  }
}
