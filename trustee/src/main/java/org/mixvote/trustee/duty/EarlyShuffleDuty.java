package org.mixvote.trustee.duty;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.Announcements;

/**
 * Starts this trustee's shuffle ahead of its lease, on what its predecessor announces or has
 * logged. A predecessor that is itself only next may announce already. One that is silent for a
 * third of its turn is expected to fail. Nothing leaves through this duty.
 */
public final class EarlyShuffleDuty implements Duty {
  private static final Duration SILENCE_CHECK_INTERVAL = Duration.ofMillis(250);

  private final DutyContext context;
  private final ShufflePreparation preparation;
  private final ShuffleCache shuffleCache;
  private final TrusteeBoard board;
  private @Nullable Lease awaitedLease;
  private @Nullable Announcements awaitedAnnouncements;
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
      awaitedLease = lease.get();
      shuffleAnnouncedList(board.getAnnouncements(lease.get()), lease.get());
    }
    cascade = snapshot.cascade().filter(context::isSecondHolder);
    lease =
        cascade
            .map(Cascade::getLeaseHistory)
            .filter(all -> !all.isEmpty())
            .map(all -> all.getLast().lease());
    if (preparation.allowsEarlyRelease() && lease.isPresent()) {
      TrusteeId predecessor = cascade.flatMap(Cascade::predictNextHolder).orElseThrow();
      Announcements announcements = board.getEarlyAnnouncements(predecessor);
      if (!announcements.equals(awaitedAnnouncements)) {
        awaitedAnnouncements = announcements;
        shuffleAnnouncedList(announcements, lease.get());
      }
    }
  }

  /** A false preview or announcement wastes one computation in a lease. */
  private void shuffleAnnouncedList(Announcements announcements, Lease lease) throws IOException {
    if (preparation.allowsEarlyRelease()) {
      while (announcements.isSilentFor(SILENCE_CHECK_INTERVAL)) {
        shuffleInputOfSilentHolder();
      }
      announcements.awaitOutputHash().ifPresent(shuffleCache::startEarlyShuffle);
    }
    Optional<BlobReference> output = announcements.awaitOutput();
    output
        .flatMap(announced -> preparation.openAnnouncedList(lease, announced))
        .ifPresent(list -> startShuffle(output.orElseThrow().id(), list));
  }

  /** If the holder's lease expires, the next one has the same input. */
  private void shuffleInputOfSilentHolder() {
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    snapshot
        .cascade()
        .filter(context::isNextHolder)
        .flatMap(Cascade::getLease)
        .filter(
            lease ->
                lease.expiryUptimeMs() - snapshot.clock().uptimeMs() < lease.durationMs() * 2 / 3)
        .map(Lease::inputHash)
        .filter(inputHash -> !inputHash.equals(speculatedInputHash))
        .ifPresent(inputHash -> startShuffle(inputHash, shuffleCache.openLoggedList(inputHash)));
  }

  private void startShuffle(Hash inputHash, ListHandle input) {
    speculatedInputHash = inputHash;
    shuffleCache.startEarlyShuffle(inputHash).ifPresent(job -> job.supplyInput(input));
  }
}
