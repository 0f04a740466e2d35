package org.mixvote.election.state;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ballots.RollChanges;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.count.Count;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.BlobReference;

/**
 * The state after {@code logSize} entries, without the individual credentials. Immutable, so any
 * thread may keep it.
 *
 * @param cascade present from the close, unless there are too few ballots or a cancellation closed
 *     the polls
 * @param blobs the roll, then each distinct blob that the log names, in log order
 * @param ballotContext present once polls have opened
 */
public record ElectionSnapshot(
    Manifest manifest,
    long logSize,
    BoardClock clock,
    Schedule schedule,
    Ceremony mixerCeremony,
    Ceremony replicaCeremony,
    Turnout turnout,
    RollChanges rollChanges,
    SortedMap<TrusteeId, Review<CommitmentMessage>> commitments,
    Optional<Cascade> cascade,
    Count count,
    List<BlobReference> blobs,
    Optional<BallotContext> ballotContext) {
  static ElectionSnapshot createInitial(Manifest manifest) {
    return new ElectionSnapshot(
        manifest,
        0,
        BoardClock.INITIAL,
        Schedule.createInitial(manifest),
        new Ceremony(manifest, Role.MIXER),
        new Ceremony(manifest, Role.REPLICA),
        new Turnout(0, 0),
        RollChanges.NONE,
        Collections.emptySortedMap(),
        Optional.empty(),
        Count.INITIAL,
        List.of(manifest.getRollReference()),
        Optional.empty());
  }

  /** Returns the leaf hash of entry 0, which distinguishes the logs of one manifest. */
  public Hash getFirstEntryHash() {
    return clock.firstEntryHash().orElseThrow(() -> new IllegalStateException("the log is empty"));
  }

  public Phase getPhase() {
    if (getOutcome().isPresent()) {
      return Phase.FINISHED;
    }
    if (getSealedListHash().isPresent()) {
      return clock.timeMs() < schedule.embargoTimeMs() ? Phase.EMBARGOED : Phase.DECRYPTION;
    }
    if (schedule.hasClosed()) {
      return Phase.MIXING;
    }
    if (schedule.isSuspended()) {
      return Phase.SUSPENDED;
    }
    if (schedule.hasOpened()) {
      return Phase.VOTING;
    }
    return isKeyConfirmed() ? Phase.AWAITING_OPENING : Phase.KEY_CEREMONY;
  }

  public Ceremony getCeremony(Role role) {
    return switch (role) {
      case MIXER -> mixerCeremony;
      case REPLICA -> replicaCeremony;
      case REGISTRAR -> throw new IllegalArgumentException("role registrar has no ceremony");
    };
  }

  /**
   * Tells whether each ceremony's own rules still decide on deals, complaints and confirmations.
   */
  public boolean admitsCeremonyEntries() {
    return getOutcome().isEmpty()
        && (manifest.getRules().isConfirmedKeyFinal() || !schedule.hasOpened());
  }

  /** Returns the sum of both confirmed keys. Under all rules it is final once polls open. */
  public Optional<Point> getElectionKey() {
    if (ballotContext.isPresent() || !isKeyConfirmed()) {
      return ballotContext.map(BallotContext::electionKey);
    }
    return Optional.of(
        mixerCeremony
            .getKey()
            .orElseThrow()
            .getPublicKey()
            .add(replicaCeremony.getKey().orElseThrow().getPublicKey()));
  }

  /** Returns what ballots are bound to, once polls have opened. */
  public Optional<BallotContext> getBallotContext() {
    return ballotContext;
  }

  public Optional<Review<CommitmentMessage>> findCommitment(TrusteeId trustee) {
    return Optional.ofNullable(commitments.get(trustee));
  }

  /** Tells whether the commitment cut-off is ahead, or the committee needs more for its floor. */
  public boolean admitsCommitments(Role role) {
    if (!manifest.getShuffleScheme().hasCommitments()) {
      return false;
    }
    long leadMs = manifest.getRules().cascade().commitmentLeadMs();
    if (leadMs == 0 || clock.timeMs() < schedule.closingTimeMs() - leadMs) {
      return true;
    }
    return commitments.values().stream()
            .filter(review -> review.isAccepted() && review.getAuthor().role() == role)
            .filter(review -> cascade.isEmpty() || !cascade.get().hasFailed(review.getAuthor()))
            .count()
        < manifest.getCommittee(role).shuffleFloor();
  }

  /** Returns the only list that may be decrypted. Once present, it never changes. */
  public Optional<Hash> getSealedListHash() {
    return cascade.flatMap(Cascade::getSealedListHash);
  }

  /** Returns the ranges in which the sealed list is decrypted: one for each replica, none empty. */
  public List<IndexRange> getShards() {
    long ballotCount = turnout.voterCount();
    int shardCount = Math.min(manifest.getReplicas().size(), turnout.voterCount());
    return IntStream.range(0, shardCount)
        .mapToObj(
            index ->
                new IndexRange(
                    (int) (index * ballotCount / shardCount),
                    (int) ((index + 1) * ballotCount / shardCount)))
        .toList();
  }

  /** Returns the size of the roll without the revoked indexes. */
  public int getEligibleVoterCount() {
    return manifest.getRollSize() - rollChanges.getRevocationCount();
  }

  public boolean isCancelled() {
    return schedule.cancellation().isPresent();
  }

  public Optional<Outcome> getOutcome() {
    if (isCancelled()) {
      return Optional.of(Outcome.CANCELLED);
    }
    if (schedule.hasClosed() && cascade.isEmpty()) {
      return Optional.of(Outcome.TOO_FEW_BALLOTS);
    }
    return count.certifiedTally().map(_ -> Outcome.CERTIFIED);
  }

  /** Returns the certified tally. */
  public Optional<Tally> getTally() {
    return count.certifiedTally();
  }

  /** Returns the attempt for which {@code trustee} may post {@code Ready} now, if any. */
  public OptionalInt findReadyAttempt(TrusteeId trustee) {
    return cascade.isPresent() && !isCancelled()
        ? cascade.get().findReadyAttempt(trustee)
        : OptionalInt.empty();
  }

  /** Returns the shape of each blob of each entry that {@code trustee} may post now. */
  public List<BlobShape> getAllowedUploads(TrusteeId trustee) {
    if (getSealedListHash().isPresent() && !isCancelled()) {
      return getPhase() == Phase.EMBARGOED ? List.of() : BlobShape.ofShards(getShards());
    }
    if (getOutcome().isPresent()) {
      return List.of();
    }
    if (manifest.getShuffleScheme().hasCommitments() && !commitments.containsKey(trustee)) {
      return admitsCommitments(trustee.role())
          ? BlobShape.ofCommitment(manifest.getRollSize())
          : List.of();
    }
    if (findReadyAttempt(trustee).isPresent()) {
      return BlobShape.ofReady(manifest);
    }
    boolean holdsLease =
        cascade.isPresent() && cascade.get().getStatus(trustee) == CascadeStatus.LEASED;
    return holdsLease ? BlobShape.ofShuffle(manifest, turnout.voterCount()) : List.of();
  }

  /** Tells whether {@code blob} fits an entry that {@code trustee} may post, or is logged. */
  public boolean allowsUpload(TrusteeId trustee, BlobReference blob) {
    return blobs.contains(blob)
        || getAllowedUploads(trustee).stream().anyMatch(shape -> shape.matches(blob));
  }

  /** Returns who is awaited, since when, and what happens next. */
  public Waiting getWaiting() {
    return Waiting.of(this);
  }

  boolean isKeyConfirmed() {
    return mixerCeremony.getKey().isPresent() && replicaCeremony.getKey().isPresent();
  }
}
