package org.mixvote.client.board;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.key.SigningKey;

/** Reads from and writes to the replicas, of which f may be Byzantine. Thread-safe. */
public final class BoardConnection implements AutoCloseable {
  /** Concurrent requests to each node listener; further ones wait in a queue. */
  public static final int MAXIMUM_REQUEST_COUNT = 12;

  private final CheckpointVerifier verifier;
  private final List<HttpCopy> replicas;
  private final ServerPool<HttpCopy> submissionPool;
  private final BoardSource source;

  private BoardConnection(Manifest manifest, List<HttpCopy> replicas, BoardSource source) {
    this.verifier = new CheckpointVerifier(manifest.getLogIdentity());
    this.replicas = replicas;
    this.submissionPool = new ServerPool<>(replicas);
    this.source = source;
  }

  /** Connects to the node listeners as the trustee that holds {@code ownKey}. */
  public static BoardConnection connectNode(
      Vertx vertx, Manifest manifest, AddressSource addresses, SigningKey ownKey) {
    NodeConnector connector = new NodeConnector(vertx, manifest, addresses, ownKey);
    LogIdentity identity = manifest.getLogIdentity();
    List<HttpCopy> replicas = new ArrayList<>();
    for (int index = 0; index < identity.getReplicaCount(); index++) {
      replicas.add(
          new HttpCopy(
              connector.openMultiplexed(TrusteeId.ofReplica(index), MAXIMUM_REQUEST_COUNT)));
    }
    // A replica reads only what it lacks, so it does not ask itself.
    List<HttpCopy> readableReplicas = new ArrayList<>(replicas);
    if (replicas.size() > 1) {
      identity.findReplicaIndex(ownKey.getVerifyingKey()).ifPresent(readableReplicas::remove);
    }
    return new BoardConnection(
        manifest, replicas, BoardSource.fromCopies(readableReplicas, identity.getFaultCount()));
  }

  /** Connects to public listeners, which accept no uploads. */
  public static BoardConnection connectPublic(
      Vertx vertx, Manifest manifest, List<URI> replicaUrls) {
    List<HttpCopy> replicas = HttpCopy.openUrls(vertx, replicaUrls);
    return new BoardConnection(manifest, replicas, BoardSource.fromCopies(replicas));
  }

  public BoardSource getSource() {
    return source;
  }

  /**
   * Stores {@code blob} on a quorum of replicas, after awaiting each replica's entry in {@code
   * deliveries}. A repeated call sends only missing chunks. Only acknowledgements for the log that
   * starts with {@code firstEntryHash} count.
   */
  public CompletableFuture<StoredBlob> uploadBlob(
      Hash firstEntryHash, Blob blob, Map<TrusteeId, CompletableFuture<?>> deliveries) {
    return BlobUpload.start(verifier.getIdentity(), firstEntryHash, replicas, blob, deliveries);
  }

  /** Tells whether a quorum of replicas has a blob or lacks it, and throws if neither holds. */
  public boolean isBlobStored(BlobReference reference) throws IOException {
    return BlobProbe.isBlobStored(replicas, verifier.getIdentity().getQuorumSize(), reference.id());
  }

  /** Stores {@code blob} on one replica only, which does not make it part of the board. */
  public CompletableFuture<?> sendBlob(Hash firstEntryHash, int replicaIndex, Blob blob) {
    return BlobUpload.startSingle(
        verifier.getIdentity(), firstEntryHash, replicas.get(replicaIndex), replicaIndex, blob);
  }

  /**
   * Returns the verified receipt of {@code entry}. Fails with {@link EntryRejectedException}, or
   * with an IOException after {@code timeout}, when the entry may still be logged. Idempotent.
   */
  public CompletableFuture<Receipt> submitEntry(byte[] entry, Duration timeout) {
    return EntrySubmission.start(verifier, submissionPool, entry, timeout);
  }

  @Override
  public void close() {
    replicas.forEach(HttpCopy::close);
  }
}
