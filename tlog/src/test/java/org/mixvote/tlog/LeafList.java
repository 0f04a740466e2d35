package org.mixvote.tlog;

import java.util.List;
import org.mixvote.common.Hash;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.NodeReader;

/** A Merkle tree that recomputes each node from its leaves. */
public record LeafList(List<Hash> leaves) implements NodeReader {
  public Hash computeRoot() {
    return MerkleHash.hashSubtree(leaves);
  }

  @Override
  public Hash readNode(int level, long index) {
    int startIndex = Math.toIntExact(index << level);
    return MerkleHash.hashSubtree(leaves.subList(startIndex, startIndex + (1 << level)));
  }
}
