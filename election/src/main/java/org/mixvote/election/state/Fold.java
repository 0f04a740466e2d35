package org.mixvote.election.state;

import static org.mixvote.election.state.rejection.RejectedEntryException.rejectIf;
import static org.mixvote.election.state.rejection.RejectionCode.DUPLICATE;
import static org.mixvote.election.state.rejection.RejectionCode.INVALID_CONTENT;
import static org.mixvote.election.state.rejection.RejectionCode.MALFORMED;
import static org.mixvote.election.state.rejection.RejectionCode.OBSOLETE;
import static org.mixvote.election.state.rejection.RejectionCode.PREMATURE;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.entry.VerifiableShareMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.state.ballots.BallotBox;
import org.mixvote.election.state.ballots.BallotSummary;
import org.mixvote.election.state.ballots.CascadeInput;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.collection.ImmutableCollections;
import org.mixvote.election.state.count.Count;
import org.mixvote.election.state.rejection.RejectedEntryException;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.election.state.time.Cancellation;
import org.mixvote.election.state.time.Schedule;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.entry.Tick;

/**
 * Routes each entry to the part of the state that it changes. Speculation and application both run
 * this class, on different ballot boxes. Every rule rejects before it assigns.
 */
final class Fold {
  private final Manifest manifest;
  private final BallotBox ballotBox;
  private long logSize;
  private BoardClock clock;
  private Schedule schedule;
  private Ceremony mixerCeremony;
  private Ceremony replicaCeremony;
  private Turnout turnout;
  private SortedMap<TrusteeId, Review<CommitmentMessage>> commitments;
  private Optional<Cascade> cascade;
  private Count count;
  private List<BlobReference> blobs;
  private Optional<BallotContext> ballotContext;

  Fold(ElectionSnapshot start, BallotBox ballotBox) {
    this.ballotBox = ballotBox;
    manifest = start.manifest();
    logSize = start.logSize();
    clock = start.clock();
    schedule = start.schedule();
    mixerCeremony = start.mixerCeremony();
    replicaCeremony = start.replicaCeremony();
    turnout = start.turnout();
    commitments = start.commitments();
    cascade = start.cascade();
    count = start.count();
    blobs = start.blobs();
    ballotContext = start.ballotContext();
  }

  ElectionSnapshot toSnapshot() {
    return new ElectionSnapshot(
        manifest,
        logSize,
        clock,
        schedule,
        mixerCeremony,
        replicaCeremony,
        turnout,
        ballotBox.getRollChanges(),
        commitments,
        cascade,
        count,
        blobs,
        ballotContext);
  }

  /** Applies {@code decoded}, or changes nothing and returns why it is invalid. */
  Optional<Rejection> tryApply(DecodedEntry decoded) {
    try {
      switch (decoded) {
        case DecodedEntry.Invalid(Rejection rejection) -> {
          return Optional.of(rejection);
        }
        case DecodedEntry.OfTick(Tick tick) -> applyTick(tick);
        case DecodedEntry.OfNonce _ -> requireFirstTick();
        case DecodedEntry.OfElection(ElectionEntry entry, Hash hash) -> applyEntry(entry, hash);
        case DecodedEntry.OfBallotSummary(BallotSummary ballot, Hash hash) ->
            turnout =
                turnout.withBallot(
                    ballotBox.restoreBallot(
                        ballot, new LoggedBallot(hash, logSize), clock.timeMs()));
      }
    } catch (RejectedEntryException exception) {
      return Optional.of(exception.getRejection());
    } catch (VerificationException exception) {
      return Optional.of(Rejection.fromFailure(exception));
    }
    logSize++;
    return Optional.empty();
  }

  long getLogSize() {
    return logSize;
  }

  /** Counts a credential's first ballot that the caller has stored at {@link #getLogSize}. */
  void countFirstBallot() {
    turnout = turnout.withBallot(/* isFirstOfCredential= */ true);
    logSize++;
  }

  private void applyTick(Tick tick) {
    BoardClock previousClock = clock;
    clock = clock.withTick(tick, manifest.getTimeouts().maximumTickGapMs());
    if (schedule.cancellation().isPresent()) {
      return;
    }
    if (schedule.hasClosed()) {
      cascade =
          cascade.map(
              current -> current.withTick(clock, clock.uptimeMs() - previousClock.uptimeMs()));
      return;
    }
    ElectionSnapshot previous = toSnapshot();
    updateSchedule(
        schedule.withTick(previousClock, clock, manifest.getRules(), previous.isKeyConfirmed()));
    if (schedule.hasClosed()) {
      return;
    }
    if (!schedule.hasOpened()) {
      mixerCeremony = mixerCeremony.withTick(clock);
      replicaCeremony = replicaCeremony.withTick(clock);
    } else if (ballotContext.isEmpty()) {
      ballotContext =
          previous.getElectionKey().map(key -> new BallotContext(manifest.getElectionId(), key));
    }
  }

  /** Replaces a schedule that has not closed, and starts the cascade if {@code next} has. */
  private void updateSchedule(Schedule next) {
    schedule = next;
    if (next.hasClosed() && turnout.voterCount() >= manifest.getMinimumBallotCount()) {
      CascadeInput input = ballotBox.createCascadeInput(turnout.voterCount());
      cascade = Optional.of(new Cascade(manifest, input, commitments, clock.timeMs()));
    }
  }

  private void applyEntry(ElectionEntry entry, Hash hash) {
    requireFirstTick();
    switch (entry) {
      case BallotEntry(Ballot ballot) -> applyBallot(ballot, hash);
      case ReissueEntry reissue -> {
        schedule.requireNotClosed();
        ballotBox.reissueCredential(reissue, logSize);
      }
      case RevocationEntry revocation -> {
        requireKnownType(manifest.getRules().allowsRevocations(), "revocation");
        schedule.requireNotClosed();
        ballotBox.revokeIndex(revocation, logSize, clock.timeMs());
      }
      case RescheduleEntry signed ->
          updateSchedule(schedule.withReschedule(signed.reschedule(), clock.timeMs(), manifest));
      case CloseConfirmationEntry confirmation ->
          updateSchedule(
              schedule.withCloseConfirmation(confirmation.suspendedTimeMs(), clock.timeMs()));
      case EmbargoExtensionEntry extension -> {
        requireNoReleasedShare();
        schedule =
            schedule.withEmbargoExtension(
                extension.embargoTimeMs(), clock.timeMs(), manifest.getRules());
      }
      case CancellationEntry(String reason, _) -> {
        requireKnownType(manifest.getRules().allowsCourtOrders(), "cancellation");
        requireNoReleasedShare();
        schedule = schedule.withCancellation(new Cancellation(logSize, clock.timeMs(), reason));
      }
      case TrusteeEntry signed -> {
        requireFirstEntryHash(signed.firstEntryHash());
        applyMessage(
            new Logged<>(signed.author(), signed.message(), logSize, hash, clock.timeMs()));
        recordBlobs(signed.message());
      }
    }
  }

  private void applyBallot(Ballot ballot, Hash hash) {
    if (!schedule.isOpen()) {
      throw new RejectedEntryException(schedule.createBallotRejection());
    }
    turnout =
        turnout.withBallot(
            ballotBox.addBallot(ballot, new LoggedBallot(hash, logSize), clock.timeMs()));
  }

  private void applyMessage(Logged<TrusteeMessage> entry) {
    Optional<Outcome> outcome = toSnapshot().getOutcome();
    rejectIf(
        outcome.isPresent() && !isValidAfter(outcome.get(), entry.message()),
        OBSOLETE,
        () -> "the election has ended with the outcome " + outcome.orElseThrow());
    TrusteeId author = entry.author();
    switch (entry.message()) {
      case DealMessage(Deal deal) ->
          updateCeremony(author, ceremony -> ceremony.withDeal(entry.withMessage(deal), clock));
      case ComplaintMessage(Complaint complaint) ->
          updateCeremony(author, ceremony -> ceremony.withComplaint(author, complaint, clock));
      case ConfirmationMessage message ->
          updateCeremony(author, ceremony -> ceremony.withConfirmation(author, message, clock));
      case VerifiableShareMessage(VerifiableShare share) ->
          updateCeremony(author, ceremony -> ceremony.withVerifiableShare(author, share, clock));
      case CommitmentMessage message -> applyCommitment(entry.withMessage(message));
      case VerdictMessage message -> applyVerdict(entry.withMessage(message));
      case ReadyMessage message -> {
        BlobShape.requireShapes(message, BlobShape.ofReady(manifest));
        cascade = Optional.of(requireCascade().withReady(author, message, clock));
      }
      case ShuffleMessage message -> {
        Cascade current = requireCascade();
        BlobShape.requireShapes(message, BlobShape.ofShuffle(manifest, turnout.voterCount()));
        cascade = Optional.of(current.withShuffle(entry.withMessage(message), clock));
      }
      case OverdueMessage(int leaseNumber) ->
          cascade = Optional.of(requireCascade().withOverdue(author, leaseNumber, clock));
      case DecryptionShareMessage message ->
          count = openDecryption().addShare(entry.withMessage(message));
      case PlaintextsMessage message ->
          count = openDecryption().addPlaintexts(entry.withMessage(message));
      case AggregateShareMessage message ->
          count = openDecryption().addAggregateShare(entry.withMessage(message));
      case AccusationMessage message ->
          count = openDecryption().addAccusation(entry.withMessage(message));
      case ResultMessage message -> count = openDecryption().addResult(entry.withMessage(message));
    }
  }

  /** A false shard that arrives late can still be named. Neither entry can affect the tally. */
  private static boolean isValidAfter(Outcome outcome, TrusteeMessage message) {
    return outcome == Outcome.CERTIFIED
        && (message instanceof DecryptionShareMessage || message instanceof AccusationMessage);
  }

  private void updateCeremony(TrusteeId author, UnaryOperator<Ceremony> transition) {
    rejectIf(!toSnapshot().admitsCeremonyEntries(), OBSOLETE, () -> "the key ceremony has ended");
    if (author.isMixer()) {
      mixerCeremony = transition.apply(mixerCeremony);
    } else {
      replicaCeremony = transition.apply(replicaCeremony);
    }
  }

  private void applyCommitment(Logged<CommitmentMessage> entry) {
    rejectIf(
        !manifest.getShuffleScheme().hasCommitments(),
        INVALID_CONTENT,
        () -> "the shuffle proof " + manifest.getShuffleScheme().getName() + " has no commitments");
    cascade.ifPresent(Cascade::requireUnsealed);
    rejectIf(
        commitments.containsKey(entry.author()),
        DUPLICATE,
        () -> entry.author() + " has already posted a commitment");
    rejectIf(
        !toSnapshot().admitsCommitments(entry.author().role()),
        PREMATURE,
        () ->
            "commitments have ended, unless the close is postponed or the shuffle floor needs more");
    BlobShape.requireShapes(entry.message(), BlobShape.ofCommitment(manifest.getRollSize()));
    putCommitment(Review.createPending(VerdictSubject.COMMITMENT, entry));
  }

  private void applyVerdict(Logged<VerdictMessage> verdict) {
    if (verdict.message().subject() == VerdictSubject.SHUFFLE) {
      cascade = Optional.of(requireCascade().withVerdict(verdict, clock));
    } else {
      putCommitment(
          Review.addVerdict(
              Optional.ofNullable(commitments.get(verdict.message().trustee())),
              verdict,
              manifest));
    }
  }

  private void putCommitment(Review<CommitmentMessage> review) {
    commitments = ImmutableCollections.putEntry(commitments, review.getAuthor(), review);
    cascade = cascade.map(current -> current.withCommitments(commitments, clock));
  }

  private void recordBlobs(TrusteeMessage message) {
    for (StoredBlob blob : message.getBlobs()) {
      if (!blobs.contains(blob.reference())) {
        blobs = ImmutableCollections.appendElement(blobs, blob.reference());
      }
    }
  }

  /** Shares travel outside the log from the first state in the phase {@code DECRYPTION} on. */
  private void requireNoReleasedShare() {
    ElectionSnapshot snapshot = toSnapshot();
    rejectIf(
        snapshot.getPhase().compareTo(Phase.EMBARGOED) > 0,
        OBSOLETE,
        () ->
            snapshot
                .getOutcome()
                .map(outcome -> "the election has ended with the outcome " + outcome)
                .orElse("decryption has begun: the cascade is sealed, and no embargo holds"));
  }

  private static void requireKnownType(boolean isKnown, String typeName) {
    rejectIf(!isKnown, MALFORMED, () -> "this manifest version has no " + typeName + " entry");
  }

  private void requireFirstTick() {
    rejectIf(logSize == 0, PREMATURE, () -> "the log must start with a tick");
  }

  private void requireFirstEntryHash(Hash firstEntryHash) {
    Hash expected = clock.firstEntryHash().orElseThrow();
    rejectIf(
        !firstEntryHash.equals(expected),
        INVALID_CONTENT,
        () ->
            "firstEntryHash is %s, expected %s: the entry was signed for another log"
                .formatted(firstEntryHash, expected));
  }

  private Cascade requireCascade() {
    rejectIf(cascade.isEmpty(), PREMATURE, () -> "polls have not closed");
    return cascade.orElseThrow();
  }

  private DecryptionRules openDecryption() {
    requireCascade();
    return new DecryptionRules(toSnapshot());
  }
}
