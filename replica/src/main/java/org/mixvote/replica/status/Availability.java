package org.mixvote.replica.status;

import java.util.Locale;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Participation;

/** Whether a replica's state is recent enough to answer clients. */
public enum Availability {
  READY("the replica is ready"),
  REJOINING("the replica is rejoining the board or catching up"),
  NO_RECENT_TICK("the replica has seen no recent tick, so it may be cut off from the quorum");

  /** Describes a replica that answers queries, but leaves ballots to the others. */
  public static final String SLOW_DESCRIPTION =
      "the replica's disk or links are far slower than those of the other replicas";

  /** Describes a replica that answers queries, but refuses every ballot. */
  public static final String FORK_DESCRIPTION =
      "the log has forked, so the trustees would not count a ballot in it";

  private final String description;

  Availability(String description) {
    this.description = description;
  }

  public static Availability from(BoardStatus status) {
    if (status.isReady()) {
      return READY;
    }
    return status.participation() == Participation.VOTING ? NO_RECENT_TICK : REJOINING;
  }

  public String getCode() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getDescription() {
    return description;
  }
}
