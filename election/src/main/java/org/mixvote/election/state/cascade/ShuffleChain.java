package org.mixvote.election.state.cascade;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.InlineProof;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.collection.ImmutableCollections;

/**
 * The logged shuffles and their verdicts. Both lists are in log order.
 *
 * @param reviews at most one for each trustee; the undecided ones are last
 * @param voidedReviews those that were undecided when an earlier one was rejected
 */
record ShuffleChain(
    List<Review<ShuffleMessage>> reviews, List<Review<ShuffleMessage>> voidedReviews) {
  static final ShuffleChain EMPTY = new ShuffleChain(List.of(), List.of());

  List<Logged<ShuffleMessage>> voidedShuffles() {
    return voidedReviews.stream().map(Review::entry).toList();
  }

  Optional<Review<ShuffleMessage>> findShuffle(TrusteeId trustee) {
    return reviews.stream().filter(review -> review.getAuthor().equals(trustee)).findFirst();
  }

  Stream<Review<ShuffleMessage>> streamPendingShuffles() {
    return reviews.stream().filter(Review::isPending);
  }

  Stream<Review<ShuffleMessage>> streamUnrejectedShuffles() {
    return reviews.stream().filter(review -> review.status() != ReviewStatus.REJECTED);
  }

  /** Returns the last output that is neither rejected nor voided. */
  Optional<Hash> findLastOutputHash() {
    return streamUnrejectedShuffles()
        .reduce((_, later) -> later)
        .map(review -> review.getMessage().getOutputHash());
  }

  /** Tells whether the shuffle of {@code trustee} follows an undecided one. */
  boolean isVoidable(TrusteeId trustee) {
    return streamPendingShuffles().skip(1).anyMatch(review -> review.getAuthor().equals(trustee));
  }

  ShuffleChain withShuffle(Logged<ShuffleMessage> shuffle) {
    for (Logged<ShuffleMessage> voided : voidedShuffles()) {
      rejectIf(
          voided.author().equals(shuffle.author())
              && isEquivocation(voided.message(), shuffle.message()),
          INVALID_CONTENT,
          () ->
              "the shuffle differs from that of the same input at log index " + voided.logIndex());
    }
    return new ShuffleChain(
        ImmutableCollections.appendElement(
            reviews, Review.createPending(VerdictSubject.SHUFFLE, shuffle)),
        voidedReviews);
  }

  ShuffleChain withVerdict(Logged<VerdictMessage> verdict, Manifest manifest) {
    TrusteeId author = verdict.message().trustee();
    Hash entryHash = verdict.message().entryHash();
    rejectIf(
        voidedShuffles().stream().anyMatch(voided -> voided.entryHash().equals(entryHash)),
        OBSOLETE,
        () -> "shuffle " + entryHash + " is voided");
    Optional<Review<ShuffleMessage>> target = findShuffle(author);
    rejectIf(
        isVoidable(author) && !target.orElseThrow().entry().entryHash().equals(entryHash),
        PREMATURE,
        () -> "shuffle " + entryHash + " of " + author + " is not logged");
    Review<ShuffleMessage> judged = Review.recordVerdict(target, verdict);
    return new ShuffleChain(
            reviews.stream()
                .map(review -> review.getAuthor().equals(author) ? judged : review)
                .toList(),
            voidedReviews)
        .decideInOrder(manifest);
  }

  /** A Bayer-Groth proof has fresh masks at each attempt, so only its output must repeat. */
  private static boolean isEquivocation(ShuffleMessage first, ShuffleMessage second) {
    boolean isProofAdmissible =
        second.proof() instanceof InlineProof.BayerGroth
            || (first.reply().reference().equals(second.reply().reference())
                && first.proof().equals(second.proof()));
    return first.inputHash().equals(second.inputHash())
        && !(first.getOutputHash().equals(second.getOutputHash()) && isProofAdmissible);
  }

  private ShuffleChain decideInOrder(Manifest manifest) {
    List<Review<ShuffleMessage>> remaining = new ArrayList<>();
    List<Review<ShuffleMessage>> voided = new ArrayList<>(voidedReviews);
    ReviewStatus inputStatus = ReviewStatus.ACCEPTED;
    for (Review<ShuffleMessage> review : reviews) {
      if (inputStatus == ReviewStatus.REJECTED) {
        voided.add(review);
      } else if (inputStatus == ReviewStatus.ACCEPTED && review.isPending()) {
        remaining.add(review.applyVerdicts(manifest));
        inputStatus = remaining.getLast().status();
      } else {
        remaining.add(review);
      }
    }
    return new ShuffleChain(List.copyOf(remaining), List.copyOf(voided));
  }
}
