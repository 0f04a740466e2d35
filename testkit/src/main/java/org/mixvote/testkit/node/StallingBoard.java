package org.mixvote.testkit.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.ConfirmationMessage;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultPhase;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.slice.SliceExchange;

/** Delays a trustee's output during a stall. It still posts {@code Ready}, so it takes leases. */
final class StallingBoard extends ForwardingBoard {
  StallingBoard(TrusteeBoard delegate, NodeContext context) {
    super(delegate, context);
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    if (message instanceof ReadyMessage ready) {
      return sendAfterStall(
          stall -> stall.skipsLaterTurns() && ready.attempt() > 1 ? Long.MAX_VALUE : 0,
          () -> delegate.submitMessage(message).thenApply(_ -> true));
    }
    ElectionSnapshot snapshot = context.getSnapshot();
    return sendAfterStall(
        stall -> computeReleaseTimeMs(stall, message, snapshot),
        () -> delegate.submitMessage(message).thenApply(_ -> true));
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    return context.findOrigin(blob).isEmpty()
        ? delegate.uploadBlob(blob)
        : sendAfterStall(StallingBoard::getBlobReleaseTimeMs, () -> delegate.uploadBlob(blob));
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    if (harness.findStall().isEmpty()) {
      delegate.sendAhead(inputHash, blob);
    }
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    return sendAfterStall(
        StallingBoard::getBlobReleaseTimeMs,
        () -> delegate.sendBlob(replicaIndex, blob).thenApply(_ -> true));
  }

  @Override
  SliceExchange.Handler decorateSliceHandler(Hash listHash, SliceExchange.Handler handler) {
    return (sender, request) ->
        sendAfterStall(
            StallingBoard::getBlobReleaseTimeMs, () -> handler.handleRequest(sender, request));
  }

  private static long getBlobReleaseTimeMs(Fault stall) {
    return stall.disablesNode() ? Long.MAX_VALUE : 0;
  }

  private <T> CompletableFuture<T> sendAfterStall(
      ToLongFunction<Fault> releaseTimesMs, Supplier<CompletableFuture<T>> sender) {
    if (harness.findStall().isEmpty()) {
      return sender.get();
    }
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    BLOCKING_EXECUTOR.execute(
        () -> {
          try {
            harness.awaitRelease(releaseTimesMs);
            release.complete(true);
          } catch (InterruptedException exception) {
            release.completeExceptionally(exception);
          }
        });
    return release.thenCompose(_ -> sender.get());
  }

  private static long computeReleaseTimeMs(
      Fault stall, TrusteeMessage message, ElectionSnapshot snapshot) {
    Double fraction = stall.timeoutFraction();
    if (fraction == null) {
      return Long.MAX_VALUE;
    }
    Manifest manifest = snapshot.manifest();
    BoardClock clock = snapshot.clock();
    long startTimeMs = snapshot.getWaiting().sinceTimeMs();
    long timeoutMs =
        switch (message) {
          case ShuffleMessage _ ->
              snapshot
                  .cascade()
                  .flatMap(Cascade::getLease)
                  .map(
                      lease ->
                          clock.timeMs() - startTimeMs + lease.expiryUptimeMs() - clock.uptimeMs())
                  .orElse(0L);
          case DealMessage _, ConfirmationMessage _ -> manifest.getTimeouts().ceremonyTimeoutMs();
          // Decryption has no timeout, so a stall aimed at it uses that of a first lease.
          case DecryptionShareMessage _ when stall.phase() == FaultPhase.DECRYPTION ->
              manifest.computeLeaseDurationMs(snapshot.turnout().voterCount());
          default -> 0;
        };
    return timeoutMs == 0 ? 0 : startTimeMs + Math.round(fraction * timeoutMs);
  }
}
