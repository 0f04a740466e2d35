package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ErrorReporter;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputFiles;
import org.mixvote.cli.OutputOptions;
import org.mixvote.client.receipt.ReceiptCheck;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.client.receipt.ReplicaLookup;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.client.voting.VoterSession;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotOpening;
import org.mixvote.election.entry.BallotEntry;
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

  private record Cast(Ballot ballot, CastOutcome outcome) {}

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
          Cast cast = isResend ? resendBallot(client, pending) : castNewBallot(client, pending);
          boolean isReplaced = false;
          if (cast.outcome() instanceof CastOutcome.Saved(BallotReceipt receipt)) {
            saveReceipt(manifest, receipt);
            isReplaced = isResend && isReplaced(client, receipt);
          }
          if (!(cast.outcome() instanceof CastOutcome.Unconfirmed)) {
            pending.deleteBallot(cast.ballot());
          }
          String fingerprint =
              BallotOpening.computeFingerprint(
                  manifest.getElectionId(), cast.ballot().getCiphertextBytes());
          printOutcome(cast.outcome(), isResend, isReplaced, fingerprint);
          return ExitStatus.of(cast.outcome() instanceof CastOutcome.Saved && !isReplaced);
        });
  }

  private Cast resendBallot(VoterClient client, PendingBallotFile pending) throws IOException {
    Ballot ballot = pending.readBallot();
    if (Files.exists(receiptFile, LinkOption.NOFOLLOW_LINKS)
        && !hasReceipt(client.getManifest(), new BallotEntry(ballot).computeHash())) {
      throw new FileAlreadyExistsException(
          receiptFile.toString(),
          null,
          "already exists, and is not overwritten. It is not the receipt of the ballot in %s; to resend that ballot, rename %s first"
              .formatted(pending.file(), receiptFile));
    }
    return new Cast(ballot, Futures.await(client.castBallot(ballot, board.getTimeout())));
  }

  private Cast castNewBallot(VoterClient client, PendingBallotFile pending) throws IOException {
    VoterInput input = new VoterInput(client.getManifest(), LineInput.openSystemInput());
    VoterSession session = credential.openSession(client, input);
    List<Integer> answers =
        input.readAnswers(Objects.requireNonNullElse(givenAnswers, List.of()), ballotText);
    try {
      List<Ballot> sentBallots = new ArrayList<>();
      CastOutcome outcome =
          session.castVote(
              answers,
              board.getTimeout(),
              ballot -> {
                reserveReceiptFile(pending, ballot);
                sentBallots.add(ballot);
              });
      return new Cast(sentBallots.getLast(), outcome);
    } catch (VerificationException refusal) {
      if (Set.of("voter.polls_closed", "voter.already_voted").contains(refusal.getCheckName())) {
        output.printProgress(FIND_ADVICE);
      }
      throw refusal;
    }
  }

  /**
   * Another run may have finished during the input. It writes its receipt before it deletes its
   * pending file.
   */
  private void reserveReceiptFile(PendingBallotFile pending, Ballot ballot) throws IOException {
    pending.writeBallot(ballot);
    if (Files.exists(receiptFile, LinkOption.NOFOLLOW_LINKS)) {
      pending.deleteBallot(ballot);
      throw new FileAlreadyExistsException(
          receiptFile.toString(),
          null,
          "already exists, and is not overwritten, so this ballot was not sent");
    }
  }

  /** An interrupted or concurrent run may have written the same ballot's receipt. */
  private void saveReceipt(Manifest manifest, BallotReceipt receipt) throws IOException {
    try {
      DurableFiles.createFile(receiptFile, receipt.toBytes());
    } catch (IOException failure) {
      if (!hasReceipt(manifest, receipt.getBallotHash())) {
        throw createLoggedBallotFailure(receipt, "its receipt could not be written", failure);
      }
    }
  }

  private boolean hasReceipt(Manifest manifest, Hash ballotHash) {
    try {
      return ReceiptCommand.readReceipt(receiptFile, manifest).getBallotHash().equals(ballotHash);
    } catch (IOException | MalformedDataException | VerificationException _) {
      return false;
    }
  }

  /**
   * The board answers a resend with the ballot's receipt even if a later ballot has replaced it.
   */
  private boolean isReplaced(VoterClient client, BallotReceipt receipt) throws IOException {
    ReceiptCheck check;
    try {
      check = new ReplicaLookup(client, board.getTimeout()).checkReceipt(receipt);
    } catch (IOException failure) {
      throw createLoggedBallotFailure(
          receipt, "the board did not confirm that it is still the current one", failure);
    }
    if (check.status() == ReceiptStatus.CONTRADICTED) {
      String evidenceFile =
          check.evidence().isPresent() ? board.saveEvidence(check.evidence().get()) : null;
      throw new VerificationException(
          "receipt.contradicted",
          "ballot %s %s"
              .formatted(
                  receipt.getTrackingCode(),
                  ReceiptCommand.Check.describeStatus(check.status(), evidenceFile)));
    }
    return check.status() == ReceiptStatus.REPLACED;
  }

  private static IOException createLoggedBallotFailure(
      BallotReceipt receipt, String problem, IOException cause) {
    return new IOException(
        "the ballot is logged with the tracking code %s and the fingerprint %s, but %s (%s). Run the same command again; it casts no second ballot"
            .formatted(
                receipt.getTrackingCode(),
                receipt.computeFingerprint(),
                problem,
                ErrorReporter.describeFailure(cause)),
        cause);
  }

  private void printOutcome(
      CastOutcome outcome, boolean isResend, boolean isReplaced, String fingerprint) {
    String prefix =
        isResend
            ? "Resent the pending ballot of an earlier run, with the answers given then.\n"
            : "";
    switch (outcome) {
      case CastOutcome.Saved(BallotReceipt receipt) ->
          output.printResult(
              Map.of(
                  "status",
                  isReplaced ? "replaced" : "saved",
                  "resent",
                  isResend,
                  "tracking_code",
                  receipt.getTrackingCode().toString(),
                  "fingerprint",
                  fingerprint,
                  "log_index",
                  receipt.getLogIndex()),
              "%s%s\nTracking code: %s\nBallot fingerprint: %s\nReceipt: %s"
                  .formatted(
                      prefix,
                      isReplaced
                          ? "A later ballot has replaced it, so it does not count. " + FIND_ADVICE
                          : "Your ballot is saved.",
                      receipt.getTrackingCode(),
                      fingerprint,
                      receiptFile));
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
