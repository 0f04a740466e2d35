package org.mixvote.trustee.pipeline;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.decryption.AuthoredShare;
import org.mixvote.crypto.decryption.ThresholdDecryption;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.DecryptionVerifier;
import org.mixvote.election.verification.Thresholds;

/** Verifies one shard of the decryption shares, and combines it into plaintexts. */
final class ShardCombiner {
  private final int shardIndex;
  private final DecryptionVerifier verifier;
  private final ThresholdDecryption decryption;
  private final Memo<TrusteeId, Optional<VerificationException>> defects;
  private volatile boolean hasFailedCombination;

  ShardCombiner(int trusteeCount, DecryptionVerifier verifier, int shardIndex) {
    this.shardIndex = shardIndex;
    this.verifier = verifier;
    this.decryption = verifier.hashShard(shardIndex);
    this.defects = new Memo<>(trusteeCount);
  }

  Optional<VerificationException> checkShare(ElectionSnapshot snapshot, TrusteeId author) {
    return defects.getOrCompute(
        author, () -> decryption.checkShare(verifier.openShare(snapshot, author, shardIndex)));
  }

  boolean hasFailedCombination() {
    return hasFailedCombination;
  }

  /**
   * Returns the plaintexts if {@code entries} have enough valid shares. The first combination takes
   * unverified shares and verifies them on the way. If it fails, shares are verified before they
   * are selected, so any number of cheaters costs one wasted combination.
   */
  synchronized Optional<RecordSource> combineShares(
      ElectionSnapshot snapshot, List<Logged<DecryptionShareMessage>> entries) {
    while (true) {
      Optional<List<List<Logged<DecryptionShareMessage>>>> committees =
          Thresholds.selectEntries(
              snapshot.manifest(), entries, entry -> isUsable(snapshot, entry.author()));
      Optional<RecordSource> plaintexts =
          committees.flatMap(selected -> tryCombination(snapshot, selected));
      if (committees.isEmpty() || plaintexts.isPresent()) {
        return plaintexts;
      }
      hasFailedCombination = true;
    }
  }

  private boolean isUsable(ElectionSnapshot snapshot, TrusteeId author) {
    return hasFailedCombination
        ? checkShare(snapshot, author).isEmpty()
        : defects.findValue(author).map(Optional::isEmpty).orElse(true);
  }

  private Optional<RecordSource> tryCombination(
      ElectionSnapshot snapshot, List<List<Logged<DecryptionShareMessage>>> committees) {
    Map<TrusteeId, AuthoredShare> shares = new HashMap<>();
    Function<Logged<DecryptionShareMessage>, AuthoredShare> opener =
        entry ->
            shares.computeIfAbsent(
                entry.author(), author -> verifier.openShare(snapshot, author, shardIndex));
    List<RecordSource> segments = new ArrayList<>();
    Map<AuthoredShare, VerificationException> shareDefects =
        decryption.combineShares(
            committees.stream().map(entries -> entries.stream().map(opener).toList()).toList(),
            points -> segments.add(RecordCodec.storePoints(points)));
    shares.forEach(
        (author, share) -> defects.putValue(author, Optional.ofNullable(shareDefects.get(share))));
    return shareDefects.isEmpty()
        ? Optional.of(RecordSource.concatenate(segments))
        : Optional.empty();
  }
}
