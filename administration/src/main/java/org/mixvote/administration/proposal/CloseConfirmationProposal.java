package org.mixvote.administration.proposal;

import java.time.Instant;
import java.util.List;
import org.mixvote.administration.output.Language;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.CloseConfirmationEntry;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/**
 * Asks a quorum of replica operators to close suspended polls.
 *
 * @param suspendedTimeMs the time of the tick that suspended the polls
 */
public record CloseConfirmationProposal(int formatVersion, Hash electionId, long suspendedTimeMs)
    implements QuorumProposal {
  public CloseConfirmationProposal {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    Constraints.requireRange("suspended_time_ms", suspendedTimeMs, 0, Reschedule.MAXIMUM_TIME_MS);
  }

  public static CloseConfirmationProposal create(Manifest manifest, CurrentSchedule current) {
    long suspendedTimeMs =
        current
            .suspendedTimeMs()
            .orElseThrow(
                () ->
                    new VerificationException(
                        "close_confirmation.not_suspended", "polls are not suspended"));
    return new CloseConfirmationProposal(FORMAT_VERSION, manifest.getElectionId(), suspendedTimeMs);
  }

  @Override
  public String formatText(Manifest manifest) {
    return """
        Election: %s (%s)
        Proposal: the polls that were suspended on %s CLOSE now.
        Voters whom the outage kept from voting are excluded. It cannot be undone.
        It needs the signatures of %s of %s replicas.
        """
        .formatted(
            manifest.getTitle().getText("en"),
            electionId,
            Language.EN.formatTime(
                Instant.ofEpochMilli(suspendedTimeMs)
                    .atOffset(manifest.getClosingTime().getOffset())),
            countRequiredSigners(manifest),
            manifest.getReplicas().size());
  }

  @Override
  public QuorumEntry buildEntry(List<ReplicaSignature> signatures) {
    return new CloseConfirmationEntry(suspendedTimeMs, signatures);
  }
}
