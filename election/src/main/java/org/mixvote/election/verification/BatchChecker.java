package org.mixvote.election.verification;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.VerificationRun;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.shuffle.BatchVerifier;
import org.mixvote.crypto.shuffle.ShuffleTranscript;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.Logged;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.blob.BlobReference;

/**
 * An audit's record of checked entries. It verifies accepted commitments and shuffles together,
 * which needs no verdict on each, and all others once by themselves. Not thread-safe.
 */
public final class BatchChecker implements CascadeChecker {
  /** A proof or a list that a batch reads once. */
  public record StreamedBlob(BlobReference reference, boolean isCiphertextList) {}

  /**
   * Segments are most of an audit's memory beside its state. Their buffers multiply with the
   * threads, so more than 16 threads get shorter ones.
   */
  private static final int SEGMENT_SIZE =
      Math.clamp((1 << 23) / Parallelism.getThreadCount(), 1 << 17, 1 << 19);

  private final CascadeVerifier verifier;
  private final Set<Hash> validEntryHashes;
  private final Map<Hash, Optional<VerificationException>> commitmentDefects = new HashMap<>();
  private final Map<Hash, Optional<VerificationException>> shuffleDefects = new HashMap<>();

  /**
   * The newest batched Terelius-Wikström output, which is the next batch's input or the sealed
   * list.
   */
  private Map<Hash, ListHandle> retainedList = Map.of();

  /**
   * {@code validEntryHashes} are the entries of this same log that this node has verified earlier.
   */
  public BatchChecker(CascadeVerifier verifier, Collection<Hash> validEntryHashes) {
    this.verifier = verifier;
    this.validEntryHashes = new LinkedHashSet<>(validEntryHashes);
  }

  /** Returns the hashes of the entries that have passed, in a batch or before its creation. */
  public List<Hash> getValidEntryHashes() {
    return List.copyOf(validEntryHashes);
  }

  /**
   * Returns the blobs in the order in which {@link #verifyNextBatch} reads them, if they are valid.
   * A Terelius-Wikström batch does not stream, and so has none.
   */
  public List<StreamedBlob> listStreamedBlobs(ElectionSnapshot snapshot, int maximumTrusteeCount) {
    if (!(verifier.getProofVerifier() instanceof BayerGrothVerifier)) {
      return List.of();
    }
    List<StreamedBlob> blobs = new ArrayList<>();
    Consumer<Hash> listAdder =
        listHash ->
            CascadeVerifier.findOutput(snapshot, listHash)
                .ifPresent(output -> blobs.add(new StreamedBlob(output, true)));
    for (List<Logged<ShuffleMessage>> run :
        splitIntoRuns(
            listUnverifiedShuffles(snapshot).stream().limit(maximumTrusteeCount).toList())) {
      for (Logged<ShuffleMessage> shuffle : run) {
        blobs.add(new StreamedBlob(shuffle.message().reply().reference(), false));
        listAdder.accept(shuffle.message().inputHash());
      }
      listAdder.accept(run.getLast().message().getOutputHash());
    }
    return blobs;
  }

  /**
   * Verifies the accepted, unverified entries of at most {@code maximumTrusteeCount} trustees.
   *
   * @return false if there are none
   * @throws VerificationException {@code verdict.disagreement} for an invalid entry, or {@code
   *     batch.disagreement} if the batch fails although each entry passes by itself
   */
  public boolean verifyNextBatch(ElectionSnapshot snapshot, int maximumTrusteeCount) {
    List<Logged<ShuffleMessage>> newShuffles = listUnverifiedShuffles(snapshot);
    List<Logged<CommitmentMessage>> batchCommitments =
        selectUnverified(snapshot.commitments().values()).stream()
            .filter(
                entry ->
                    newShuffles.stream()
                        .noneMatch(shuffle -> shuffle.author().equals(entry.author())))
            .limit(maximumTrusteeCount)
            .toList();
    List<Logged<ShuffleMessage>> batchShuffles =
        newShuffles.stream().limit((long) maximumTrusteeCount - batchCommitments.size()).toList();
    if (batchCommitments.isEmpty() && batchShuffles.isEmpty()) {
      return false;
    }
    Optional<VerificationException> defect =
        Defects.findDefect(
            "batch.encoding",
            () -> validEntryHashes.addAll(verifyBatch(snapshot, batchCommitments, batchShuffles)));
    if (defect.isPresent()) {
      TranscriptVerifier.verifyVerdicts(snapshot, this);
      List<Long> logIndexes =
          Stream.concat(batchCommitments.stream(), batchShuffles.stream())
              .map(Logged::logIndex)
              .sorted()
              .toList();
      throw new VerificationException(
          "batch.disagreement",
          "the proofs of the log entries %s pass singly but fail as a batch (%s); this program or machine is faulty"
              .formatted(logIndexes, defect.get().getMessage()));
    }
    return true;
  }

  @Override
  public Optional<VerificationException> checkCommitment(
      ElectionSnapshot snapshot, TrusteeId author) {
    if (!snapshot.manifest().getShuffleScheme().hasCommitments()) {
      return Optional.empty();
    }
    return checkOnce(
        snapshot.findCommitment(author).orElseThrow(),
        commitmentDefects,
        () -> verifier.checkCommitment(snapshot, author));
  }

  @Override
  public Optional<VerificationException> checkShuffle(ElectionSnapshot snapshot, TrusteeId author) {
    return checkOnce(
        snapshot.cascade().orElseThrow().findShuffle(author).orElseThrow(),
        shuffleDefects,
        () ->
            checkCommitment(snapshot, author)
                .or(() -> verifier.checkShuffleProof(snapshot, author)));
  }

  @Override
  public Optional<VerificationException> checkVoidedShuffle(
      ElectionSnapshot snapshot, Logged<ShuffleMessage> shuffle) {
    return shuffleDefects.computeIfAbsent(
        shuffle.entryHash(), _ -> verifier.checkVoidedShuffle(snapshot, shuffle));
  }

  @Override
  public ListHandle getList(ElectionSnapshot snapshot, Hash listHash) {
    return Objects.requireNonNullElseGet(
        retainedList.get(listHash), () -> verifier.getList(snapshot, listHash));
  }

  private Optional<VerificationException> checkOnce(
      Review<?> review,
      Map<Hash, Optional<VerificationException>> defects,
      Supplier<Optional<VerificationException>> check) {
    Hash entryHash = review.entry().entryHash();
    return review.isAccepted() && validEntryHashes.contains(entryHash)
        ? Optional.empty()
        : defects.computeIfAbsent(entryHash, _ -> check.get());
  }

  /** Returns the hashes of the given entries and of the shuffles' commitments, or throws. */
  private List<Hash> verifyBatch(
      ElectionSnapshot snapshot,
      List<Logged<CommitmentMessage>> batchCommitments,
      List<Logged<ShuffleMessage>> batchShuffles) {
    return switch (verifier.getProofVerifier()) {
      case BayerGrothVerifier proofVerifier -> verifyRuns(proofVerifier, snapshot, batchShuffles);
      case TereliusWikstromVerifier proofVerifier ->
          verifyCommittedBatch(proofVerifier, snapshot, batchCommitments, batchShuffles);
    };
  }

  /** Streams each list once. */
  private List<Hash> verifyRuns(
      BayerGrothVerifier proofVerifier,
      ElectionSnapshot snapshot,
      List<Logged<ShuffleMessage>> shuffles) {
    CascadeParameters parameters =
        proofVerifier.createParameters(snapshot).withSegmentSize(SEGMENT_SIZE);
    for (List<Logged<ShuffleMessage>> steps : splitIntoRuns(shuffles)) {
      VerificationRun run = VerificationRun.startWithReproducibleWeights();
      for (Logged<ShuffleMessage> shuffle : steps) {
        run =
            run.append(
                proofVerifier.decodeProof(snapshot, shuffle, parameters),
                getList(snapshot, shuffle.message().inputHash()));
      }
      run.close(getList(snapshot, steps.getLast().message().getOutputHash()));
    }
    return shuffles.stream().map(Logged::entryHash).toList();
  }

  /** Ends a run wherever the next shuffle has another input. */
  private static List<List<Logged<ShuffleMessage>>> splitIntoRuns(
      List<Logged<ShuffleMessage>> shuffles) {
    List<List<Logged<ShuffleMessage>>> runs = new ArrayList<>();
    for (Logged<ShuffleMessage> shuffle : shuffles) {
      Hash inputHash = shuffle.message().inputHash();
      if (runs.isEmpty() || !runs.getLast().getLast().message().getOutputHash().equals(inputHash)) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(shuffle);
    }
    return runs;
  }

  private List<Logged<ShuffleMessage>> listUnverifiedShuffles(ElectionSnapshot snapshot) {
    return selectUnverified(snapshot.cascade().map(Cascade::getAcceptedShuffles).orElse(List.of()));
  }

  private List<Hash> verifyCommittedBatch(
      TereliusWikstromVerifier proofVerifier,
      ElectionSnapshot snapshot,
      List<Logged<CommitmentMessage>> batchCommitments,
      List<Logged<ShuffleMessage>> batchShuffles) {
    BatchVerifier batch = new BatchVerifier(proofVerifier.getSession());
    List<Hash> entryHashes = new ArrayList<>();
    for (Logged<CommitmentMessage> entry : batchCommitments) {
      batch.addCommitment(
          proofVerifier.openCommitment(snapshot, entry.author()),
          AuthorContexts.computeContext(snapshot.manifest(), entry.author()));
      entryHashes.add(entry.entryHash());
    }
    for (Logged<ShuffleMessage> entry : batchShuffles) {
      Hash commitmentHash =
          snapshot.findCommitment(entry.author()).orElseThrow().entry().entryHash();
      ShuffleTranscript transcript =
          proofVerifier.openShuffle(
              snapshot, entry.author(), getList(snapshot, entry.message().inputHash()).readAll());
      CiphertextList output =
          validEntryHashes.contains(commitmentHash)
              ? batch.addShuffleOfVerifiedCommitment(transcript)
              : batch.addShuffle(
                  transcript, AuthorContexts.computeContext(snapshot.manifest(), entry.author()));
      retainedList = Map.of(entry.message().getOutputHash(), output);
      entryHashes.addAll(List.of(commitmentHash, entry.entryHash()));
    }
    if (!batch.checkEquations()) {
      throw new VerificationException(
          "batch.equations", "the weighted sum of the equations is not the identity");
    }
    return entryHashes;
  }

  private <M> List<Logged<M>> selectUnverified(Collection<Review<M>> reviews) {
    return reviews.stream()
        .filter(Review::isAccepted)
        .map(Review::entry)
        .filter(entry -> !validEntryHashes.contains(entry.entryHash()))
        .toList();
  }
}
