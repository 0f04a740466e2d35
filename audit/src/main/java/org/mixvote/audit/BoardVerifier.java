package org.mixvote.audit;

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
import org.mixvote.audit.archive.ArchiveInventory;
import org.mixvote.audit.source.BoardReader;
import org.mixvote.audit.source.LogTracker;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.verification.FaultyEntryException;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.election.verification.TranscriptReport;

/** Recomputes an election from its board, trusting nothing but the election id. */
public final class BoardVerifier {
  private final BoardReader source;
  private final Optional<Path> stateFile;
  private final AuditHost host;
  private final ReadRetrier retrier;
  private final SequencedMap<String, AuditCheck> checks = new LinkedHashMap<>();
  private volatile String currentCheckName = "";
  private @Nullable TiledLog longestLog;
  private String sourceWarnings = "";
  private List<Misconduct> unfinishedMisconduct = List.of();

  private BoardVerifier(BoardReader source, Optional<Path> stateFile, AuditHost host) {
    this.source = source;
    this.stateFile = stateFile;
    this.host = host;
    this.retrier = new ReadRetrier(host, () -> currentCheckName);
  }

  /**
   * Runs every check. A damaged, unreachable or unfinished board yields a failed report.
   *
   * @param stateFile records verified work, and is trusted when it is read back
   */
  public static AuditReport verifyBoard(
      BoardReader source, Hash electionId, Optional<Path> stateFile, AuditHost host)
      throws InterruptedIOException {
    BoardVerifier audit = new BoardVerifier(source, stateFile, host);
    try {
      AuditedElection election = audit.runChecks(electionId);
      return audit.buildReport(Optional.of(election), election.transcript().misconduct());
    } catch (InterruptedIOException interruption) {
      throw interruption;
    } catch (IOException | MalformedDataException | VerificationException failure) {
      String name = audit.currentCheckName;
      audit.checks.putLast(name, AuditCheck.ofFailure(name, failure));
      return audit.buildReport(
          Optional.empty(),
          failure instanceof FaultyEntryException faulty
              ? faulty.getMisconduct()
              : audit.unfinishedMisconduct);
    }
  }

  private AuditReport buildReport(Optional<AuditedElection> election, List<Misconduct> misconduct) {
    return new AuditReport(
        List.copyOf(checks.values()),
        election,
        Optional.ofNullable(longestLog).map(TiledLog::getCheckpoint),
        misconduct);
  }

  private AuditedElection runChecks(Hash electionId) throws IOException {
    Manifest manifest =
        recordCheck(
            "manifest",
            () -> source.readManifest(electionId),
            read ->
                "the manifest of this %s has the election id %s"
                    .formatted(read.isRehearsal() ? "rehearsal" : "binding election", electionId));
    AuditState state = openState(electionId);
    BlobCoverage blobs = new BlobCoverage(source, retrier, this::reportProgress);
    PrefixVerifier verifier =
        recordCheck(
            "roll",
            () -> new PrefixVerifier(blobs, manifest, state, stateFile, this::reportProgress),
            _ ->
                "the roll matches the manifest, and its %s keys are valid points"
                    .formatted(manifest.getRollSize()));
    TiledLog log = followLog(manifest, verifier);
    recordCheck("outcome", () -> requireOutcome(verifier), outcome -> "the outcome is " + outcome);
    TranscriptReport transcript =
        recordCheck(
            "result",
            () -> verifier.verifyResult(verifier.getSnapshot()),
            report -> describeResult(report, verifier.getSnapshot()));
    ElectionSnapshot outcome = verifier.getFacts().getOutcomeSnapshot();
    Hash outcomeLogRoot = retrier.retryRead(() -> log.computeRoot(outcome.logSize()));
    // After the outcome, only an accusation can add a finding.
    boolean hasLateAccusation =
        verifier.getSnapshot().count().accusations().size() > outcome.count().accusations().size();
    TranscriptReport outcomeTranscript =
        hasLateAccusation
            ? recordCheck(
                "result",
                () -> verifier.verifyResult(outcome),
                report -> describeResult(report, outcome))
            : transcript;
    recordCheck(
        "blobs",
        () -> verifier.verifyRemainingBlobs(source.getDirectory().isPresent()),
        "%s blobs match their hashes"::formatted);
    return new AuditedElection(
        manifest,
        log.getCheckpoint(),
        verifier.getElection(),
        transcript,
        verifier.getFacts().buildFacts(outcomeLogRoot),
        outcome,
        outcomeTranscript);
  }

  private AuditState openState(Hash electionId) throws IOException {
    if (stateFile.isEmpty()) {
      return AuditState.createEmpty(electionId);
    }
    return recordCheck(
        "state",
        () -> AuditState.openFile(stateFile.get(), electionId),
        state ->
            "according to %s, earlier runs verified %s entries and %s proofs"
                .formatted(
                    stateFile.get(), state.verifiedEntryCount(), state.verifiedProofs().size()));
  }

  private TiledLog followLog(Manifest manifest, PrefixVerifier verifier) throws IOException {
    LogTracker tracker = new LogTracker(source, manifest.getLogIdentity(), _ -> false);
    while (true) {
      TiledLog log = retrier.retryRead(() -> verifyNewestLog(manifest, tracker, verifier));
      ElectionSnapshot snapshot = verifier.getSnapshot();
      String progress =
          "the phase is %s; so far, %s ballots are valid and %s%s"
              .formatted(
                  snapshot.getPhase(),
                  snapshot.turnout().ballotCount(),
                  describeProofs(snapshot),
                  sourceWarnings);
      boolean needsAnotherPoll =
          snapshot.getOutcome().isPresent()
              ? source.stopSkippingCopies()
              : host.awaitRetry(progress);
      if (!needsAnotherPoll) {
        return log;
      }
    }
  }

  private TiledLog verifyNewestLog(Manifest manifest, LogTracker tracker, PrefixVerifier verifier)
      throws IOException {
    TiledLog log =
        recordCheck(
            "checkpoint",
            () -> openLongestLog(tracker),
            opened ->
                "a quorum of replicas signed a log of %s entries with the root %s%s"
                    .formatted(
                        opened.getCheckpoint().getSize(),
                        opened.getCheckpoint().getRoot(),
                        sourceWarnings));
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
    recordCheck("proofs", verifier::verifyProofs, BoardVerifier::describeProofs);
    return log;
  }

  /** The copies that answer now may be behind one that answered earlier. */
  private TiledLog openLongestLog(LogTracker tracker) throws IOException {
    sourceWarnings = tracker.selectLog().formatWarnings();
    longestLog = tracker.findLongestLog().orElseThrow();
    return longestLog;
  }

  private Outcome requireOutcome(PrefixVerifier verifier) {
    ElectionSnapshot snapshot = verifier.getSnapshot();
    if (snapshot.getOutcome().isEmpty()) {
      unfinishedMisconduct = verifier.listUnfinishedMisconduct();
    }
    return snapshot
        .getOutcome()
        .orElseThrow(
            () ->
                new VerificationException(
                    "audit.unfinished",
                    "the election is unfinished: the log ends after %s entries, in the phase %s%s"
                        .formatted(snapshot.logSize(), snapshot.getPhase(), sourceWarnings)));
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

  private static String describeResult(TranscriptReport report, ElectionSnapshot snapshot) {
    return report
        .tally()
        .map(
            tally ->
                "the certified totals are the proven decryption of %s ballots after a chain of %s shuffles"
                    .formatted(tally.countedBallotCount(), report.acceptedShuffles().size()))
        .orElse(
            snapshot.isCancelled()
                ? "the election was cancelled, and no ballot was decrypted"
                : "there were too few ballots, and none was decrypted");
  }

  private <T> T recordCheck(
      String name, ReadRetrier.Operation<T> check, Function<T, String> describer)
      throws IOException {
    // A repeated check supersedes its earlier result and those that depended on it.
    while (checks.containsKey(name)) {
      checks.pollLastEntry();
    }
    currentCheckName = name;
    try {
      T value = check.computeResult();
      checks.putLast(name, AuditCheck.ofSuccess(name, describer.apply(value)));
      return value;
    } catch (UncheckedIOException exception) {
      throw requireNonNull(exception.getCause());
    }
  }

  private void reportProgress(long completedCount, long totalCount) {
    host.reportProgress(currentCheckName, completedCount, totalCount);
  }
}
