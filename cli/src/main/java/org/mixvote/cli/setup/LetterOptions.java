package org.mixvote.cli.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.letters.LetterWriter;
import org.mixvote.administration.letters.MailMergeFormat;
import org.mixvote.administration.letters.Mailing;
import org.mixvote.administration.letters.PrintFormat;
import org.mixvote.administration.letters.VotingAddresses;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.proposal.ChangeState;
import org.mixvote.administration.proposal.PostponementReceipt;
import org.mixvote.administration.proposal.ReceiptNotes;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.registrar.ReissueHistory;
import org.mixvote.administration.translation.LetterLanguage;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.OutputOptions;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import picocli.CommandLine.Option;

/** The content and format of letters. */
public final class LetterOptions {
  enum Format {
    HTML,
    LARGE_PRINT,
    CSV;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(names = "--url", required = true, paramLabel = "URL", description = "The voting page.")
  String pageUrl;

  @Option(
      names = "--page-hash",
      paramLabel = "HEX",
      description = "The output of 'page hash', to print on each letter.")
  @Nullable Hash pageHash;

  @Option(
      names = "--second-url",
      paramLabel = "URL",
      description = "The voting page on another host, for when the first is down.")
  @Nullable String secondPageUrl;

  @Option(
      names = "--checker-url",
      paramLabel = "URL",
      description = "The page at another operator, where voters check receipts and devices.")
  @Nullable String checkerUrl;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "The addresses file, to print the replicas' public URLs.")
  @Nullable Path addressesFile;

  @Option(
      names = "--format",
      description = "html or large-print for printable letters, csv for a mail merge.")
  Format format = Format.HTML;

  @Option(names = "--separator", description = "For csv: comma or semicolon.")
  SpreadsheetCsv separator = SpreadsheetCsv.COMMA;

  @Option(
      names = "--language",
      paramLabel = "TAG",
      description =
          "For voters with none of the election's languages. By default, the first of en, de and fr in which the title is written, or else the first translation.")
  @Nullable String languageTag;

  @Option(
      names = "--postponement",
      paramLabel = "RECEIPT",
      description =
          "The receipt of the latest postponement, whose closing time this and all later letters state.")
  @Nullable Path postponementFile;

  public static void warnOfLaterReissue(
      RegistrarDirectory source, int rollIndex, OutputOptions output) throws IOException {
    if (source.getReissueHistory().readHistory(rollIndex).hasLaterSignature()) {
      output.printProgress(
          "warning: you signed a later reissue for voter number %s. If it was submitted, this letter's code is revoked: run 'reissue letter' with its receipt"
              .formatted(rollIndex));
    }
  }

  public static void warnOfUnknownState(
      ReceiptNotes notes, Path receiptFile, OutputOptions output) {
    if (notes.state() == ChangeState.UNKNOWN) {
      output.printProgress(
          "warning: 'submit' could not tell whether a later change has superseded %s. Repeat it before sending letters"
              .formatted(receiptFile));
    }
  }

  /** {@code rescheduleCount} postponements are known to be logged. */
  public LetterWriter createWriter(
      Manifest manifest, RegistrarDirectory source, int rescheduleCount, OutputOptions output)
      throws IOException {
    Mailing mailing =
        new Mailing(
            manifest,
            source.getRegistrar().getIndex(),
            readAddresses(),
            Optional.ofNullable(languageTag));
    for (LetterLanguage language : LetterLanguage.listOffered(manifest)) {
      if (!language.getMissingKeys().isEmpty()) {
        output.printProgress(
            "warning: the manifest has no text in language %s for %s, which letters have in English"
                .formatted(language, language.getMissingKeys()));
      }
    }
    source.requireManifest(manifest);
    Optional<PostponementReceipt> latest =
        selectPostponement(manifest, source.getReissueHistory(), rescheduleCount, output);
    if (latest.isPresent()) {
      mailing = mailing.withPostponement(latest.get().getEntry());
      mailing =
          latest.get().notes().closingOffset().map(mailing::withClosingOffset).orElse(mailing);
    }
    return new LetterWriter(
        source,
        mailing,
        switch (format) {
          case HTML -> new PrintFormat(mailing, PrintFormat.Size.STANDARD);
          case LARGE_PRINT -> new PrintFormat(mailing, PrintFormat.Size.LARGE);
          case CSV -> new MailMergeFormat(mailing, separator);
        });
  }

  private VotingAddresses readAddresses() throws IOException {
    return new VotingAddresses(
        BoardOptions.parseUrl(pageUrl),
        Optional.ofNullable(secondPageUrl).map(BoardOptions::parseUrl),
        Optional.ofNullable(checkerUrl).map(BoardOptions::parseUrl),
        addressesFile == null ? List.of() : AddressBook.read(addressesFile).getPublicUrls(),
        Optional.ofNullable(pageHash));
  }

  /**
   * Returns the given postponement, which it stores, or else the stored one. Refuses an outdated
   * one.
   */
  private Optional<PostponementReceipt> selectPostponement(
      Manifest manifest, ReissueHistory history, int rescheduleCount, OutputOptions output)
      throws IOException {
    Optional<PostponementReceipt> stored = readStoredPostponement(manifest, history);
    Optional<Path> damagedFile = history.findPostponementFile().filter(_ -> stored.isEmpty());
    int storedCount = stored.map(PostponementReceipt::getRescheduleCount).orElse(0);
    if (storedCount > history.findRescheduleCount().orElse(0)) {
      history.recordRescheduleCount(storedCount);
    }
    int knownCount = Math.max(rescheduleCount, readRecordedCount(history, damagedFile));
    if (postponementFile == null) {
      if (storedCount < knownCount && format == Format.CSV) {
        output.printProgress(
            "warning: the close was postponed; check the closing time in the mail merge's template");
      } else if (storedCount < knownCount) {
        throw new VerificationException(
            "postponement.missing",
            "the letter would state an outdated closing time; pass the receipt of postponement %s, from 'postpone submit', with --postponement"
                .formatted(knownCount));
      }
      return stored;
    }
    PostponementReceipt given = PostponementReceipt.readFile(postponementFile, manifest);
    if (given.isSuperseded(Math.max(storedCount, knownCount))) {
      throw new VerificationException(
          "postponement.superseded",
          "a later postponement has replaced that of %s; use its receipt%s"
              .formatted(
                  postponementFile,
                  damagedFile.map(file -> ". The stored copy " + file + " is damaged").orElse("")));
    }
    warnOfUnknownState(given.notes(), postponementFile, output);
    // Another copy of the stored receipt can lack its notes.
    if (given.getRescheduleCount() == storedCount && given.notes().closingOffset().isEmpty()) {
      return stored;
    }
    history.recordPostponement(
        given.getRescheduleCount(), given.notes().formatFile(given.receipt(), manifest));
    damagedFile.ifPresent(
        file ->
            output.printProgress(
                "warning: %s is damaged, so %s replaces it".formatted(file, postponementFile)));
    return Optional.of(given);
  }

  /** Where {@code history} has no number, the notes of its damaged receipt may still have it. */
  private static int readRecordedCount(ReissueHistory history, Optional<Path> damagedFile)
      throws IOException {
    OptionalInt count = history.findRescheduleCount();
    return count.isEmpty() && damagedFile.isPresent()
        ? ReceiptNotes.read(damagedFile.get()).rescheduleCount()
        : count.orElse(0);
  }

  private Optional<PostponementReceipt> readStoredPostponement(
      Manifest manifest, ReissueHistory history) throws IOException {
    Optional<Path> file = history.findPostponementFile();
    if (file.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(PostponementReceipt.readFile(file.get(), manifest));
    } catch (MalformedDataException | VerificationException damage) {
      if (postponementFile == null) {
        throw new MalformedDataException(
            file.get() + " is damaged; pass the latest postponement's receipt with --postponement",
            damage);
      }
      return Optional.empty();
    }
  }
}
