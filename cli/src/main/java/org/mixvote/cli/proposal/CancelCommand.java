package org.mixvote.cli.proposal;

import java.io.IOException;
import org.mixvote.administration.proposal.CancellationProposal;
import org.mixvote.administration.proposal.CurrentSchedule;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Ends the election without a tally. */
@Command(
    name = "cancel",
    description = "Cancel the election, with the signatures of a quorum of replicas.",
    subcommands = {
      CancelCommand.Propose.class,
      CancelCommand.Show.class,
      CancelCommand.Sign.class,
      CancelCommand.Submit.class
    })
public final class CancelCommand {
  @Command(name = "propose", description = "Write a proposal with the reason for the cancellation.")
  static final class Propose extends ProposalSteps.Propose {
    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "One line of at most 1,000 bytes, which everyone sees.")
    String reason;

    @Override
    Proposal<?> createProposal(Manifest manifest, VoterClient client) throws IOException {
      return CancellationProposal.create(
          manifest,
          fetchSchedule(manifest).orElseGet(() -> CurrentSchedule.createInitial(manifest)),
          reason);
    }
  }

  @Command(name = "show", description = "State a proposal in words.")
  static final class Show extends ProposalSteps.Show<CancellationProposal> {
    Show() {
      super(CancellationProposal.class);
    }
  }

  @Command(name = "sign", description = "Show the proposal, and sign as a replica's operator.")
  static final class Sign extends ProposalSteps.SignAsReplica<CancellationProposal> {
    Sign() {
      super(CancellationProposal.class);
    }
  }

  @Command(name = "submit", description = "Put the signed cancellation on the board.")
  static final class Submit extends ProposalSteps.SubmitFinal<CancellationProposal> {
    Submit() {
      super(CancellationProposal.class);
    }
  }
}
