package org.mixvote.testkit.node;

import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.DealMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.entry.VerdictMessage;
import org.mixvote.election.entry.VerdictSubject;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.testkit.fault.Trigger;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.StripePlan;

/** Blocks at each {@link Trigger} until the harness has fired the faults that are due there. */
final class TriggeringBoard extends ForwardingBoard {
  /** For each operation, how many instances had started in the previous view. */
  private final Map<Operation, Integer> startCounts = new EnumMap<>(Operation.class);

  private final AtomicInteger sentShardCount = new AtomicInteger();

  TriggeringBoard(TrusteeBoard delegate, NodeContext context) {
    super(delegate, context);
  }

  @Override
  public BoardView awaitView(long knownLogSize) throws IOException, InterruptedException {
    BoardView view = delegate.awaitView(knownLogSize);
    switch (view.snapshot().getPhase()) {
      case KEY_CEREMONY -> reportStart(Operation.DEAL, 1);
      case MIXING -> {
        Cascade cascade = view.snapshot().cascade().orElseThrow();
        reportStart(Operation.RELAY, 1);
        reportStart(Operation.VERDICT, cascade.getShuffles().size());
        cascade
            .getLease()
            .filter(lease -> lease.holder().equals(context.getSelf()))
            .ifPresent(lease -> reportStart(Operation.SHUFFLE, lease.attempt()));
      }
      case DECRYPTION -> reportStart(Operation.DECRYPTION_SHARE, 1);
      case AWAITING_OPENING, VOTING, FINISHED, SUSPENDED, EMBARGOED -> {}
    }
    return view;
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    Optional<Operation> operation = findOperation(message);
    if (operation.isEmpty()) {
      return delegate.submitMessage(message);
    }
    harness.reportTrigger(operation.get(), Trigger.BEFORE_PUBLISH);
    return delegate
        .submitMessage(message)
        .thenRunAsync(
            () -> harness.reportTrigger(operation.get(), Trigger.AFTER_PUBLISH), BLOCKING_EXECUTOR);
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    return delegate.uploadBlob(
        context
            .findOrigin(blob)
            .<Blob>map(origin -> new TriggeringBlob(blob, origin.operation()))
            .orElse(blob));
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    delegate.sendAhead(inputHash, new TriggeringBlob(blob, Operation.SHUFFLE));
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    if (sentShardCount.getAndIncrement()
        == context.getManifest().getLogIdentity().getFaultCount()) {
      harness.reportTrigger(Operation.DECRYPTION_SHARE, Trigger.DURING_UPLOAD);
    }
    return delegate.sendBlob(replicaIndex, blob);
  }

  private void reportStart(Operation operation, int startCount) {
    if (operation.isPerformedBy(context.getSelf().role())
        && startCount > startCounts.getOrDefault(operation, 0)) {
      harness.reportTrigger(operation, Trigger.START);
      startCounts.put(operation, startCount);
    }
  }

  private static Optional<Operation> findOperation(TrusteeMessage message) {
    return switch (message) {
      case DealMessage _ -> Optional.of(Operation.DEAL);
      case ShuffleMessage _ -> Optional.of(Operation.SHUFFLE);
      case VerdictMessage verdict when verdict.subject() == VerdictSubject.SHUFFLE ->
          Optional.of(Operation.VERDICT);
      case DecryptionShareMessage _ -> Optional.of(Operation.DECRYPTION_SHARE);
      case ResultMessage _ -> Optional.of(Operation.RESULT);
      default -> Optional.empty();
    };
  }

  /**
   * Relies on a direct upload reading each chunk once for every replica, and a relayed one once.
   */
  private final class TriggeringBlob implements Blob {
    private final Blob blob;
    private final Operation operation;
    private int lastChunkReadCount;

    TriggeringBlob(Blob blob, Operation operation) {
      this.blob = blob;
      this.operation = operation;
    }

    @Override
    public BlobDescriptor getDescriptor() {
      return blob.getDescriptor();
    }

    @Override
    public synchronized byte[] readChunk(int chunkIndex) throws IOException {
      Manifest manifest = context.getManifest();
      boolean isRelayed =
          operation == Operation.SHUFFLE && StripePlan.isStriped(manifest, getReference());
      int earlierReadCount = isRelayed ? 0 : manifest.getLogIdentity().getFaultCount();
      if (chunkIndex == getDescriptor().getChunkCount() - 1
          && lastChunkReadCount++ == earlierReadCount) {
        harness.reportTrigger(operation, Trigger.DURING_UPLOAD);
      }
      return blob.readChunk(chunkIndex);
    }
  }
}
