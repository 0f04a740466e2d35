package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.board.TrusteeBoard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this trustee is the next holder, shuffles the announced or pending output in memory.
 * Another holder controls how long reading that list takes, so {@link ShuffleDuty} does not wait
 * for it.
 */
public final class EarlyShuffleDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlyShuffleDuty.class);

  private final DutyContext context;
  private final ShuffleCache shuffleCache;
  private final TrusteeBoard board;
  private @Nullable Lease awaitedLease;
  private @Nullable Hash speculatedInputHash;

  public EarlyShuffleDuty(DutyContext context, ShuffleCache shuffleCache, TrusteeBoard board) {
    this.context = context;
    this.shuffleCache = shuffleCache;
    this.board = board;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException {
    Optional<Cascade> cascade = snapshot.cascade().filter(context::isNextHolder);
    cascade
        .filter(current -> current.getLease().isEmpty() && current.getPendingShuffle().isPresent())
        .map(current -> current.getShuffles().getLast())
        .map(pending -> pending.getMessage().getOutputHash())
        .filter(listHash -> !listHash.equals(speculatedInputHash))
        .ifPresent(listHash -> shufflePendingList(snapshot, listHash));
    Optional<Lease> lease = cascade.flatMap(Cascade::getLease);
    if (lease.isPresent() && !lease.get().equals(awaitedLease)) {
      shuffleAnnouncedList(lease.get());
    }
  }

  private void shuffleAnnouncedList(Lease lease) throws IOException {
    awaitedLease = lease;
    Optional<BlobReference> output = board.getAnnouncements(lease).awaitOutput();
    Optional<CiphertextList> list =
        output.flatMap(context.openAnnouncedShuffle(lease)::decodeOutput);
    if (list.isPresent()) {
      speculatedInputHash = output.orElseThrow().id();
      shuffleCache.computeEarlyShuffle(speculatedInputHash, list.get());
    }
  }

  private void shufflePendingList(ElectionSnapshot snapshot, Hash listHash) {
    speculatedInputHash = listHash;
    try {
      shuffleCache.computeEarlyShuffle(listHash, context.pipeline().getList(snapshot, listHash));
    } catch (MalformedDataException exception) {
      LOGGER.info("pending list {} cannot be decoded: {}", listHash, exception.getMessage());
    }
  }
}
