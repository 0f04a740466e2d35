package org.mixvote.cli.proposal;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.letters.LetterWriter;
import org.mixvote.administration.proposal.ChangeState;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.administration.proposal.ReissueProposal;
import org.mixvote.administration.proposal.ScheduleReports;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.voters.NumberedVoter;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.cli.setup.LetterOptions;
import org.mixvote.cli.setup.RegistrarDirectoryOption;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Replaces a voter's lost or stolen codes. */
@Command(
    name = "reissue",
    description = "Give a voter new codes, with every registrar's signature.",
    subcommands = {
      ReissueCommand.Propose.class,
      ReissueCommand.Show.class,
      ReissueCommand.Sign.class,
      ReissueCommand.Submit.class,
      ReissueCommand.WriteLetter.class
    })
public final class ReissueCommand {
  @Command(name = "propose", description = "Write a proposal for the voter's current credential.")
  static final class Propose extends ProposalSteps.Propose {
    @Option(
        names = "--voter",
        required = true,
        paramLabel = "NUMBER",
        description = "The voter number, from 'registrar find'.")
    Integer rollIndex;

    @Override
    Proposal<?> createProposal(Manifest manifest, VoterClient client) throws IOException {
      CredentialView view = Futures.await(client.fetchCredential(rollIndex, board.getTimeout()));
      if (view.credential().getCurrentBallot().isPresent()) {
        output.printProgress(
            "warning: voter number %s has a saved ballot. Ask whether the voter cast it."
                .formatted(rollIndex));
      }
      return ReissueProposal.create(manifest, rollIndex, view);
    }
  }

  @Command(name = "show", description = "State a proposal in words.")
  static final class Show extends ProposalSteps.Show<ReissueProposal> {
    Show() {
      super(ReissueProposal.class);
    }
  }

  @Command(
      name = "sign",
      description = "Show the proposal and the voter's name, and sign as a registrar.")
  static final class Sign extends ProposalSteps.Sign<ReissueProposal> {
    @Mixin RegistrarDirectoryOption data;

    Sign() {
      super(ReissueProposal.class);
    }

    @Override
    byte[] signProposal(ReissueProposal proposal, Manifest manifest) throws IOException {
      RegistrarDirectory signer = data.openDirectory(key);
      byte[] signature = proposal.createSignatureFile(manifest, signer);
      NumberedVoter registered = signer.getVoters().readVoter(proposal.voterNumber());
      requireConfirmation(
          proposal.formatText(manifest)
              + signer.getReissueHistory().applyAddress(registered).formatLine());
      signer.getReissueHistory().recordSignature(proposal.voterNumber(), proposal.replacedKey());
      return signature;
    }
  }

  @Command(name = "submit", description = "Put the signed reissue on the board.")
  static final class Submit extends ProposalSteps.Submit<ReissueProposal> {
    Submit() {
      super(ReissueProposal.class);
    }

    @Override
    ReceiptNotes fetchNotes(
        ReissueProposal proposal,
        ElectionEntry entry,
        Manifest manifest,
        ScheduleReports reports,
        VoterClient voterClient) {
      return new ReceiptNotes(
          fetchState(proposal, (ReissueEntry) entry, voterClient),
          reports.getRescheduleCount(),
          Optional.empty());
    }

    private ChangeState fetchState(
        ReissueProposal proposal, ReissueEntry entry, VoterClient voterClient) {
      try {
        byte[] currentKey =
            Futures.await(voterClient.fetchCredential(proposal.voterNumber(), board.getTimeout()))
                .credential()
                .getPublicKeyBytes();
        // An answer from before the entry has the replaced key.
        return ChangeState.of(
            !Arrays.equals(currentKey, entry.computeNewKey().toBytes())
                && !Arrays.equals(currentKey, proposal.replacedKey().toBytes()));
      } catch (IOException failure) {
        output.printProgress(
            "warning: cannot read the current credential: " + failure.getMessage());
        return ChangeState.UNKNOWN;
      }
    }
  }

  @Command(
      name = "letter",
      description = "Write this registrar's new letter, once the reissue is on the board.")
  static final class WriteLetter implements Callable<Integer> {
    @Parameters(paramLabel = "RECEIPT", description = "The receipt from 'reissue submit'.")
    Path receiptFile;

    @Mixin RegistrarDirectoryOption data;
    @Mixin KeyOptions key;
    @Mixin ManifestOptions manifestOptions;
    @Mixin LetterOptions letters;

    @Option(
        names = "--address-line",
        paramLabel = "TEXT",
        description = "One line of the voter's new address; repeat it for each line.")
    @Nullable List<String> addressLines;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The secret file to create.")
    Path letterFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(letterFile);
      Manifest manifest = manifestOptions.readManifest();
      Receipt receipt = ProposalFiles.readReceipt(receiptFile, manifest);
      Optional<String> newAddress =
          Optional.ofNullable(addressLines).map(lines -> String.join("\n", lines));
      ReceiptNotes notes = ReceiptNotes.read(receiptFile);
      if (notes.isSuperseded()) {
        throw new VerificationException(
            "reissue.superseded",
            "a later reissue has revoked the codes of %s; use its receipt".formatted(receiptFile));
      }
      LetterOptions.warnOfUnknownState(notes, receiptFile, output);
      RegistrarDirectory source = data.openDirectory(key);
      LetterWriter writer = letters.createWriter(manifest, source, notes.rescheduleCount(), output);
      NumberedVoter recipient = writer.writeReissuedLetter(receipt, newAddress, letterFile);
      LetterOptions.warnOfLaterReissue(source, recipient.rollIndex(), output);
      if (writer.lacksLanguage(recipient.voter())) {
        output.printProgress(
            "The letter is not in the voter's language: " + recipient.voter().language());
      }
      output.printResult(
          recipient,
          "%s\nKeep %s secret, and send it to this voter only."
              .formatted(recipient.formatLine(), letterFile));
      return ExitStatus.SUCCESS;
    }
  }
}
