package org.mixvote.client.board;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's unsigned answer to a run of roll changes.
 *
 * @param leaderIndex the replica that leads the consensus, and logs its own submissions in order
 * @param results one for each submitted entry, in order
 */
public record RollChangeReply(int replicaIndex, int leaderIndex, List<Result> results) {
  public static final String PATH = "/v1/roll-changes";
  public static final int MAXIMUM_ENTRY_COUNT = 256;

  /** The limit of a request's body, which is that of the supplied proxy configuration. */
  public static final int MAXIMUM_BODY_BYTE_COUNT = 65_536;

  /** Exactly one of the text of a receipt and the code of an error. */
  public record Result(@Nullable String receipt, @Nullable String error) {}
}
