package org.mixvote.administration.proposal;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import org.mixvote.administration.draft.ElectionPreview;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.LocalOffsets;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.QuorumEntry;
import org.mixvote.election.entry.Reschedule;
import org.mixvote.election.entry.RescheduleEntry;
import org.mixvote.election.json.Constraints;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.ReplicaSignature;

/**
 * Asks a quorum of replica operators to move the close, and perhaps the opening.
 *
 * @param sequenceNumber the number of earlier changes; any other change voids the signatures
 */
public record PostponementProposal(
    int formatVersion,
    Hash electionId,
    int sequenceNumber,
    OffsetDateTime openingTime,
    OffsetDateTime closingTime)
    implements QuorumProposal {

  public PostponementProposal {
    Json.requireFormatVersion(formatVersion, FORMAT_VERSION);
    Constraints.requireRange("sequence_number", sequenceNumber, 0, Reschedule.MAXIMUM_COUNT - 1);
    Constraints.requireRange("year of opening_time", openingTime.getYear(), 1970, 9999);
    Constraints.requireRange("year of closing_time", closingTime.getYear(), 1970, 9999);
    if (closingTime.isBefore(openingTime)) {
      throw new MalformedDataException(
          "closing_time %s is before opening_time %s".formatted(closingTime, openingTime));
    }
  }

  public static PostponementProposal create(
      Manifest manifest, CurrentSchedule current, OffsetDateTime closingTime, Instant now) {
    if (current.hasClosed()) {
      throw new VerificationException(
          "postponement.polls_closed", "polls have closed, and cannot reopen");
    }
    OffsetDateTime currentClosingTime =
        Instant.ofEpochMilli(current.closingTimeMs()).atOffset(closingTime.getOffset());
    Duration delay = Duration.between(currentClosingTime, closingTime);
    if ((!delay.isPositive() && !manifest.isRehearsal()) || delay.compareTo(MAXIMUM_DELAY) > 0) {
      throw new VerificationException(
          "postponement.closing_time",
          "the new closing time is %s, expected one within %s days after the current one, %s"
              .formatted(closingTime, MAXIMUM_DELAY.toDays(), currentClosingTime));
    }
    if (!closingTime.toInstant().isAfter(now) && !manifest.isRehearsal()) {
      throw new VerificationException(
          "postponement.closing_time", "the new closing time %s has passed".formatted(closingTime));
    }
    OffsetDateTime openingTime =
        Instant.ofEpochMilli(current.openingTimeMs())
            .atOffset(manifest.getOpeningTime().getOffset());
    return new PostponementProposal(
        FORMAT_VERSION,
        manifest.getElectionId(),
        current.rescheduleCount(),
        openingTime,
        closingTime);
  }

  /** Delays the opening. Without {@code closingTime}, the close moves by the same duration. */
  public static PostponementProposal createDelay(
      Manifest manifest,
      CurrentSchedule current,
      OffsetDateTime openingTime,
      Optional<OffsetDateTime> closingTime,
      Instant now) {
    if (!manifest.getRules().allowsCourtOrders() && !manifest.isRehearsal()) {
      throw new VerificationException(
          "postponement.opening_time", "delaying the opening needs manifest version 4");
    }
    if (current.hasOpened() && !current.hasClosed()) {
      throw new VerificationException(
          "postponement.polls_open", "polls have opened, so only the close can be postponed");
    }
    OffsetDateTime currentOpeningTime =
        Instant.ofEpochMilli(current.openingTimeMs()).atOffset(openingTime.getOffset());
    Duration delay = Duration.between(currentOpeningTime, openingTime);
    if (!delay.isPositive() || delay.compareTo(MAXIMUM_DELAY) > 0) {
      throw new VerificationException(
          "postponement.opening_time",
          "the new opening time is %s, expected one within %s days after the current one, %s"
              .formatted(openingTime, MAXIMUM_DELAY.toDays(), currentOpeningTime));
    }
    OffsetDateTime earliestClosingTime =
        Instant.ofEpochMilli(current.closingTimeMs()).plus(delay).atOffset(openingTime.getOffset());
    PostponementProposal proposal =
        create(manifest, current, closingTime.orElse(earliestClosingTime), now);
    if (proposal.closingTime.isBefore(earliestClosingTime)) {
      throw new VerificationException(
          "postponement.closing_time",
          "the new closing time is %s, expected %s or later: a delay cannot shorten the polling period"
              .formatted(proposal.closingTime, earliestClosingTime));
    }
    return new PostponementProposal(
        FORMAT_VERSION,
        proposal.electionId,
        proposal.sequenceNumber,
        openingTime,
        proposal.closingTime);
  }

  /** Shows times at the manifest's UTC offsets, so that the proposer cannot disguise them. */
  @Override
  public String formatText(Manifest manifest) {
    OffsetDateTime original = manifest.getClosingTime();
    Duration delay = Duration.between(original, closingTime);
    boolean isOpeningChanged = !openingTime.isEqual(manifest.getOpeningTime());
    return """
        Election: %s (%s)
        Proposal: polls close on %s.
        That is %s %s than the manifest's time, %s.
        The opening time %s %s.
        This is change %s of the schedule. %s
        It needs the signatures of %s of %s replicas, and must be submitted before polls close or a suspension ends.%s
        """
        .formatted(
            manifest.getTitle().getText("en"),
            electionId,
            LocalOffsets.formatProposedTime(manifest, closingTime),
            ElectionPreview.formatDuration(delay.abs()),
            delay.isNegative() ? "EARLIER" : "later",
            Language.EN.formatTime(original),
            isOpeningChanged ? "CHANGES to" : "stays",
            isOpeningChanged
                ? LocalOffsets.formatProposedTime(manifest, openingTime)
                : Language.EN.formatTime(manifest.getOpeningTime()),
            sequenceNumber + 1,
            manifest.isRehearsal() ? "The election is a rehearsal." : "It cannot be undone.",
            countRequiredSigners(manifest),
            manifest.getReplicas().size(),
            isOpeningChanged ? "\nA delay of the opening must be logged before polls open." : "");
  }

  @Override
  public QuorumEntry buildEntry(List<ReplicaSignature> signatures) {
    return new RescheduleEntry(toReschedule(), signatures);
  }

  private Reschedule toReschedule() {
    return new Reschedule(
        sequenceNumber,
        openingTime.toInstant().toEpochMilli(),
        closingTime.toInstant().toEpochMilli());
  }
}
