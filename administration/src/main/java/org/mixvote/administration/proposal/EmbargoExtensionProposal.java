package org.mixvote.administration.proposal;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import org.mixvote.administration.output.LocalOffsets;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.EmbargoExtensionEntry;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/** Asks a quorum of replica operators to impose an embargo, or to move its end later. */
public record EmbargoExtensionProposal(
    int formatVersion, Hash electionId, OffsetDateTime embargoTime) implements QuorumProposal {
  public EmbargoExtensionProposal {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    Constraints.requireRange(
        "epoch second of embargo_time",
        embargoTime.toEpochSecond(),
        0,
        Reschedule.MAXIMUM_TIME_MS / 1000);
  }

  public static EmbargoExtensionProposal create(
      Manifest manifest, CurrentSchedule current, OffsetDateTime embargoTime, Instant now) {
    long initialTimeMs = manifest.getRules().embargoTimeMs();
    if (initialTimeMs == 0 && !manifest.getRules().allowsCourtOrders()) {
      throw new VerificationException(
          "embargo.absent",
          "the election has no embargo, and imposing one needs manifest version 4");
    }
    current.requireNoDecryption("embargo.obsolete");
    long postponementMs =
        Math.max(0, current.closingTimeMs() - manifest.getClosingTime().toInstant().toEpochMilli());
    long currentTimeMs =
        Math.max(
            current.closingTimeMs(),
            current.embargoTimeMs().orElse(initialTimeMs + postponementMs));
    Instant earliestTime = Collections.max(List.of(now, Instant.ofEpochMilli(currentTimeMs)));
    Duration delay = Duration.between(earliestTime, embargoTime.toInstant());
    if (!delay.isPositive() || delay.compareTo(MAXIMUM_DELAY) > 0) {
      throw new VerificationException(
          "embargo.time",
          "the new embargo time is %s, expected one within %s days after %s"
              .formatted(
                  embargoTime,
                  MAXIMUM_DELAY.toDays(),
                  earliestTime.atOffset(embargoTime.getOffset())));
    }
    return new EmbargoExtensionProposal(FORMAT_VERSION, manifest.getElectionId(), embargoTime);
  }

  @Override
  public String formatText(Manifest manifest) {
    return """
        Election: %s (%s)
        Proposal: nothing is decrypted before %s. It cannot be undone.
        It needs the signatures of %s of %s replicas, and must be submitted before decryption begins.
        """
        .formatted(
            manifest.getTitle().getText("en"),
            electionId,
            LocalOffsets.formatProposedTime(manifest, embargoTime),
            countRequiredSigners(manifest),
            manifest.getReplicas().size());
  }

  @Override
  public QuorumEntry buildEntry(List<ReplicaSignature> signatures) {
    return new EmbargoExtensionEntry(embargoTime.toInstant().toEpochMilli(), signatures);
  }
}
