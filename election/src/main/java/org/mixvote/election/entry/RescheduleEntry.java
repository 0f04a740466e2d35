package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/** A change of the polling times, with the signatures of a quorum of replicas. */
public record RescheduleEntry(Reschedule reschedule, List<ReplicaSignature> signatures)
    implements QuorumEntry {
  public RescheduleEntry {
    signatures = ReplicaSignature.sort(signatures);
  }

  /** Tells whether {@code entry} has the type of a reschedule, without decoding it. */
  public static boolean isReschedule(byte[] entry) {
    return entry.length > 0 && entry[0] == EntryFormat.RESCHEDULE;
  }

  @Override
  public byte[] buildSignedMessage(Manifest manifest) {
    return reschedule.buildSignedMessage(manifest);
  }

  @Override
  public byte[] toEntry() {
    ByteWriter writer = EntryFormat.writeHeader(EntryFormat.RESCHEDULE);
    reschedule.encode(writer);
    ReplicaSignature.encodeList(writer, signatures);
    return writer.toBytes();
  }

  static RescheduleEntry decode(ByteReader reader) {
    return new RescheduleEntry(Reschedule.decode(reader), ReplicaSignature.decodeList(reader));
  }
}
