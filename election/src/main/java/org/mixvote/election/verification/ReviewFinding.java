package org.mixvote.election.verification;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.EntryHeader;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;

/** The replicas' verdicts on an entry, beside the defect that this node found in it. */
public record ReviewFinding(Review<?> review, Optional<VerificationException> defect) {
  /** Requires that the board's decision, if there is one, equals this node's own. */
  public void requireAgreement() {
    if (review.status() != ReviewStatus.PENDING && review.isAccepted() == defect.isPresent()) {
      List<TrusteeId> signers = listFalseVerdicts().map(Logged::author).toList();
      throw new FaultyEntryException(
          "verdict.disagreement",
          "the board %s; the verdicts of %s are false".formatted(describeError(), signers),
          new EntryHeader(
              review.entry().logIndex(),
              review.subject().toString(),
              review.getAuthor().toString()),
          listMisconduct().toList());
    }
  }

  /** Returns the author if the entry is invalid, and each replica whose verdict is false. */
  Stream<Misconduct> listMisconduct() {
    return Stream.concat(
        defect.map(finding -> Misconduct.of(review.entry(), finding)).stream(),
        listFalseVerdicts()
            .map(
                verdict ->
                    Misconduct.of(
                        verdict,
                        new VerificationException(
                            "verdict.false", verdict.author() + " " + describeError()))));
  }

  private Stream<Logged<VerdictMessage>> listFalseVerdicts() {
    return review.verdicts().stream()
        .filter(verdict -> verdict.message().failedCheck().isPresent() != defect.isPresent());
  }

  private String describeError() {
    String subject =
        "the %s of %s at log entry %s"
            .formatted(review.subject(), review.getAuthor(), review.entry().logIndex());
    return defect
        .map(finding -> "accepted " + subject + ", which fails " + finding.getMessage())
        .orElse("rejected " + subject + ", which is valid");
  }
}
