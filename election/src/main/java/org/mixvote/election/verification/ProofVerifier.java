package org.mixvote.election.verification;

import java.util.Optional;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.blob.BlobReader;

/** The plain verifier of one {@link ShuffleScheme}. Thread-safe; it retains only generators. */
public sealed interface ProofVerifier permits TereliusWikstromVerifier, BayerGrothVerifier {
  static ProofVerifier create(Manifest manifest, BlobReader blobs, PointCache generatorCache) {
    return switch (manifest.getShuffleScheme()) {
      case ShuffleScheme.TereliusWikstrom _ ->
          new TereliusWikstromVerifier(manifest, blobs, generatorCache);
      case ShuffleScheme.BayerGroth(int roundLimit) ->
          new BayerGrothVerifier(manifest, blobs, roundLimit);
    };
  }

  /** Returns the defect of the author's logged commitment, or nothing if the scheme has none. */
  Optional<VerificationException> checkCommitment(ElectionSnapshot snapshot, TrusteeId author);

  /**
   * Verifies the proof of {@code shuffle}, given a valid commitment.
   *
   * @throws VerificationException if a check fails
   * @throws MalformedDataException if a blob or {@code input} does not decode
   */
  void verifyShuffle(ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle, ListHandle input);
}
