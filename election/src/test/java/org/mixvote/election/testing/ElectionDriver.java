package org.mixvote.election.testing;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.OverdueMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.ballots.LoggedBallot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.tlog.entry.Tick;

/** An in-memory log with its state. Every method that appends throws if the entry is invalid. */
public final class ElectionDriver {
  private final TestElection election;
  private final Manifest manifest;
  private final PlaceholderMessages placeholders;
  private final ElectionState state;
  private final List<byte[]> log = new ArrayList<>();

  /** Starts a log with one tick. */
  public ElectionDriver(TestElection election) {
    this(election, List.of());
  }

  /** Continues from {@code verifiedLog}, the log of another driver. */
  public ElectionDriver(TestElection election, List<byte[]> verifiedLog) {
    this(election, election.getRoll(), verifiedLog);
  }

  /** Starts a log for an election whose manifest names {@code roll} instead of its own. */
  public ElectionDriver(TestElection election, Roll roll) {
    this(election, roll, List.of());
  }

  private ElectionDriver(TestElection election, Roll roll, List<byte[]> verifiedLog) {
    this.election = election;
    manifest = election.getManifest();
    placeholders = new PlaceholderMessages(election);
    state = new ElectionState(manifest, roll);
    state.replayVerifiedEntries(verifiedLog);
    log.addAll(verifiedLog);
    if (log.isEmpty()) {
      appendEntry(election.getFirstTick().toEntry());
    }
  }

  /** Returns the log of {@code election} with one ballot, up to the close. */
  public static List<byte[]> createClosedLog(TestElection election) {
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();
    return driver.getLog();
  }

  public ElectionState getState() {
    return state;
  }

  public ElectionSnapshot getSnapshot() {
    return state.getSnapshot();
  }

  public Cascade getCascade() {
    return getSnapshot().cascade().orElseThrow();
  }

  public Lease getLease() {
    return getCascade().getLease().orElseThrow();
  }

  public List<byte[]> getLog() {
    return List.copyOf(log);
  }

  public void appendEntry(byte[] entry) {
    appendEntries(List.of(entry));
  }

  public void appendEntries(List<byte[]> entries) {
    state.verifyAndApply(entries);
    log.addAll(entries);
  }

  public void appendEntry(ElectionEntry entry) {
    appendEntry(entry.toEntry());
  }

  public void postMessage(TrusteeId author, TrusteeMessage message) {
    appendEntry(signMessage(author, message));
  }

  /** Returns why {@code entry} cannot be appended, or empty if it can. */
  public Optional<RejectionCode> findRejection(ElectionEntry entry) {
    return state.beginSpeculation().tryAppend(entry.toEntry()).map(Rejection::code);
  }

  public Optional<RejectionCode> findRejection(TrusteeId author, TrusteeMessage message) {
    return findRejection(signMessage(author, message));
  }

  private TrusteeEntry signMessage(TrusteeId author, TrusteeMessage message) {
    return TrusteeEntry.sign(
        manifest, getSnapshot().getFirstEntryHash(), election.getKey(author), message);
  }

  public void appendTick(long timeMs) {
    appendEntry(new Tick(timeMs).toEntry());
  }

  /** Appends ticks that add exactly {@code durationMs} to the board's time and uptime. */
  public void advanceUptime(long durationMs) {
    long gapMs = manifest.getTimeouts().maximumTickGapMs();
    for (long remainingMs = durationMs; remainingMs > 0; remainingMs -= gapMs) {
      appendTick(getSnapshot().clock().timeMs() + Math.min(remainingMs, gapMs));
    }
  }

  /** Posts every deal and then every confirmation that the ceremonies admit. */
  public void completeCeremony() {
    for (TrusteeId trustee : manifest.getTrustees()) {
      if (getSnapshot().getCeremony(trustee.role()).canDeal(trustee.index())) {
        postMessage(trustee, election.createDeal(trustee));
      }
    }
    for (TrusteeId trustee : manifest.getTrustees()) {
      Ceremony ceremony = getSnapshot().getCeremony(trustee.role());
      if (ceremony.canConfirm(trustee.index())) {
        postMessage(trustee, ceremony.createConfirmation());
      }
    }
  }

  public void openPolls() {
    completeCeremony();
    appendTick(Math.max(getSnapshot().schedule().openingTimeMs(), getSnapshot().clock().timeMs()));
  }

  /** Skips to the closing time. That is an outage, so its suspension window elapses as well. */
  public void closePolls() {
    long closingTimeMs = getSnapshot().schedule().closingTimeMs();
    long windowMs = manifest.getRules().suspensionWindowMs();
    if (getSnapshot().clock().timeMs() < closingTimeMs - windowMs) {
      appendTick(closingTimeMs - windowMs);
    }
    advanceUptime(windowMs);
  }

  /** Encrypts {@code answers}, each 0 for blank or a choice index plus 1. */
  public BallotDraft encryptAnswers(Integer... answers) {
    return BallotDraft.encrypt(
        getSnapshot().getBallotContext().orElseThrow(),
        manifest.getAnswerCodec().encode(List.of(answers)));
  }

  /** Returns a ballot that replaces the credential's current one, without appending it. */
  public BallotEntry createBallot(int rollIndex, Integer... answers) {
    Optional<Hash> currentHash =
        state
            .readCredentials(rollIndex, 1)
            .credentials()
            .getFirst()
            .getCurrentBallot()
            .map(LoggedBallot::ballotHash);
    return new BallotEntry(
        encryptAnswers(answers).sign(rollIndex, election.getCredential(rollIndex), currentHash));
  }

  public BallotEntry castBallot(int rollIndex, Integer... answers) {
    BallotEntry ballot = createBallot(rollIndex, answers);
    appendEntry(ballot);
    return ballot;
  }

  /** Decides {@code review}, which has no verdict yet, with those of the first f + 1 replicas. */
  public void decideReview(Review<?> review, boolean isValid) {
    VerdictMessage verdict =
        review.createVerdict(isValid ? Optional.empty() : Optional.of("test.check"));
    for (int index = 0; index < manifest.getLogIdentity().getWeakQuorumSize(); index++) {
      postMessage(TrusteeId.ofReplica(index), verdict);
    }
  }

  /** Posts a placeholder commitment and decides it. */
  public void decideCommitment(TrusteeId author, boolean isValid) {
    postMessage(author, placeholders.createCommitment(author));
    decideReview(getSnapshot().findCommitment(author).orElseThrow(), isValid);
  }

  /** Posts {@code Ready} for the next attempt, with a placeholder keep list. */
  public void postReady(TrusteeId author) {
    postMessage(
        author,
        placeholders.createReady(author, getSnapshot().findReadyAttempt(author).orElseThrow()));
  }

  /** Posts a placeholder shuffle under the live lease. */
  public Review<ShuffleMessage> postShuffle() {
    postMessage(
        getLease().holder(),
        placeholders.createShuffle(getLease(), getSnapshot().turnout().voterCount()));
    return getCascade().getShuffles().getLast();
  }

  /** Lets the turn of the live lease elapse, and posts the entries that then end it. */
  public void expireLease() {
    Lease lease = getLease();
    advanceUptime(lease.expiryUptimeMs() - getSnapshot().clock().uptimeMs());
    if (!manifest.getRules().cascade().expiresByTick()) {
      for (int index = 0; index < manifest.getLogIdentity().getQuorumSize(); index++) {
        postMessage(TrusteeId.ofReplica(index), new OverdueMessage(lease.number()));
      }
    }
  }

  /** Runs an accepted placeholder step for each of {@code trustees}; no other may be ready. */
  public void completeSteps(List<TrusteeId> trustees) {
    for (TrusteeId trustee : trustees) {
      postReady(trustee);
      decideReview(postShuffle(), true);
    }
  }
}
