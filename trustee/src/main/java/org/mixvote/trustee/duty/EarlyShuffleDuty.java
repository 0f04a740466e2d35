package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.board.TrusteeBoard;

/**
 * Starts this trustee's shuffle ahead of its lease: as the next holder, on the announced or pending
 * output; and one step earlier, on the hash of its predecessor's output. Only the hash of the
 * result leaves before {@link ShuffleDuty} has the lease of that list, and only if the proof allows
 * it.
 */
public final class EarlyShuffleDuty implements Duty {
  private final DutyContext context;
  private final ShufflePreparation preparation;
  private final ShuffleCache shuffleCache;
  private final TrusteeBoard board;
  private @Nullable Lease awaitedLease;
  private @Nullable Lease previewedLease;
  private @Nullable Hash speculatedInputHash;

  public EarlyShuffleDuty(
      DutyContext context,
      ShufflePreparation preparation,
      ShuffleCache shuffleCache,
      TrusteeBoard board) {
    this.context = context;
    this.preparation = preparation;
    this.shuffleCache = shuffleCache;
    this.board = board;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException {
    Optional<Cascade> cascade = snapshot.cascade().filter(context::isNextHolder);
    cascade
        .filter(current -> current.getLease().isEmpty() && current.getPendingShuffle().isPresent())
        .map(Cascade::getNewestListHash)
        .filter(listHash -> !listHash.equals(speculatedInputHash))
        .ifPresent(listHash -> startShuffle(listHash, shuffleCache.openLoggedList(listHash)));
    Optional<Lease> lease = cascade.flatMap(Cascade::getLease);
    if (lease.isPresent() && !lease.get().equals(awaitedLease)) {
      shuffleAnnouncedList(lease.get());
    }
    if (preparation.allowsPreviews()
        && snapshot.cascade().filter(context::isSecondHolder).isPresent()) {
      preparePreviewedList(snapshot.cascade().orElseThrow());
    }
  }

  /** A false preview wastes one preparation in a lease. */
  private void preparePreviewedList(Cascade cascade) throws IOException {
    Optional<Lease> lease = cascade.getLease().filter(live -> !live.equals(previewedLease));
    if (lease.isPresent()) {
      previewedLease = lease.get();
      board
          .getAnnouncements(lease.get())
          .awaitPreview(cascade.predictNextHolder().orElseThrow())
          .ifPresent(shuffleCache::startEarlyShuffle);
    }
  }

  private void shuffleAnnouncedList(Lease lease) throws IOException {
    awaitedLease = lease;
    Optional<BlobReference> output = board.getAnnouncements(lease).awaitOutput();
    output
        .flatMap(announced -> preparation.openAnnouncedList(lease, announced))
        .ifPresent(list -> startShuffle(output.orElseThrow().id(), list));
  }

  private void startShuffle(Hash inputHash, ListHandle input) {
    speculatedInputHash = inputHash;
    Optional<ShuffleJob> job = shuffleCache.startEarlyShuffle(inputHash);
    job.ifPresent(started -> started.supplyInput(input));
    if (job.isPresent() && preparation.allowsPreviews()) {
      var _ = job.get().getOutput().thenAccept(this::previewOutput);
    }
  }

  private void previewOutput(ShuffleJob.Output output) {
    context
        .getNewestSnapshot()
        .cascade()
        .filter(context::isNextHolder)
        .flatMap(Cascade::predictSecondHolder)
        .ifPresent(
            successor ->
                context.publisher().previewOutput(successor, output.list().getReference().id()));
  }
}
