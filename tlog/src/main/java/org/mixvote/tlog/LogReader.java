package org.mixvote.tlog;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.tlog.merkle.NodeReader;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/**
 * Blocking, thread-safe read access to a stored log. Storage failures throw {@link
 * UncheckedIOException}.
 */
public interface LogReader extends NodeReader {
  /** Returns the newest certified checkpoint. Every entry and node below its size is readable. */
  Optional<CertifiedCheckpoint> getCertifiedCheckpoint();

  byte[] readEntry(long index);

  /** Returns the log index of the entry with {@code leafHash}, which may not be certified yet. */
  OptionalLong findIndex(Hash leafHash);

  /** Returns the entries from {@code fromIndex}, inclusive, to {@code toIndex}, exclusive. */
  default List<byte[]> readEntries(long fromIndex, long toIndex) {
    return LongStream.range(fromIndex, toIndex).mapToObj(this::readEntry).toList();
  }

  /** Returns the hash tile or the entry bundle at {@code path}, which must be within the log. */
  default byte[] readTile(String path) {
    Tile tile = Tile.parsePath(path);
    return path.equals(tile.getBundlePath())
        ? EntryBundle.encodeEntries(readEntries(tile.getStartIndex(), tile.getEndIndex()))
        : Tile.encodeHashes(tile.readHashes(this));
  }

  default Receipt buildReceipt(long index, CertifiedCheckpoint checkpoint) {
    List<Hash> proof = MerkleProofs.buildInclusionProof(this, index, checkpoint.getSize());
    return new Receipt(readEntry(index), index, proof, checkpoint);
  }
}
