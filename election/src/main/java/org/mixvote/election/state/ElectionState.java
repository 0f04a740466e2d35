package org.mixvote.election.state;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.dkg.Complaint;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.ComplaintMessage;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.state.ballots.BallotBox;
import org.mixvote.election.state.ballots.BallotSummary;
import org.mixvote.election.state.ballots.PackedCredentialTable;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.merkle.MerkleHash;

/**
 * The state of an election: a deterministic function of the manifest, the roll and a prefix of the
 * log. Replicas, mixers and auditors all run it.
 *
 * <p>One thread at a time may apply entries; any thread may read or speculate. Signatures and
 * ballot proofs are verified outside the lock.
 */
public final class ElectionState {
  private static final int PRELOAD_ENTRY_COUNT = 128;

  private final EntryVerifier verifier;
  private final PackedCredentialTable credentials;
  private final BallotBox ballotBox;
  private final Fold fold;
  private volatile ElectionSnapshot snapshot;
  private @Nullable EntryObserver observer;

  public ElectionState(Manifest manifest, Roll roll) {
    this(new EntryVerifier(manifest), roll);
  }

  /** Creates the state of the empty log, after checking {@code roll} against the manifest. */
  public ElectionState(EntryVerifier verifier, Roll roll) {
    Manifest manifest = verifier.getManifest();
    if (!roll.getReference().equals(manifest.getRollReference())) {
      throw new VerificationException(
          "roll.hash",
          "the roll has hash %s and %s keys, but the manifest names %s and %s"
              .formatted(
                  roll.getReference().id(),
                  roll.getSize(),
                  manifest.getRollReference().id(),
                  manifest.getRollSize()));
    }
    this.verifier = verifier;
    credentials = new PackedCredentialTable(roll);
    ballotBox = BallotBox.createEmpty(manifest, credentials);
    snapshot = ElectionSnapshot.createInitial(manifest);
    fold = new Fold(snapshot, ballotBox);
  }

  /** Passes each entry that is applied from now on to {@code observer}. */
  public synchronized void setObserver(EntryObserver observer) {
    this.observer = observer;
  }

  /** Returns the state after the last applied run of entries, without locking. */
  public ElectionSnapshot getSnapshot() {
    return snapshot;
  }

  /**
   * Runs the stateless checks of {@code entries} in one batch and memoizes the successes. An entry
   * that passes also passes at every later state.
   *
   * @return the failures, by index in {@code entries}
   */
  public SortedMap<Integer, Rejection> preverify(List<byte[]> entries) {
    List<DecodedEntry> results = verifier.verifyPendingEntries(entries, snapshot);
    SortedMap<Integer, Rejection> failures = new TreeMap<>();
    for (int index = 0; index < results.size(); index++) {
      if (verifyComplaint(results.get(index))
          instanceof DecodedEntry.Invalid(Rejection rejection)) {
        failures.put(index, rejection);
      }
    }
    return failures;
  }

  /**
   * Verifies and applies the next entries of the log. Longer runs verify faster per ballot.
   *
   * @throws InvalidLogException at the first invalid entry; those before it stay applied
   */
  public void verifyAndApply(List<byte[]> entries) {
    int splitIndex = snapshot.schedule().hasOpened() ? 0 : countEntriesBeforeFirstBallot(entries);
    if (splitIndex > 0) {
      // These entries fix the election key under which the ballots are verified.
      applyEntries(verifyEntries(entries.subList(0, splitIndex)));
    }
    applyEntries(verifyEntries(entries.subList(splitIndex, entries.size())));
  }

  List<DecodedEntry> verifyEntries(List<byte[]> entries) {
    return verifier.verifyEntries(entries, snapshot);
  }

  /**
   * Applies entries that this node has passed through {@link #verifyAndApply} before and has read
   * back, hash-checked, from its own disk. State rules are enforced; stateless checks are not.
   */
  public void replayVerifiedEntries(List<byte[]> entries) {
    replayVerifiedEntries(entries, MerkleHash.hashLeaves(entries));
  }

  /** Replays {@code entries} for a caller that has already computed their {@code leafHashes}. */
  public void replayVerifiedEntries(List<byte[]> entries, List<Hash> leafHashes) {
    applyEntries(
        IntStream.range(0, entries.size())
            .mapToObj(index -> DecodedEntry.decode(entries.get(index), leafHashes.get(index)))
            .toList());
  }

  /** Returns the form of the valid {@code entry} that {@link #replaySummaries} needs. */
  public static byte[] summarizeEntry(byte[] entry) {
    return BallotEntry.isBallot(entry)
        ? BallotSummary.of(BallotEntry.fromEntry(entry).ballot()).toBytes()
        : entry;
  }

  /**
   * Applies the summaries of entries that this node has applied at the same log indexes before.
   * Nothing about a ballot is checked, and an observer receives nothing.
   */
  public synchronized void replaySummaries(List<EntrySummary> summaries) {
    for (int index = 0; index < summaries.size(); index++) {
      if (index % PRELOAD_ENTRY_COUNT == 0) {
        preloadCredentials(
            summaries, index, ElectionState::getRollIndex, /* includesKeys= */ false);
      }
      EntrySummary summary = summaries.get(index);
      if (summary.getType() == BallotEntry.TYPE
          && credentials.tryRestoreFirstBallot(summary, fold.getLogSize())) {
        fold.countFirstBallot();
      } else {
        applyEntry(DecodedEntry.decodeSummary(summary));
      }
    }
    snapshot = fold.toSnapshot();
  }

  /**
   * Once polls have closed, frees the roll and all of each ballot but its ciphertext. Entries and
   * the cascade's input work as before, but {@link #readCredentials} fails.
   */
  public synchronized void releaseCredentialsIfClosed() {
    if (snapshot.schedule().hasClosed()) {
      credentials.releaseCastingData();
    }
  }

  /** Starts a tentative extension of the log, in constant time. */
  public synchronized Speculation beginSpeculation() {
    return new Speculation(this, verifier, createSpeculativeFold());
  }

  /** Returns the live lease if {@code entry} is a {@code Shuffle} that can be logged under it. */
  public Optional<Lease> findLeaseOfShuffle(byte[] entry) {
    if (!ShuffleMessage.isShuffle(entry)) {
      return Optional.empty();
    }
    DecodedEntry decoded = verifier.verifyEntries(List.of(entry), snapshot).getFirst();
    synchronized (this) {
      boolean isAdmissible = createSpeculativeFold().tryApply(decoded).isEmpty();
      return snapshot.cascade().flatMap(Cascade::getLease).filter(_ -> isAdmissible);
    }
  }

  /**
   * Runs the state rules for a ballot without its cryptography, to refuse it cheaply. An empty
   * result does not mean that the ballot is valid, and nothing is memoized.
   */
  public Optional<Rejection> precheckBallot(byte[] entry) {
    DecodedEntry decoded =
        DecodedEntry.catchFailure(
            () ->
                new DecodedEntry.OfElection(
                    BallotEntry.fromEntry(entry), MerkleHash.hashLeaf(entry)));
    synchronized (this) {
      return createSpeculativeFold().tryApply(decoded);
    }
  }

  /** Returns up to {@code count} credentials, fewer at the end of the roll, at one log size. */
  public synchronized CredentialRange readCredentials(int firstRollIndex, int count) {
    int endIndex = (int) Math.min((long) firstRollIndex + count, snapshot.manifest().getRollSize());
    return new CredentialRange(
        snapshot,
        IntStream.range(firstRollIndex, endIndex).mapToObj(ballotBox::getCredential).toList());
  }

  /**
   * Complaints are admitted while polls are open, so false ones must not reach the consensus
   * thread.
   */
  private DecodedEntry verifyComplaint(DecodedEntry decoded) {
    if (decoded instanceof DecodedEntry.OfElection(TrusteeEntry entry, Hash _)
        && entry.message() instanceof ComplaintMessage(Complaint complaint)) {
      return DecodedEntry.catchFailure(
          () -> {
            snapshot.getCeremony(entry.author().role()).verifyComplaint(entry.author(), complaint);
            return decoded;
          });
    }
    return decoded;
  }

  private Fold createSpeculativeFold() {
    return new Fold(snapshot, ballotBox.createOverlay());
  }

  private static int countEntriesBeforeFirstBallot(List<byte[]> entries) {
    return (int) entries.stream().takeWhile(entry -> !BallotEntry.isBallot(entry)).count();
  }

  private static int getRollIndex(EntrySummary summary) {
    return summary.getType() == BallotEntry.TYPE ? BallotSummary.readRollIndex(summary) : 0;
  }

  private static int getRollIndex(DecodedEntry decoded) {
    return decoded instanceof DecodedEntry.OfElection(BallotEntry entry, Hash _)
        ? entry.ballot().getRollIndex()
        : 0;
  }

  private <T> void preloadCredentials(
      List<T> entries, int firstIndex, ToIntFunction<T> rollIndexReader, boolean includesKeys) {
    if (!snapshot.schedule().hasClosed()) {
      int[] rollIndexes = new int[Math.min(PRELOAD_ENTRY_COUNT, entries.size() - firstIndex)];
      Arrays.setAll(
          rollIndexes, index -> rollIndexReader.applyAsInt(entries.get(firstIndex + index)));
      credentials.preloadRows(rollIndexes, includesKeys);
    }
  }

  private void applyEntry(DecodedEntry entry) {
    Optional<Rejection> rejection = fold.tryApply(entry);
    if (rejection.isPresent()) {
      throw new InvalidLogException(fold.getLogSize(), rejection.get());
    }
  }

  synchronized void applyEntries(List<DecodedEntry> entries) {
    if (!snapshot.schedule().hasClosed()) {
      // After a restart, this keeps the work from delaying the first ballot.
      credentials.indexEphemeralKeys();
    }
    try {
      for (int index = 0; index < entries.size(); index++) {
        if (index % PRELOAD_ENTRY_COUNT == 0) {
          preloadCredentials(entries, index, ElectionState::getRollIndex, /* includesKeys= */ true);
        }
        applyEntry(entries.get(index));
        if (observer != null) {
          observer.acceptEntry(
              entries.get(index) instanceof DecodedEntry.OfElection(ElectionEntry entry, Hash _)
                  ? Optional.of(entry)
                  : Optional.empty(),
              fold.toSnapshot());
        }
      }
    } finally {
      snapshot = fold.toSnapshot();
    }
  }
}
