package org.mixvote.election.entry;

import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.shuffle.ShuffleProof;
import org.mixvote.election.manifest.ShuffleScheme;

/**
 * The fields of a shuffle entry that follow its blobs. They depend on the {@link ShuffleScheme}.
 */
public sealed interface InlineProof {
  void encode(ByteWriter writer);

  /** The part of a Terelius-Wikström proof that does not grow with the list. */
  record TereliusWikstrom(ShuffleProof proof) implements InlineProof {
    @Override
    public void encode(ByteWriter writer) {
      proof.encode(writer);
    }
  }

  /**
   * Verifiers ignore {@code salt}. With it, the author can recompute a proof that the replicas have
   * lost.
   */
  record BayerGroth(Hash salt) implements InlineProof {
    @Override
    public void encode(ByteWriter writer) {
      writer.writeHash(salt);
    }
  }
}
