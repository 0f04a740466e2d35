package org.mixvote.tlog;

import org.mixvote.common.Hash;
import org.mixvote.tlog.tile.Tile;

/** Relative paths of a board's resources. {@link Tile} gives those of tiles and entry bundles. */
public final class BoardPaths {
  public static final String MANIFEST = "manifest.json";
  public static final String CHECKPOINT = "checkpoint";

  /** Served by replicas only. */
  public static final String SEGMENT = "v1/log/segment";

  /** Served by replicas only. */
  public static final String PREFIX_PROOF = "v1/log/prefix";

  public static final String BLOB_PREFIX = "blob/";

  private BoardPaths() {}

  public static String getDescriptorPath(Hash blobId) {
    return BLOB_PREFIX + blobId + "/descriptor";
  }

  public static String getChunkPath(Hash blobId, int chunkIndex) {
    return BLOB_PREFIX + blobId + "/" + chunkIndex;
  }

  /** Returns the path at which an uploader requests a replica's storage acknowledgement. */
  public static String getAcknowledgementPath(Hash blobId) {
    return BLOB_PREFIX + blobId + "/acknowledgement";
  }
}
