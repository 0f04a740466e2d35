package org.mixvote.election.state.cascade;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;
import static org.mixvote.election.state.rejection.RejectionCode.UNAUTHORIZED;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;

/** A logged commitment or shuffle with the verdicts on it. The first f + 1 equal ones decide. */
public record Review<M>(
    VerdictSubject subject,
    Logged<M> entry,
    List<Logged<VerdictMessage>> verdicts,
    ReviewStatus status) {
  public static <M> Review<M> createPending(VerdictSubject subject, Logged<M> entry) {
    return new Review<>(subject, entry, List.of(), ReviewStatus.PENDING);
  }

  public TrusteeId getAuthor() {
    return entry.author();
  }

  public M getMessage() {
    return entry.message();
  }

  public boolean isAccepted() {
    return status == ReviewStatus.ACCEPTED;
  }

  public boolean isPending() {
    return status == ReviewStatus.PENDING;
  }

  /** Tells whether the review is undecided and lacks the verdict of {@code replica}. */
  public boolean awaitsVerdict(TrusteeId replica) {
    return status == ReviewStatus.PENDING
        && !replica.isMixer()
        && Logged.findByAuthor(verdicts, replica).isEmpty();
  }

  /** Returns the verdict that rejects the entry for {@code failedCheck}, or accepts it if empty. */
  public VerdictMessage createVerdict(Optional<String> failedCheck) {
    return new VerdictMessage(subject, getAuthor(), entry.entryHash(), failedCheck);
  }

  /** Adds {@code verdict} to {@code target}, the review that it names, if that exists. */
  public static <M> Review<M> addVerdict(
      Optional<Review<M>> target, Logged<VerdictMessage> verdict, Manifest manifest) {
    return recordVerdict(target, verdict).applyVerdicts(manifest);
  }

  /** Like {@link #addVerdict}, but leaves the review pending. */
  static <M> Review<M> recordVerdict(Optional<Review<M>> target, Logged<VerdictMessage> verdict) {
    VerdictMessage message = verdict.message();
    String name = "the " + message.subject() + " of " + message.trustee();
    rejectIf(
        verdict.author().isMixer(),
        UNAUTHORIZED,
        () -> verdict.author() + " may not post a verdict");
    rejectIf(target.isEmpty(), PREMATURE, () -> name + " is not logged");
    Review<M> review = target.orElseThrow();
    rejectIf(
        !message.entryHash().equals(review.entry.entryHash()),
        INVALID_CONTENT,
        () -> name + " is not entry " + message.entryHash());
    rejectIf(review.status != ReviewStatus.PENDING, OBSOLETE, () -> name + " is already decided");
    rejectIf(
        !review.awaitsVerdict(verdict.author()),
        DUPLICATE,
        () -> verdict.author() + " has already judged " + name);

    List<Logged<VerdictMessage>> verdicts =
        ImmutableCollections.appendElement(review.verdicts, verdict);
    return new Review<>(review.subject, review.entry, verdicts, ReviewStatus.PENDING);
  }

  /** Returns this review with the decision of its first f + 1 equal verdicts, if it has them. */
  Review<M> applyVerdicts(Manifest manifest) {
    Map<ReviewStatus, Integer> counts = new EnumMap<>(ReviewStatus.class);
    for (Logged<VerdictMessage> verdict : verdicts) {
      ReviewStatus decision =
          verdict.message().isAcceptance() ? ReviewStatus.ACCEPTED : ReviewStatus.REJECTED;
      if (counts.merge(decision, 1, Integer::sum)
          == manifest.getLogIdentity().getWeakQuorumSize()) {
        return new Review<>(subject, entry, verdicts, decision);
      }
    }
    return this;
  }
}
