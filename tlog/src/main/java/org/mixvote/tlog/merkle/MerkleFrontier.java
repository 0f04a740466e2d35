package org.mixvote.tlog.merkle;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;

/** The right edge of a Merkle tree: enough to append leaves and compute roots. Not thread-safe. */
public final class MerkleFrontier {
  /** One subtree root for each set bit of {@code size}, from the most significant bit. */
  private final List<Hash> subtreeRoots;

  private long size;

  public MerkleFrontier() {
    this(List.of(), 0);
  }

  private MerkleFrontier(List<Hash> subtreeRoots, long size) {
    this.subtreeRoots = new ArrayList<>(subtreeRoots);
    this.size = size;
  }

  public static MerkleFrontier load(NodeReader reader, long size) {
    return loadRange(reader, 0, size);
  }

  /**
   * Loads the subtree over leaves [start, end), where start is a multiple of a power of two that is
   * at least its size.
   */
  static MerkleFrontier loadRange(NodeReader reader, long start, long end) {
    List<Hash> roots = new ArrayList<>();
    long offset = start;
    while (offset < end) {
      int level = Long.numberOfTrailingZeros(Long.highestOneBit(end - offset));
      roots.add(reader.readNode(level, offset >> level));
      offset += 1L << level;
    }
    return new MerkleFrontier(roots, end - start);
  }

  public static MerkleFrontier decode(ByteReader reader) {
    return load((_, _) -> reader.readHash(), reader.readUint64());
  }

  public void encode(ByteWriter writer) {
    writer.writeUint64(size);
    subtreeRoots.forEach(writer::writeHash);
  }

  public MerkleFrontier copy() {
    return new MerkleFrontier(subtreeRoots, size);
  }

  public long getSize() {
    return size;
  }

  public Hash computeRoot() {
    if (subtreeRoots.isEmpty()) {
      return MerkleHash.EMPTY_ROOT;
    }
    Hash root = subtreeRoots.getLast();
    for (int index = subtreeRoots.size() - 2; index >= 0; index--) {
      root = MerkleHash.hashChildren(subtreeRoots.get(index), root);
    }
    return root;
  }

  public void append(Hash leafHash) {
    append(leafHash, (_, _, _) -> {});
  }

  /** Appends a leaf, and passes it and every subtree that it completes to {@code consumer}. */
  public void append(Hash leafHash, NodeConsumer consumer) {
    Hash node = leafHash;
    consumer.acceptNode(0, size, node);
    for (int level = 1; level <= Long.numberOfTrailingZeros(size + 1); level++) {
      node = MerkleHash.hashChildren(subtreeRoots.removeLast(), node);
      consumer.acceptNode(level, size >> level, node);
    }
    subtreeRoots.add(node);
    size++;
  }
}
