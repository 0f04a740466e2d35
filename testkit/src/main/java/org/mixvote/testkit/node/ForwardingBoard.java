package org.mixvote.testkit.node;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.slice.SliceExchange;
import org.mixvote.trustee.slice.SliceRequest;

/** The base of a node's board decorators. */
abstract class ForwardingBoard implements TrusteeBoard {
  /** Runs blocking continuations, which must stay off event loops and the consensus thread. */
  static final Executor BLOCKING_EXECUTOR =
      task -> Thread.ofPlatform().name("fault").daemon().start(task);

  final TrusteeBoard delegate;
  final NodeContext context;
  final HarnessClient harness;

  ForwardingBoard(TrusteeBoard delegate, NodeContext context) {
    this.delegate = delegate;
    this.context = context;
    this.harness = context.getHarness();
  }

  @Override
  public BoardView awaitView(long knownLogSize) throws IOException, InterruptedException {
    return delegate.awaitView(knownLogSize);
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    return delegate.submitMessage(message);
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    return delegate.uploadBlob(blob);
  }

  @Override
  public boolean isBlobStored(BlobReference reference) throws IOException {
    return delegate.isBlobStored(reference);
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    return delegate.sendBlob(replicaIndex, blob);
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    return delegate.openBlob(reference);
  }

  @Override
  public Announcements getAnnouncements(Lease lease) {
    return delegate.getAnnouncements(lease);
  }

  @Override
  public void announceSeed(Hash seed) {
    delegate.announceSeed(seed);
  }

  @Override
  public void previewOutput(TrusteeId successor, Hash outputHash) {
    delegate.previewOutput(successor, outputHash);
  }

  @Override
  public SliceExchange getSliceExchange() {
    SliceExchange exchange = delegate.getSliceExchange();
    return new SliceExchange() {
      @Override
      public int getMinimumBallotCount() {
        return exchange.getMinimumBallotCount();
      }

      @Override
      public void serveRequests(Hash listHash, Handler handler) {
        exchange.serveRequests(listHash, decorateSliceHandler(listHash, handler));
      }

      @Override
      public CompletableFuture<byte[]> sendRequest(
          TrusteeId peer, SliceRequest request, int maximumByteCount) {
        return exchange.sendRequest(peer, request, maximumByteCount);
      }
    };
  }

  /** Is called before the trustee serves the slices of its share of the list {@code listHash}. */
  SliceExchange.Handler decorateSliceHandler(Hash listHash, SliceExchange.Handler handler) {
    return handler;
  }

  @Override
  public Announcements getEarlyAnnouncements(TrusteeId nextHolder) {
    return delegate.getEarlyAnnouncements(nextHolder);
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    delegate.sendAhead(inputHash, blob);
  }

  @Override
  public Hash readRoot(long size, CertifiedCheckpoint checkpoint) throws IOException {
    return delegate.readRoot(size, checkpoint);
  }
}
