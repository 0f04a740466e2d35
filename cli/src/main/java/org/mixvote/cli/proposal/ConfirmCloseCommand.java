package org.mixvote.cli.proposal;

import java.io.IOException;
import org.mixvote.administration.proposal.CloseConfirmationProposal;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Command;

/** Ends a suspension without a postponement. */
@Command(
    name = "confirm-close",
    description = "Close suspended polls, with the signatures of a quorum of replicas.",
    subcommands = {
      ConfirmCloseCommand.Propose.class,
      ConfirmCloseCommand.Show.class,
      ConfirmCloseCommand.Sign.class,
      ConfirmCloseCommand.Submit.class
    })
public final class ConfirmCloseCommand {
  @Command(name = "propose", description = "Write a proposal for the current suspension.")
  static final class Propose extends ProposalSteps.Propose {
    @Override
    Proposal<?> createProposal(Manifest manifest, VoterClient client) throws IOException {
      return CloseConfirmationProposal.create(
          manifest,
          fetchSchedule(manifest).orElseThrow(() -> new IOException("no replica answers")));
    }
  }

  @Command(name = "show", description = "State a proposal in words.")
  static final class Show extends ProposalSteps.Show<CloseConfirmationProposal> {
    Show() {
      super(CloseConfirmationProposal.class);
    }
  }

  @Command(name = "sign", description = "Show the proposal, and sign as a replica's operator.")
  static final class Sign extends ProposalSteps.SignAsReplica<CloseConfirmationProposal> {
    Sign() {
      super(CloseConfirmationProposal.class);
    }
  }

  @Command(name = "submit", description = "Put the signed confirmation on the board.")
  static final class Submit extends ProposalSteps.SubmitFinal<CloseConfirmationProposal> {
    Submit() {
      super(CloseConfirmationProposal.class);
    }
  }
}
