package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.crypto.secret.SecretSeed;
import org.mixvote.math.Scalar;

/** What the parts of one proof's prover share. */
record ProverContext(
    CascadeParameters parameters, Masks masks, SecretSeed nonceSeed, ProofWriter writer) {
  CommitmentKey getKey() {
    return parameters.commitmentKey();
  }

  /** Returns a modifiable list. Each {@code purpose} must be used only once in a proof. */
  List<Scalar> deriveNonces(String purpose, int count) {
    return new ArrayList<>(BulkSecrets.deriveScalars(nonceSeed, purpose, count).toList());
  }
}
