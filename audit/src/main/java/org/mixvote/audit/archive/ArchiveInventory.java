package org.mixvote.audit.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.mixvote.audit.source.DirectoryCopy;
import org.mixvote.audit.source.ResourceException;
import org.mixvote.audit.source.TiledLog;
import org.mixvote.common.Directories;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.tile.Tile;

/** Checks that an archive lacks no file, and holds no byte that its log does not authenticate. */
public final class ArchiveInventory {
  private ArchiveInventory() {}

  /**
   * Checks every file name in {@code directory}, and the bytes that readers of {@code log} skip:
   * partial tiles of earlier checkpoints, and signature lines of unknown keys. Returns the number
   * of files.
   *
   * @throws IOException naming the first file that is missing, altered or not part of the board
   */
  public static int verifyFiles(
      Path directory, TiledLog log, byte[] canonicalNote, Collection<BlobReference> blobs)
      throws IOException {
    Set<Path> remainingFiles = new LinkedHashSet<>();
    listPaths(log.getCheckpoint().getSize(), blobs)
        .forEach(path -> remainingFiles.add(directory.resolve(path)));
    int fileCount = remainingFiles.size();
    for (Path path : Directories.walkContent(directory)) {
      if (!Files.isDirectory(path) && !remainingFiles.remove(path)) {
        verifyEarlierTile(directory, path, log);
        fileCount++;
      }
    }
    if (!remainingFiles.isEmpty()) {
      throw new ResourceException(
          "file.missing", remainingFiles.iterator().next() + ": the file is missing");
    }
    Path checkpointFile = directory.resolve(BoardPaths.CHECKPOINT);
    if (!hasContent(checkpointFile, canonicalNote)) {
      throw new ResourceException(
          "checkpoint.encoding",
          checkpointFile
              + ": the file is not the canonical note, with only replicas' signatures in ascending order");
    }
    return fileCount;
  }

  public static boolean hasContent(Path file, byte[] bytes) throws IOException {
    return Files.isRegularFile(file)
        && Files.size(file) == bytes.length
        && Arrays.equals(Files.readAllBytes(file), bytes);
  }

  private static void verifyEarlierTile(Path directory, Path file, TiledLog log)
      throws IOException {
    PartialTileFile tileFile =
        PartialTileFile.fromFile(directory, file)
            .filter(candidate -> candidate.tile().isWithin(log.getCheckpoint().getSize()))
            .orElseThrow(
                () ->
                    new ResourceException(
                        "file.unexpected", file + ": the file does not belong to the board"));
    byte[] expectedBytes = tileFile.computeContent(log);
    byte[] bytes =
        new DirectoryCopy(directory)
            .readBytes(directory.relativize(file).toString(), expectedBytes.length);
    if (!Arrays.equals(bytes, expectedBytes)) {
      throw new ResourceException(
          "log.tile", file + ": the partial tile is not a prefix of the certified tile");
    }
  }

  private static List<String> listPaths(long logSize, Collection<BlobReference> blobs) {
    List<String> paths = new ArrayList<>(List.of(BoardPaths.MANIFEST, BoardPaths.CHECKPOINT));
    for (Tile tile : Tile.listTiles(logSize)) {
      paths.add(tile.getHashPath());
      if (tile.level() == 0) {
        paths.add(tile.getBundlePath());
      }
    }
    for (BlobReference blob : blobs) {
      paths.add(BoardPaths.getDescriptorPath(blob.id()));
      for (int index = 0; index < blob.getChunkCount(); index++) {
        paths.add(BoardPaths.getChunkPath(blob.id(), index));
      }
    }
    return paths;
  }
}
