package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.mixvote.administration.input.ReceiptFiles;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.ElectionEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A revocation is permanent, so its receipt and the manifest suffice. */
@Command(
    name = "check-revocation",
    description = "Verify that a voter has no online ballot, and can cast none.")
final class CheckRevocationCommand implements Callable<Integer> {
  record Result(int voter, RevocationReason reason, long logIndex) {}

  @Parameters(
      paramLabel = "RECEIPT",
      description = "The receipt that the page gives a revoked voter.")
  Path receiptFile;

  @Mixin BoardOptions board;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    return board.runWithLocalManifest((manifest, _) -> checkReceipt(manifest));
  }

  private int checkReceipt(Manifest manifest) throws IOException {
    Receipt receipt =
        ReceiptFiles.readReceipt(
            receiptFile,
            "the receipt of a revocation",
            bytes -> Receipt.parseText(manifest.getLogIdentity(), bytes));
    receipt.verify(new CheckpointVerifier(manifest.getLogIdentity()));
    if (!(ElectionEntry.fromEntry(receipt.getEntry()) instanceof RevocationEntry entry)) {
      throw new MalformedDataException(receiptFile + ": is not the receipt of a revocation");
    }
    output.printResult(
        new Result(entry.rollIndex(), entry.reason(), receipt.getIndex()),
        "Voter number %s is revoked by log entry %s, with the reason %s. The voter has no online ballot, and can cast none."
            .formatted(entry.rollIndex(), receipt.getIndex(), entry.reason()));
    return ExitStatus.SUCCESS;
  }
}
