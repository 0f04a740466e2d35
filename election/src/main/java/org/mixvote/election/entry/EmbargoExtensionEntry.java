package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/**
 * Moves the end of the embargo later, or imposes one.
 *
 * @param embargoTimeMs the new time before which nothing is decrypted
 */
public record EmbargoExtensionEntry(long embargoTimeMs, List<ReplicaSignature> signatures)
    implements QuorumEntry {
  public EmbargoExtensionEntry {
    signatures = ReplicaSignature.sort(signatures);
  }

  @Override
  public byte[] buildSignedMessage(Manifest manifest) {
    return EntryFormat.buildTimeMessage("mixvote/v1/embargo-extension", manifest, embargoTimeMs);
  }

  @Override
  public byte[] toEntry() {
    return EntryFormat.encodeSignedTime(EntryFormat.EMBARGO_EXTENSION, embargoTimeMs, signatures);
  }
}
