package org.mixvote.election.entry;

import static org.mixvote.election.json.Constraints.requireRange;

import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.tlog.ReplicaSignature;

/**
 * New polling times in epoch milliseconds, for replica operators to sign.
 *
 * @param sequenceNumber the number of reschedules that precede this one in the log
 */
public record Reschedule(int sequenceNumber, long openingTimeMs, long closingTimeMs) {
  public static final int MAXIMUM_COUNT = 1000;

  /** The last millisecond of the year 9999. */
  public static final long MAXIMUM_TIME_MS = 253_402_300_799_999L;

  public Reschedule {
    requireRange("sequenceNumber", sequenceNumber, 0, MAXIMUM_COUNT - 1);
    requireRange("openingTimeMs", openingTimeMs, 0, MAXIMUM_TIME_MS);
    requireRange("closingTimeMs", closingTimeMs, openingTimeMs, MAXIMUM_TIME_MS);
  }

  public ReplicaSignature sign(Manifest manifest, KeyFile replicaKey) {
    replicaKey.requireRole(Role.REPLICA);
    return new ReplicaSignature(
        manifest.requireIndex(replicaKey),
        replicaKey.getSigningKey().sign(buildSignedMessage(manifest)));
  }

  /** Returns the bytes that each replica signs. */
  public byte[] buildSignedMessage(Manifest manifest) {
    ByteWriter writer =
        ByteWriter.withLabel("mixvote/v1/reschedule").writeHash(manifest.getElectionId());
    encode(writer);
    return writer.toBytes();
  }

  static Reschedule decode(ByteReader reader) {
    return new Reschedule(reader.readUint32(), reader.readUint64(), reader.readUint64());
  }

  void encode(ByteWriter writer) {
    writer.writeUint32(sequenceNumber).writeUint64(openingTimeMs).writeUint64(closingTimeMs);
  }
}
