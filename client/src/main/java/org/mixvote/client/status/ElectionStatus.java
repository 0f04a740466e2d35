package org.mixvote.client.status;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.NamedTally;
import org.mixvote.election.state.ballots.RollChanges;
import org.mixvote.election.state.time.Cancellation;

/**
 * One replica's view of the election, for display. It is not signed, so nothing may rely on it for
 * safety. Times are epoch milliseconds of the board's clock.
 *
 * @param phase {@code key_ceremony}, {@code awaiting_opening}, {@code voting}, {@code suspended},
 *     {@code mixing}, {@code embargoed}, {@code decryption} or {@code finished}
 * @param embargoTimeMs the current end of the embargo, if there is one
 * @param rollChanges absent from a replica of an earlier release
 */
public record ElectionStatus(
    int formatVersion,
    String electionId,
    String phase,
    long boardTimeMs,
    long openTimeMs,
    long closeTimeMs,
    long scheduledOpenTimeMs,
    int rescheduleCount,
    @Nullable Long embargoTimeMs,
    @Nullable Cancellation cancellation,
    @Nullable RollChanges rollChanges,
    ReplicaStatus replica,
    Turnout turnout,
    List<TrusteeStatus> trustees,
    List<CascadeStep> cascade,
    Waiting waiting,
    Health health,
    @Nullable Forecast forecast,
    @Nullable Result result) {
  public static final int FORMAT_VERSION = 1;
  public static final String PATH = "/v1/status";
  public static final int MAXIMUM_BYTE_COUNT = 4 << 20;

  /**
   * The state of the replica that answered.
   *
   * @param availability {@code ready}, {@code rejoining} or {@code no_recent_tick}
   */
  public record ReplicaStatus(
      int index,
      String availability,
      long logSize,
      int leaderIndex,
      List<Integer> connectedPeerIndexes,
      Map<String, Long> counters) {}

  /** The credentials that have voted, and the ballots logged including replaced ones. */
  public record Turnout(
      int rollSize, long voterCount, long ballotCount, List<TurnoutSample> history) {}

  /** The turnout at one time. */
  public record TurnoutSample(long timeMs, long voterCount) {}

  /** A mixer or a replica. */
  public record Node(String role, int index) {
    public static Node of(TrusteeId trustee) {
      return new Node(trustee.role().toString(), trustee.index());
    }

    public TrusteeId toTrustee() {
      return new TrusteeId(Role.parse(role), index);
    }
  }

  /** A trustee's progress in each of its duties. */
  public record TrusteeStatus(
      Node node, String ceremony, String commitment, String cascade, boolean decrypted) {}

  /**
   * One lease.
   *
   * @param outcome {@code leased}, {@code expired}, {@code voided}, {@code pending}, {@code
   *     accepted} or {@code rejected}
   * @param evidence for a rejected shuffle, its log index and the checks that it failed
   */
  public record CascadeStep(
      Node node,
      int attempt,
      long startTimeMs,
      @Nullable Long endTimeMs,
      String outcome,
      @Nullable String evidence) {}

  /** The nodes that are awaited, and what happens next. */
  public record Waiting(List<Node> nodes, long sinceTimeMs, String nextStep) {}

  /**
   * The outcome, {@code certified}, {@code too_few_ballots} or {@code cancelled}, with the totals
   * by question id.
   */
  public record Result(
      String outcome,
      long countedBallotCount,
      long invalidBallotCount,
      Map<String, NamedTally> tally) {}

  public static ElectionStatus fromJson(byte[] json) {
    ElectionStatus status = Json.decodeIgnoringUnknownKeys(json, ElectionStatus.class);
    Json.requireFormatVersion(status.formatVersion(), FORMAT_VERSION);
    return status;
  }

  public byte[] toJson() {
    return Json.encode(this);
  }
}
