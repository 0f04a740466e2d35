package org.mixvote.audit.archive;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/** A partial tile or entry bundle in an archive, possibly of an earlier checkpoint. */
public record PartialTileFile(Tile tile, String path) {
  /** Returns empty unless {@code file} has the path of a partial tile in {@code directory}. */
  public static Optional<PartialTileFile> fromFile(Path directory, Path file) {
    String path = directory.relativize(file).toString().replace(File.separatorChar, '/');
    try {
      return Optional.of(Tile.parsePath(path))
          .filter(tile -> tile.width() < Tile.FULL_WIDTH)
          .map(tile -> new PartialTileFile(tile, path));
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  /** c2sp.org/tlog-tiles requires a published partial tile until the full tile exists. */
  public boolean isRetainedAt(long logSize) {
    return tile.isWithin(logSize) && getCurrentTile(logSize).width() < Tile.FULL_WIDTH;
  }

  /** Returns the authenticated content of this file, whose tile must be within {@code log}. */
  public byte[] computeContent(TiledLog log) throws IOException {
    Tile currentTile = getCurrentTile(log.getCheckpoint().getSize());
    return path.equals(tile.getBundlePath())
        ? EntryBundle.encodeEntries(log.readBundle(currentTile).subList(0, tile.width()))
        : Tile.encodeHashes(log.readHashes(currentTile).subList(0, tile.width()));
  }

  private Tile getCurrentTile(long logSize) {
    return Tile.of(tile.level(), tile.index(), logSize);
  }
}
