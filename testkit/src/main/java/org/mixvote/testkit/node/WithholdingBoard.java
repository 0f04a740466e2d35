package org.mixvote.testkit.node;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.testkit.fault.Fault;
import org.mixvote.testkit.fault.FaultMode;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.slice.SliceExchange;

/** Skips uploads but submits their entries, with forged acknowledgements where those need any. */
final class WithholdingBoard extends ForwardingBoard {
  private final Map<StoredBlob, Blob> withheldBlobs = new ConcurrentHashMap<>();

  WithholdingBoard(TrusteeBoard delegate, NodeContext context) {
    super(delegate, context);
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    Optional<Fault> fault = findWithholding(blob);
    if (fault.isEmpty()) {
      return delegate.uploadBlob(blob);
    }
    LogIdentity identity = context.getManifest().getLogIdentity();
    StoredBlob claim =
        new StoredBlob(
            blob.getReference(),
            IntStream.range(0, identity.getQuorumSize())
                .mapToObj(
                    index ->
                        StoredBlob.acknowledge(
                            identity.logId(),
                            context.getSnapshot().getFirstEntryHash(),
                            blob.getReference(),
                            index,
                            context.getKey().getSigningKey()))
                .toList());
    withheldBlobs.put(claim, blob);
    harness.confirmFault(fault.get());
    return CompletableFuture.completedFuture(claim);
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    if (findWithholding(blob).isEmpty()) {
      delegate.sendAhead(inputHash, blob);
    }
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    Optional<Fault> fault = findWithholding(blob);
    fault.ifPresent(harness::confirmFault);
    return fault.isPresent()
        ? CompletableFuture.completedFuture(true)
        : delegate.sendBlob(replicaIndex, blob);
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    return switch (message) {
      case ShuffleMessage shuffle ->
          deliverAfterFault(shuffle.output())
              .thenCombine(
                  deliverAfterFault(shuffle.reply()),
                  (output, reply) ->
                      new ShuffleMessage(
                          shuffle.attempt(), shuffle.inputHash(), output, reply, shuffle.proof()))
              .thenComposeAsync(delegate::submitMessage, BLOCKING_EXECUTOR);
      case AggregateShareMessage _ when harness.findFault(FaultMode.DECRYPTION_SHARE).isPresent() ->
          CompletableFuture.failedFuture(new IOException("the aggregate share is withheld"));
      default -> delegate.submitMessage(message);
    };
  }

  @Override
  SliceExchange.Handler decorateSliceHandler(Hash listHash, SliceExchange.Handler handler) {
    harness.findFault(FaultMode.DECRYPTION_SHARE).ifPresent(harness::confirmFault);
    return (sender, request) ->
        harness.findFault(FaultMode.DECRYPTION_SHARE).isPresent()
            ? new CompletableFuture<>()
            : handler.handleRequest(sender, request);
  }

  /** Replaces a false claim with a real upload once the fault has ended. */
  private CompletableFuture<StoredBlob> deliverAfterFault(StoredBlob claim) {
    Blob blob = withheldBlobs.get(claim);
    return blob == null || findWithholding(blob).isPresent()
        ? CompletableFuture.completedFuture(claim)
        : delegate.uploadBlob(blob);
  }

  private Optional<Fault> findWithholding(Blob blob) {
    return context
        .findOrigin(blob)
        .flatMap(
            origin ->
                harness.findFault(
                    origin.operation() == Operation.SHUFFLE
                        ? FaultMode.SHUFFLE_OUTPUT
                        : FaultMode.DECRYPTION_SHARE));
  }
}
