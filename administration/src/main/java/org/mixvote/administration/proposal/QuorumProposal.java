package org.mixvote.administration.proposal;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Duration;
import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.key.Signature;

/** A proposal that a quorum of replica operators signs. */
public sealed interface QuorumProposal extends Proposal<ReplicaSignature>
    permits PostponementProposal,
        CloseConfirmationProposal,
        EmbargoExtensionProposal,
        CancellationProposal {
  /** A delay cannot be undone, so a mistyped month or year must not pass. */
  Duration MAXIMUM_DELAY = Duration.ofDays(21);

  @Override
  QuorumEntry buildEntry(List<ReplicaSignature> signatures);

  /** Returns the content of a signature file. */
  default byte[] createSignatureFile(Manifest manifest, KeyFile replicaKey) {
    replicaKey.requireRole(Role.REPLICA);
    ByteWriter writer = ProposalFiles.startSignatureFile(this, manifest.requireIndex(replicaKey));
    replicaKey.getSigningKey().sign(buildSignedMessage(manifest)).encode(writer);
    return writer.toBytes();
  }

  @JsonIgnore
  @Override
  default Role getSignerRole() {
    return Role.REPLICA;
  }

  @Override
  default int countRequiredSigners(Manifest manifest) {
    return manifest.getLogIdentity().getQuorumSize();
  }

  @Override
  default ReplicaSignature decodeSignature(ByteReader reader, Manifest manifest, int signerIndex) {
    Signature signature = Signature.decode(reader);
    manifest
        .getLogIdentity()
        .getReplicaKey(signerIndex)
        .verify("proposal.signature", buildSignedMessage(manifest), signature);
    return new ReplicaSignature(signerIndex, signature);
  }

  private byte[] buildSignedMessage(Manifest manifest) {
    return buildEntry(List.of()).buildSignedMessage(manifest);
  }
}
