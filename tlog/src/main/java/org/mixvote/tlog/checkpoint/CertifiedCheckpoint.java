package org.mixvote.tlog.checkpoint;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.merkle.MerkleProofs;

/** A checkpoint with replicas' signatures. It proves nothing until {@link #verify} has passed. */
public record CertifiedCheckpoint(Checkpoint checkpoint, List<ReplicaSignature> signatures) {
  /** Limit on a note: it fits every replica's signature and 16 cosignatures of 5,000 bytes. */
  public static final int MAXIMUM_BYTE_COUNT = 128 * 1024;

  public CertifiedCheckpoint {
    signatures = ReplicaSignature.sort(signatures);
  }

  public static CertifiedCheckpoint decode(ByteReader reader) {
    return new CertifiedCheckpoint(Checkpoint.decode(reader), ReplicaSignature.decodeList(reader));
  }

  /**
   * Parses a note without verifying its signatures. Signature lines may have any order, and those
   * of unknown keys are dropped, so {@link #toNote} of the result is the canonical form of {@code
   * note}.
   */
  public static CertifiedCheckpoint parseNote(LogIdentity identity, byte[] note) {
    return SignedNote.parseNote(identity, note);
  }

  public long getSize() {
    return checkpoint.size();
  }

  public Hash getRoot() {
    return checkpoint.root();
  }

  /** Requires the log id of {@code identity} and valid signatures from a quorum of its replicas. */
  public void verify(LogIdentity identity) {
    SignedNote.requireLogId(identity, checkpoint.logId());
    identity.verifyQuorum("checkpoint.signatures", checkpoint.toNoteText(), signatures);
  }

  /** Throws unless {@code consistencyProof} shows that this log extends that of {@code base}. */
  public void verifyConsistency(CertifiedCheckpoint base, List<Hash> consistencyProof) {
    MerkleProofs.verifyConsistency(
        base.getSize(), base.getRoot(), getSize(), getRoot(), consistencyProof);
  }

  public void encode(ByteWriter writer) {
    checkpoint.encode(writer);
    ReplicaSignature.encodeList(writer, signatures);
  }

  /** Returns this checkpoint in the format of c2sp.org/signed-note. */
  public byte[] toNote(LogIdentity identity) {
    return SignedNote.formatNote(identity, this);
  }
}
