package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.cli.UsageException;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.client.voting.VoterSession;
import org.mixvote.common.DurableFiles;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.transport.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Casts one ballot. Running the same command again never casts a second one. */
@Command(
    name = "vote",
    description = {
      "Cast a ballot and save its receipt.",
      "Codes and answers are asked for, or read one a line from standard input."
    })
public final class VoteCommand implements Callable<Integer> {
  @Mixin BoardOptions board;

  @Option(
      names = "--voter",
      required = true,
      paramLabel = "NUMBER",
      description = "The voter number on your letters.")
  Integer rollIndex;

  @Option(
      names = "--receipt",
      required = true,
      paramLabel = "FILE",
      description = "The receipt file to create.")
  Path receiptFile;

  @Option(
      names = "--codes",
      paramLabel = "FILE",
      description = "Read the codes from this file, one a line.")
  @Nullable Path codesFile;

  @Option(
      names = "--answer",
      paramLabel = "QUESTION=CHOICE",
      description = "An answer, for scripts. Other users of this computer can see arguments.")
  @Nullable List<String> givenAnswers;

  @Mixin BallotText ballotText;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    UsageException.requireRange("--voter", rollIndex, 0, Integer.MAX_VALUE);
    Path pendingFile = Path.of(receiptFile + ".pending");
    boolean isResend = Files.exists(pendingFile);
    if (!isResend) {
      OutputFiles.prepareNewFiles(receiptFile);
    }
    return board.runWithClient(
        (manifest, client) -> {
          PendingBallotFile pending =
              new PendingBallotFile(pendingFile, manifest.getElectionId(), rollIndex);
          CastOutcome outcome =
              isResend
                  ? Futures.await(client.castBallot(pending.readBallot(), board.getTimeout()))
                  : castNewBallot(manifest, client, pending);
          if (outcome instanceof CastOutcome.Saved saved) {
            DurableFiles.writeFile(receiptFile, saved.receipt().toBytes());
          }
          if (!(outcome instanceof CastOutcome.Unconfirmed)) {
            Files.deleteIfExists(pendingFile);
          }
          printOutcome(outcome, isResend);
          return ExitStatus.of(outcome instanceof CastOutcome.Saved);
        });
  }

  private CastOutcome castNewBallot(
      Manifest manifest, VoterClient client, PendingBallotFile pending) throws IOException {
    VoterInput input = new VoterInput(manifest, LineInput.openSystemInput());
    List<VoterCode> codes = codesFile == null ? input.promptForCodes() : input.readCodes(codesFile);
    List<Integer> answers =
        input.readAnswers(Objects.requireNonNullElse(givenAnswers, List.of()), ballotText);
    CredentialKey key = CredentialKey.derive(manifest.getNonce(), rollIndex, codes);
    return new VoterSession(client, rollIndex, key)
        .castVote(answers, board.getTimeout(), pending::writeBallot);
  }

  private void printOutcome(CastOutcome outcome, boolean isResend) {
    String prefix =
        isResend
            ? "Resent the pending ballot of an earlier run, with the answers given then.\n"
            : "";
    switch (outcome) {
      case CastOutcome.Saved(BallotReceipt receipt) ->
          output.printResult(
              Map.of(
                  "status",
                  "saved",
                  "resent",
                  isResend,
                  "tracking_code",
                  receipt.getTrackingCode().toString(),
                  "log_index",
                  receipt.getLogIndex()),
              "%sYour ballot is saved.\nTracking code: %s\nReceipt: %s"
                  .formatted(prefix, receipt.getTrackingCode(), receiptFile));
      case CastOutcome.Refused(String code, String message) ->
          output.printResult(
              Map.of("status", "refused", "resent", isResend, "code", code, "message", message),
              "%sThe ballot was refused and will not count (%s): %s"
                  .formatted(prefix, code, message));
      case CastOutcome.Unconfirmed(String reason) ->
          output.printResult(
              Map.of("status", "unconfirmed", "resent", isResend, "message", reason),
              """
              %sThe ballot is not saved yet, but may still count: %s
              Run the same command again to resend it.
              """
                  .formatted(prefix, reason));
    }
  }
}
