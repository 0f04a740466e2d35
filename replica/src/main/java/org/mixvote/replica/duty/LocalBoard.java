package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.entry.TrusteeEntry;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.replica.data.ReplicaBlobs;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.tlog.merkle.NodeReader;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.slice.SliceExchange;

/** The board as a replica's own trustee reaches it: only uploads cross the network. */
public final class LocalBoard implements TrusteeBoard {
  private final Manifest manifest;
  private final KeyFile key;
  private final CertifiedViews views;
  private final NodeReader log;
  private final ReplicaBlobs data;
  private final Function<byte[], CompletableFuture<?>> submitter;
  private final Predicate<Lease> hasShuffle;

  /** Creates a board whose {@code submitter} admits an entry and fails unless it is logged. */
  public LocalBoard(
      Manifest manifest,
      KeyFile key,
      CertifiedViews views,
      NodeReader log,
      ReplicaBlobs data,
      Function<byte[], CompletableFuture<?>> submitter,
      Predicate<Lease> hasShuffle) {
    this.manifest = manifest;
    this.key = key;
    this.views = views;
    this.log = log;
    this.data = data;
    this.submitter = submitter;
    this.hasShuffle = hasShuffle;
  }

  /** Tells whether this replica has received an admissible {@code Shuffle} for {@code lease}. */
  boolean hasShuffle(Lease lease) {
    return hasShuffle.test(lease);
  }

  @Override
  public BoardView awaitView(long knownLogSize) throws InterruptedException {
    return views.awaitView(knownLogSize);
  }

  @Override
  public CompletableFuture<?> submitMessage(TrusteeMessage message) {
    return submitter.apply(
        TrusteeEntry.sign(manifest, views.getFirstEntryHash(), key, message).toEntry());
  }

  @Override
  public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
    return data.uploadBlob(blob);
  }

  @Override
  public boolean isBlobStored(BlobReference reference) throws IOException {
    return data.isBlobStored(reference);
  }

  @Override
  public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
    return data.sendBlob(replicaIndex, blob);
  }

  boolean verifyLocalBlob(BlobReference reference) throws IOException {
    return data.verifyLocalBlob(reference);
  }

  boolean hasLocalBlob(BlobReference reference) {
    return data.hasLocalBlob(reference);
  }

  @Override
  public Blob openBlob(BlobReference reference) throws IOException {
    return data.getBlobReader().openBlob(reference);
  }

  @Override
  public Announcements getAnnouncements(Lease lease) {
    return data.getAnnouncements(lease);
  }

  @Override
  public void announceSeed(Hash seed) {
    data.announceSeed(seed);
  }

  @Override
  public void previewOutput(TrusteeId successor, Hash outputHash) {
    // Only mixers have a predictable successor.
  }

  @Override
  public SliceExchange getSliceExchange() {
    return data.getSliceExchange();
  }

  @Override
  public Hash readRoot(long size, CertifiedCheckpoint checkpoint) throws IOException {
    Hash root = MerkleProofs.computeRoot(log, size);
    List<Hash> proof = MerkleProofs.buildConsistencyProof(log, size, checkpoint.getSize());
    try {
      MerkleProofs.verifyConsistency(size, root, checkpoint.getSize(), checkpoint.getRoot(), proof);
    } catch (VerificationException exception) {
      // Local damage must not be reported as a fork.
      throw new IOException("the stored tree is damaged at log size " + size, exception);
    }
    return root;
  }
}
