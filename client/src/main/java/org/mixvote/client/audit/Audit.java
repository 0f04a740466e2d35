package org.mixvote.client.audit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.archive.ArchiveInventory;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.board.TiledLog;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.Futures;

/** Recomputes an election from its board, trusting nothing but the election id. */
public final class Audit {
  @FunctionalInterface
  private interface Check<T> {
    T runCheck() throws IOException;
  }

  private final BoardSource source;
  private final AuditOptions options;
  private final AuditListener listener;
  private final SequencedMap<String, AuditCheck> checks = new LinkedHashMap<>();
  private volatile String currentCheckName = "";
  private @Nullable TiledLog longestLog;

  private Audit(BoardSource source, AuditOptions options, AuditListener listener) {
    this.source = source;
    this.options = options;
    this.listener = listener;
  }

  /** Runs every check once, from the start. */
  public static AuditReport auditBoard(BoardSource source, Hash electionId, AuditListener listener)
      throws InterruptedIOException {
    return auditBoard(source, electionId, AuditOptions.SINGLE_PASS, listener);
  }

  /** Runs every check. A damaged, unreachable or unfinished board yields a failed report. */
  public static AuditReport auditBoard(
      BoardSource source, Hash electionId, AuditOptions options, AuditListener listener)
      throws InterruptedIOException {
    Audit audit = new Audit(source, options, listener);
    try {
      AuditedElection election = audit.runChecks(electionId);
      return new AuditReport(List.copyOf(audit.checks.values()), Optional.of(election));
    } catch (InterruptedIOException interruption) {
      throw interruption;
    } catch (IOException | MalformedDataException | VerificationException failure) {
      String name = audit.currentCheckName;
      audit.checks.putLast(name, AuditCheck.ofFailure(name, failure));
      return new AuditReport(List.copyOf(audit.checks.values()), Optional.empty());
    }
  }

  private AuditedElection runChecks(Hash electionId) throws IOException {
    Manifest manifest =
        recordCheck(
            "manifest",
            () -> source.readManifest(electionId),
            _ -> "the manifest has the election id " + electionId);
    AuditState state = openState(electionId);
    PrefixVerifier verifier =
        retryWhileFollowing(
            () ->
                recordCheck(
                    "roll",
                    () ->
                        new PrefixVerifier(
                            source, manifest, state, options.stateFile(), this::reportProgress),
                    _ ->
                        "the roll matches the manifest and holds %s valid keys"
                            .formatted(manifest.getRollSize())));
    CertifiedCheckpoint checkpoint = followLog(manifest, verifier);
    recordCheck(
        "outcome",
        () -> requireOutcome(verifier.getSnapshot()),
        outcome -> "the outcome is " + outcome);
    TranscriptReport transcript =
        retryWhileFollowing(
            () -> recordCheck("result", verifier::verifyResult, Audit::describeResult));
    retryWhileFollowing(
        () ->
            recordCheck(
                "blobs",
                () -> verifier.verifyRemainingBlobs(source.getDirectory().isPresent()),
                "%s blobs match their hashes"::formatted));
    return new AuditedElection(manifest, checkpoint, verifier.getElection(), transcript);
  }

  private AuditState openState(Hash electionId) throws IOException {
    Optional<Path> file = options.stateFile();
    if (file.isEmpty()) {
      return AuditState.createEmpty(electionId);
    }
    return recordCheck(
        "state",
        () -> AuditState.openFile(file.get(), electionId),
        state ->
            "according to %s, earlier runs verified %s entries and %s proofs"
                .formatted(file.get(), state.verifiedEntryCount(), state.verifiedProofs().size()));
  }

  private CertifiedCheckpoint followLog(Manifest manifest, PrefixVerifier verifier)
      throws IOException {
    while (true) {
      CertifiedCheckpoint checkpoint =
          retryWhileFollowing(() -> verifyNewestLog(manifest, verifier));
      ElectionSnapshot snapshot = verifier.getSnapshot();
      if (snapshot.getOutcome().isPresent() || options.pollInterval().isEmpty()) {
        return checkpoint;
      }
      listener.reportWaiting(
          "the phase is %s; so far, %s ballots are valid and %s"
              .formatted(
                  snapshot.getPhase(), snapshot.turnout().ballotCount(), describeProofs(snapshot)));
      Futures.sleep(options.pollInterval().get());
    }
  }

  private CertifiedCheckpoint verifyNewestLog(Manifest manifest, PrefixVerifier verifier)
      throws IOException {
    TiledLog log =
        recordCheck(
            "checkpoint",
            () -> openLongestLog(manifest),
            opened ->
                "a quorum of replicas signed a log of %s entries with the root %s"
                    .formatted(opened.getCheckpoint().getSize(), opened.getCheckpoint().getRoot()));
    ElectionSnapshot snapshot =
        recordCheck(
            "log",
            () -> verifier.verifyEntries(log),
            folded ->
                "every entry is valid, including the key ceremony and %s ballots of %s credentials"
                    .formatted(folded.turnout().ballotCount(), folded.turnout().voterCount()));
    Optional<Path> directory = source.getDirectory();
    if (directory.isPresent()) {
      recordCheck(
          "files",
          () ->
              ArchiveInventory.verifyFiles(
                  directory.get(),
                  log,
                  log.getCheckpoint().toNote(manifest.getLogIdentity()),
                  snapshot.blobs()),
          "the archive has exactly the %s files of the board"::formatted);
    }
    recordCheck("proofs", verifier::verifyProofs, Audit::describeProofs);
    return log.getCheckpoint();
  }

  /** The copies that answer now may be behind one that answered earlier. */
  private TiledLog openLongestLog(Manifest manifest) throws IOException {
    TiledLog log = source.openLog(manifest.getLogIdentity());
    if (longestLog != null
        && longestLog.getCheckpoint().getSize() > log.getCheckpoint().getSize()) {
      longestLog.requirePrefix(log.getCheckpoint());
    } else {
      longestLog = log;
    }
    return longestLog;
  }

  private static Outcome requireOutcome(ElectionSnapshot snapshot) {
    return snapshot
        .getOutcome()
        .orElseThrow(
            () ->
                new VerificationException(
                    "audit.unfinished",
                    "the election is unfinished: the log ends after %s entries, in the phase %s"
                        .formatted(snapshot.logSize(), snapshot.getPhase())));
  }

  private static String describeProofs(ElectionSnapshot snapshot) {
    return "the proofs confirm the decisions on commitments (%s) and shuffles (%s)"
        .formatted(
            describeDecisions(snapshot.commitments().values()),
            describeDecisions(snapshot.cascade().map(Cascade::getShuffles).orElse(List.of())));
  }

  private static String describeDecisions(Collection<? extends Review<?>> reviews) {
    List<ReviewStatus> statuses = reviews.stream().map(Review::status).toList();
    return "%s accepted, %s rejected"
        .formatted(
            Collections.frequency(statuses, ReviewStatus.ACCEPTED),
            Collections.frequency(statuses, ReviewStatus.REJECTED));
  }

  private static String describeResult(TranscriptReport report) {
    return report
        .tally()
        .map(
            tally ->
                "the certified totals are the proven decryption of %s ballots after a chain of %s shuffles"
                    .formatted(tally.countedBallotCount(), report.acceptedShuffles().size()))
        .orElse("there were too few ballots, and none was decrypted");
  }

  /** Unavailable data says nothing about the election, so a follower waits for it. */
  private <T> T retryWhileFollowing(Check<T> check) throws IOException {
    while (true) {
      try {
        return check.runCheck();
      } catch (IOException failure) {
        if (failure instanceof InterruptedIOException || options.pollInterval().isEmpty()) {
          throw failure;
        }
        listener.reportWaiting(
            "retrying the check %s: %s".formatted(currentCheckName, failure.getMessage()));
        Futures.sleep(options.pollInterval().get());
      }
    }
  }

  private <T> T recordCheck(String name, Check<T> check, Function<T, String> describer)
      throws IOException {
    // A repeated check supersedes its earlier result and those that depended on it.
    while (checks.containsKey(name)) {
      checks.pollLastEntry();
    }
    currentCheckName = name;
    try {
      T value = check.runCheck();
      checks.putLast(name, AuditCheck.ofSuccess(name, describer.apply(value)));
      return value;
    } catch (UncheckedIOException exception) {
      throw requireNonNull(exception.getCause());
    }
  }

  private void reportProgress(long completedCount, long totalCount) {
    listener.reportProgress(currentCheckName, completedCount, totalCount);
  }
}
