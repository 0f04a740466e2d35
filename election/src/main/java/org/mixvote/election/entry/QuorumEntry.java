package org.mixvote.election.entry;

import java.util.List;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/** A change of the schedule that a quorum of replica operators has signed. */
public sealed interface QuorumEntry extends ElectionEntry
    permits RescheduleEntry, CloseConfirmationEntry, EmbargoExtensionEntry, CancellationEntry {
  List<ReplicaSignature> signatures();

  /** Returns the bytes that each replica signs. */
  byte[] buildSignedMessage(Manifest manifest);

  /** Throws a {@code VerificationException} unless a quorum of distinct replicas has signed. */
  default void verifySignatures(Manifest manifest) {
    manifest
        .getLogIdentity()
        .verifyQuorum("reschedule.signature", buildSignedMessage(manifest), signatures());
  }
}
