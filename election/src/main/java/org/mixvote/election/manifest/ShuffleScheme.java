package org.mixvote.election.manifest;

import org.mixvote.crypto.bayergroth.ProofDimensions;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.json.Constraints;

/**
 * The proof of shuffle that an election uses, with the entries and blobs that follow from it.
 * Verifiers and trustees select their implementation by this value.
 */
public sealed interface ShuffleScheme {
  /** The scheme of all manifests before version 4. */
  ShuffleScheme TERELIUS_WIKSTROM = new TereliusWikstrom();

  /** Returns the value of {@code shuffle_proof} that selects this scheme. */
  String getName();

  /** Tells whether a trustee needs an accepted commitment and a keep list before it shuffles. */
  boolean hasCommitments();

  /** Returns the number of 32-byte records in the reply blob of a shuffle. */
  int getReplyRecordCount(int ballotCount);

  /** A permutation is committed before the close, in the format that Verificatum verifies. */
  record TereliusWikstrom() implements ShuffleScheme {
    public static final String NAME = "terelius-wikstrom";

    @Override
    public String getName() {
      return NAME;
    }

    @Override
    public boolean hasCommitments() {
      return true;
    }

    @Override
    public int getReplyRecordCount(int ballotCount) {
      return RecordLayout.SHUFFLE_REPLY.getRecordCount(ballotCount);
    }
  }

  /**
   * The whole proof is one blob, and nothing precedes the close.
   *
   * @param roundLimit each round halves most of the proof, and adds one list multiplication to
   *     proving
   */
  record BayerGroth(int roundLimit) implements ShuffleScheme {
    public static final String NAME = "bayer-groth";
    public static final int DEFAULT_ROUND_LIMIT = 1;
    public static final int MAXIMUM_ROUND_LIMIT = ProofDimensions.MAXIMUM_ROUND_LIMIT;

    public BayerGroth {
      Constraints.requireRange("round_limit", roundLimit, 0, MAXIMUM_ROUND_LIMIT);
    }

    @Override
    public String getName() {
      return NAME;
    }

    @Override
    public boolean hasCommitments() {
      return false;
    }

    @Override
    public int getReplyRecordCount(int ballotCount) {
      return ProofDimensions.derive(ballotCount, roundLimit).getRecordCount();
    }
  }
}
