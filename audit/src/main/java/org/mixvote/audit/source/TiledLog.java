package org.mixvote.audit.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.tlog.merkle.NodeReader;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/**
 * A log at one certified checkpoint, read as tiles. Each file is authenticated from the root
 * downwards before it is used, so a damaged one is named, or replaced from another copy.
 */
public final class TiledLog {
  private static final int BATCH_BYTE_COUNT = 4 << 20;

  /** Receives consecutive batches of authenticated entries. */
  @FunctionalInterface
  public interface BatchConsumer {
    void acceptEntries(List<byte[]> entries) throws IOException;
  }

  /** Receives authenticated entry bundles in log order. */
  @FunctionalInterface
  public interface BundleConsumer {
    void acceptBundle(Tile tile, List<byte[]> entries) throws IOException;
  }

  private final BoardReader source;
  private final CertifiedCheckpoint checkpoint;

  /** The partial and retained tiles, and those above level 0: one for every 65,536 entries. */
  private final Map<Tile, List<Hash>> cachedTiles;

  private final Map<Tile, List<byte[]>> retainedBundles = new ConcurrentHashMap<>();

  private TiledLog(
      BoardReader source, CertifiedCheckpoint checkpoint, Map<Tile, List<Hash>> partialTiles) {
    this.source = source;
    this.checkpoint = checkpoint;
    this.cachedTiles = new ConcurrentHashMap<>(partialTiles);
  }

  /** Opens the log at {@code checkpoint}, whose signatures the caller has verified. */
  public static TiledLog open(BoardReader source, CertifiedCheckpoint checkpoint)
      throws IOException {
    return new TiledLog(
        source, checkpoint, source.callAnyCopy(copy -> PartialTiles.readTiles(copy, checkpoint)));
  }

  public CertifiedCheckpoint getCheckpoint() {
    return checkpoint;
  }

  /** Returns the hashes of {@code tile}, which must have its width at this checkpoint. */
  public List<Hash> readHashes(Tile tile) throws IOException {
    List<Hash> cachedHashes = cachedTiles.get(tile);
    if (cachedHashes != null) {
      return cachedHashes;
    }
    Hash expectedRoot = readRoot(tile);
    List<Hash> hashes =
        source.readResource(
            tile.getHashPath(),
            tile.getByteCount(),
            bytes -> requireRoot(tile.decodeHashes(bytes), expectedRoot));
    if (tile.level() > 0) {
      cachedTiles.put(tile, hashes);
    }
    return hashes;
  }

  /** Passes every bundle from {@code firstBundleIndex} on to {@code consumer}. */
  public void scanBundles(long firstBundleIndex, BundleConsumer consumer) throws IOException {
    long logSize = checkpoint.getSize();
    int bundleCount = Math.toIntExact(Math.max(0, Tile.countTiles(0, logSize) - firstBundleIndex));
    IntFunction<Tile> tiles = offset -> Tile.of(0, firstBundleIndex + offset, logSize);
    try (Prefetcher<List<byte[]>> bundles =
        source.createPrefetcher(bundleCount, offset -> readBundle(tiles.apply(offset)))) {
      for (int offset = 0; offset < bundleCount; offset++) {
        consumer.acceptBundle(tiles.apply(offset), bundles.loadItem(offset));
      }
    }
  }

  /** Passes the entries from {@code startIndex} on, in batches that suit batch verification. */
  public void scanEntries(long startIndex, BatchConsumer consumer) throws IOException {
    List<byte[]> batch = new ArrayList<>();
    AtomicInteger batchByteCount = new AtomicInteger();
    scanBundles(
        startIndex / Tile.FULL_WIDTH,
        (tile, entries) -> {
          int skippedCount = Math.clamp(startIndex - tile.getStartIndex(), 0, entries.size());
          batch.addAll(entries.subList(skippedCount, entries.size()));
          int byteCount =
              batchByteCount.addAndGet(entries.stream().mapToInt(entry -> entry.length).sum());
          if (byteCount >= BATCH_BYTE_COUNT || tile.getEndIndex() == checkpoint.getSize()) {
            consumer.acceptEntries(List.copyOf(batch));
            batch.clear();
            batchByteCount.set(0);
          }
        });
  }

  /**
   * Requires that this log starts with the log of {@code earlier}, whose signatures are verified.
   *
   * @throws ForkException if the two conflict
   * @throws IOException if this log is shorter, which a later attempt may cure
   */
  public void requirePrefix(CertifiedCheckpoint earlier) throws IOException {
    if (earlier.getSize() > checkpoint.getSize()) {
      throw new IOException(
          "the board offers %s entries, but a log of %s was certified earlier"
              .formatted(checkpoint.getSize(), earlier.getSize()));
    }
    if (!computeRoot(earlier.getSize()).equals(earlier.getRoot())) {
      throw new ForkException(earlier, checkpoint);
    }
  }

  /** Returns the root of the first {@code size} entries. */
  public Hash computeRoot(long size) throws IOException {
    return callWithNodes(nodes -> MerkleProofs.computeRoot(nodes, size));
  }

  /** Returns the entry at {@code index} with its inclusion proof. */
  public Receipt buildReceipt(long index) throws IOException {
    long logSize = checkpoint.getSize();
    return new Receipt(
        readBundle(Tile.of(0, index / Tile.FULL_WIDTH, logSize))
            .get((int) (index % Tile.FULL_WIDTH)),
        index,
        callWithNodes(nodes -> MerkleProofs.buildInclusionProof(nodes, index, logSize)),
        checkpoint);
  }

  private <T> T callWithNodes(Function<NodeReader, T> function) throws IOException {
    try {
      return function.apply(Tile.createNodeReader(checkpoint.getSize(), this::readHashes));
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  /** Returns the entries under {@code tile}, which must have its width at this checkpoint. */
  public List<byte[]> readBundle(Tile tile) throws IOException {
    List<byte[]> retainedEntries = retainedBundles.get(tile);
    if (retainedEntries != null) {
      return retainedEntries;
    }
    // Only an archive must have every hash tile intact. Elsewhere they would double the requests.
    if (tile.width() == Tile.FULL_WIDTH && source.getDirectory().isEmpty()) {
      return readFullBundle(tile);
    }
    List<Hash> leafHashes = readHashes(tile);
    return source.callCacheOrAnyCopy(
        copy ->
            WiderTiles.loadTileOrPrefix(copy, tile, wider -> readBundle(copy, wider, leafHashes)));
  }

  /** Like {@link #readBundle}, and keeps the bundle and its hashes, whose only source may stop. */
  List<byte[]> retainBundle(Tile tile) throws IOException {
    cachedTiles.put(tile, readHashes(tile));
    List<byte[]> entries = readBundle(tile);
    retainedBundles.put(tile, entries);
    return entries;
  }

  /** Returns the root of a full {@code tile}, from the level above it. */
  private Hash readRoot(Tile tile) throws IOException {
    Tile parent = Tile.of(tile.level() + 1, tile.index() / Tile.FULL_WIDTH, checkpoint.getSize());
    return readHashes(parent).get((int) (tile.index() % Tile.FULL_WIDTH));
  }

  private List<byte[]> readFullBundle(Tile tile) throws IOException {
    Hash expectedRoot = readRoot(tile);
    return source.readResource(
        tile.getBundlePath(),
        EntryBundle.getMaximumByteCount(tile.width()),
        bytes -> {
          List<byte[]> entries = tile.decodeBundle(bytes);
          if (!MerkleHash.hashSubtree(MerkleHash.hashLeaves(entries)).equals(expectedRoot)) {
            throw new IOException(
                "the entries from log index %s on do not match their certified root"
                    .formatted(tile.getStartIndex()));
          }
          return entries;
        });
  }

  /** Authenticates as many entries as there are {@code leafHashes}. */
  private static List<byte[]> readBundle(BoardCopy copy, Tile tile, List<Hash> leafHashes)
      throws IOException {
    return copy.readResource(
        tile.getBundlePath(),
        EntryBundle.getMaximumByteCount(tile.width()),
        bytes -> {
          List<byte[]> entries = tile.decodeBundle(bytes);
          for (int offset = 0; offset < leafHashes.size(); offset++) {
            if (!MerkleHash.hashLeaf(entries.get(offset)).equals(leafHashes.get(offset))) {
              throw new IOException(
                  "the entry at log index %s does not match its certified hash"
                      .formatted(tile.getStartIndex() + offset));
            }
          }
          return entries;
        });
  }

  private static List<Hash> requireRoot(List<Hash> hashes, Hash expectedRoot) throws IOException {
    if (!MerkleHash.hashSubtree(hashes).equals(expectedRoot)) {
      throw new IOException("the tile does not match its certified hash");
    }
    return hashes;
  }
}
