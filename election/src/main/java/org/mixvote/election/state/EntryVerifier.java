package org.mixvote.election.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotVerifier;
import org.mixvote.crypto.dkg.Deal;
import org.mixvote.crypto.dkg.VerifiableShare;
import org.mixvote.election.entry.BallotEntry;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.RollChangeEntry;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.VerifiableShareMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.collection.BoundedCache;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.tlog.entry.LogEntries;
import org.mixvote.tlog.entry.RejoinNonce;
import org.mixvote.tlog.merkle.MerkleHash;

/**
 * The checks of an entry that do not depend on its position in the log: encoding, signatures and
 * the proofs that fit in an entry. Thread-safe.
 *
 * <p>Successes are memoized, so admission, block validation and application verify an entry once
 * between them. An eviction costs only time. States of the same election can share one verifier.
 */
public final class EntryVerifier {

  private static final int ENTRY_CACHE_CAPACITY = 512;

  private final Manifest manifest;
  private final VerifiedBallotCache verifiedBallots = new VerifiedBallotCache();
  private final BoundedCache<DecodedEntry> verifiedEntries;

  public EntryVerifier(Manifest manifest) {
    this(manifest, ENTRY_CACHE_CAPACITY);
  }

  /** Creates a verifier that memoizes {@code entryCacheCapacity} entries other than ballots. */
  public EntryVerifier(Manifest manifest, int entryCacheCapacity) {
    this.manifest = manifest;
    this.verifiedEntries = new BoundedCache<>(entryCacheCapacity);
  }

  Manifest getManifest() {
    return manifest;
  }

  /** Verifies entries that will be presented again, and memoizes their valid ballots too. */
  List<DecodedEntry> verifyPendingEntries(List<byte[]> entries, ElectionSnapshot snapshot) {
    List<DecodedEntry> results = verifyEntries(entries, snapshot);
    Optional<BallotContext> context = snapshot.getBallotContext();
    for (DecodedEntry result : results) {
      if (result instanceof DecodedEntry.OfElection(BallotEntry _, Hash hash)) {
        verifiedBallots.addBallot(context.orElseThrow(), hash);
      }
    }
    return results;
  }

  /** Returns one result per entry. Ballots are verified in one batch, under the final key only. */
  List<DecodedEntry> verifyEntries(List<byte[]> entries, ElectionSnapshot snapshot) {
    Optional<BallotContext> context = snapshot.getBallotContext();
    List<DecodedEntry> results = new ArrayList<>(entries.size());
    List<Optional<DecodedEntry>> ballots =
        LogEntries.mapEntries(
            entries,
            entry -> Optional.of(entry).filter(BallotEntry::isBallot).map(DecodedEntry::decode));
    for (int index = 0; index < entries.size(); index++) {
      byte[] entry = entries.get(index);
      DecodedEntry result = ballots.get(index).orElseGet(() -> verifyNonBallot(entry, snapshot));
      if (context.isEmpty() && result instanceof DecodedEntry.OfElection(BallotEntry _, Hash _)) {
        result = new DecodedEntry.Invalid(snapshot.schedule().createBallotRejection());
      }
      results.add(result);
    }
    context.ifPresent(present -> replaceInvalidBallots(results, present));
    return results;
  }

  private void replaceInvalidBallots(List<DecodedEntry> results, BallotContext context) {
    List<Ballot> ballots = new ArrayList<>();
    int[] resultIndexes = new int[results.size()];
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof DecodedEntry.OfElection(BallotEntry entry, Hash hash)
          && !verifiedBallots.containsBallot(context, hash)) {
        resultIndexes[ballots.size()] = index;
        ballots.add(entry.ballot());
      }
    }
    if (!ballots.isEmpty()) {
      new BallotVerifier(context)
          .verifyAll(ballots)
          .forEach(
              (index, failure) ->
                  results.set(
                      resultIndexes[index],
                      new DecodedEntry.Invalid(Rejection.fromFailure(failure))));
    }
  }

  private DecodedEntry verifyNonBallot(byte[] entry, ElectionSnapshot snapshot) {
    Hash hash = MerkleHash.hashLeaf(entry);
    DecodedEntry result = verifiedEntries.findValue(hash);
    if (result == null) {
      result = DecodedEntry.catchFailure(() -> decodeAndVerify(entry, snapshot));
      if (result instanceof DecodedEntry.OfElection || result instanceof DecodedEntry.OfNonce) {
        verifiedEntries.putValue(hash, result);
      }
    }
    return result;
  }

  private DecodedEntry decodeAndVerify(byte[] bytes, ElectionSnapshot snapshot) {
    if (TrusteeEntry.isTrusteeEntry(bytes)) {
      TrusteeEntry.verifySignature(manifest, bytes);
    }
    DecodedEntry decoded = DecodedEntry.decode(bytes);
    switch (decoded) {
      case DecodedEntry.OfNonce(RejoinNonce nonce) -> nonce.verify(manifest.getLogIdentity());
      case DecodedEntry.OfElection(RollChangeEntry entry, Hash _) -> entry.verifyParts(manifest);
      case DecodedEntry.OfElection(QuorumEntry entry, Hash _) -> entry.verifySignatures(manifest);
      case DecodedEntry.OfElection(TrusteeEntry entry, Hash _) -> verifyMessage(entry, snapshot);
      case DecodedEntry.OfElection(BallotEntry _, Hash hash) ->
          throw new IllegalArgumentException("ballot " + hash + " must be verified in a batch");
      case DecodedEntry.OfTick _, DecodedEntry.OfBallotSummary _, DecodedEntry.Invalid _ -> {}
    }
    return decoded;
  }

  private void verifyMessage(TrusteeEntry entry, ElectionSnapshot snapshot) {
    entry
        .message()
        .getBlobs()
        .forEach(blob -> blob.verify(manifest.getLogIdentity(), entry.firstEntryHash()));
    if (entry.message() instanceof DealMessage(Deal deal)) {
      deal.verify(manifest.getDkgParameters(entry.author().role()), entry.author().index());
    }
    if (entry.message() instanceof VerifiableShareMessage(VerifiableShare share)) {
      // The proof costs 384 multiplications, which no entry may cause once the key is confirmed.
      snapshot.getCeremony(entry.author().role()).requireOpenToVerifiableShares();
      share.verify(manifest.getDkgParameters(entry.author().role()), entry.author().index());
    }
  }
}
