package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.shuffle.ShuffleProof;
import org.mixvote.tlog.blob.StoredBlob;

/**
 * The output of the lease ({@code attempt}, {@code inputHash}), with its proof of shuffle.
 *
 * @param reply the part of the proof that grows with the list; all of a Bayer-Groth proof
 */
public record ShuffleMessage(
    int attempt, Hash inputHash, StoredBlob output, StoredBlob reply, InlineProof proof)
    implements TrusteeMessage {
  public ShuffleMessage(
      int attempt, Hash inputHash, StoredBlob output, StoredBlob reply, ShuffleProof proof) {
    this(attempt, inputHash, output, reply, new InlineProof.TereliusWikstrom(proof));
  }

  /** Tells whether {@code entry} has the type of a shuffle; it may still be malformed. */
  public static boolean isShuffle(byte[] entry) {
    return entry.length > 0 && entry[0] == EntryFormat.SHUFFLE;
  }

  public Hash getOutputHash() {
    return output.reference().id();
  }

  @Override
  public int getEntryType() {
    return EntryFormat.SHUFFLE;
  }

  /** Requires an entry of an election with that proof. */
  public ShuffleProof getTereliusWikstromProof() {
    return ((InlineProof.TereliusWikstrom) proof).proof();
  }

  /** Requires an entry of an election with the Bayer-Groth proof. */
  public Hash getSalt() {
    return ((InlineProof.BayerGroth) proof).salt();
  }

  @Override
  public int getFormatVersion() {
    return EntryFormat.getCascadeVersion(proof instanceof InlineProof.TereliusWikstrom);
  }

  @Override
  public List<StoredBlob> getBlobs() {
    return List.of(output, reply);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeUint16(attempt).writeHash(inputHash);
    output.encode(writer);
    reply.encode(writer);
    proof.encode(writer);
  }

  static ShuffleMessage decode(ByteReader reader, boolean hasCommitments) {
    return new ShuffleMessage(
        reader.readUint16(),
        reader.readHash(),
        StoredBlob.decode(reader),
        StoredBlob.decode(reader),
        hasCommitments
            ? new InlineProof.TereliusWikstrom(ShuffleProof.decode(reader))
            : new InlineProof.BayerGroth(reader.readHash()));
  }
}
