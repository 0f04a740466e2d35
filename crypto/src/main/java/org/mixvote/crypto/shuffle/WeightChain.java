package org.mixvote.crypto.shuffle;

import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.math.Scalar;

/**
 * A hash chain over the proofs whose equations are added, from which their weights derive.
 * Immutable.
 *
 * <p>A weight hashes its own proof and all earlier ones. So the hash input of the last false proof
 * fixes the one weight that would cancel the errors, and each attempt succeeds with probability at
 * most 2^-255. Weights that each hash one proof would admit Wagner's generalized birthday attack.
 */
final class WeightChain {
  static final WeightChain EMPTY = new WeightChain(Hash.compute());

  private final Hash hash;

  private WeightChain(Hash hash) {
    this.hash = hash;
  }

  /** Appends a PoSC. {@code listHash} covers its statement, its challenge and its lists. */
  WeightChain appendCommitment(Hash listHash, CommitmentProof proof) {
    ByteWriter link = startLink("commitment").writeHash(listHash);
    proof.encode(link);
    return new WeightChain(link.toHash());
  }

  /** Appends a CCPoS, whose challenge {@code v} covers its statement. */
  WeightChain appendShuffle(Scalar v, Hash replyHash, ShuffleProof proof) {
    ByteWriter link = startLink("shuffle").writeBytes(v.toBytes()).writeHash(replyHash);
    proof.encode(link);
    return new WeightChain(link.toHash());
  }

  WeightChain appendHash(Hash value) {
    return new WeightChain(startLink("hash").writeHash(value).toHash());
  }

  Scalar deriveWeight() {
    return Challenge.compute(startLink("weight"));
  }

  private ByteWriter startLink(String purpose) {
    return ByteWriter.withLabel("mixvote/v1/weight-chain").writeString(purpose).writeHash(hash);
  }
}
