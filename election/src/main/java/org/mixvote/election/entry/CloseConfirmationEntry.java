package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/**
 * Closes suspended polls.
 *
 * @param suspendedTimeMs the time of the tick that suspended the polls
 */
public record CloseConfirmationEntry(long suspendedTimeMs, List<ReplicaSignature> signatures)
    implements QuorumEntry {
  public CloseConfirmationEntry {
    signatures = ReplicaSignature.sort(signatures);
  }

  @Override
  public byte[] buildSignedMessage(Manifest manifest) {
    return EntryFormat.buildTimeMessage("mixvote/v1/close-confirmation", manifest, suspendedTimeMs);
  }

  @Override
  public byte[] toEntry() {
    return EntryFormat.encodeSignedTime(
        EntryFormat.CLOSE_CONFIRMATION, suspendedTimeMs, signatures);
  }
}
