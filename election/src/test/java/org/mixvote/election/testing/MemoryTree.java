package org.mixvote.election.testing;

import java.util.HashMap;
import java.util.Map;
import org.mixvote.common.Hash;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.NodeReader;

/** A Merkle tree in memory. Concurrent reads are safe once appends have ended. */
public final class MemoryTree implements NodeReader {
  private record NodeAddress(int level, long index) {}

  private final Map<NodeAddress, Hash> nodes = new HashMap<>();
  private final MerkleFrontier frontier = new MerkleFrontier();

  public void append(Hash leafHash) {
    frontier.append(leafHash, this::storeNode);
  }

  public long getSize() {
    return frontier.getSize();
  }

  public Hash computeRoot() {
    return frontier.computeRoot();
  }

  @Override
  public Hash readNode(int level, long index) {
    Hash node = nodes.get(new NodeAddress(level, index));
    if (node == null) {
      throw new IllegalArgumentException("no node at level %s, index %s".formatted(level, index));
    }
    return node;
  }

  private void storeNode(int level, long index, Hash hash) {
    nodes.put(new NodeAddress(level, index), hash);
  }
}
