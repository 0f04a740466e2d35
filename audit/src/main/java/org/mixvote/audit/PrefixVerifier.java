package org.mixvote.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.audit.facts.FactsRecorder;
import org.mixvote.audit.source.BlobSequence;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.EntryHeader;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.InvalidLogException;
import org.mixvote.election.state.Phase;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.BatchChecker;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.FaultyEntryException;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/** Verifies ever longer prefixes of one log, each entry and each proof once. Not thread-safe. */
final class PrefixVerifier {
  /**
   * Each further batch costs about a third of one trustee's proofs; see journal/decisions/audit.md.
   */
  private static final int TRUSTEES_PER_SAVED_BATCH = 8;

  private final LogIdentity identity;
  private final ElectionState election;
  private final FactsRecorder facts;
  private final Optional<Path> stateFile;
  private final BiConsumer<Long, Long> progressListener;
  private final BlobCoverage blobs;
  private final TranscriptVerifier verifier;
  private final BatchChecker batches;
  private final Set<Hash> resumedProofs;
  private AuditState state;

  /** Reads and verifies the roll. */
  PrefixVerifier(
      BlobCoverage blobs,
      Manifest manifest,
      AuditState state,
      Optional<Path> stateFile,
      BiConsumer<Long, Long> progressListener)
      throws IOException {
    this.identity = manifest.getLogIdentity();
    blobs.addBlobs(List.of(manifest.getRollReference()));
    Roll roll = Roll.fromBlob(blobs.openBlob(manifest.getRollReference()));
    this.election = new ElectionState(manifest, roll);
    this.facts = new FactsRecorder(election.getSnapshot(), roll);
    election.setObserver(facts);
    this.state = state;
    this.stateFile = stateFile;
    this.progressListener = progressListener;
    this.blobs = blobs;
    this.batches = new BatchChecker(new CascadeVerifier(manifest, blobs), state.verifiedProofs());
    this.verifier = new TranscriptVerifier(manifest, blobs, batches);
    this.resumedProofs = Set.copyOf(state.verifiedProofs());
    TranscriptVerifier.verifyRoll(BlobRecords.open(roll.toBlob()));
  }

  ElectionState getElection() {
    return election;
  }

  FactsRecorder getFacts() {
    return facts;
  }

  ElectionSnapshot getSnapshot() {
    return election.getSnapshot();
  }

  /** Applies the entries of {@code log} that follow the applied ones. */
  ElectionSnapshot verifyEntries(TiledLog log) throws IOException {
    long logSize = log.getCheckpoint().getSize();
    long seenSize = state.findCheckpoint(identity).map(CertifiedCheckpoint::getSize).orElse(0L);
    if (logSize < seenSize) {
      // Only a log without an outcome is worth waiting for: a finished mirror need never grow.
      scanEntries(log, this::applyUnrecordedEntries);
      if (getSnapshot().getOutcome().isPresent()) {
        throw new VerificationException(
            "audit.state",
            "the board offers a finished log of %s entries, but a log of %s was certified earlier; add a source that has it, or use another state file"
                .formatted(logSize, seenSize));
      }
    }
    state.requirePrefixOf(log, identity);
    scanEntries(log, entries -> applyEntries(log, entries));
    election.releaseCredentialsIfClosed();
    return getSnapshot();
  }

  private void scanEntries(TiledLog log, TiledLog.BatchConsumer consumer) throws IOException {
    log.scanEntries(
        getSnapshot().logSize(),
        entries -> {
          long firstIndex = getSnapshot().logSize();
          try {
            consumer.acceptEntries(entries);
          } catch (InvalidLogException failure) {
            throw describeInvalidEntry(
                failure, entries.get((int) (failure.getLogIndex() - firstIndex)));
          }
        });
  }

  /** Verifies each commitment and shuffle on which the applied entries have decided. */
  ElectionSnapshot verifyProofs() throws IOException {
    ElectionSnapshot snapshot = getSnapshot();
    Set<BlobReference> resumedBlobs = listResumedBlobs(snapshot);
    blobs.addBlobs(snapshot.blobs().stream().filter(blob -> !resumedBlobs.contains(blob)).toList());
    int batchSize = stateFile.isPresent() ? TRUSTEES_PER_SAVED_BATCH : Integer.MAX_VALUE;
    while (verifyNextBatch(snapshot, batchSize)) {
      saveState(state.withProofs(batches.getValidEntryHashes()));
    }
    verifier.verifyVerdicts(snapshot);
    return snapshot;
  }

  private boolean verifyNextBatch(ElectionSnapshot snapshot, int batchSize) throws IOException {
    List<BlobSequence.Member> members =
        batches.listStreamedBlobs(snapshot, batchSize).stream()
            .map(
                blob ->
                    blob.isCiphertextList()
                        ? BlobSequence.Member.ofCiphertextList(blob.reference())
                        : BlobSequence.Member.ofRecords(blob.reference()))
            .toList();
    try (var _ = blobs.prefetchBlobs(members)) {
      return batches.verifyNextBatch(snapshot, batchSize);
    }
  }

  TranscriptReport verifyResult(ElectionSnapshot snapshot) {
    return verifier.verifyOutcome(snapshot);
  }

  List<Misconduct> listUnfinishedMisconduct() {
    return verifier.listUnfinishedMisconduct(getSnapshot());
  }

  /**
   * Checks the hashes of the chunks that no proof needed, and returns the number of blobs.
   *
   * @param includesResumed whether to read the blobs of proofs that an earlier run has verified
   */
  int verifyRemainingBlobs(boolean includesResumed) throws IOException {
    if (includesResumed) {
      blobs.addBlobs(getSnapshot().blobs());
    }
    blobs.readRemainingChunks();
    return getSnapshot().blobs().size();
  }

  /**
   * Replays the leading {@code entries} that an earlier run has verified, and returns their count.
   */
  private int replayVerifiedEntries(List<byte[]> entries) {
    int verifiedCount =
        Math.clamp(state.verifiedEntryCount() - getSnapshot().logSize(), 0, entries.size());
    election.replayVerifiedEntries(entries.subList(0, verifiedCount));
    return verifiedCount;
  }

  /** Keeps the state's longer checkpoint. A later log must extend both that and these entries. */
  private void applyUnrecordedEntries(List<byte[]> entries) {
    election.verifyAndApply(entries.subList(replayVerifiedEntries(entries), entries.size()));
  }

  private void applyEntries(TiledLog log, List<byte[]> entries) throws IOException {
    int verifiedCount = replayVerifiedEntries(entries);
    if (verifiedCount < entries.size()) {
      // Reading the root may fail and be retried, so it precedes the change of the election state.
      AuditState next =
          state.withPrefix(log, identity, getSnapshot().logSize() + entries.size() - verifiedCount);
      election.verifyAndApply(entries.subList(verifiedCount, entries.size()));
      saveState(next);
    }
    progressListener.accept(getSnapshot().logSize(), log.getCheckpoint().getSize());
  }

  private FaultyEntryException describeInvalidEntry(InvalidLogException failure, byte[] entry) {
    EntryHeader header = EntryHeader.fromEntry(failure.getLogIndex(), entry);
    String message =
        "log entry %s is invalid (type %s, author %s): %s"
            .formatted(header.logIndex(), header.type(), header.author(), failure.getReason());
    ElectionSnapshot snapshot = getSnapshot();
    if (failure.getCheckName().equals("entry.premature") && snapshot.getPhase() == Phase.MIXING) {
      List<TrusteeId> authors =
          snapshot.cascade().orElseThrow().getAcceptedShuffles().stream()
              .map(Review::getAuthor)
              .toList();
      message +=
          "; no shuffle of %s is accepted"
              .formatted(
                  snapshot.manifest().getTrustees().stream()
                      .filter(trustee -> trustee.isMixer() && !authors.contains(trustee))
                      .toList());
    }
    return new FaultyEntryException(failure.getCheckName(), message, header, List.of());
  }

  private Set<BlobReference> listResumedBlobs(ElectionSnapshot snapshot) {
    return Stream.<Review<? extends TrusteeMessage>>concat(
            snapshot.commitments().values().stream(),
            snapshot.cascade().stream().flatMap(cascade -> cascade.getShuffles().stream()))
        .filter(review -> resumedProofs.contains(review.entry().entryHash()))
        .flatMap(review -> review.getMessage().getBlobs().stream())
        .map(StoredBlob::reference)
        .collect(Collectors.toSet());
  }

  private void saveState(AuditState next) throws IOException {
    state = next;
    if (stateFile.isPresent()) {
      next.writeFile(stateFile.get());
    }
  }
}
