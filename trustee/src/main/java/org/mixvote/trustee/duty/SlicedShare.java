package org.mixvote.trustee.duty;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.math.Parallelism;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.pipeline.DecodedOutput;
import org.mixvote.trustee.slice.ShareSlices;
import org.mixvote.trustee.slice.SliceExchange;
import org.mixvote.trustee.slice.SlicePlan;
import org.mixvote.trustee.slice.SliceServer;

/**
 * Computes the decryption share of a long list slice by slice, from before the seal on, and serves
 * it to the other trustees once the list is sealed and verified. Not thread-safe.
 */
final class SlicedShare {
  private static final Duration OUTPUT_POLL_INTERVAL = Duration.ofMillis(25);

  private final DutyContext context;
  private final TrusteeBoard board;
  private @Nullable ShareSlices slices;
  private @Nullable SliceServer server;

  SlicedShare(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.board = board;
  }

  boolean isEnabled(ElectionSnapshot snapshot) {
    return snapshot.turnout().voterCount() >= board.getSliceExchange().getMinimumBallotCount();
  }

  /**
   * Computes the share of the newest output on otherwise idle cores, for as long as no further
   * shuffle is expected and nothing may be decrypted. That list is unverified, so nothing leaves.
   *
   * @return false if this trustee has no key share
   */
  boolean computeEarly() throws InterruptedException {
    StepTimer timer = null;
    while (isLastStep(context.getNewestSnapshot())) {
      Optional<DecodedOutput> output = context.pipeline().findNewestOutput();
      if (output.isEmpty()) {
        Thread.sleep(OUTPUT_POLL_INTERVAL);
        continue;
      }
      ShareSlices share = selectSlices(output.get().hash());
      if (share.isComplete()) {
        break;
      }
      timer = timer != null ? timer : context.startStep("decrypt_early", context.self());
      if (!Parallelism.callAtIdlePriority(() -> computeNextSlice(share, output.get().list()))) {
        return false;
      }
    }
    if (timer != null) {
      timer.endStep("multiply");
    }
    if (context.getNewestSnapshot().cascade().flatMap(Cascade::predictNextHolder).isPresent()) {
      slices = null;
    }
    return true;
  }

  /**
   * Serves the share, of which slices may still be missing, and returns it.
   *
   * @param sealedList the result of {@link DutyContext#bindSealedList}
   */
  ShareSlices releaseShare(ElectionSnapshot snapshot, ListHandle sealedList) {
    ShareSlices share = selectSlices(snapshot.getSealedListHash().orElseThrow());
    if (server == null && context.isDecrypting()) {
      SliceExchange exchange = board.getSliceExchange();
      server = new SliceServer(context, exchange, share, sealedList);
      exchange.serveRequests(share.getListHash(), server);
      server.startCombinations();
    }
    return share;
  }

  boolean isShardRequested(int shardIndex) {
    return server != null && server.isShardRequested(shardIndex);
  }

  /** A prediction: another trustee can still post {@code Ready}, or the shuffle be rejected. */
  private boolean isLastStep(ElectionSnapshot snapshot) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException("the early decryption share was interrupted");
    }
    return snapshot.getOutcome().isEmpty()
        && !context.mayDecrypt(snapshot)
        && snapshot.cascade().filter(cascade -> cascade.predictNextHolder().isEmpty()).isPresent();
  }

  /** Returns the slices of the list {@code listHash}, and discards those of any other. */
  private ShareSlices selectSlices(Hash listHash) {
    if (slices == null || !slices.getListHash().equals(listHash)) {
      ElectionSnapshot snapshot = context.getNewestSnapshot();
      SlicePlan plan = new SlicePlan(snapshot.manifest(), snapshot.getShards());
      slices = new ShareSlices(plan, context.self(), listHash);
    }
    return slices;
  }

  /** Returns false if this trustee has no key share. */
  boolean computeNextSlice(ShareSlices share, ListHandle list) {
    Ceremony ceremony = context.getNewestSnapshot().getCeremony(context.self().role());
    return share.computeNextSlice(
        range -> context.prover().computeSharePoints(ceremony, list, range));
  }
}
