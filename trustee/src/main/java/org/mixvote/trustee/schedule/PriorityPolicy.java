package org.mixvote.trustee.schedule;

import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.math.parallel.Priority;

/** Decides which work of a trustee gets the cores. A function of the state alone. */
record PriorityPolicy(TrusteeId self) {
  Priority getPriority(WorkClass workClass, ElectionSnapshot snapshot) {
    // Ballots are verified in the foreground.
    if (!snapshot.schedule().hasClosed()) {
      return Priority.BACKGROUND;
    }
    boolean hasOwnStep = snapshot.cascade().filter(this::expectsOwnStep).isPresent();
    Priority awaited = hasOwnStep ? Priority.BACKGROUND : Priority.FOREGROUND;
    // A replica's verdicts wait for its verification and preparation, so those never pause.
    boolean mayPause = hasOwnStep && self.isMixer();
    return switch (workClass) {
      case OWN_STEP -> Priority.FOREGROUND;
      case AWAITED -> awaited;
      case VERIFICATION -> mayPause ? Priority.IDLE : awaited;
      case PREPARATION -> {
        if (snapshot.cascade().filter(this::awaitsCascadeInput).isPresent()) {
          yield Priority.FOREGROUND;
        }
        yield mayPause ? Priority.IDLE : Priority.BACKGROUND;
      }
    };
  }

  /** The first holder's own step reads the list that its preparation decodes. */
  private boolean awaitsCascadeInput(Cascade cascade) {
    return cascade.getShuffles().isEmpty() && cascade.getStatus(self) == CascadeStatus.LEASED;
  }

  /** A replica shuffles only in place of mixers, and says so with its {@code Ready}. */
  private boolean expectsOwnStep(Cascade cascade) {
    if (cascade.getSealedListHash().isPresent()) {
      return false;
    }
    CascadeStatus status = cascade.getStatus(self);
    return status == CascadeStatus.READY
        || status == CascadeStatus.LEASED
        || (status == CascadeStatus.ABSENT && self.isMixer());
  }
}
