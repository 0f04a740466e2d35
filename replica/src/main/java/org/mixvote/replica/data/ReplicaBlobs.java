package org.mixvote.replica.data;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.mixvote.common.Hash;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.slice.SliceExchange;

/** The blob operations of a replica's own trustee. */
public interface ReplicaBlobs {
  /** Returns a reader of the local store that restores missing files from peers. */
  BlobReader getBlobReader();

  /** Returns what the holder of {@code lease} announces to the relay. */
  Announcements getAnnouncements(Lease lease);

  /** Sends the seed of this replica's own shuffle to the other trustees. */
  void announceSeed(Hash seed);

  /** Stores {@code blob} on a quorum of replicas. */
  CompletableFuture<StoredBlob> uploadBlob(Blob blob);

  /** Tells whether a quorum of replicas has a blob or lacks it, and throws if neither holds. */
  boolean isBlobStored(BlobReference reference) throws IOException;

  /** Stores {@code blob} on one replica. */
  CompletableFuture<?> sendBlob(int replicaIndex, Blob blob);

  /** Returns the channel on which trustees decrypt a long list together. */
  SliceExchange getSliceExchange();

  /** Tells whether the local store has every file of a blob, which the log need not name. */
  boolean hasLocalBlob(BlobReference reference);

  /** Like {@link #hasLocalBlob}, but reads every file, and throws if one is unreadable. */
  boolean verifyLocalBlob(BlobReference reference) throws IOException;
}
