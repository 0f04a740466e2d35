package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.client.voting.VoterSession;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.BallotOpening;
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
  private static final String FIND_ADVICE = "'mixvote receipt find' shows which ballot is current.";

  @Mixin BoardOptions board;

  @Mixin CredentialOptions credential;

  @Option(
      names = "--receipt",
      required = true,
      paramLabel = "FILE",
      description = "The receipt file to create.")
  Path receiptFile;

  @Option(
      names = "--answer",
      paramLabel = "QUESTION=CHOICE",
      description = "An answer, for scripts. Other users of this computer can see arguments.")
  @Nullable List<String> givenAnswers;

  @Mixin BallotText ballotText;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    int rollIndex = credential.getRollIndex();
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
          String fingerprint =
              BallotOpening.computeFingerprint(
                  manifest.getElectionId(), pending.readBallot().getCiphertextBytes());
          if (outcome instanceof CastOutcome.Saved saved) {
            DurableFiles.writeFile(receiptFile, saved.receipt().toBytes());
          }
          if (!(outcome instanceof CastOutcome.Unconfirmed)) {
            Files.deleteIfExists(pendingFile);
          }
          printOutcome(outcome, isResend, fingerprint);
          return ExitStatus.of(outcome instanceof CastOutcome.Saved);
        });
  }

  private CastOutcome castNewBallot(
      Manifest manifest, VoterClient client, PendingBallotFile pending) throws IOException {
    VoterInput input = new VoterInput(manifest, LineInput.openSystemInput());
    VoterSession session = credential.openSession(client, input);
    List<Integer> answers =
        input.readAnswers(Objects.requireNonNullElse(givenAnswers, List.of()), ballotText);
    try {
      return session.castVote(answers, board.getTimeout(), pending::writeBallot);
    } catch (VerificationException refusal) {
      if (Set.of("voter.polls_closed", "voter.already_voted").contains(refusal.getCheckName())) {
        output.printProgress(FIND_ADVICE);
      }
      throw refusal;
    }
  }

  private void printOutcome(CastOutcome outcome, boolean isResend, String fingerprint) {
    String prefix =
        isResend
            ? "Resent the pending ballot of an earlier run, with the answers given then.\nIf you have voted since, "
                + FIND_ADVICE
                + "\n"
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
                  "fingerprint",
                  fingerprint,
                  "log_index",
                  receipt.getLogIndex()),
              "%sYour ballot is saved.\nTracking code: %s\nBallot fingerprint: %s\nReceipt: %s"
                  .formatted(prefix, receipt.getTrackingCode(), fingerprint, receiptFile));
      case CastOutcome.Refused(String code, String message) ->
          output.printResult(
              Map.of("status", "refused", "resent", isResend, "code", code, "message", message),
              "%sThe ballot was refused and will not count (%s): %s"
                  .formatted(prefix, code, message));
      case CastOutcome.Unconfirmed(String reason) ->
          output.printResult(
              Map.of(
                  "status",
                  "unconfirmed",
                  "resent",
                  isResend,
                  "fingerprint",
                  fingerprint,
                  "message",
                  reason),
              """
              %sThe ballot is not saved yet, but may still count: %s
              Ballot fingerprint: %s
              Run the same command again to resend it. %s
              """
                  .formatted(prefix, reason, fingerprint, FIND_ADVICE));
    }
  }
}
