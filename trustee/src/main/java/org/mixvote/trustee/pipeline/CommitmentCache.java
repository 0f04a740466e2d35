package org.mixvote.trustee.pipeline;

import java.util.Optional;
import java.util.function.Supplier;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.shuffle.ShufflePrefix;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.AuthorContexts;
import org.mixvote.election.verification.Defects;
import org.mixvote.election.verification.TereliusWikstromVerifier;
import org.mixvote.math.PointArray;

/** Verifies each permutation commitment once, and supplies it again for its author's shuffle. */
final class CommitmentCache {
  /** The points of recently used commitments that stay in memory: 32 MiB, or one commitment. */
  private static final int RETAINED_POINT_COUNT = 1 << 19;

  private final TereliusWikstromVerifier verifier;
  private final PointCache diskCache;
  private final Memo<Hash, Optional<VerificationException>> defectsByEntryHash;
  private final Memo<Hash, PointArray> commitments;
  private final Memo<TrusteeId, ShufflePrefix> prefixes;

  /** Those of the decoded steps, and the one that is prepared ahead. */
  private final Memo<TrusteeId, PointArray> shrunkCommitments =
      new Memo<>(StepTable.MAXIMUM_DECODED_STEP_COUNT + 1);

  CommitmentCache(Manifest manifest, TereliusWikstromVerifier verifier, PointCache diskCache) {
    this.verifier = verifier;
    this.diskCache = diskCache;
    this.defectsByEntryHash = new Memo<>(manifest.getTrustees().size());
    this.commitments = new Memo<>(Math.max(1, RETAINED_POINT_COUNT / manifest.getRollSize()));
    this.prefixes = new Memo<>(manifest.getTrustees().size());
  }

  Optional<VerificationException> checkCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    Runnable verification =
        () -> loadPoints(snapshot, author, () -> verifier.verifyCommitment(snapshot, author));
    return defectsByEntryHash.getOrCompute(
        getEntryHash(snapshot, author),
        () -> Defects.findDefect(TereliusWikstromVerifier.COMMITMENT_ENCODING_CHECK, verification));
  }

  /** Returns the kept entries of {@code u}, or throws the defect of the commitment or keep list. */
  PointArray shrinkCommitment(ElectionSnapshot snapshot, TrusteeId author) {
    return shrunkCommitments.getOrCompute(
        author,
        () -> verifier.applyKeepList(snapshot, author, getVerifiedPoints(snapshot, author)));
  }

  /** Starts to hash the result of {@link #shrinkCommitment}. */
  ShufflePrefix hashPrefix(ElectionSnapshot snapshot, TrusteeId author) {
    return prefixes.getOrCompute(
        author, () -> verifier.getSession().hashShufflePrefix(shrinkCommitment(snapshot, author)));
  }

  void releaseShrunkCommitment(TrusteeId author) {
    shrunkCommitments.removeValue(author);
  }

  private PointArray getVerifiedPoints(ElectionSnapshot snapshot, TrusteeId author) {
    Optional<VerificationException> defect = checkCommitment(snapshot, author);
    if (defect.isPresent()) {
      throw defect.get();
    }
    return loadPoints(snapshot, author, () -> verifier.decodeCommitment(snapshot, author));
  }

  /**
   * Consults memory, the disk and then {@code source}. Only verified commitments are stored, under
   * a key that hashes the proof and its author, so a restarted node does not verify them again.
   */
  private PointArray loadPoints(
      ElectionSnapshot snapshot, TrusteeId author, Supplier<PointArray> source) {
    Hash key =
        ByteWriter.withLabel("mixvote/v1/verified-commitment-cache")
            .writeHash(AuthorContexts.computeContext(snapshot.manifest(), author))
            .writeHash(getEntryHash(snapshot, author))
            .toHash();
    return commitments.getOrCompute(
        key, () -> diskCache.getOrCompute(key, snapshot.manifest().getRollSize(), source));
  }

  private static Hash getEntryHash(ElectionSnapshot snapshot, TrusteeId author) {
    return snapshot.findCommitment(author).orElseThrow().entry().entryHash();
  }
}
