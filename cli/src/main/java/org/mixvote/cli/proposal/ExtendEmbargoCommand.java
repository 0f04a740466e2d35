package org.mixvote.cli.proposal;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.mixvote.administration.proposal.ChangeState;
import org.mixvote.administration.proposal.CurrentSchedule;
import org.mixvote.administration.proposal.EmbargoExtensionProposal;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.administration.proposal.ScheduleReports;
import org.mixvote.cli.CommandClock;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Imposes an embargo, or moves its end later. */
@Command(
    name = "extend-embargo",
    description =
        "Impose or extend an embargo on decryption, with the signatures of a quorum of replicas.",
    subcommands = {
      ExtendEmbargoCommand.Propose.class,
      ExtendEmbargoCommand.Show.class,
      ExtendEmbargoCommand.Sign.class,
      ExtendEmbargoCommand.Submit.class
    })
public final class ExtendEmbargoCommand {
  @Command(name = "propose", description = "Write a proposal for the end of the embargo.")
  static final class Propose extends ProposalSteps.Propose {
    @Option(
        names = "--embargo-time",
        required = true,
        paramLabel = "TIME",
        description = "Such as \"2030-03-03 23:00 Europe/Zurich\".")
    String embargoTimeText;

    @Mixin CommandClock time;

    @Override
    Proposal<?> createProposal(Manifest manifest, VoterClient client) throws IOException {
      CurrentSchedule current =
          fetchSchedule(manifest).orElseGet(() -> CurrentSchedule.createInitial(manifest));
      if (current.embargoTimeMs().isEmpty() && manifest.getRules().embargoTimeMs() != 0) {
        output.printProgress(
            "warning: the replicas did not report the current embargo time, so the proposal assumes that it was never extended");
      }
      return EmbargoExtensionProposal.create(
          manifest,
          current,
          ProposalSteps.parseTime("--embargo-time", embargoTimeText),
          time.getClock().instant());
    }
  }

  @Command(name = "show", description = "State a proposal in words.")
  static final class Show extends ProposalSteps.Show<EmbargoExtensionProposal> {
    Show() {
      super(EmbargoExtensionProposal.class);
    }
  }

  @Command(name = "sign", description = "Show the proposal, and sign as a replica's operator.")
  static final class Sign extends ProposalSteps.SignAsReplica<EmbargoExtensionProposal> {
    Sign() {
      super(EmbargoExtensionProposal.class);
    }
  }

  @Command(name = "submit", description = "Put the signed extension on the board.")
  static final class Submit extends ProposalSteps.Submit<EmbargoExtensionProposal> {
    Submit() {
      super(EmbargoExtensionProposal.class);
    }

    @Override
    ReceiptNotes fetchNotes(
        EmbargoExtensionProposal proposal,
        ElectionEntry entry,
        Manifest manifest,
        ScheduleReports reports,
        VoterClient voterClient) {
      OptionalLong currentTimeMs =
          reports
              .findAgreedSchedule()
              .map(CurrentSchedule::embargoTimeMs)
              .orElse(OptionalLong.empty());
      ChangeState state =
          currentTimeMs.isPresent()
              ? ChangeState.of(
                  currentTimeMs.getAsLong() > proposal.embargoTime().toInstant().toEpochMilli())
              : ChangeState.UNKNOWN;
      return new ReceiptNotes(state, 0, Optional.empty());
    }
  }
}
