package org.mixvote.cli.proposal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.mixvote.administration.draft.ElectionTimes;
import org.mixvote.administration.proposal.ChangeState;
import org.mixvote.administration.proposal.CurrentSchedule;
import org.mixvote.administration.proposal.PostponementProposal;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.administration.proposal.ProposalClient;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.administration.proposal.QuorumProposal;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.administration.proposal.ScheduleReports;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ConfirmationOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.DurableFiles;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.tlog.checkpoint.Receipt;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps that every kind of proposal has. Only the first and the last use the network. */
final class ProposalSteps {
  private ProposalSteps() {}

  abstract static class Propose implements Callable<Integer> {
    @Mixin BoardOptions board;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The public proposal file to create.")
    Path proposalFile;

    @Mixin OutputOptions output;

    abstract Proposal<?> createProposal(Manifest manifest, VoterClient client) throws IOException;

    /** Returns the board's schedule, or empty if no replica answers. */
    Optional<CurrentSchedule> fetchSchedule(Manifest manifest) throws IOException {
      try (ProposalClient client = openClient(manifest, board)) {
        return client.fetchSchedule(warning -> output.printProgress("warning: " + warning));
      }
    }

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(proposalFile);
      return board.runWithLocalManifest(
          (manifest, client) -> {
            Proposal<?> proposal = createProposal(manifest, client);
            ProposalFiles.writeProposal(proposalFile, proposal);
            output.printResult(
                Map.of("proposal_file", proposalFile.toString()),
                proposal.formatText(manifest)
                    + "Send %s to every %s.".formatted(proposalFile, proposal.getSignerRole()));
            return ExitStatus.SUCCESS;
          });
    }
  }

  abstract static class ProposalReader<P extends Proposal<?>> implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PROPOSAL", description = "The proposal file.")
    Path proposalFile;

    @Mixin OutputOptions output;

    private final Class<P> type;

    ProposalReader(Class<P> type) {
      this.type = type;
    }

    P readProposal(Manifest manifest) throws IOException {
      return ProposalFiles.readProposal(proposalFile, type, manifest);
    }
  }

  abstract static class Show<P extends Proposal<?>> extends ProposalReader<P> {
    @Mixin ManifestOptions manifestOptions;

    Show(Class<P> type) {
      super(type);
    }

    @Override
    public Integer call() throws IOException {
      Manifest manifest = manifestOptions.readManifest();
      String text = readProposal(manifest).formatText(manifest);
      output.printResult(Map.of("text", text), text);
      return ExitStatus.SUCCESS;
    }
  }

  abstract static class Sign<P extends Proposal<?>> extends ProposalReader<P> {
    @Mixin ManifestOptions manifestOptions;
    @Mixin KeyOptions key;

    @Option(
        names = "--signature",
        required = true,
        paramLabel = "FILE",
        description = "The public signature file to create.")
    Path signatureFile;

    @Mixin ConfirmationOption confirmation;

    Sign(Class<P> type) {
      super(type);
    }

    /** Calls {@link #requireConfirmation}, and returns the content of the signature file. */
    abstract byte[] signProposal(P proposal, Manifest manifest) throws IOException;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(signatureFile);
      Manifest manifest = manifestOptions.readManifest();
      DurableFiles.createFile(signatureFile, signProposal(readProposal(manifest), manifest));
      output.printResult(
          Map.of("signature_file", signatureFile.toString()),
          "Signed. Send %s to whoever made the proposal.".formatted(signatureFile));
      return ExitStatus.SUCCESS;
    }

    void requireConfirmation(String text) throws IOException {
      confirmation.requireConfirmation(text, output);
    }
  }

  abstract static class SignAsReplica<P extends QuorumProposal> extends Sign<P> {
    SignAsReplica(Class<P> type) {
      super(type);
    }

    @Override
    byte[] signProposal(P proposal, Manifest manifest) throws IOException {
      requireConfirmation(proposal.formatText(manifest));
      return proposal.createSignatureFile(manifest, key.readKey(Role.REPLICA));
    }
  }

  abstract static class Submit<P extends Proposal<?>> extends ProposalReader<P> {
    @Mixin BoardOptions board;

    @Option(
        names = "--signature",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "The signature files, in any order.")
    List<Path> signatureFiles;

    @Option(
        names = "--receipt",
        required = true,
        paramLabel = "FILE",
        description = "The public receipt file to create.")
    Path receiptFile;

    Submit(Class<P> type) {
      super(type);
    }

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(receiptFile);
      return board.runWithLocalManifest(this::submitProposal);
    }

    /** Returns the present state of {@code entry}, which may have been logged long ago. */
    abstract ReceiptNotes fetchNotes(
        P proposal,
        ElectionEntry entry,
        Manifest manifest,
        ScheduleReports reports,
        VoterClient voterClient);

    private int submitProposal(Manifest manifest, VoterClient voterClient) throws IOException {
      P proposal = readProposal(manifest);
      ElectionEntry entry =
          ProposalFiles.assembleEntry((Proposal<?>) proposal, manifest, signatureFiles);
      try (ProposalClient client = openClient(manifest, board)) {
        Receipt receipt = client.submitEntry(entry);
        ReceiptNotes notes =
            fetchNotes(proposal, entry, manifest, client.fetchReportsAfter(receipt), voterClient);
        DurableFiles.createFile(receiptFile, notes.formatFile(receipt, manifest));
        printState(proposal, receipt.getIndex(), notes.state());
        return ExitStatus.SUCCESS;
      }
    }

    private void printState(P proposal, long logIndex, ChangeState state) {
      Map<String, Object> result =
          new TreeMap<>(
              Map.of("log_index", logIndex, "state", state.name().toLowerCase(Locale.ROOT)));
      if (state != ChangeState.UNKNOWN) {
        result.put("superseded", state == ChangeState.SUPERSEDED);
      }
      output.printResult(
          result,
          switch (state) {
            case IN_EFFECT ->
                "The change is in effect, as log entry %s. Send %s to every %s%s."
                    .formatted(
                        logIndex,
                        receiptFile,
                        proposal.getSignerRole(),
                        proposal instanceof PostponementProposal
                            ? ", and to every registrar for its letters"
                            : "");
            case SUPERSEDED ->
                "The change is log entry %s, but a later one has superseded it. Use the receipt of the latest change, not %s."
                    .formatted(logIndex, receiptFile);
            case UNKNOWN ->
                "The change is log entry %s, with the receipt %s. Too few replicas reported its state, so a later change may have superseded it. Repeat this command to find out."
                    .formatted(logIndex, receiptFile);
          });
    }
  }

  /**
   * Submits a change that no later one can supersede, so that its receipt establishes its state.
   */
  abstract static class SubmitFinal<P extends Proposal<?>> extends Submit<P> {
    SubmitFinal(Class<P> type) {
      super(type);
    }

    @Override
    ReceiptNotes fetchNotes(
        P proposal,
        ElectionEntry entry,
        Manifest manifest,
        ScheduleReports reports,
        VoterClient voterClient) {
      return new ReceiptNotes(ChangeState.IN_EFFECT, 0, Optional.empty());
    }
  }

  static ProposalClient openClient(Manifest manifest, BoardOptions board) throws IOException {
    return new ProposalClient(manifest, board.listReplicaUrls(), board.getTimeout());
  }

  static OffsetDateTime parseTime(String optionName, String text) {
    return ElectionTimes.parseTime(
            text,
            expected ->
                new UsageException(
                    "%s is \"%s\", expected %s".formatted(optionName, text, expected)))
        .toOffsetDateTime();
  }
}
