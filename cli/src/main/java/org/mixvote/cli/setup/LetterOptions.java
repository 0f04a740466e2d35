package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.letters.LetterWriter;
import org.mixvote.administration.letters.MailMergeFormat;
import org.mixvote.administration.letters.Mailing;
import org.mixvote.administration.letters.PrintFormat;
import org.mixvote.administration.output.Language;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.proposal.CurrentSchedule;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.OutputOptions;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Option;

/** The content and format of letters. */
public final class LetterOptions {
  enum Format {
    HTML,
    CSV
  }

  @Option(names = "--url", required = true, paramLabel = "URL", description = "The voting page.")
  String pageUrl;

  @Option(
      names = "--page-hash",
      paramLabel = "HEX",
      description = "The output of 'page hash', to print on each letter.")
  @Nullable Hash pageHash;

  @Option(names = "--format", description = "html for printable letters, csv for a mail merge.")
  Format format = Format.HTML;

  @Option(names = "--separator", description = "For csv: comma or semicolon.")
  SpreadsheetCsv separator = SpreadsheetCsv.COMMA;

  @Option(
      names = "--language",
      description =
          "en, de or fr, for voters with none of the election's languages. By default, the first of these in which the title is written.")
  @Nullable Language language;

  @Option(
      names = "--postponement",
      paramLabel = "RECEIPT",
      description = "The receipt of the latest postponement, whose closing time is then printed.")
  @Nullable Path postponementFile;

  public static void warnOfLaterReissue(
      RegistrarDirectory source, int rollIndex, OutputOptions output) throws IOException {
    if (source.getReissueHistory().readHistory(rollIndex).hasLaterSignature()) {
      output.printProgress(
          "warning: you signed a later reissue for voter number %s. If it was submitted, this letter's code is revoked: run 'reissue letter' with its receipt"
              .formatted(rollIndex));
    }
  }

  public boolean hasPostponement() {
    return postponementFile != null;
  }

  /** {@code rescheduleCount} postponements are known to be logged. */
  public LetterWriter createWriter(
      Manifest manifest, RegistrarDirectory source, int rescheduleCount) throws IOException {
    Mailing mailing =
        new Mailing(
            manifest,
            source.getRegistrar().getIndex(),
            BoardOptions.parseUrl(pageUrl),
            Objects.requireNonNullElse(
                language, Language.listOffered(manifest.getTitle()).getFirst()));
    if (pageHash != null) {
      mailing = mailing.withPageHash(pageHash);
    }
    if (postponementFile != null) {
      ElectionEntry entry =
          ElectionEntry.fromEntry(ProposalFiles.readReceipt(postponementFile, manifest).getEntry());
      ReceiptNotes notes = ReceiptNotes.read(postponementFile);
      if (notes.isSuperseded()
          || CurrentSchedule.createAfter(entry).rescheduleCount() < rescheduleCount) {
        throw new VerificationException(
            "postponement.superseded",
            "a later postponement has replaced that of %s; use its receipt"
                .formatted(postponementFile));
      }
      mailing = mailing.withPostponement(entry);
      mailing = notes.closingOffset().map(mailing::withClosingOffset).orElse(mailing);
    }
    return new LetterWriter(
        source,
        mailing,
        format == Format.HTML ? new PrintFormat(mailing) : new MailMergeFormat(mailing, separator));
  }
}
