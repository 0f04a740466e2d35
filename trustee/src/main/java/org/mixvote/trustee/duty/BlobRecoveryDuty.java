package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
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
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.prover.ShuffleDraft;

/**
 * Recomputes and uploads the logged blobs of this trustee that the replicas lack. A replica copies
 * only logged blobs, so restores between a blob's acknowledgement and its entry can lose every
 * copy.
 */
public final class BlobRecoveryDuty implements Duty {
  private final DutyContext context;
  private final LostBlobUploader uploader;

  public BlobRecoveryDuty(DutyContext context, TrusteeBoard board) {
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
        uploader.recoverBlobs(
            shuffle.getBlobs(), () -> computeShuffle(snapshot, shuffle.inputHash()));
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

  private List<RecordSource> computeShuffle(ElectionSnapshot snapshot, Hash inputHash) {
    CiphertextList input = context.pipeline().getList(snapshot, inputHash);
    int generation = snapshot.cascade().orElseThrow().getGeneration(context.self(), inputHash);
    ShuffleFactors factors =
        context.prover().precomputeFactors(snapshot.getElectionKey().orElseThrow(), generation);
    ShuffleDraft draft = context.prover().shuffleList(factors, input);
    return List.of(draft.output(), draft.prover().get().reply());
  }
}
