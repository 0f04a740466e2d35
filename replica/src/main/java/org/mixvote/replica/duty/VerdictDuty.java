package org.mixvote.replica.duty;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.trustee.duty.Duty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.StepTimer;
import org.mixvote.trustee.pipeline.StepStatus;

/**
 * Posts this replica's verdicts on one kind of proof. Only a defect that the verifier returns
 * becomes a verdict; an I/O or memory failure propagates, and the check is repeated.
 */
final class VerdictDuty implements Duty {
  private final DutyContext context;
  private final VerdictSubject subject;
  private final Map<Hash, VerdictMessage> verdictsByEntryHash = new HashMap<>();

  VerdictDuty(DutyContext context, VerdictSubject subject) {
    this.context = context;
    this.subject = subject;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws InterruptedException {
    List<Review<?>> batch = new ArrayList<>();
    for (Review<?> review : getReviews(snapshot)) {
      if (!review.awaitsVerdict(context.self())) {
        continue;
      }
      batch.add(review);
      // A deferred shuffle gets its finding with a later one, here or in a newer snapshot.
      if (subject == VerdictSubject.COMMITMENT
          || context.pipeline().verifyOrDeferShuffles(snapshot, review.getAuthor())
              == StepStatus.CHECKED) {
        publishVerdicts(snapshot, batch);
        batch.clear();
      }
    }
  }

  private void publishVerdicts(ElectionSnapshot snapshot, List<Review<?>> reviews)
      throws InterruptedException {
    for (Review<?> review : reviews) {
      context
          .publisher()
          .publishMessage(
              verdictsByEntryHash.computeIfAbsent(
                  review.entry().entryHash(), _ -> computeVerdict(snapshot, review)));
    }
  }

  private Collection<? extends Review<?>> getReviews(ElectionSnapshot snapshot) {
    return switch (subject) {
      case COMMITMENT -> snapshot.commitments().values();
      case SHUFFLE -> snapshot.cascade().map(Cascade::getShuffles).orElse(List.of());
    };
  }

  private VerdictMessage computeVerdict(ElectionSnapshot snapshot, Review<?> review) {
    TrusteeId author = review.getAuthor();
    StepTimer timer =
        context.startStep("review_" + subject.name().toLowerCase(Locale.ROOT), author);
    Optional<VerificationException> defect =
        switch (subject) {
          case COMMITMENT -> context.pipeline().checkCommitment(snapshot, author);
          case SHUFFLE -> context.pipeline().checkShuffle(snapshot, author);
        };
    timer.endStep("verify");
    return review.createVerdict(defect.map(VerificationException::getCheckName));
  }
}
