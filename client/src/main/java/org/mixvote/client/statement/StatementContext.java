package org.mixvote.client.statement;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleProofs;

/**
 * Ties a statement to one request and one version of the log.
 *
 * @param nonce the client's random value, which keeps an old statement from being replayed
 * @param clientLogSize the newest log size that the client had seen
 * @param logSize the number of entries that the statement describes
 * @param checkpoint a certified checkpoint that covers those entries
 * @param consistencyProof proves that {@code checkpoint} extends the log of {@code clientLogSize}
 */
public record StatementContext(
    Hash nonce,
    long clientLogSize,
    long logSize,
    CertifiedCheckpoint checkpoint,
    List<Hash> consistencyProof) {
  /** The nonce of a request that names none. */
  public static final Hash DEFAULT_NONCE = Hash.fromBytes(new byte[Hash.BYTE_COUNT]);

  public StatementContext {
    if (clientLogSize > logSize || logSize > checkpoint.getSize()) {
      throw new MalformedDataException(
          "logSize %s is not between clientLogSize %s and the checkpoint's size %s"
              .formatted(logSize, clientLogSize, checkpoint.getSize()));
    }
    consistencyProof = List.copyOf(consistencyProof);
  }

  /** Tells whether the consistency proof leads from {@code base} to this context's checkpoint. */
  public boolean extendsCheckpoint(CertifiedCheckpoint base) {
    try {
      checkpoint.verifyConsistency(base, consistencyProof);
      return true;
    } catch (VerificationException _) {
      return false;
    }
  }

  static StatementContext decode(ByteReader reader) {
    return new StatementContext(
        reader.readHash(),
        reader.readUint64(),
        reader.readUint64(),
        CertifiedCheckpoint.decode(reader),
        MerkleProofs.decodeProof(reader));
  }

  void encode(ByteWriter writer) {
    checkpoint.encode(writer.writeHash(nonce).writeUint64(clientLogSize).writeUint64(logSize));
    MerkleProofs.encodeProof(writer, consistencyProof);
  }
}
