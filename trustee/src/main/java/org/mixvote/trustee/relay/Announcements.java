package org.mixvote.trustee.relay;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.transport.Futures;

/**
 * What trustees claim during one lease about shuffles that are not logged: the first value of each
 * kind. Each {@code await} method blocks until then, or returns nothing once the lease has ended.
 */
public final class Announcements {
  private final CompletableFuture<Optional<BlobReference>> output = new CompletableFuture<>();
  private final CompletableFuture<Optional<BlobReference>> reply = new CompletableFuture<>();
  private final CompletableFuture<Optional<Hash>> seed = new CompletableFuture<>();

  private final Map<TrusteeId, CompletableFuture<Optional<Hash>>> previews = new HashMap<>();
  private boolean hasEnded;

  Announcements() {}

  /** Returns the announcements of a lease that has ended after announcing only {@code blobs}. */
  public static Announcements ofEndedLease(List<BlobReference> blobs) {
    Announcements announcements = new Announcements();
    blobs.forEach(announcements::recordBlob);
    announcements.endLease();
    return announcements;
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

  /** Returns the hash that {@code sender} claims for the output of its next lease. */
  public Optional<Hash> awaitPreview(TrusteeId sender) throws IOException {
    return Futures.await(getPreview(sender).copy());
  }

  void recordPreview(TrusteeId sender, Hash outputHash) {
    getPreview(sender).complete(Optional.of(outputHash));
  }

  void recordBlob(BlobReference blob) {
    boolean isOutput = blob.recordSize() == RecordLayout.CIPHERTEXT_LIST.getRecordSize();
    (isOutput ? output : reply).complete(Optional.of(blob));
  }

  void recordSeed(Hash claimedSeed) {
    seed.complete(Optional.of(claimedSeed));
  }

  synchronized void endLease() {
    hasEnded = true;
    previews.values().forEach(preview -> preview.complete(Optional.empty()));
    output.complete(Optional.empty());
    reply.complete(Optional.empty());
    seed.complete(Optional.empty());
  }

  private synchronized CompletableFuture<Optional<Hash>> getPreview(TrusteeId sender) {
    return previews.computeIfAbsent(
        sender,
        _ ->
            hasEnded
                ? CompletableFuture.completedFuture(Optional.empty())
                : new CompletableFuture<>());
  }
}
