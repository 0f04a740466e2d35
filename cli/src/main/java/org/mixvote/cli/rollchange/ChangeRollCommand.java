package org.mixvote.cli.rollchange;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import org.mixvote.administration.letters.LetterWriter;
import org.mixvote.administration.proposal.ProposalClient;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.rollchange.BatchOutcomes;
import org.mixvote.administration.rollchange.BatchSignatures;
import org.mixvote.administration.rollchange.BatchSignatures.SignedChange;
import org.mixvote.administration.rollchange.ChangeKind;
import org.mixvote.administration.rollchange.ChangeList;
import org.mixvote.administration.rollchange.ChangeOutcome;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ConfirmationOption;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.cli.setup.LetterOptions;
import org.mixvote.cli.setup.LettersCommand;
import org.mixvote.cli.setup.RegistrarDirectoryOption;
import org.mixvote.client.board.RollChangeClient;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.tlog.checkpoint.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Revocations and reissues in bulk. Only {@code submit} uses the network. */
@Command(
    name = "change-roll",
    description =
        "Revoke voters and reissue codes from a spreadsheet, with every registrar's signature.",
    subcommands = {
      ChangeRollCommand.Check.class,
      ChangeRollCommand.Sign.class,
      ChangeRollCommand.Submit.class,
      ChangeRollCommand.Report.class,
      ChangeRollCommand.WriteLetters.class
    })
public final class ChangeRollCommand {
  private static final String OUTCOMES_DESCRIPTION = "The outcomes file from 'change-roll submit'.";

  /** A step before the submission. */
  abstract static class ListReader implements Callable<Integer> {
    @Mixin ChangeListOptions list;

    @Option(
        names = "--repeat-reissues",
        description = "Also reissue for voters who already have a replacement letter.")
    boolean repeatsReissues;

    @Mixin OutputOptions output;

    ChangeList readList() throws IOException {
      ChangeList rows = list.readList(output);
      return repeatsReissues ? rows : list.rejectRepeatedReissues(rows);
    }
  }

  @Command(name = "check", description = "Report what signing would do with each row.")
  static final class Check extends ListReader {
    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(list.reportFile);
      list.reportRows(readList(), output, "Nothing is signed.");
      return ExitStatus.SUCCESS;
    }
  }

  @Command(name = "sign", description = "Sign the accepted rows as a registrar.")
  static final class Sign extends ListReader {
    @Mixin KeyOptions key;
    @Mixin ManifestOptions manifestOptions;

    @Option(
        names = "--roll",
        required = true,
        paramLabel = "FILE",
        description = "The roll from 'registrar sign'.")
    Path rollFile;

    @Option(
        names = "--signature",
        required = true,
        paramLabel = "FILE",
        description = "The signature file to create, which names nobody.")
    Path signatureFile;

    @Mixin ConfirmationOption confirmation;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(signatureFile, list.reportFile);
      Manifest manifest = manifestOptions.readManifest();
      Roll roll = Roll.read(rollFile);
      RegistrarDirectory signer = list.data.openDirectory(key);
      ChangeList rows = readList();
      SortedMap<Integer, ChangeKind> changes = rows.listChanges();
      BatchSignatures.requireSignable(changes, manifest, roll, signer);
      if (changes.isEmpty()) {
        list.writeReport(rows);
        throw new VerificationException(
            "roll_changes.empty",
            "no row can be signed; %s gives the reasons".formatted(list.reportFile));
      }
      confirmation.requireConfirmation(formatQuestion(manifest, rows, changes), output);
      BatchSignatures.writeFile(signatureFile, changes, manifest, roll, signer);
      list.reportRows(
          rows, output, "Signed. Send %s to whoever submits the changes.".formatted(signatureFile));
      return ExitStatus.SUCCESS;
    }

    private static String formatQuestion(
        Manifest manifest, ChangeList rows, SortedMap<Integer, ChangeKind> changes) {
      return """
          Election: %s (%s)
          %s voters get new codes, and their old ones stop working.
          %s voters who vote on paper and %s who are ineligible can never vote online, unless they have a saved ballot.
          %s rows are left out; 'change-roll check' lists each row with the voter's name.
          """
          .formatted(
              manifest.getTitle().getText("en"),
              manifest.getElectionId(),
              Collections.frequency(changes.values(), ChangeKind.REISSUE),
              Collections.frequency(changes.values(), ChangeKind.PAPER),
              Collections.frequency(changes.values(), ChangeKind.INELIGIBLE),
              rows.rows().stream().filter(row -> row.outcome() != ChangeOutcome.ACCEPTED).count());
    }
  }

  @Command(
      name = "submit",
      description = "Put the signed changes on the board. Repeat it to resume.")
  static final class Submit implements Callable<Integer> {
    @Mixin BoardOptions board;

    @Option(
        names = "--signature",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "Every registrar's signature file, in any order.")
    List<Path> signatureFiles;

    @Option(
        names = "--outcomes",
        required = true,
        paramLabel = "FILE",
        description =
            "The file of outcomes and receipts to create or complete, which names nobody.")
    Path outcomesFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      if (Files.notExists(outcomesFile)) {
        OutputFiles.prepareNewFiles(outcomesFile);
      }
      return board.runPreferringLocalManifest(this::submitChanges);
    }

    private int submitChanges(Vertx vertx, Manifest manifest) throws IOException {
      List<SignedChange> changes = BatchSignatures.combineFiles(manifest, signatureFiles);
      BatchOutcomes outcomes = BatchOutcomes.createPending(manifest, changes);
      if (Files.exists(outcomesFile)) {
        outcomes.resumeFrom(outcomesFile, changes);
      }
      Progress progress = new Progress(output::printProgress);
      try (RollChangeClient client =
              new RollChangeClient(vertx, manifest, board.listReplicaUrls(), board.getTimeout());
          VoterClient lookupClient = VoterClient.connect(vertx, manifest, board.listReplicaUrls());
          ProposalClient scheduleClient =
              new ProposalClient(manifest, board.listReplicaUrls(), board.getTimeout())) {
        outcomes.submitChanges(
            changes,
            client,
            lookupClient.getQueries(),
            board.getTimeout(),
            (count, totalCount) -> progress.reportCount("changes", count, totalCount));
        scheduleClient
            .fetchSchedule(warning -> output.printProgress("warning: " + warning))
            .ifPresent(schedule -> outcomes.recordRescheduleCount(schedule.rescheduleCount()));
      } catch (IOException failure) {
        outcomes.writeFile(outcomesFile);
        output.printProgress(
            OutcomeCounts.of(outcomes.listOutcomes()).formatText().stripTrailing());
        throw new IOException(failure.getMessage() + ". Repeat this command to resume", failure);
      }
      outcomes.writeFile(outcomesFile);
      OutcomeCounts counts = OutcomeCounts.of(outcomes.listOutcomes());
      output.printResult(
          Map.of("outcomes", counts.toJsonValue()),
          counts.formatText() + "Send %s to every registrar.".formatted(outcomesFile));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "report",
      description = "Verify the receipts and statements, and report the outcome of each row.")
  static final class Report implements Callable<Integer> {
    @Mixin ChangeListOptions list;
    @Mixin ManifestOptions manifestOptions;

    @Option(
        names = "--outcomes",
        required = true,
        paramLabel = "FILE",
        description = OUTCOMES_DESCRIPTION)
    Path outcomesFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(list.reportFile);
      Manifest manifest = manifestOptions.readManifest();
      RegistrarDirectory.requireManifest(list.data.getDirectory(), manifest);
      BatchOutcomes outcomes = BatchOutcomes.readFile(outcomesFile, manifest);
      ChangeList rows = list.readList(output).applyOutcomes(outcomes);
      list.reportRows(
          list.rejectRepeatedReissues(rows).markUnsubmittedRows(),
          output,
          outcomes.listReissueReceipts().isEmpty()
              ? ""
              : "Write the new letters with 'change-roll letters'.");
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "letters",
      description = "Write this registrar's letters for the logged reissues.")
  static final class WriteLetters implements Callable<Integer> {
    @Parameters(paramLabel = "OUTCOMES", description = OUTCOMES_DESCRIPTION)
    Path outcomesFile;

    @Mixin RegistrarDirectoryOption data;
    @Mixin KeyOptions key;
    @Mixin ManifestOptions manifestOptions;
    @Mixin LetterOptions letters;

    @Option(
        names = "--output-directory",
        required = true,
        paramLabel = "DIR",
        description = "The secret directory to create.")
    Path outputDirectory;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(outputDirectory);
      Manifest manifest = manifestOptions.readManifest();
      BatchOutcomes outcomes = BatchOutcomes.readFile(outcomesFile, manifest);
      RegistrarDirectory source = data.openDirectory(key);
      LetterWriter writer =
          letters.createWriter(manifest, source, outcomes.getRescheduleCount(), output);
      List<Receipt> receipts = outcomes.listReissueReceipts();
      BitSet rollIndexes = source.getReissueHistory().recordLetters(receipts);
      if (rollIndexes.cardinality() < receipts.size()) {
        output.printProgress(
            "warning: %s letters are left out, because later reissues have replaced their codes"
                .formatted(receipts.size() - rollIndexes.cardinality()));
      }
      LettersCommand.writeLetters(
          writer, source, rollIndexes, writer.getDefaultBatchSize(), outputDirectory, output);
      return ExitStatus.SUCCESS;
    }
  }
}
