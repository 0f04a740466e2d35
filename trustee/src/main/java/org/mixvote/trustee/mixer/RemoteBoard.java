package org.mixvote.trustee.mixer;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.board.LogFollower;
import org.mixvote.client.board.PrefetchingBlob;
import org.mixvote.client.board.TransferWindow;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.Futures;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.board.ViewFeed;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.slice.HttpSliceExchange;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** The board as a mixer reaches it: through the replicas' node listeners, trusting none of them. */
final class RemoteBoard implements TrusteeBoard, AutoCloseable {
  /** The longest hedge delay, after which a download loads the link twice. */
  private static final Duration DOWNLOAD_TARGET_DURATION = Duration.ofSeconds(5);

  private final Manifest manifest;
  private final KeyFile key;
  private final Duration submissionTimeout;
  private final ViewFeed views = new ViewFeed();
  private final TransferWindow downloadWindow = new TransferWindow(DOWNLOAD_TARGET_DURATION);
  private final BoardConnection connection;
  private final BlobRelay relay;
  private final ChunkSpool spool;
  private final HttpSliceExchange sliceExchange;

  RemoteBoard(Vertx vertx, MixerConfiguration configuration, BlobRelay relay, ChunkSpool spool) {
    this.spool = spool;
    this.relay = relay;
    manifest = configuration.manifest();
    key = configuration.key();
    sliceExchange = new HttpSliceExchange(vertx, manifest, configuration.addresses(), key);
    // Long enough for every Byzantine leader in turn to censor the entry.
    submissionTimeout =
        Duration.ofMillis(manifest.getTimeouts().censorshipTimeoutMs())
            .multipliedBy(manifest.getLogIdentity().getWeakQuorumSize());
    connection =
        BoardConnection.connectNode(
            vertx, manifest, configuration.addresses(), key.getSigningKey());
  }

  /** Starts to supply views. The caller must hold the lock on {@code dataDirectory}. */
  LogFollower startFollower(Path dataDirectory) {
    return LogFollower.start(
        connection.getSource(),
        manifest,
        manifest.requireTrustee(key),
        TrusteeDirectory.getCacheDirectory(dataDirectory).resolve("log"),
        (snapshot, checkpoint) -> {
          relay.recordSnapshot(snapshot);
          if (snapshot.getOutcome().isPresent()) {
            spool.deleteAll();
          }
          views.publishView(new BoardView(snapshot, checkpoint));
        });
  }

  @Override
  public BoardView awaitView(long knownLogSize) throws InterruptedException {
    return views.awaitView(knownLogSize);
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    return connection.submitEntry(
        TrusteeEntry.sign(manifest, views.getFirstEntryHash(), key, message).toEntry(),
        submissionTimeout);
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    return relay.uploadBlob(views.getFirstEntryHash(), blob, connection);
  }

  @Override
  public boolean isBlobStored(BlobReference reference) throws IOException {
    return connection.isBlobStored(reference);
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    return connection.sendBlob(views.getFirstEntryHash(), replicaIndex, blob);
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    return relay.openBlob(reference, this::openStoredBlob);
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
  public void previewOutput(TrusteeId successor, Hash outputHash) {
    relay.previewOutput(successor, outputHash);
  }

  @Override
  public HttpSliceExchange getSliceExchange() {
    return sliceExchange;
  }

  @Override
  public Announcements getEarlyAnnouncements(TrusteeId nextHolder) {
    return relay.getEarlyAnnouncements(nextHolder);
  }

  @Override
  public void sendAhead(Hash inputHash, Blob blob) {
    relay.sendAhead(inputHash, blob);
  }

  @Override
  public Hash readRoot(long size, CertifiedCheckpoint checkpoint) throws IOException {
    return connection.getSource().readRoot(size, checkpoint);
  }

  @Override
  public void close() {

    sliceExchange.close();
    connection.close();
  }

  private Blob openStoredBlob(BlobReference reference) throws IOException {
    Optional<BlobDescriptor> spooled = spool.findDescriptor(reference);
    return new PrefetchingBlob(
        spooled.isPresent() ? spooled.get() : connection.getSource().readDescriptor(reference),
        this::loadChunk);
  }

  private byte[] loadChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    Optional<byte[]> spooled = spool.findChunk(descriptor, chunkIndex);
    if (spooled.isPresent()) {
      return spooled.get();
    }
    awaitFreeLink(descriptor.getId());
    return downloadWindow.runTransfer(
        () -> connection.getSource().readChunk(descriptor, chunkIndex));
  }

  private void awaitFreeLink(Hash blobId) throws IOException {
    try {
      Optional<BoardView> view = views.findNewestView();
      while (view.isPresent()
          && LinkPriority.mustWait(view.get().snapshot(), manifest.requireTrustee(key), blobId)) {
        view = Optional.of(views.awaitView(view.get().snapshot().logSize()));
      }
    } catch (InterruptedException exception) {
      throw Futures.convertInterruption(exception);
    }
  }
}
