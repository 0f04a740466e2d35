package org.mixvote.audit.source;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.mixvote.common.Hash;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.tlog.merkle.NodeReader;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/** Reads the partial tiles on the right edge of a log, which together determine its root. */
final class PartialTiles {
  private PartialTiles() {}

  /** Returns the hashes of each partial tile, all from {@code copy}, checked against the root. */
  static Map<Tile, List<Hash>> readTiles(BoardCopy copy, CertifiedCheckpoint checkpoint)
      throws IOException {
    long logSize = checkpoint.getSize();
    Map<Tile, List<Hash>> tiles = new LinkedHashMap<>();
    for (int level = 0; Tile.countTiles(level, logSize) > 0; level++) {
      Tile tile = Tile.of(level, Tile.countTiles(level, logSize) - 1, logSize);
      if (tile.width() < Tile.FULL_WIDTH) {
        tiles.put(tile, WiderTiles.loadTileOrPrefix(copy, tile, wider -> readHashes(copy, wider)));
      }
    }
    NodeReader nodes = Tile.createNodeReader(logSize, tile -> requireNonNull(tiles.get(tile)));
    if (!MerkleProofs.computeRoot(nodes, logSize).equals(checkpoint.getRoot())) {
      List<String> locations =
          findSuspectTiles(copy, tiles).stream()
              .map(tile -> copy.getLocation(tile.getHashPath()))
              .toList();
      throw new ResourceException(
          "log.root",
          String.join(" or ", locations) + ": the tile does not match the checkpoint's root");
    }
    return tiles;
  }

  /** Narrows a wrong root down to the tile that also differs from the level below it. */
  private static Set<Tile> findSuspectTiles(BoardCopy copy, Map<Tile, List<Hash>> tiles)
      throws IOException {
    for (Map.Entry<Tile, List<Hash>> tile : tiles.entrySet()) {
      if (!recomputeHashes(copy, tile.getKey()).equals(tile.getValue())) {
        return Set.of(tile.getKey());
      }
    }
    return tiles.keySet();
  }

  private static List<Hash> recomputeHashes(BoardCopy copy, Tile tile) throws IOException {
    if (tile.level() == 0) {
      return MerkleHash.hashLeaves(
          copy.readResource(
              tile.getBundlePath(),
              EntryBundle.getMaximumByteCount(tile.width()),
              tile::decodeBundle));
    }
    List<Hash> hashes = new ArrayList<>();
    for (long index = tile.getStartIndex(); index < tile.getEndIndex(); index++) {
      hashes.add(
          MerkleHash.hashSubtree(
              readHashes(copy, new Tile(tile.level() - 1, index, Tile.FULL_WIDTH))));
    }
    return hashes;
  }

  private static List<Hash> readHashes(BoardCopy copy, Tile tile) throws IOException {
    return copy.readResource(tile.getHashPath(), tile.getByteCount(), tile::decodeHashes);
  }
}
