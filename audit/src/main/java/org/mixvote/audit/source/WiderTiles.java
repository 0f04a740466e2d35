package org.mixvote.audit.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.tile.Tile;

/**
 * Reads a partial tile as the prefix of a wider one. An update of a mirror can delete the partial
 * tiles of the checkpoint that a reader has fetched.
 */
final class WiderTiles {
  private WiderTiles() {}

  /** Reads the hashes or entries of one tile from one copy. */
  @FunctionalInterface
  interface TileLoader<T> {
    List<T> loadTile(Tile tile) throws IOException;
  }

  /**
   * Loads {@code tile}, or else a prefix of the full tile or of the one at the copy's present
   * checkpoint. A failure is that of {@code tile} itself.
   */
  static <T> List<T> loadTileOrPrefix(BoardCopy copy, Tile tile, TileLoader<T> loader)
      throws IOException {
    try {
      return loader.loadTile(tile);
    } catch (ResourceException failure) {
      if (tile.width() == Tile.FULL_WIDTH) {
        throw failure;
      }
      try {
        return loadWiderTile(copy, tile, loader).subList(0, tile.width());
      } catch (ResourceException _) {
        throw failure;
      }
    }
  }

  private static <T> List<T> loadWiderTile(BoardCopy copy, Tile tile, TileLoader<T> loader)
      throws IOException {
    try {
      return loader.loadTile(new Tile(tile.level(), tile.index(), Tile.FULL_WIDTH));
    } catch (ResourceException failure) {
      long logSize = readLogSize(copy);
      if (!new Tile(tile.level(), tile.index(), tile.width() + 1).isWithin(logSize)) {
        throw failure;
      }
      return loader.loadTile(Tile.of(tile.level(), tile.index(), logSize));
    }
  }

  /** The size only selects a file, so it needs no signature. */
  private static long readLogSize(BoardCopy copy) throws IOException {
    return copy.readResource(
        BoardPaths.CHECKPOINT,
        CertifiedCheckpoint.MAXIMUM_BYTE_COUNT,
        bytes ->
            new String(bytes, UTF_8)
                .lines()
                .skip(1)
                .findFirst()
                .filter(line -> line.matches("[0-9]{1,18}"))
                .map(Long::parseLong)
                .orElseThrow(() -> new IOException("the second line is not a log size")));
  }
}
