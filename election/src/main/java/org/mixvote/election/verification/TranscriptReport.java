package org.mixvote.election.verification;

import java.util.List;
import java.util.Optional;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;

/**
 * The findings about a finished election whose outcome is proven.
 *
 * @param tally recomputed from the board; empty if the outcome has none
 * @param acceptedShuffles the authors, in cascade order
 * @param misconduct false entries, none of which affected the outcome
 */
public record TranscriptReport(
    Optional<Tally> tally, List<TrusteeId> acceptedShuffles, List<Misconduct> misconduct) {
  public TranscriptReport {
    acceptedShuffles = List.copyOf(acceptedShuffles);
    misconduct = Misconduct.sortByLogIndex(misconduct);
  }
}
