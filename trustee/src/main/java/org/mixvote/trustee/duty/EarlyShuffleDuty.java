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
 * While this trustee is the next holder, starts to shuffle the announced or pending output in
 * memory. Nothing of it leaves before {@link ShuffleDuty} has the lease of that list.
 */
public final class EarlyShuffleDuty implements Duty {
  private final DutyContext context;
  private final ShufflePreparation preparation;
  private final ShuffleCache shuffleCache;
  private final TrusteeBoard board;
  private @Nullable Lease awaitedLease;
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
    shuffleCache.startEarlyShuffle(inputHash, input);
  }
}
