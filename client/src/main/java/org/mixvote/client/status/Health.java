package org.mixvote.client.status;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.election.participant.Role;

/**
 * What one replica knows about every node, itself included. All of it is unverified claims.
 *
 * @param release the answering replica's release
 * @param margins the thresholds that the election has yet to pass
 */
public record Health(String release, List<NodeHealth> nodes, List<Margin> margins) {
  /** The result of the newest probe of a node. Without a probe, a node is unreachable. */
  public enum State {
    READY,
    NOT_READY,
    UNREACHABLE,
    OTHER_ELECTION
  }

  /**
   * One node.
   *
   * @param sinceTimeMs the start of {@code state}, by the answering replica's own clock
   * @param alarm the name of the check that has stopped the node's trustee
   * @param missedCeremony whether the committee's key was confirmed without this node
   * @param voting for a replica, whether it counts towards the answering replica's quorum
   * @param duplicateKey whether two processes use its key
   * @param lacksBlobs for a replica, whether it has yet to copy logged blobs after its start
   * @param linkRateMbps for a mixer, the rate of its link's slower direction, if it knows one
   */
  public record NodeHealth(
      Node node,
      State state,
      long sinceTimeMs,
      @Nullable String release,
      @Nullable String alarm,
      boolean missedCeremony,
      @Nullable Boolean voting,
      @Nullable Boolean duplicateKey,
      @Nullable Boolean lacksBlobs,
      @Nullable Integer linkRateMbps) {}

  /** A step that needs a minimum number of mixers or replicas. */
  public enum Threshold {
    VOTING,
    CEREMONY,
    SHUFFLE,
    DECRYPTION;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** How many members of one committee have done a step or are able to, and how many must. */
  public record Margin(
      Threshold threshold, Role role, int availableCount, int requiredCount, int memberCount) {
    /** Returns how many more members may fail. It is negative below the threshold. */
    public int countSpareMembers() {
      return availableCount - requiredCount;
    }

    /** Tells whether one more member may fail, or else the step needs and has every member. */
    public boolean hasMargin() {
      return availableCount > requiredCount || availableCount == memberCount;
    }
  }
}
