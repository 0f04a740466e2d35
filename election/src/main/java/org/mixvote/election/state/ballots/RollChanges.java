package org.mixvote.election.state.ballots;

import org.mixvote.election.entry.RevocationReason;

/**
 * The registrars' changes of the roll so far, and their use.
 *
 * @param paperCount the revocations with the reason {@code paper}
 * @param ineligibleCount the revocations with the reason {@code ineligible}
 * @param ballotCountAfterReissue the logged ballots that a reissued key signed
 * @param replacedBallotCount the ballots that were replaced with a later key than their own
 */
public record RollChanges(
    int reissueCount,
    int paperCount,
    int ineligibleCount,
    long ballotCountAfterReissue,
    int replacedBallotCount) {
  public static final RollChanges NONE = new RollChanges(0, 0, 0, 0, 0);

  public int getRevocationCount() {
    return paperCount + ineligibleCount;
  }

  RollChanges withReissue() {
    return new RollChanges(
        reissueCount + 1,
        paperCount,
        ineligibleCount,
        ballotCountAfterReissue,
        replacedBallotCount);
  }

  RollChanges withRevocation(RevocationReason reason) {
    return new RollChanges(
        reissueCount,
        paperCount + (reason == RevocationReason.PAPER ? 1 : 0),
        ineligibleCount + (reason == RevocationReason.INELIGIBLE ? 1 : 0),
        ballotCountAfterReissue,
        replacedBallotCount);
  }

  RollChanges withBallotAfterReissue(boolean replacesBallotOfEarlierKey) {
    return new RollChanges(
        reissueCount,
        paperCount,
        ineligibleCount,
        ballotCountAfterReissue + 1,
        replacedBallotCount + (replacesBallotOfEarlierKey ? 1 : 0));
  }
}
