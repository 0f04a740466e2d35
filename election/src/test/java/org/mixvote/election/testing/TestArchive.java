package org.mixvote.election.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.math.Parallelism;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.tile.EntryBundle;
import org.mixvote.tlog.tile.Tile;

/** Writes an archive directory whose log the replicas certify without checking it. */
public final class TestArchive {
  private final TestElection election;
  private final Path directory;

  /** Writes the manifest and the roll. */
  public TestArchive(TestElection election, Path directory) {
    this.election = election;
    this.directory = directory;
    writeFile(BoardPaths.MANIFEST, election.getManifest().toBytes());
    writeBlob(election.getRoll().toBlob());
  }

  public void writeLog(List<byte[]> entries) {
    MemoryTree tree = new MemoryTree();
    entries.forEach(entry -> tree.append(MerkleHash.hashLeaf(entry)));
    for (Tile tile : Tile.listTiles(entries.size())) {
      writeFile(tile.getHashPath(), Tile.encodeHashes(tile.readHashes(tree)));
      if (tile.level() == 0) {
        writeFile(
            tile.getBundlePath(),
            EntryBundle.encodeEntries(
                entries.subList((int) tile.getStartIndex(), (int) tile.getEndIndex())));
      }
    }
    LogIdentity identity = election.getManifest().getLogIdentity();
    writeFile(
        BoardPaths.CHECKPOINT,
        election.certifyTree(tree, IntStream.range(0, identity.getQuorumSize())).toNote(identity));
  }

  public void writeBlob(Blob blob) {
    Hash id = blob.getReference().id();
    writeFile(BoardPaths.getDescriptorPath(id), blob.getDescriptor().toBytes());
    Parallelism.forEachIndex(
        blob.getReference().getChunkCount(),
        index -> {
          try {
            writeFile(BoardPaths.getChunkPath(id, index), blob.readChunk(index));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  private void writeFile(String path, byte[] content) {
    Path file = directory.resolve(path);
    try {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      Files.write(file, content);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
