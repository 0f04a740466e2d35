package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/**
 * Closes suspended polls, with the signatures of a quorum of replicas.
 *
 * @param suspendedTimeMs the time of the tick that suspended the polls
 */
public record CloseConfirmationEntry(long suspendedTimeMs, List<ReplicaSignature> signatures)
    implements ElectionEntry {
  public CloseConfirmationEntry {
    signatures = ReplicaSignature.sort(signatures);
  }

  /** Returns the bytes that each replica signs. */
  public static byte[] buildSignedMessage(Manifest manifest, long suspendedTimeMs) {
    return ByteWriter.withLabel("mixvote/v1/close-confirmation")
        .writeHash(manifest.getElectionId())
        .writeUint64(suspendedTimeMs)
        .toBytes();
  }

  /** Throws a {@code VerificationException} unless a quorum of distinct replicas has signed. */
  public void verifySignatures(Manifest manifest) {
    manifest
        .getLogIdentity()
        .verifyQuorum(
            "close_confirmation.signature",
            buildSignedMessage(manifest, suspendedTimeMs),
            signatures);
  }

  @Override
  public byte[] toEntry() {
    ByteWriter writer =
        EntryFormat.writeHeader(EntryFormat.CLOSE_CONFIRMATION).writeUint64(suspendedTimeMs);
    ReplicaSignature.encodeList(writer, signatures);
    return writer.toBytes();
  }

  static CloseConfirmationEntry decode(ByteReader reader) {
    return new CloseConfirmationEntry(reader.readUint64(), ReplicaSignature.decodeList(reader));
  }
}
