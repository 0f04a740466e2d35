package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.verification.ReviewFinding;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.pipeline.AnnouncedShuffle;
import org.mixvote.trustee.pipeline.StepStatus;
import org.mixvote.trustee.relay.Announcements;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies each commitment and shuffle as it appears, so that no backlog remains at the seal, and
 * raises an alarm if the replicas' verdict differs from this trustee's own.
 */
public final class VerificationDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerificationDuty.class);

  private final DutyContext context;
  private final TrusteeBoard board;
  private final Map<TrusteeId, Hash> verifiedCommitments = new ConcurrentHashMap<>();
  private final Map<TrusteeId, Hash> processedShuffles = new ConcurrentHashMap<>();
  private @Nullable Lease awaitedLease;

  public VerificationDuty(DutyContext context, TrusteeBoard board) {
    this.board = board;
    this.context = context;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    ElectionSnapshot current = snapshot;
    // Most urgent work first, chosen again after each item.
    while (verifyNextShuffle(current) || verifyNextCommitment(current)) {

      if (Thread.interrupted()) {
        throw new InterruptedException("verification was interrupted");
      }
      current = context.getNewestSnapshot();
    }
    context.pipeline().verifyDueShuffles(current);
    Optional<Lease> lease = current.cascade().flatMap(Cascade::getLease);
    if (current.manifest().getShuffleScheme().hasCommitments()
        && lease.isPresent()
        && !lease.get().equals(awaitedLease)) {
      awaitedLease = lease.get();
      computeAnnouncedSums(lease.get());
    }
  }

  public int getVerifiedCommitmentCount() {
    return verifiedCommitments.size();
  }

  /** Includes the shuffles whose last sums are deferred to the next one. */
  public int getProcessedShuffleCount() {
    return processedShuffles.size();
  }

  private boolean verifyNextShuffle(ElectionSnapshot snapshot) {
    boolean awaitsOwnLease =
        snapshot
            .cascade()
            .filter(cascade -> cascade.getLease().isEmpty() && context.isNextMixer())
            .isPresent();
    return verifyNext(
        "verify_shuffle",
        snapshot.cascade().stream()
            .flatMap(cascade -> cascade.getShuffles().stream())
            .filter(review -> !review.isPending() || !awaitsOwnLease)
            .filter(review -> !isLeftToVerdictDuty(snapshot, review)),
        processedShuffles,
        author -> checkOrDeferShuffle(snapshot, author));
  }

  /**
   * A verdict would otherwise wait while this thread starts on the next step. Terelius-Wikström
   * sums over the next announcement need this step processed first.
   */
  private boolean isLeftToVerdictDuty(ElectionSnapshot snapshot, Review<?> review) {
    return review.awaitsVerdict(context.self())
        && !snapshot.manifest().getShuffleScheme().hasCommitments();
  }

  private Optional<VerificationException> checkOrDeferShuffle(
      ElectionSnapshot snapshot, TrusteeId author) {
    StepStatus status = context.pipeline().verifyOrDeferShuffles(snapshot, author);
    return status == StepStatus.CHECKED
        ? context.pipeline().checkShuffle(snapshot, author)
        : Optional.empty();
  }

  /** Leaves pending commitments to the replicas' verdicts, which get the bandwidth first. */
  private boolean verifyNextCommitment(ElectionSnapshot snapshot) {
    return verifyNext(
        "verify_commitment",
        snapshot.commitments().values().stream()
            .filter(review -> review.status() != ReviewStatus.PENDING),
        verifiedCommitments,
        author -> verifyCommitmentDecision(snapshot, author));
  }

  /** Returns the defect of a decided commitment, or throws if the decision contradicts it. */
  private Optional<VerificationException> verifyCommitmentDecision(
      ElectionSnapshot snapshot, TrusteeId author) {
    Optional<VerificationException> defect = context.pipeline().checkCommitment(snapshot, author);
    new ReviewFinding(snapshot.findCommitment(author).orElseThrow(), defect).requireAgreement();
    return defect;
  }

  private boolean verifyNext(
      String step,
      Stream<? extends Review<?>> reviews,
      Map<TrusteeId, Hash> entryHashesByAuthor,
      Function<TrusteeId, Optional<VerificationException>> check) {
    Optional<? extends Review<?>> next =
        reviews
            .filter(
                review ->
                    !review.entry().entryHash().equals(entryHashesByAuthor.get(review.getAuthor())))
            .findFirst();
    next.ifPresent(
        review -> {
          TrusteeId author = review.getAuthor();
          StepTimer timer = context.startStep(step, author);
          check
              .apply(author)
              .ifPresent(
                  defect ->
                      LOGGER.warn(
                          "{} published an invalid proof: {}", author, defect.getMessage()));
          entryHashesByAuthor.put(author, review.entry().entryHash());
          timer.endStep("verify");
        });
    return next.isPresent();
  }

  /** Starts on the holder's shuffle before its entry is logged. This happens once for a lease. */
  private void computeAnnouncedSums(Lease lease) throws IOException {
    Announcements announcements = board.getAnnouncements(lease);
    AnnouncedShuffle shuffle = context.openAnnouncedShuffle(lease);
    if (lease.holder().equals(context.self())) {
      // The holder's proof comes first.
      announcements.awaitReply();
    }
    // Decoding the output has priority; these sums use the workers while it waits for chunks.
    announcements
        .awaitSeed()
        .ifPresent(
            seed ->
                Parallelism.runAtLowPriority(
                    () -> runStep("batch_input", lease, () -> shuffle.sumInput(seed))));
    Optional<BlobReference> output = announcements.awaitOutput();
    Optional<BlobReference> reply = announcements.awaitReply();
    if (output.isPresent()
        && reply.isPresent()
        && !context.isNextMixer()
        && shuffle.decodeOutput(output.get()).isPresent()) {
      runStep("sum_reply", lease, () -> shuffle.sumReply(output.get(), reply.get()));
    }
  }

  private void runStep(String step, Lease lease, Runnable work) {
    StepTimer timer = context.startStep(step, lease.holder());
    work.run();
    timer.endStep("multiply");
  }
}
