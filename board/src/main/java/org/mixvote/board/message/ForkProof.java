package org.mixvote.board.message;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleProofs;

/**
 * Shows that two checkpoints conflict, to a replica that lacks the log of the larger one.
 *
 * @param prefixRoot the root of the log of {@code larger} at the size of {@code smaller}
 * @param consistencyProof shows that {@code larger} extends {@code prefixRoot}
 */
public record ForkProof(
    CertifiedCheckpoint smaller,
    CertifiedCheckpoint larger,
    Hash prefixRoot,
    List<Hash> consistencyProof)
    implements Message {
  static ForkProof decode(ByteReader reader) {
    return new ForkProof(
        CertifiedCheckpoint.decode(reader),
        CertifiedCheckpoint.decode(reader),
        reader.readHash(),
        MerkleProofs.decodeProof(reader));
  }

  /** Verifies the hashes, but not the checkpoints' signatures. */
  public boolean provesConflict() {
    try {
      MerkleProofs.verifyConsistency(
          smaller.getSize(), prefixRoot, larger.getSize(), larger.getRoot(), consistencyProof);
      return !prefixRoot.equals(smaller.getRoot());
    } catch (VerificationException _) {
      return false;
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    smaller.encode(writer);
    larger.encode(writer);
    writer.writeHash(prefixRoot);
    MerkleProofs.encodeProof(writer, consistencyProof);
  }
}
