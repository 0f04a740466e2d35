package org.mixvote.trustee.pipeline;

import java.util.List;
import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.decryption.AggregateDecryption;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.Tally;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.count.PlaintextClaim;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.PlaintextFinding;

/**
 * Verifies the entries that follow the seal, against a sealed list that this node has verified. All
 * methods block, are thread-safe, and verify each proof once.
 */
public final class DecryptionChecker {
  private final int trusteeCount;
  private final DecryptionVerifier verifier;
  private final Memo<Integer, ShardCombiner> combiners;
  private final Memo<Hash, ClaimChecker> claimCheckers;

  DecryptionChecker(ElectionSnapshot snapshot, DecryptionVerifier verifier) {
    this.trusteeCount = snapshot.manifest().getTrustees().size();
    this.verifier = verifier;
    int shardCount = snapshot.getShards().size();
    this.combiners = new Memo<>(shardCount);
    this.claimCheckers = new Memo<>(shardCount * snapshot.manifest().getReplicas().size());
  }

  /**
   * Returns the defect of one shard of the author's logged share, whose points must be readable.
   */
  public Optional<VerificationException> checkShare(
      ElectionSnapshot snapshot, TrusteeId author, int shardIndex) {
    return getCombiner(shardIndex).checkShare(snapshot, author);
  }

  /**
   * Returns a shard's plaintexts if both committees have enough valid shares in {@code
   * readableShares}.
   */
  public Optional<RecordSource> combineShares(
      ElectionSnapshot snapshot,
      int shardIndex,
      List<Logged<DecryptionShareMessage>> readableShares) {
    return readableShares.isEmpty()
        ? Optional.empty()
        : getCombiner(shardIndex).combineShares(snapshot, readableShares);
  }

  /** Tells whether {@link #combineShares} has met an invalid share of this shard. */
  public boolean hasFailedCombination(int shardIndex) {
    return combiners.findValue(shardIndex).filter(ShardCombiner::hasFailedCombination).isPresent();
  }

  /** Returns the weighted sum whose threshold decryption proves or refutes {@code claim}. */
  public AggregateDecryption getAggregate(PlaintextClaim claim) {
    return getClaimChecker(claim).getAggregate();
  }

  /** Tells whether a shard has no logged plaintexts other than refuted ones. */
  public boolean needsPlaintexts(ElectionSnapshot snapshot, int shardIndex) {
    return snapshot.count().getClaims(shardIndex).stream()
        .allMatch(
            claim -> checkClaim(snapshot, claim).flatMap(PlaintextFinding::defect).isPresent());
  }

  /**
   * Returns the tally, or nothing until every shard has proven plaintexts. It reads plaintexts
   * while their aggregate shares are still being logged.
   */
  public Optional<Tally> computeTally(ElectionSnapshot snapshot) {
    return DecryptionVerifier.sumTallies(
        snapshot,
        claim -> {
          getClaimChecker(claim).summarizePlaintexts(snapshot, claim);
          return checkClaim(snapshot, claim);
        });
  }

  /** Tells whether a logged accusation proves that the share of {@code trustee} is invalid. */
  public boolean hasValidAccusation(ElectionSnapshot snapshot, TrusteeId trustee) {
    return snapshot.count().accusations().stream()
        .map(Logged::message)
        .filter(message -> message.accused().equals(trustee))
        .anyMatch(message -> checkShare(snapshot, trustee, message.shardIndex()).isPresent());
  }

  private Optional<PlaintextFinding> checkClaim(ElectionSnapshot snapshot, PlaintextClaim claim) {
    return getClaimChecker(claim).checkClaim(snapshot, claim);
  }

  private ShardCombiner getCombiner(int shardIndex) {
    return combiners.getOrCompute(
        shardIndex, () -> new ShardCombiner(trusteeCount, verifier, shardIndex));
  }

  private ClaimChecker getClaimChecker(PlaintextClaim claim) {
    return claimCheckers.getOrCompute(
        claim.entry().entryHash(), () -> new ClaimChecker(verifier, claim));
  }
}
