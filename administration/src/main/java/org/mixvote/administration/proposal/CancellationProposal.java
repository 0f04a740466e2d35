package org.mixvote.administration.proposal;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.CancellationEntry;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/** Asks a quorum of replica operators to end the election without a tally. */
public record CancellationProposal(int formatVersion, Hash electionId, String reason)
    implements QuorumProposal {
  public CancellationProposal {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    Constraints.requireText("reason", reason, Integer.MAX_VALUE);
    CancellationEntry.requireReason(reason);
  }

  public static CancellationProposal create(
      Manifest manifest, CurrentSchedule current, String reason) {
    if (!manifest.getRules().allowsCourtOrders()) {
      throw new VerificationException(
          "cancellation.unsupported", "a cancellation needs manifest version 4");
    }
    current.requireNoDecryption("cancellation.obsolete");
    return new CancellationProposal(FORMAT_VERSION, manifest.getElectionId(), reason.strip());
  }

  @Override
  public String formatText(Manifest manifest) {
    return """
        Election: %s (%s)
        Proposal: the election is CANCELLED. No ballot is accepted or counted, and there is no result.
        The public reason: %s
        It cannot be undone, and whoever holds enough signatures can submit it at any time before decryption begins.
        It needs the signatures of %s of %s replicas.
        """
        .formatted(
            manifest.getTitle().getText("en"),
            electionId,
            reason,
            countRequiredSigners(manifest),
            manifest.getReplicas().size());
  }

  @Override
  public QuorumEntry buildEntry(List<ReplicaSignature> signatures) {
    return new CancellationEntry(reason, signatures);
  }
}
