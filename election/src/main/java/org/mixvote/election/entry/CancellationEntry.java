package org.mixvote.election.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/** Ends the election without a tally, for a public {@code reason}. */
public record CancellationEntry(String reason, List<ReplicaSignature> signatures)
    implements QuorumEntry {
  private static final int MAXIMUM_REASON_BYTE_COUNT = 1000;

  public CancellationEntry {
    requireReason(reason);
    signatures = ReplicaSignature.sort(signatures);
  }

  /** Throws {@link MalformedDataException} unless an entry can hold {@code reason}. */
  public static void requireReason(String reason) {
    Constraints.requireRange(
        "byte count of the reason", reason.getBytes(UTF_8).length, 1, MAXIMUM_REASON_BYTE_COUNT);
    if (reason.chars().anyMatch(Character::isISOControl)) {
      throw new MalformedDataException("the reason contains a line break or a control character");
    }
  }

  @Override
  public byte[] buildSignedMessage(Manifest manifest) {
    return ByteWriter.withLabel("mixvote/v1/cancellation")
        .writeHash(manifest.getElectionId())
        .writeString(reason)
        .toBytes();
  }

  @Override
  public byte[] toEntry() {
    ByteWriter writer = EntryFormat.writeHeader(EntryFormat.CANCELLATION).writeString(reason);
    ReplicaSignature.encodeList(writer, signatures);
    return writer.toBytes();
  }
}
