package org.mixvote.trustee.duty;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.Announcements;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the next mixer's shuffle ahead of its lease, so that the links do not idle during the
 * predecessor's acknowledgements and consensus. The output's hash leaves as soon as it is fixed,
 * and the output once the predecessor's proof is published. It runs only with a proof that {@link
 * ShufflePreparation#allowsEarlyRelease allows it}.
 */
public final class EarlyReleaseDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlyReleaseDuty.class);

  private final DutyContext context;
  private final ShuffleCache shuffleCache;
  private final TrusteeBoard board;
  private Optional<Turn> handledTurn = Optional.empty();

  /** The latest lease, and whether it is still live. */
  private record Turn(int leaseCount, Optional<Lease> liveLease) {}

  public EarlyReleaseDuty(DutyContext context, ShuffleCache shuffleCache, TrusteeBoard board) {
    this.context = context;
    this.shuffleCache = shuffleCache;
    this.board = board;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws InterruptedException {
    Optional<Turn> turn = findPrecedingTurn(snapshot);
    if (turn.isEmpty() || turn.equals(handledTurn)) {
      return;
    }
    handledTurn = turn;
    try {
      releaseShuffle(turn.get(), snapshot.cascade().orElseThrow());
    } catch (IOException | MalformedDataException | CancellationException exception) {
      LOGGER.debug("the shuffle waits for its lease: {}", exception.toString());
    }
  }

  /** Returns the turn after which this mixer is next, unless the election is cancelled. */
  private Optional<Turn> findPrecedingTurn(ElectionSnapshot snapshot) {
    return snapshot
        .cascade()
        .filter(cascade -> !snapshot.isCancelled() && context.isNextHolder(cascade))
        .filter(
            cascade -> cascade.getLease().isPresent() || cascade.getPendingShuffle().isPresent())
        .map(cascade -> new Turn(cascade.getLeaseHistory().size(), cascade.getLease()));
  }

  private void releaseShuffle(Turn turn, Cascade cascade) throws IOException, InterruptedException {
    Runnable turnCheck =
        () -> {
          if (!findPrecedingTurn(context.getNewestSnapshot()).equals(Optional.of(turn))) {
            throw new CancellationException("the preceding turn has ended");
          }
        };
    Optional<Announcements> announcements = turn.liveLease().map(board::getAnnouncements);
    Hash inputHash =
        announcements.isPresent()
            ? requireBlob(announcements.get().awaitOutput()).id()
            : cascade.getNewestListHash();
    // EarlyShuffleDuty supplies the input.
    ShuffleJob job =
        shuffleCache
            .startEarlyShuffle(inputHash)
            .orElseThrow(() -> new CancellationException("this mixer is no longer next"));
    Blob output = context.awaitResult(job.getOutput(), turnCheck).list();
    context.requireRepeatedOutput(inputHash, output.getReference().id());
    turnCheck.run();
    context
        .getNewestSnapshot()
        .cascade()
        .flatMap(Cascade::predictSecondHolder)
        .ifPresent(
            successor -> context.publisher().previewOutput(successor, output.getReference().id()));
    StepTimer timer = context.startStep("send_ahead", context.self());
    if (announcements.isPresent()) {
      awaitAllChunks(requireBlob(announcements.get().awaitReply()));
    }
    turnCheck.run();
    context.publisher().sendAhead(inputHash, output);
    timer.endStep("await_proof");
    Blob reply = context.awaitResult(job.getProof(), turnCheck).reply();
    turnCheck.run();
    context.publisher().sendAhead(inputHash, reply);
  }

  private void awaitAllChunks(BlobReference reference) throws IOException {
    Blob blob = board.openBlob(reference);
    for (int chunkIndex = 0; chunkIndex < reference.getChunkCount(); chunkIndex++) {
      blob.readChunk(chunkIndex);
    }
  }

  private static BlobReference requireBlob(Optional<BlobReference> announced) {
    return announced.orElseThrow(
        () -> new CancellationException("the lease ended without an announcement"));
  }
}
