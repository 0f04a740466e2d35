package org.mixvote.trustee.prover;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.InlineProof;

/**
 * A shuffled list whose proof is yet to be computed.
 *
 * @param output the list, which can be uploaded while the proof is computed
 * @param seed waits for the hash of the proof's statement, if verifiers can start from it
 * @param prover computes the proof for the output's blob id; called at most once
 */
public record ShuffleDraft(
    RecordSource output, Supplier<Optional<Hash>> seed, Function<Hash, Proof> prover) {
  /** The two parts of a proof in a {@link ShuffleMessage}. */
  public record Proof(RecordSource reply, InlineProof inline) {}
}
