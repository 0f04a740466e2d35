package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.verification.BayerGrothVerifier;
import org.mixvote.election.verification.TereliusWikstromVerifier;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.prover.ShuffleSecrets;

/**
 * What precedes a trustee's shuffle, which is all that differs between the proofs outside the
 * prover. As a duty, it does the work before the close. Thread-safe.
 */
public sealed interface ShufflePreparation extends Duty
    permits TereliusWikstromPreparation, BayerGrothPreparation {
  static ShufflePreparation create(DutyContext context, BlobReader blobs) {
    return switch (context.pipeline().getProofVerifier()) {
      case TereliusWikstromVerifier _ -> new TereliusWikstromPreparation(context);
      case BayerGrothVerifier verifier -> new BayerGrothPreparation(context, verifier, blobs);
    };
  }

  /** Tells whether no work remains before the close. */
  boolean isFinished(ElectionSnapshot snapshot);

  /** Returns the {@code Ready} for {@code attempt}, whose blobs are stored if {@code mayPost}. */
  ReadyMessage prepareReady(Cascade cascade, int attempt, BooleanSupplier mayPost)
      throws IOException, InterruptedException;

  /** Precomputes the factors of {@code generation}, if they do not depend on the input. */
  void prepareFactors(int generation);

  void discardFactors();

  /** Returns the list that the holder of {@code lease} has announced, for the next shuffle. */
  Optional<ListHandle> openAnnouncedList(Lease lease, BlobReference output);

  /**
   * Tells whether a shuffle or its hash may leave before its lease. That needs secrets that depend
   * on the input: otherwise the outputs for two similar inputs reveal where their difference went.
   */
  boolean allowsEarlyRelease();

  /** Makes durable what must precede the release of any byte under {@code lease}. */
  void bindLease(Lease lease) throws IOException;

  /** Returns the secrets of a new shuffle of {@code inputHash}. */
  ShuffleSecrets createSecrets(Hash inputHash, int generation);

  /** Returns the secrets from which this trustee computed its logged {@code shuffle}. */
  ShuffleSecrets restoreSecrets(ShuffleMessage shuffle);
}
