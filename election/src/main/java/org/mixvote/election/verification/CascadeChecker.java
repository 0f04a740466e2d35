package org.mixvote.election.verification;

import java.util.Optional;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;

/**
 * Checks the logged commitments and shuffles of one election. {@link CascadeVerifier} defines the
 * results; other implementations batch or cache them, and must return the same.
 *
 * <p>A {@code check} method returns the defect of an entry. Unavailable data throws {@link
 * java.io.UncheckedIOException}, is never a defect, and may be retried.
 */
public interface CascadeChecker {
  Optional<VerificationException> checkCommitment(ElectionSnapshot snapshot, TrusteeId author);

  /** Checks the author's commitment, and its shuffle against the input of its lease. */
  Optional<VerificationException> checkShuffle(ElectionSnapshot snapshot, TrusteeId author);

  /** Checks a voided shuffle's proof. An input that does not decode is not its author's defect. */
  Optional<VerificationException> checkVoidedShuffle(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle);

  /**
   * Returns the cascade's input or a logged output, unverified. If it is malformed, this method or
   * a read of the result throws.
   */
  ListHandle getList(ElectionSnapshot snapshot, Hash listHash);
}
