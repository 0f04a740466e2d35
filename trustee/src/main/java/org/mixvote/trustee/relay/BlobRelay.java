package org.mixvote.trustee.relay;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.transport.BoundedExecutors;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/**
 * One trustee's part in distributing a shuffle. The lease holder sends each chunk to one trustee,
 * from which all others request it, so every link carries the blob about once in each direction.
 * The relay only saves time: what it fails to deliver is uploaded to and read from the replicas.
 */
public final class BlobRelay implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  /** Above the tasks of three leases with two blobs of the maximum size each. */
  private static final int QUEUE_CAPACITY = 7 * BlobDescriptor.MAXIMUM_CHUNK_COUNT;

  private final RelayContext context;
  private final TransferRegistry registry;
  private final ConnectionWarmer warmer;

  public BlobRelay(
      Vertx vertx, Manifest manifest, AddressSource addresses, KeyFile key, RelayStorage storage) {
    context =
        new RelayContext(
            vertx,
            manifest,
            manifest.requireTrustee(key),
            new RelayPeers(vertx, manifest, addresses, key.getSigningKey()),
            storage,
            BoundedExecutors.create("relay-chunk", THREAD_COUNT, QUEUE_CAPACITY),
            BoundedExecutors.create("relay-storage", THREAD_COUNT, QUEUE_CAPACITY),
            BoundedExecutors.create("relay-read", THREAD_COUNT, QUEUE_CAPACITY));
    registry = new TransferRegistry(context);
    warmer = new ConnectionWarmer(context);
  }

  /** Adds the routes to a node listener; {@code chunkDecorator} wraps the one that sends chunks. */
  public void addRoutes(Router router, UnaryOperator<RouteHandler> chunkDecorator) {
    new RelayRoutes(context, registry).addRoutes(router, chunkDecorator);
  }

  /** Follows the leases. Call it before the trustee sees {@code snapshot}. Does not block. */
  public void recordSnapshot(ElectionSnapshot snapshot) {
    registry.recordSnapshot(snapshot);
    warmer.recordSnapshot(snapshot);
  }

  /** Stores {@code blob} on a quorum of replicas: by relay if it is large and part of a shuffle. */
  public CompletableFuture<StoredBlob> uploadBlob(
      Hash firstEntryHash, Blob blob, BoardConnection connection) {
    Map<TrusteeId, CompletableFuture<?>> deliveries =
        registry
            .findLiveTransfer(context.self())
            .map(live -> sendBlob(live, live.findLease().orElseThrow().inputHash(), blob))
            .orElse(Map.of());
    return connection.uploadBlob(firstEntryHash, blob, deliveries);
  }

  /**
   * Starts to relay a blob of this mixer's shuffle of {@code inputHash}, if it is the next holder.
   * Under a lease of that list, {@link #uploadBlob} continues the same transfer.
   */
  public void sendAhead(Hash inputHash, Blob blob) {
    registry.findOpenTransfer(context.self()).ifPresent(open -> sendBlob(open, inputHash, blob));
  }

  /**
   * Opens a blob from the relay's memory as far as it is there, and otherwise from {@code board}.
   * An announced blob is never read from {@code board} unless the log names it.
   */
  public Blob openBlob(BlobReference reference, BlobReader board) throws IOException {
    Optional<RelayedBlob> relayed =
        registry
            .findTransfer(reference.id())
            .flatMap(transfer -> transfer.findBlob(reference.id()))
            .filter(blob -> blob.descriptor().getReference().equals(reference));
    if (relayed.isEmpty() && registry.isUnlogged(reference)) {
      throw RelayedBlob.describeUnloggedBlob(reference);
    }
    return relayed.isPresent() ? relayed.get().toBlob(board) : board.openBlob(reference);
  }

  /** Returns what the holder announces, which is nothing if {@code lease} is no longer live. */
  public Announcements getAnnouncements(Lease lease) {
    return registry
        .findLiveTransfer(lease.holder())
        .filter(live -> live.findLease().equals(Optional.of(lease)))
        .map(LeaseTransfer::getAnnouncements)
        .orElseGet(() -> Announcements.ofEndedLease(List.of()));
  }

  /** Returns what {@code nextHolder} announces, the same object that its lease will have. */
  public Announcements getEarlyAnnouncements(TrusteeId nextHolder) {
    return registry
        .findOpenTransfer(nextHolder)
        .map(LeaseTransfer::getAnnouncements)
        .orElseGet(() -> Announcements.ofEndedLease(List.of()));
  }

  /** Sends the seed of this trustee's shuffle to all others, if its output is being relayed. */
  public void announceSeed(Hash seed) {
    registry.findLiveTransfer(context.self()).ifPresent(transfer -> transfer.sendSeed(seed));
  }

  /** A successor that misses the hash only starts to prepare later, so nothing is repeated. */
  public void previewOutput(TrusteeId successor, Hash outputHash) {
    context.peers().previewOutput(successor, outputHash);
  }

  @Override
  public void close() {
    registry.close();
    context.peers().close();
    context.chunkExecutor().shutdown();
    context.readExecutor().shutdown();
    context.storageExecutor().close();
  }

  private Map<TrusteeId, CompletableFuture<?>> sendBlob(
      LeaseTransfer transfer, Hash inputHash, Blob blob) {
    if (!StripePlan.isStriped(context.manifest(), blob.getReference())) {
      return Map.of();
    }
    Map<TrusteeId, CompletableFuture<?>> deliveries =
        transfer.sendBlob(blob, registry.assignRelays(inputHash));
    registry.notifyWaiters();
    return deliveries;
  }
}
