package org.mixvote.trustee.board;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.slice.SliceExchange;

/**
 * A trustee's only access to the board. Implementations are thread-safe. The trustee retries after
 * every failure except a {@code VerificationException} from {@link #awaitView}, which is an alarm.
 */
public interface TrusteeBoard extends BlobReader {
  /**
   * Blocks until the certified state has more than {@code knownLogSize} entries, and returns the
   * newest view. Each view extends the log of the previous ones, and its ballots are verified.
   */
  BoardView awaitView(long knownLogSize) throws IOException, InterruptedException;

  /** Signs and submits {@code message}. The future succeeds only if the entry is logged. */
  CompletableFuture<?> submitMessage(TrusteeMessage message);

  /** Stores {@code blob} at a quorum of replicas. Cancelling the future abandons the upload. */
  CompletableFuture<StoredBlob> uploadBlob(Blob blob);

  /** Tells whether a quorum of replicas has a blob or lacks it, and throws if neither holds. */
  boolean isBlobStored(BlobReference reference) throws IOException;

  /**
   * Stores {@code blob} at one replica, off the board. Cancelling the future abandons the upload.
   */
  CompletableFuture<?> sendBlob(int replicaIndex, Blob blob);

  /**
   * Returns what the holder of {@code lease} announces. {@link #openBlob} reads those blobs as they
   * arrive.
   */
  Announcements getAnnouncements(Lease lease);

  /** Tells the other trustees the seed of the shuffle whose output this trustee is uploading. */
  void announceSeed(Hash seed);

  /**
   * Tells {@code successor} the hash of the output that this mixer will upload under its next
   * lease.
   */
  void previewOutput(TrusteeId successor, Hash outputHash);

  /** Returns the channel on which trustees decrypt a long list together, off the board. */
  SliceExchange getSliceExchange();

  /** Returns what {@code nextHolder} announces ahead of its lease. Replicas do not ask. */
  default Announcements getEarlyAnnouncements(TrusteeId nextHolder) {
    return Announcements.ofEndedLease(List.of());
  }

  /**
   * Starts to send a blob of this mixer's shuffle of {@code inputHash} ahead of its lease. This
   * only saves time, so a board may ignore it.
   */
  default void sendAhead(Hash inputHash, Blob blob) {}

  /** Returns the root of the first {@code size} entries of the log of a view's checkpoint. */
  Hash readRoot(long size, CertifiedCheckpoint checkpoint) throws IOException;
}
