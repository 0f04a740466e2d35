package org.mixvote.cli.setup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.mixvote.administration.draft.AddressCollector;
import org.mixvote.administration.draft.Coalitions;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.draft.ElectionFile;
import org.mixvote.administration.draft.ElectionPreview;
import org.mixvote.administration.draft.SafetyRules;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.registrar.RollSigning;
import org.mixvote.administration.translation.TranslationFile;
import org.mixvote.administration.voters.ImportSummary;
import org.mixvote.cli.CommandClock;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The officials' steps from an election file to a manifest. */
@Command(
    name = "election",
    description = "Turn an election file into a draft, and then into the manifest.",
    subcommands = {
      ElectionCommand.WriteTemplate.class,
      ElectionCommand.WriteTranslationTemplate.class,
      ElectionCommand.CheckVoters.class,
      ElectionCommand.ShowPreview.class,
      ElectionCommand.WriteDraft.class,
      ElectionCommand.WriteManifest.class,
      ElectionCommand.WriteAddresses.class,
      ElectionCommand.ShowManifest.class
    })
public final class ElectionCommand {
  abstract static class Step implements Callable<Integer> {
    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The file to create.")
    Path outputFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(outputFile);
      runStep();
      return ExitStatus.SUCCESS;
    }

    abstract void runStep() throws IOException;
  }

  @Command(name = "template", description = "Write a commented election file to edit.")
  static final class WriteTemplate extends Step {
    @Override
    void runStep() throws IOException {
      try (InputStream template = ElectionCommand.class.getResourceAsStream("election.toml")) {
        Files.copy(Objects.requireNonNull(template), outputFile);
      }
      output.printResult(
          Map.of("election_file", outputFile.toString()),
          "Edit " + outputFile + ", then run 'mixvote election draft'.");
    }
  }

  @Command(
      name = "translation-template",
      description = "Write the texts of the voting page and the letters as CSV, for a translator.")
  static final class WriteTranslationTemplate extends Step {
    @Option(names = "--separator", description = "comma or semicolon.")
    SpreadsheetCsv separator = SpreadsheetCsv.COMMA;

    @Override
    void runStep() throws IOException {
      int textCount = TranslationFile.writeTemplate(outputFile, separator);
      output.printResult(
          Map.of("translation_file", outputFile.toString(), "text_count", textCount),
          "Translate the %s texts in %s, keeping each {placeholder}. Save it as \"CSV UTF-8\", and name it under [translations] in the election file."
              .formatted(textCount, outputFile));
    }
  }

  @Command(
      name = "check-voters",
      description = "Account for every row of a voter list, and count the voters.")
  static final class CheckVoters implements Callable<Integer> {
    @Mixin VoterListOptions list;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      list.prepareReportFile();
      ImportSummary summary = list.getVoterList(output).checkRows(list.reportFile);
      output.printResult(summary, summary.formatText(list.reportFile));
      Optional<String> error = list.findRejectionError(summary);
      error.ifPresent(message -> output.printProgress("error: " + message));
      return ExitStatus.of(error.isEmpty());
    }
  }

  @Command(
      name = "preview",
      description = "State an election in words, with who can block or unmask what.")
  static final class ShowPreview implements Callable<Integer> {
    @Parameters(
        paramLabel = "FILE",
        description = "An election file, or a draft whose name ends in .json.")
    Path file;

    @Mixin EarlierManifestsOption earlier;
    @Mixin CommandClock time;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      ElectionFile election =
          file.toString().endsWith(".json")
              ? ElectionFile.from(DraftFile.read(file).election())
              : ElectionFile.read(file);
      ElectionDraft draft = election.draft();
      SafetyRules.requireFeasible(draft, time.getClock().instant());
      List<String> keyWarnings = earlier.listWarnings(draft);
      output.printResult(
          new TreeMap<>(
              Map.of(
                  "opening_time", draft.rules().openingTime().toInstant().toString(),
                  "closing_time", draft.rules().closingTime().toInstant().toString(),
                  "coalitions", Coalitions.of(draft),
                  "unsafe", SafetyRules.listViolations(draft),
                  "warnings",
                      Stream.concat(SafetyRules.listWarnings(draft).stream(), keyWarnings.stream())
                          .toList())),
          ElectionPreview.formatElectionFile(election)
              + ElectionPreview.formatFindings("Warning", keyWarnings));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(name = "draft", description = "Check an election file and write the registrars' draft.")
  static final class WriteDraft extends Step {
    @Parameters(paramLabel = "ELECTION_FILE", description = "The election, in TOML.")
    Path electionFile;

    @Mixin EarlierManifestsOption earlier;
    @Mixin CommandClock time;

    @Override
    void runStep() throws IOException {
      ElectionFile election = ElectionFile.read(electionFile);
      SafetyRules.requireFeasible(election.draft(), time.getClock().instant());
      List<String> keyWarnings = earlier.listWarnings(election.draft());
      DraftFile draft = DraftFile.create(election.draft());
      draft.write(outputFile);
      output.printResult(
          Map.of("draft_hash", draft.computeHash().toHex(), "key_warnings", keyWarnings),
          ElectionPreview.formatElectionFile(election)
              + ElectionPreview.formatFindings("Warning", keyWarnings)
              + "\nDraft hash: %s\nSend %s to every registrar."
                  .formatted(draft.computeHash(), outputFile));
    }
  }

  @Command(name = "manifest", description = "Complete a draft with the signed roll.")
  static final class WriteManifest extends Step {
    @Mixin DraftOption draftOption;

    @Option(
        names = "--roll",
        required = true,
        paramLabel = "FILE",
        description = "The roll, from any registrar.")
    Path rollFile;

    @Option(
        names = "--signature",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "The signature files of all registrars, in any order.")
    List<Path> signatureFiles;

    @Override
    void runStep() throws IOException {
      Manifest manifest =
          RollSigning.buildManifest(draftOption.readDraft(), rollFile, signatureFiles);
      manifest.write(outputFile);
      printManifest(manifest, output);
    }
  }

  @Command(name = "addresses", description = "Build the addresses file from the identity files.")
  static final class WriteAddresses extends Step {
    @Option(
        names = "--manifest",
        required = true,
        paramLabel = "FILE",
        description = "The manifest.")
    Path manifestFile;

    @Option(
        names = "--identity",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "The identity files of all replicas and mixers, in any order.")
    List<Path> identityFiles;

    @Override
    void runStep() throws IOException {
      AddressBook.writeSigned(
          outputFile,
          AddressCollector.collectAddresses(Manifest.read(manifestFile), identityFiles));
      output.printResult(
          Map.of("addresses_file", outputFile.toString()),
          "Every node has signed its addresses. Publish " + outputFile + ".");
    }
  }

  @Command(name = "show", description = "Check a manifest, and print its content and election id.")
  static final class ShowManifest implements Callable<Integer> {
    @Parameters(paramLabel = "MANIFEST", description = "The manifest file.")
    Path manifestFile;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      printManifest(Manifest.read(manifestFile), output);
      return ExitStatus.SUCCESS;
    }
  }

  private static void printManifest(Manifest manifest, OutputOptions output) {
    output.printResult(
        Map.of("election_id", manifest.getElectionId().toHex()),
        ElectionPreview.formatManifest(manifest));
  }
}
