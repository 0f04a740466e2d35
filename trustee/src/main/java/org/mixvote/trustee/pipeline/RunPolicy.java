package org.mixvote.trustee.pipeline;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;

/**
 * Decides when a trustee closes its run of merged Bayer-Groth steps. Closing costs one more list
 * multiplication, and no step of a run has a finding before it. A function of the state alone.
 */
public record RunPolicy(TrusteeId self) {
  /** Bounds what a restart repeats. Closing adds an eighth to the list multiplications. */
  static final int MAXIMUM_RUN_LENGTH = 8;

  /** A third of the replicas close at each step, so two steps give any step f + 1 verdicts. */
  static final int VERDICT_RUN_LENGTH = 3;

  /** A verdict waits about two steps for the next proof, and not at all for a shorter list. */
  private static final int BALLOTS_PER_TIMEOUT_SECOND = 500_000;

  /**
   * Tells whether the run of {@code runLength} unchecked steps that ends with {@code last} closes
   * now.
   */
  boolean isRunDue(ElectionSnapshot snapshot, Review<ShuffleMessage> last, int runLength) {
    Cascade cascade = snapshot.cascade().orElseThrow();
    List<Review<ShuffleMessage>> shuffles = cascade.getShuffles();
    int index = shuffles.indexOf(last);
    boolean hasSuccessor = index < shuffles.size() - 1;
    if (runLength >= MAXIMUM_RUN_LENGTH || (!hasSuccessor && cascade.getLease().isEmpty())) {
      return true;
    }
    // After a restart, the log can have this replica's verdict on a later step only.
    List<Review<ShuffleMessage>> awaited =
        shuffles.subList(0, index + 1).stream()
            .filter(review -> review.awaitsVerdict(self))
            .toList();
    if (awaited.isEmpty()) {
      return false;
    }
    long timeoutMs = cascade.getInput().getBallotCount() / BALLOTS_PER_TIMEOUT_SECOND * 1000L;
    return (index + self.index()) % VERDICT_RUN_LENGTH == 0
        || hasStalled(cascade, last)
        || awaited.stream().anyMatch(review -> hasCredibleRejection(shuffles, review))
        || (!hasSuccessor && snapshot.clock().timeMs() - last.entry().timeMs() >= timeoutMs);
  }

  /**
   * Every step after a false shuffle is wasted, so one rejection makes the others check at once. A
   * replica that has rejected an accepted shuffle is ignored: it cannot shorten every run.
   */
  private static boolean hasCredibleRejection(
      List<Review<ShuffleMessage>> shuffles, Review<ShuffleMessage> shuffle) {
    Set<TrusteeId> refutedReplicas =
        shuffles.stream()
            .filter(Review::isAccepted)
            .flatMap(RunPolicy::streamRejectingReplicas)
            .collect(Collectors.toSet());
    return streamRejectingReplicas(shuffle).anyMatch(replica -> !refutedReplicas.contains(replica));
  }

  private static Stream<TrusteeId> streamRejectingReplicas(Review<ShuffleMessage> shuffle) {
    return shuffle.verdicts().stream()
        .filter(verdict -> !verdict.message().isAcceptance())
        .map(Logged::author);
  }

  /**
   * A holder that took longer than its turn has left the cores idle. If it also cheats, waiting for
   * later proofs would add to the delay that its allowance bounds.
   */
  private static boolean hasStalled(Cascade cascade, Review<ShuffleMessage> shuffle) {
    return cascade.getLeaseHistory().stream()
        .filter(granted -> granted.lease().holder().equals(shuffle.getAuthor()))
        .anyMatch(
            granted ->
                granted.hasExpired()
                    || (granted.lease().isCompletedBy(shuffle.entry())
                        && shuffle.entry().timeMs() - granted.lease().startTimeMs()
                            > granted.lease().durationMs()));
  }
}
