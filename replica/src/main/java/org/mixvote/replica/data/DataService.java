package org.mixvote.replica.data;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.board.blob.UploadQuota;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.LogReader;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.slice.HttpSliceExchange;
import org.mixvote.trustee.slice.SliceExchange;

/** A replica's bulk data: it serves the log, and stores, serves, replicates and repairs blobs. */
public final class DataService implements ReplicaBlobs, AutoCloseable {
  /**
   * The replica's own view of the board.
   *
   * @param readiness whether the replica has caught up and has seen a recent tick
   */
  public record LocalState(
      LogReader log, Supplier<ElectionSnapshot> snapshots, BooleanSupplier readiness) {}

  private final LocalState state;
  private final BlobStore store;
  private final BoardConnection peers;
  private final BlobRelay relay;
  private final HttpSliceExchange sliceExchange;
  private final BlobReader blobReader;
  private final BlobReconciler reconciler;
  private final LogRoutes logRoutes;
  private final BlobDownloadRoutes downloadRoutes;
  private final BlobUploadRoutes uploadRoutes;
  private final ReadCapacity publicCapacity = ReadCapacity.createPublic();
  private final ReadCapacity nodeCapacity;

  private DataService(
      Manifest manifest,
      LocalState state,
      BlobStore store,
      BoardConnection peers,
      BlobUploadRoutes uploadRoutes,
      BlobRelay relay,
      HttpSliceExchange sliceExchange) {
    this.relay = relay;
    this.sliceExchange = sliceExchange;
    this.state = state;
    this.store = store;
    this.peers = peers;
    this.blobReader = new RepairingBlobReader(store, peers.getSource());
    this.reconciler = BlobReconciler.start(state, store, blobReader);
    this.logRoutes = new LogRoutes(manifest, state.log(), state.readiness());
    this.downloadRoutes = new BlobDownloadRoutes(store, reconciler);
    this.uploadRoutes = uploadRoutes;
    this.nodeCapacity = ReadCapacity.createNode(manifest.getTrustees().size());
  }

  /** Opens the blob store in {@code directory}, stores {@code roll} and starts replication. */
  public static DataService start(
      Vertx vertx,
      Manifest manifest,
      AddressSource addresses,
      KeyFile key,
      Roll roll,
      Path directory,
      LocalState state)
      throws IOException {
    BlobStore store = BlobStore.open(directory);
    store.writeBlob(roll.toBlob());
    UploadQuota quota = new UploadQuota(directory.resolve("uploaders"), store.getWriteMonitor());
    BlobUploadRoutes uploadRoutes =
        new BlobUploadRoutes(manifest, key.getSigningKey(), state.snapshots(), store, quota);
    return new DataService(
        manifest,
        state,
        store,
        BoardConnection.connectNode(vertx, manifest, addresses, key.getSigningKey()),
        uploadRoutes,
        new BlobRelay(vertx, manifest, addresses, key, uploadRoutes),
        new HttpSliceExchange(vertx, manifest, addresses, key));
  }

  public void addPublicRoutes(Router router) {
    logRoutes.addRoutes(router, publicCapacity);
    downloadRoutes.addRoutes(router, publicCapacity);
  }

  /** Adds the routes for trustees. The listener must authenticate its clients with node TLS. */
  public void addNodeRoutes(Router router) {
    logRoutes.addRoutes(router, nodeCapacity);
    downloadRoutes.addRoutes(router, nodeCapacity);
    uploadRoutes.addRoutes(router);
    sliceExchange.addRoute(router);
  }

  /** Answers waiting followers and schedules the replication of new blobs. Does not block. */
  public void recordCheckpoint(CertifiedCheckpoint checkpoint) {
    reconciler.scheduleNewBlobs();
    relay.recordSnapshot(state.snapshots().get());
    logRoutes.recordCheckpoint(checkpoint);
  }

  @Override
  public BlobReader getBlobReader() {
    return reference -> relay.openBlob(reference, blobReader);
  }

  /** Tells whether logged blobs have yet to be copied after the start, or one cannot be copied. */
  public boolean lacksBlobs() {
    return reconciler.lacksBlobs();
  }

  public Optional<IOException> findWriteFailure() {
    return store.getWriteMonitor().findFailure();
  }

  public BlobRelay getRelay() {
    return relay;
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    return relay.uploadBlob(state.snapshots().get().getFirstEntryHash(), blob, peers);
  }

  @Override
  public boolean isBlobStored(BlobReference reference) throws IOException {
    return peers.isBlobStored(reference);
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    return peers.sendBlob(state.snapshots().get().getFirstEntryHash(), replicaIndex, blob);
  }

  @Override
  public Announcements getAnnouncements(Lease lease) {
    return relay.getAnnouncements(lease);
  }

  @Override
  public void announceSeed(Hash seed) {
    relay.announceSeed(seed);
  }

  @Override
  public SliceExchange getSliceExchange() {
    return sliceExchange;
  }

  @Override
  public boolean hasLocalBlob(BlobReference reference) {
    try {
      return store.hasBlob(reference);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public boolean verifyLocalBlob(BlobReference reference) throws IOException {
    return store.verifyBlob(reference);
  }

  /** Waits for running requests, so that the caller can close the log afterwards. */
  @Override
  public void close() {
    relay.close();
    sliceExchange.close();
    reconciler.close();
    peers.close();
    uploadRoutes.close();
    publicCapacity.executor().close();
    nodeCapacity.executor().close();
  }
}
