package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.input.ReceiptFiles;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.ManifestOptions;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.receipt.BallotLookup;
import org.mixvote.client.receipt.Evidence;
import org.mixvote.client.receipt.ReceiptCheck;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.TrackingCode;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What a voter can do with a receipt. */
@Command(
    name = "receipt",
    description = "Check or find a receipt, or verify evidence against the board.",
    subcommands = {
      ReceiptCommand.Check.class,
      FindReceiptCommand.class,
      CheckRevocationCommand.class,
      ReceiptCommand.VerifyEvidence.class
    })
public final class ReceiptCommand {
  record CheckResult(
      String status,
      String trackingCode,
      int voter,
      long logIndex,
      @Nullable String evidenceFile) {}

  static BallotReceipt readReceipt(Path file, Manifest manifest) throws IOException {
    return ReceiptFiles.readReceipt(
        file, "a ballot receipt", bytes -> BallotReceipt.parse(bytes, manifest));
  }

  @Command(name = "check", description = "Find out whether a ballot is saved, replaced or counted.")
  static final class Check implements Callable<Integer> {
    @Parameters(paramLabel = "RECEIPT", description = "A receipt file or a tracking code.")
    String receiptArgument;

    @Mixin LookupOptions source;

    @Option(
        names = "--voter",
        paramLabel = "NUMBER",
        description = "Also check that the ballot is this voter's.")
    @Nullable Integer rollIndex;

    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      return source.runWithLookup(output, this::checkReceipt);
    }

    private int checkReceipt(BallotLookup lookup) throws IOException {
      BallotReceipt receipt = loadReceipt(lookup);
      if (rollIndex != null) {
        receipt.requireRollIndex(rollIndex);
      }
      ReceiptCheck check = lookup.checkReceipt(receipt);
      String evidenceFile =
          check.evidence().isPresent() ? source.board.saveEvidence(check.evidence().get()) : null;
      output.printResult(
          new CheckResult(
              check.status().name().toLowerCase(Locale.ROOT),
              receipt.getTrackingCode().toString(),
              receipt.getRollIndex(),
              receipt.getLogIndex(),
              evidenceFile),
          "Ballot %s of voter %s %s"
              .formatted(
                  receipt.getTrackingCode(),
                  receipt.getRollIndex(),
                  describeStatus(check.status(), evidenceFile)));
      return ExitStatus.of(check.status() != ReceiptStatus.CONTRADICTED);
    }

    private BallotReceipt loadReceipt(BallotLookup lookup) throws IOException {
      Path file = Path.of(receiptArgument);
      if (Files.exists(file)) {
        return readReceipt(file, lookup.getManifest());
      }
      String codeText = PageLinks.extractCode(receiptArgument, "tracking");
      TrackingCode code;
      try {
        code = TrackingCode.parse(codeText);
      } catch (MalformedDataException exception) {
        if (receiptArgument.contains("://") || !codeText.equals(receiptArgument)) {
          throw new MalformedDataException(
              "the link %s has no complete tracking code; copy the whole link"
                  .formatted(receiptArgument),
              exception);
        }
        if (receiptArgument.matches(".*[./].*")) {
          throw new NoSuchFileException(receiptArgument);
        }
        throw new MalformedDataException(
            "%s is neither a file nor a tracking code: %s"
                .formatted(receiptArgument, exception.getMessage()),
            exception);
      }
      return lookup
          .findBallot(code)
          .orElseThrow(
              () ->
                  new VerificationException(
                      "receipt.absent", "the board has no ballot with tracking code " + code));
    }

    static String describeStatus(ReceiptStatus status, @Nullable String evidenceFile) {
      return switch (status) {
        case SAVED -> "is saved, and is the voter's current ballot. The count has not finished.";
        case REPLACED ->
            "was replaced by a later ballot. If you did not cast one, someone else has your codes.";
        case COUNTED -> "was counted in the certified result.";
        case NOT_COUNTED -> "is saved, but too few ballots were cast for a secret count.";
        case CANCELLED -> "is saved, but the election was cancelled, so no ballot is counted.";
        case CONTRADICTED ->
            "has a valid receipt that the board contradicts. Send %s to the election officials and to an auditor."
                .formatted(evidenceFile == null ? "the receipt" : evidenceFile);
      };
    }
  }

  @Command(name = "verify-evidence", description = "Verify an evidence file, offline.")
  static final class VerifyEvidence implements Callable<Integer> {
    @Parameters(
        paramLabel = "EVIDENCE",
        description = "The file that 'vote' or 'receipt check' wrote.")
    Path evidenceFile;

    @Mixin ManifestOptions manifestOptions;
    @Mixin OutputOptions output;

    @Override
    public Integer call() throws IOException {
      Manifest manifest = manifestOptions.readManifest();
      String finding =
          DocumentFiles.readDocument(evidenceFile, "an evidence file", Evidence::parse)
              .verify(manifest);
      output.printResult(Map.of("finding", finding), "The evidence is valid: " + finding);
      return ExitStatus.SUCCESS;
    }
  }
}
