package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.registrar.ReissueHistory;
import org.mixvote.administration.registrar.RollSigning;
import org.mixvote.administration.voters.ImportSummary;
import org.mixvote.administration.voters.NumberedVoter;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a registrar, from a voter list to letters. */
@Command(
    name = "registrar",
    description = "Import the voters, sign the roll and write the letters.",
    subcommands = {
      RegistrarCommand.Import.class,
      RegistrarCommand.Issue.class,
      RegistrarCommand.Sign.class,
      LettersCommand.class,
      RegistrarCommand.Find.class
    })
public final class RegistrarCommand {
  abstract static class Step implements Callable<Integer> {
    @Mixin RegistrarDirectoryOption data;
    @Mixin OutputOptions output;
  }

  @Command(name = "import", description = "Check a voter list, and give each voter a number.")
  static final class Import extends Step {
    @Mixin VoterListOptions list;
    @Mixin DraftOption draftOption;
    @Mixin KeyOptions key;

    @Option(
        names = "--roll-part",
        arity = "1..*",
        paramLabel = "FILE",
        description =
            "To rebuild a directory: the issued roll parts of all registrars. Exactly their voters are accepted.")
    @Nullable List<Path> partFiles;

    @Override
    public Integer call() throws IOException {
      if (list.reportFile
          .toAbsolutePath()
          .normalize()
          .startsWith(data.directory.toAbsolutePath().normalize())) {
        throw new UsageException(
            "--report must be outside --data-directory, which a failed import removes");
      }
      OutputFiles.prepareNewFiles(data.directory);
      list.prepareReportFile();
      DraftFile draft = draftOption.readDraft();
      KeyFile registrarKey = key.readKey(Role.REGISTRAR);
      ImportSummary summary =
          RegistrarDirectory.importVoters(
              data.directory,
              draft,
              registrarKey,
              list.getVoterList(output),
              partFiles == null
                  ? Optional.empty()
                  : Optional.of(RollSigning.readIssuedAssignment(draft, registrarKey, partFiles)),
              list.reportFile,
              this::checkSummary);
      output.printResult(
          summary,
          "Imported %s voters for the draft with the hash %s."
              .formatted(summary.acceptedCount(), draft.computeHash()));
      return ExitStatus.SUCCESS;
    }

    private void checkSummary(ImportSummary summary) {
      output.printProgress(summary.formatText(list.reportFile).stripTrailing());
      Optional<String> error = list.findRejectionError(summary);
      if (error.isPresent() && partFiles == null) {
        throw new MalformedDataException(error.get() + RegistrarDirectory.REBUILD_ADVICE);
      }
    }
  }

  @Command(name = "issue", description = "Write the public keys of this registrar's codes.")
  static final class Issue extends Step {
    @Mixin KeyOptions key;

    @Option(
        names = "--roll-part",
        required = true,
        paramLabel = "FILE",
        description = "The public file to create.")
    Path partFile;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(partFile);
      RegistrarDirectory directory = data.openDirectory(key);
      RollSigning.writeRollPart(
          directory, partFile, new Progress(output::printProgress)::reportCount);
      output.printResult(
          Map.of("assignment_hash", directory.getAssignmentHash().toHex()),
          "Assignment hash, which must be the same for all registrars: %s\nSend %s to the other registrars."
              .formatted(directory.getAssignmentHash(), partFile));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "sign",
      description = "Check every registrar's roll part and voter numbers, and sign the roll.")
  static final class Sign extends Step {
    @Mixin KeyOptions key;

    @Option(
        names = "--roll-part",
        required = true,
        arity = "1..*",
        paramLabel = "FILE",
        description = "The roll parts of all registrars, in any order.")
    List<Path> partFiles;

    @Option(
        names = "--roll",
        required = true,
        paramLabel = "FILE",
        description = "The roll file to create.")
    Path rollFile;

    @Option(
        names = "--signature",
        required = true,
        paramLabel = "FILE",
        description = "The signature file to create.")
    Path signatureFile;

    @Override
    public Integer call() throws IOException {
      OutputFiles.prepareNewFiles(rollFile, signatureFile);
      Hash rollHash =
          RollSigning.signRoll(
              data.openDirectory(key),
              partFiles,
              rollFile,
              signatureFile,
              new Progress(output::printProgress)::reportCount);
      output.printResult(
          Map.of("roll_hash", rollHash.toHex()),
          """
          Every roll part is valid, and all registrars give each voter the same number.
          The roll's hash is %s.
          Send %s and %s to the election officials.
          """
              .formatted(rollHash, rollFile, signatureFile));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(name = "find", description = "Look up voter numbers by id or name.")
  static final class Find extends Step {
    private static final int MAXIMUM_MATCH_COUNT = 100;

    @Parameters(paramLabel = "TEXT", description = "A register id, or parts of a name.")
    String query;

    @Override
    public Integer call() throws IOException {
      List<NumberedVoter> matches =
          RegistrarDirectory.openVoters(data.directory)
              .searchVoters(query, MAXIMUM_MATCH_COUNT + 1);
      if (matches.isEmpty() || matches.size() > MAXIMUM_MATCH_COUNT) {
        throw new MalformedDataException(
            "%s voters match \"%s\""
                .formatted(matches.isEmpty() ? "no" : "more than " + MAXIMUM_MATCH_COUNT, query));
      }
      ReissueHistory history = RegistrarDirectory.openReissueHistory(data.directory);
      List<NumberedVoter> recipients = new ArrayList<>();
      for (NumberedVoter match : matches) {
        recipients.add(history.applyAddress(match));
      }
      output.printResult(
          Map.of("matches", recipients),
          recipients.stream().map(NumberedVoter::formatLine).collect(Collectors.joining("\n")));
      return ExitStatus.SUCCESS;
    }
  }
}
