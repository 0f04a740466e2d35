package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ProvenCommitment;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.ShuffleDraft;

/**
 * Recomputes and uploads the logged blobs of this trustee that the replicas lack. A replica copies
 * only logged blobs, so restores between a blob's acknowledgement and its entry can lose every
 * copy.
 */
public final class BlobRecoveryDuty implements Duty {
  private final DutyContext context;
  private final ShufflePreparation preparation;
  private final LostBlobUploader uploader;

  public BlobRecoveryDuty(DutyContext context, ShufflePreparation preparation, TrusteeBoard board) {
    this.preparation = preparation;
    this.context = context;
    this.uploader = new LostBlobUploader(context, board);
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    uploader.repeatUntilNewerView(snapshot, this::recoverOwnBlobs);
  }

  private void recoverOwnBlobs(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    Optional<Review<CommitmentMessage>> commitment = snapshot.findCommitment(context.self());
    if (commitment.isPresent()) {
      uploader.recoverBlobs(commitment.get().getMessage().getBlobs(), this::computeCommitment);
    }
    if (snapshot.cascade().isPresent()) {
      Cascade cascade = snapshot.cascade().get();
      uploader.recoverBlobs(
          cascade.findKeepList(context.self()).stream().toList(),
          () -> List.of(context.prover().createKeepList(cascade.getInput().getBallotCount())));
      for (ShuffleMessage shuffle : listOwnShuffles(cascade)) {
        uploader.recoverBlobs(shuffle.getBlobs(), () -> computeShuffle(snapshot, shuffle));
      }
    }
  }

  private List<ShuffleMessage> listOwnShuffles(Cascade cascade) {
    return Stream.concat(cascade.getShuffles().stream(), cascade.getVoidedReviews().stream())
        .filter(review -> review.getAuthor().equals(context.self()))
        .map(Review::getMessage)
        .toList();
  }

  private List<RecordSource> computeCommitment() {
    ProvenCommitment proven = context.prover().proveCommitment();
    return List.of(proven.commitment(), proven.proofRecords());
  }

  /**
   * Returns nothing unless the output and the whole proof are the logged ones: another proof under
   * the same masks would reveal the permutation.
   */
  private List<RecordSource> computeShuffle(ElectionSnapshot snapshot, ShuffleMessage shuffle) {
    ListHandle input = context.pipeline().getList(snapshot, shuffle.inputHash());
    ShuffleDraft draft = context.prover().shuffleList(preparation.restoreSecrets(shuffle), input);
    Blob output = requireLoggedBlob(draft.output(), shuffle.output());
    Blob reply =
        requireLoggedBlob(draft.prover().apply(shuffle.getOutputHash()).reply(), shuffle.reply());
    return List.of(BlobRecords.open(output), BlobRecords.open(reply));
  }

  private static Blob requireLoggedBlob(RecordSource records, StoredBlob logged) {
    Blob blob = BlobRecords.toBlob(records);
    if (!blob.getReference().equals(logged.reference())) {
      throw new VerificationException(
          "trustee.recomputation",
          "recomputing the logged blob %s gave another one; this program or machine is faulty"
              .formatted(logged.reference().id()));
    }
    return blob;
  }
}
