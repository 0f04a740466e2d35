package org.mixvote.trustee.relay;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.transport.Futures;

/**
 * What one trustee claims, under or just before one lease, about a shuffle that is not logged: the
 * first value of each kind. Each {@code await} method blocks until then, or returns nothing once
 * the lease has ended or has gone to another trustee.
 */
public final class Announcements {
  private final CompletableFuture<Optional<Hash>> outputHash = new CompletableFuture<>();
  private final CompletableFuture<Optional<BlobReference>> output = new CompletableFuture<>();
  private final CompletableFuture<Optional<BlobReference>> reply = new CompletableFuture<>();
  private final CompletableFuture<Optional<Hash>> seed = new CompletableFuture<>();

  /** Returns the announcements of a lease that has ended after announcing only {@code blobs}. */
  public static Announcements ofEndedLease(List<BlobReference> blobs) {
    Announcements announcements = new Announcements();
    blobs.forEach(announcements::recordBlob);
    announcements.endLease();
    return announcements;
  }

  /** Tells whether {@code timeout} passes without an output's hash and without the lease's end. */
  public boolean isSilentFor(Duration timeout) throws IOException {
    return Futures.await(
        outputHash
            .thenApply(_ -> false)
            .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** Returns the hash of the announced output or, until there is one, the previewed hash. */
  public Optional<Hash> awaitOutputHash() throws IOException {
    Optional<Hash> firstHash = Futures.await(outputHash.copy());
    return output.getNow(Optional.empty()).map(BlobReference::id).or(() -> firstHash);
  }

  public Optional<BlobReference> awaitOutput() throws IOException {
    return Futures.await(output.copy());
  }

  public Optional<BlobReference> awaitReply() throws IOException {
    return Futures.await(reply.copy());
  }

  /** Returns the claimed hash of the proof's statement. */
  public Optional<Hash> awaitSeed() throws IOException {
    return Futures.await(seed.copy());
  }

  void recordPreview(Hash claimedHash) {
    outputHash.complete(Optional.of(claimedHash));
  }

  void recordBlob(BlobReference blob) {
    if (blob.recordSize() == RecordLayout.CIPHERTEXT_LIST.getRecordSize()) {
      recordPreview(blob.id());
      output.complete(Optional.of(blob));
    } else {
      reply.complete(Optional.of(blob));
    }
  }

  void recordSeed(Hash claimedSeed) {
    seed.complete(Optional.of(claimedSeed));
  }

  void endLease() {
    outputHash.complete(Optional.empty());
    output.complete(Optional.empty());
    reply.complete(Optional.empty());
    seed.complete(Optional.empty());
  }
}
