package org.mixvote.crypto.schnorr;

import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.verificatum.PseudoRandomGenerator;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Fiat-Shamir challenges and batching weights wherever Verificatum's format prescribes none. */
public final class Challenge {
  private static final int WEIGHT_BIT_COUNT = 152;

  private Challenge() {}

  /** Hashes {@code transcript}, which must hold the whole statement and the commitments. */
  public static Scalar compute(ByteWriter transcript) {
    return Scalar.reduce(transcript.toHash().toBytes());
  }

  /** Derives 152-bit weights; {@code statementHash} must cover every value that they weigh. */
  public static ScalarArray deriveWeights(Hash statementHash, int count) {
    return deriveWeights(statementHash, new IndexRange(0, count));
  }

  /** Derives the part {@code range} of the same sequence of weights. */
  public static ScalarArray deriveWeights(Hash statementHash, IndexRange range) {
    return new PseudoRandomGenerator(statementHash)
        .drawScalars(range.from(), range.size(), WEIGHT_BIT_COUNT);
  }
}
