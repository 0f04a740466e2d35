package org.mixvote.trustee.prover;

import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.shuffle.ShuffleFactors;

/** Selects the permutation, the factors and the masks of one shuffle. */
public sealed interface ShuffleSecrets {
  /** The result may be published for one input only. */
  record TereliusWikstrom(ShuffleFactors factors) implements ShuffleSecrets {}

  /**
   * The input must be the blob {@code inputHash}, which determines the output. Unless {@code salt}
   * is fresh, nothing may be published before output and proof have their logged hashes.
   */
  record BayerGroth(CascadeParameters parameters, Hash inputHash, Hash salt)
      implements ShuffleSecrets {}
}
