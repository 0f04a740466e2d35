package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.letters.LetterWriter;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.voters.ValueCounts;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.cli.key.KeyOptions;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.control.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes one registrar's letters. */
@Command(name = "letters", description = "Write each voter's letter, or mail-merge files.")
public final class LettersCommand implements Callable<Integer> {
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

  @Option(
      names = "--batch-size",
      paramLabel = "COUNT",
      description = "Voters in each file. By default 1000 for html and 100000 for csv.")
  @Nullable Integer batchSize;

  @Option(names = "--first-voter", paramLabel = "NUMBER", description = "The first voter number.")
  int firstRollIndex;

  @Option(
      names = "--last-voter",
      paramLabel = "NUMBER",
      description = "The last voter number. By default the roll's last.")
  @Nullable Integer lastRollIndex;

  @Option(
      names = "--register-ids",
      paramLabel = "FILE",
      description = "A CSV file of register ids: write only these voters' letters.")
  @Nullable Path registerIdsFile;

  @Mixin RegisterIdListOptions registerIdOptions;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = manifestOptions.readManifest();
    IndexRange range = selectRange(manifest.getRollSize());
    RegistrarDirectory source = data.openDirectory(key);
    BitSet rollIndexes = selectVoters(range, source);
    LetterWriter writer = letters.createWriter(manifest, source, /* rescheduleCount= */ 0, output);
    int size = Objects.requireNonNullElse(batchSize, writer.getDefaultBatchSize());
    UsageException.requireRange("--batch-size", size, 1, LetterWriter.MAXIMUM_BATCH_SIZE);
    writeLetters(writer, source, rollIndexes, size, outputDirectory, output);
    return ExitStatus.SUCCESS;
  }

  /** Writes the latest letter of each of {@code rollIndexes}, and prints the result. */
  public static void writeLetters(
      LetterWriter writer,
      RegistrarDirectory source,
      BitSet rollIndexes,
      int batchSize,
      Path outputDirectory,
      OutputOptions output)
      throws IOException {
    int letterCount = rollIndexes.cardinality();
    Progress progress = new Progress(output::printProgress);
    LetterWriter.Summary summary =
        writer.writeBatches(
            rollIndexes,
            batchSize,
            outputDirectory,
            count -> progress.reportCount("letters", count, letterCount));
    summary
        .firstVoterByScript()
        .forEach(
            (script, rollIndex) ->
                output.printProgress(
                    "Printing needs a font for the script %s: proofread the letter of voter number %s."
                        .formatted(script, rollIndex)));
    for (int rollIndex : source.getReissueHistory().listRollIndexes()) {
      if (rollIndexes.get(rollIndex)) {
        LetterOptions.warnOfLaterReissue(source, rollIndex, output);
      }
    }
    if (!summary.fallbackCounts().isEmpty()) {
      output.printProgress(
          "Letters in %s instead of the voter's language: %s"
              .formatted(
                  summary.fallbackLanguage(), ValueCounts.formatCounts(summary.fallbackCounts())));
    }
    output.printResult(
        summary,
        "Wrote %s letters in %s files to %s. Keep them secret, and use another print shop than the other registrars."
            .formatted(summary.letterCount(), summary.fileCount(), outputDirectory));
  }

  private BitSet selectVoters(IndexRange range, RegistrarDirectory source) throws IOException {
    BitSet rollIndexes = new BitSet();
    rollIndexes.set(range.from(), range.to());
    if (registerIdsFile != null) {
      rollIndexes.and(
          registerIdOptions.createList(registerIdsFile).requireVoters(source.getVoters()));
    }
    return rollIndexes;
  }

  private IndexRange selectRange(int rollSize) {
    int lastIndex = Objects.requireNonNullElse(lastRollIndex, rollSize - 1);
    UsageException.requireRange("--last-voter", lastIndex, 0, rollSize - 1L);
    UsageException.requireRange("--first-voter", firstRollIndex, 0, lastIndex);
    return new IndexRange(firstRollIndex, lastIndex + 1);
  }
}
