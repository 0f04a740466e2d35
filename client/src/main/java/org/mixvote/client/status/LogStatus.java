package org.mixvote.client.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.ElectionStatus.CascadeStep;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.client.status.ElectionStatus.Result;
import org.mixvote.client.status.ElectionStatus.TrusteeStatus;
import org.mixvote.common.Hash;
import org.mixvote.election.state.ballots.RollChanges;
import org.mixvote.election.state.time.Cancellation;

/**
 * The part of the status that is a function of the first {@code logSize} entries, so that replicas
 * sign equal bytes. The components mean the same as those of {@link ElectionStatus}.
 *
 * @param trustees empty until the close
 */
public record LogStatus(
    Hash electionId,
    long logSize,
    Hash logRoot,
    String phase,
    long boardTimeMs,
    long openTimeMs,
    long closeTimeMs,
    @Nullable Long embargoTimeMs,
    @Nullable Cancellation cancellation,
    RollChanges rollChanges,
    Turnout turnout,
    List<TrusteeStatus> trustees,
    List<CascadeStep> cascade,
    Waiting waiting,
    @Nullable Result result) {
  /** The credentials that have voted, and the ballots logged including replaced ones. */
  public record Turnout(long voterCount, long ballotCount) {}

  /** The nodes whose entries the log lacks. */
  public record Waiting(List<Node> nodes, long sinceTimeMs) {}
}
