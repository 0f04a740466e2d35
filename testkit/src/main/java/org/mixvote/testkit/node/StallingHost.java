package org.mixvote.testkit.node;

import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.mixvote.board.environment.Refusal;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.message.ConsensusMessage;
import org.mixvote.board.message.Forward;
import org.mixvote.board.message.Message;
import org.mixvote.board.message.Proposal;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.common.Hash;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;

/**
 * Drops or delays a stalling replica's proposals, votes and forwarded entries. Its heartbeats and
 * replies continue, so that its peers see a live replica.
 */
final class StallingHost implements ReplicaHost {
  private final ReplicaHost delegate;
  private final NodeContext context;
  private final Consumer<Message> broadcastObserver;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("stall").daemon().factory());
  private boolean hasStretchedTick;

  StallingHost(ReplicaHost delegate, NodeContext context, Consumer<Message> broadcastObserver) {
    this.broadcastObserver = broadcastObserver;
    this.delegate = delegate;
    this.context = context;
  }

  @Override
  public void sendMessage(int peerIndex, Message message) {
    sendUnlessStalled(message, () -> delegate.sendMessage(peerIndex, message));
  }

  @Override
  public void broadcastMessage(Message message) {
    broadcastObserver.accept(message);
    sendUnlessStalled(message, () -> delegate.broadcastMessage(message));
  }

  @Override
  public long getWallTimeMillis() {
    long timeMs = delegate.getWallTimeMillis();
    if (context.getHarness().findFault(FaultMode.STRETCH_TICKS).isEmpty()) {
      return timeMs;
    }
    // The clock stands still, and then jumps across 80% of the range that peers accept.
    long jumpMs = context.getManifest().getTimeouts().clockSkewMs() * 8 / 5;
    return timeMs - timeMs % jumpMs + jumpMs / 2;
  }

  @Override
  public long getMonotonicMillis() {
    return delegate.getMonotonicMillis();
  }

  @Override
  public <T> void runInBackground(Supplier<T> task, Consumer<T> continuation) {
    delegate.runInBackground(task, continuation);
  }

  @Override
  public void onSubmissionResolved(Hash leafHash, SubmissionResult result) {
    delegate.onSubmissionResolved(leafHash, result);
  }

  @Override
  public void onCheckpointCertified(CertifiedCheckpoint checkpoint) {
    delegate.onCheckpointCertified(checkpoint);
  }

  @Override
  public void onProposalRefused(Proposal proposal, Refusal refusal) {
    delegate.onProposalRefused(proposal, refusal);
  }

  private void sendUnlessStalled(Message message, Runnable sender) {
    if (message instanceof Proposal && !hasStretchedTick) {
      Optional<Fault> fault = context.getHarness().findFault(FaultMode.STRETCH_TICKS);
      hasStretchedTick = fault.isPresent();
      fault.ifPresent(present -> timer.execute(() -> context.getHarness().confirmFault(present)));
    }
    Optional<Fault> stall = context.getHarness().findStall();
    if (stall.isEmpty() || !(message instanceof ConsensusMessage || message instanceof Forward)) {
      sender.run();
      return;
    }
    Double fraction = stall.get().timeoutFraction();
    if (fraction != null) {
      long delayMs = Math.round(fraction * context.getManifest().getTimeouts().roundTimeoutMs());
      var _ = timer.schedule(sender, delayMs, TimeUnit.MILLISECONDS);
    }
  }
}
