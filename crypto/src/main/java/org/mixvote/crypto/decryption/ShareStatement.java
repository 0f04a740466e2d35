package org.mixvote.crypto.decryption;

import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.schnorr.Challenge;
import org.mixvote.math.Point;
import org.mixvote.math.ScalarArray;

/** The hash of all that a decryption proof asserts: its context and the seed of its weights. */
record ShareStatement(Hash hash) {
  static ShareStatement of(
      Hash authorContext, Point verificationKey, Hash listHash, Hash shareHash) {
    return new ShareStatement(
        ByteWriter.withLabel("mixvote/v1/decryption-share")
            .writeHash(authorContext)
            .writeBytes(verificationKey.toBytes())
            .writeHash(listHash)
            .writeHash(shareHash)
            .toHash());
  }

  ScalarArray deriveWeights(IndexRange range) {
    return Challenge.deriveWeights(hash, range);
  }
}
