package org.mixvote.tlog.blob;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.key.SigningKey;

/**
 * A blob reference with replicas' signed statements that they have stored the blob durably. They
 * bind {@code firstEntryHash}, the leaf hash of the log's entry 0, because a board that starts
 * again under the same log id no longer has the blob.
 */
public record StoredBlob(BlobReference reference, List<ReplicaSignature> acknowledgements) {
  public StoredBlob {
    acknowledgements = ReplicaSignature.sort(acknowledgements);
  }

  /** Signs an acknowledgement. The caller must have checked and fsynced every chunk. */
  public static ReplicaSignature acknowledge(
      Hash logId, Hash firstEntryHash, BlobReference reference, int replicaIndex, SigningKey key) {
    return new ReplicaSignature(
        replicaIndex, key.sign(buildMessage(logId, firstEntryHash, reference)));
  }

  /** Returns the message that an acknowledgement signs. */
  public static byte[] buildMessage(Hash logId, Hash firstEntryHash, BlobReference reference) {
    ByteWriter writer =
        ByteWriter.withLabel("mixvote/v1/blob-stored").writeHash(logId).writeHash(firstEntryHash);
    reference.encode(writer);
    return writer.toBytes();
  }

  public static StoredBlob decode(ByteReader reader) {
    return new StoredBlob(BlobReference.decode(reader), ReplicaSignature.decodeList(reader));
  }

  public void verify(LogIdentity identity, Hash firstEntryHash) {
    identity.verifyQuorum(
        "blob.acknowledgements",
        buildMessage(identity.logId(), firstEntryHash, reference),
        acknowledgements);
  }

  public void encode(ByteWriter writer) {
    reference.encode(writer);
    ReplicaSignature.encodeList(writer, acknowledgements);
  }
}
