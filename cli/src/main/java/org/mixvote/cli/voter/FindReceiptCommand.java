package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.receipt.BallotLookup;
import org.mixvote.client.receipt.ReceiptChecker;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.statement.PollState;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.common.DurableFiles;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tells a voter who has only the codes which ballot is current, in any phase. */
@Command(
    name = "find",
    description = "Find your current ballot with your codes, and save its receipt.")
final class FindReceiptCommand implements Callable<Integer> {
  record NoBallot(String status, int voter, PollState.Stage polls) {}

  record FoundBallot(
      ReceiptStatus status,
      int voter,
      PollState.Stage polls,
      String trackingCode,
      String fingerprint,
      long logIndex) {}

  @Mixin LookupOptions source;
  @Mixin CredentialOptions credential;

  @Option(names = "--receipt", paramLabel = "FILE", description = "The receipt file to create.")
  @Nullable Path receiptFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    if (receiptFile != null) {
      OutputFiles.prepareNewFiles(receiptFile);
    }
    return source.runWithLookup(output, this::findBallot);
  }

  private int findBallot(BallotLookup lookup) throws IOException {
    Manifest manifest = lookup.getManifest();
    CredentialKey key =
        credential.readKey(manifest, new VoterInput(manifest, LineInput.openSystemInput()));
    BallotLookup.CurrentBallot current = lookup.findCurrentBallot(credential.getRollIndex(), key);
    PollState polls = current.pollState();
    if (current.receipt().isPresent()) {
      reportBallot(current.receipt().get(), polls);
    } else {
      output.printResult(
          new NoBallot("no_ballot", credential.getRollIndex(), polls.stage()),
          "No ballot of voter %s is saved%s"
              .formatted(
                  credential.getRollIndex(),
                  polls.hasClosed()
                      ? ", and polls have closed."
                      : " so far. One that was sent without a confirmation may still be saved."));
    }
    return ExitStatus.SUCCESS;
  }

  private void reportBallot(BallotReceipt receipt, PollState polls) throws IOException {
    if (receiptFile != null) {
      DurableFiles.createFile(receiptFile, receipt.toBytes());
    }
    ReceiptStatus status = ReceiptChecker.getCurrentBallotStatus(polls);
    FoundBallot ballot =
        new FoundBallot(
            status,
            receipt.getRollIndex(),
            polls.stage(),
            receipt.getTrackingCode().toString(),
            receipt.computeFingerprint(),
            receipt.getLogIndex());
    output.printResult(
        ballot,
        """
        Ballot %s of voter %s %s
        Ballot fingerprint: %s
        %sIf you did not cast this ballot, someone else has your codes: tell the election office.
        """
            .formatted(
                ballot.trackingCode(),
                ballot.voter(),
                ReceiptCommand.Check.describeStatus(status, null),
                ballot.fingerprint(),
                receiptFile == null ? "" : "Receipt: " + receiptFile + "\n"));
  }
}
