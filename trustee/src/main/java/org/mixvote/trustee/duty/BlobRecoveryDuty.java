package org.mixvote.trustee.duty;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes and uploads the logged blobs of this trustee that the replicas lack. A replica copies
 * only logged blobs, so restores between a blob's acknowledgement and its entry can lose every
 * copy.
 */
public final class BlobRecoveryDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobRecoveryDuty.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  private final DutyContext context;
  private final TrusteeBoard board;
  private final Set<BlobReference> handledBlobs = new HashSet<>();

  public BlobRecoveryDuty(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.board = board;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    Optional<Review<CommitmentMessage>> commitment = snapshot.findCommitment(context.self());
    if (commitment.isPresent()) {
      recoverBlobs(commitment.get().getMessage().getBlobs(), this::computeCommitment);
    }
    if (snapshot.cascade().isPresent()) {
      Cascade cascade = snapshot.cascade().get();
      recoverBlobs(
          cascade.findKeepList(context.self()).stream().toList(),
          () -> List.of(context.prover().createKeepList(cascade.getInput().getBallotCount())));
      for (ShuffleMessage shuffle : listOwnShuffles(cascade)) {
        recoverBlobs(shuffle.getBlobs(), () -> computeShuffle(snapshot, shuffle.inputHash()));
      }
    }
    Thread.sleep(PROBE_INTERVAL);
  }

  private List<ShuffleMessage> listOwnShuffles(Cascade cascade) {
    return Stream.concat(cascade.getShuffles().stream(), cascade.getVoidedReviews().stream())
        .filter(review -> review.getAuthor().equals(context.self()))
        .map(Review::getMessage)
        .toList();
  }

  /** Uploads only bytes whose hash is logged, so it can never publish a second shuffle. */
  private void recoverBlobs(List<StoredBlob> loggedBlobs, Supplier<List<RecordSource>> computation)
      throws IOException, InterruptedException {
    List<BlobReference> lostBlobs = findLostBlobs(loggedBlobs);
    if (lostBlobs.isEmpty()) {
      return;
    }
    LOGGER.warn(
        "the replicas lack the logged blobs {}, so they are computed again",
        lostBlobs.stream().map(BlobReference::id).toList());
    for (RecordSource records : context.callAtLowPriorityUntilClose(computation)) {
      Blob blob = BlobRecords.toBlob(records);
      if (lostBlobs.contains(blob.getReference())) {
        try (Upload upload = new Upload(context, blob)) {
          upload.awaitStorage();
        }
      }
    }
    handledBlobs.addAll(lostBlobs);
  }

  private List<BlobReference> findLostBlobs(List<StoredBlob> loggedBlobs) {
    List<BlobReference> lostBlobs = new ArrayList<>();
    for (StoredBlob logged : loggedBlobs) {
      BlobReference reference = logged.reference();
      try {
        if (handledBlobs.contains(reference) || board.isBlobStored(reference)) {
          handledBlobs.add(reference);
        } else {
          lostBlobs.add(reference);
        }
      } catch (IOException exception) {
        LOGGER.debug("blob {} is probed again later: {}", reference.id(), exception.toString());
      }
    }
    return lostBlobs;
  }

  private List<RecordSource> computeCommitment() {
    ProvenCommitment proven = context.prover().proveCommitment();
    return List.of(proven.commitment(), proven.proofRecords());
  }

  private List<RecordSource> computeShuffle(ElectionSnapshot snapshot, Hash inputHash) {
    CiphertextList input = context.pipeline().getList(snapshot, inputHash);
    int generation = snapshot.cascade().orElseThrow().getGeneration(context.self(), inputHash);
    ShuffleFactors factors =
        context.prover().precomputeFactors(snapshot.getElectionKey().orElseThrow(), generation);
    ShuffleDraft draft = context.prover().shuffleList(factors, input);
    return List.of(draft.output(), draft.prover().get().reply());
  }
}
