package org.mixvote.cli.proposal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.LocalOffsets;
import org.mixvote.administration.proposal.ChangeState;
import org.mixvote.administration.proposal.CurrentSchedule;
import org.mixvote.administration.proposal.PostponementProposal;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.administration.proposal.ScheduleReports;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.UsageException;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Moves the close of polls, and perhaps their opening. */
@Command(
    name = "postpone",
    description = "Postpone the close or the opening, with the signatures of a quorum of replicas.",
    subcommands = {
      PostponeCommand.Propose.class,
      PostponeCommand.Show.class,
      PostponeCommand.Sign.class,
      PostponeCommand.Submit.class
    })
public final class PostponeCommand {
  @Command(name = "propose", description = "Write a proposal for the board's current schedule.")
  static final class Propose extends ProposalSteps.Propose {
    @Option(
        names = "--closing-time",
        paramLabel = "TIME",
        description =
            "Such as \"2030-03-03 23:00 Europe/Zurich\". A rehearsal also takes an earlier time, or now.")
    @Nullable String closingTimeText;

    @Option(
        names = "--opening-time",
        paramLabel = "TIME",
        description =
            "A later opening, before polls have opened. By default the close moves equally.")
    @Nullable String openingTimeText;

    @Option(
        names = "--postponement",
        paramLabel = "FILE",
        description = "If no replica answers: the receipt of the last postponement, if any.")
    @Nullable Path receiptFile;

    @Mixin CommandClock time;

    @Override
    Proposal<?> createProposal(Manifest manifest, VoterClient voterClient) throws IOException {
      Optional<OffsetDateTime> closingTime =
          Optional.ofNullable(closingTimeText).map(this::parseClosingTime);
      Optional<OffsetDateTime> openingTime =
          Optional.ofNullable(openingTimeText)
              .map(text -> ProposalSteps.parseTime("--opening-time", text));
      Optional<CurrentSchedule> reported = fetchSchedule(manifest);
      CurrentSchedule current = reported.isPresent() ? reported.get() : assumeSchedule(manifest);
      Instant now = time.getClock().instant();
      return openingTime.isPresent()
          ? PostponementProposal.createDelay(manifest, current, openingTime.get(), closingTime, now)
          : PostponementProposal.create(manifest, current, closingTime.orElseThrow(), now);
    }

    @Override
    public Integer call() throws IOException {
      if (closingTimeText == null && openingTimeText == null) {
        throw new UsageException("--closing-time or --opening-time is required");
      }
      return super.call();
    }

    private CurrentSchedule assumeSchedule(Manifest manifest) throws IOException {
      if (receiptFile != null) {
        return CurrentSchedule.createAfter(
            ElectionEntry.fromEntry(ProposalFiles.readReceipt(receiptFile, manifest).getEntry()));
      }
      output.printProgress(
          "warning: the proposal assumes the manifest's schedule. If that was ever changed, the board will refuse it: pass the receipt of the last change with --postponement");
      return CurrentSchedule.createInitial(manifest);
    }

    private OffsetDateTime parseClosingTime(String text) {
      if (text.equals("now")) {
        return time.getClock().instant().atOffset(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS);
      }
      return ProposalSteps.parseTime("--closing-time", text);
    }
  }

  @Command(name = "show", description = "State a proposal in words.")
  static final class Show extends ProposalSteps.Show<PostponementProposal> {
    Show() {
      super(PostponementProposal.class);
    }
  }

  @Command(name = "sign", description = "Show the proposal, and sign as a replica's operator.")
  static final class Sign extends ProposalSteps.SignAsReplica<PostponementProposal> {
    Sign() {
      super(PostponementProposal.class);
    }
  }

  @Command(name = "submit", description = "Put the signed postponement on the board.")
  static final class Submit extends ProposalSteps.Submit<PostponementProposal> {
    Submit() {
      super(PostponementProposal.class);
    }

    @Override
    ReceiptNotes fetchNotes(
        PostponementProposal proposal,
        ElectionEntry entry,
        Manifest manifest,
        ScheduleReports reports,
        VoterClient voterClient) {
      return new ReceiptNotes(
          reports
              .findAgreedSchedule()
              .map(
                  schedule ->
                      ChangeState.of(schedule.rescheduleCount() > proposal.sequenceNumber() + 1))
              .orElse(ChangeState.UNKNOWN),
          reports.getRescheduleCount(),
          Optional.of(LocalOffsets.selectOffset(manifest, proposal.closingTime()))
              .filter(offset -> !offset.equals(manifest.getClosingTime().getOffset())));
    }
  }
}
