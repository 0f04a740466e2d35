package org.mixvote.board.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.mixvote.common.Directories;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.tlog.cache.CacheSegment;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.cache.LogPosition;
import org.mixvote.tlog.cache.VerifiedLogCache;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleProofs;

/** A replica's {@link VerifiedLogCache}, with one batch for each applied block. */
final class BlockCache {
  private static final int MAXIMUM_UNINDEXED_SEGMENT_COUNT = 2;

  private final Path directory;
  private final Hash logId;
  private VerifiedLogCache cache;
  private long replayedBlockCount;
  private long replayedSize;

  BlockCache(Path directory, Hash logId) {
    this.directory = directory;
    this.logId = logId;
    cache = new VerifiedLogCache(directory, logId);
  }

  /**
   * Passes on the segments whose blocks {@code log} has too, and adds them to its index by leaf
   * hash. An old or salvaged log is shorter than the cache.
   */
  void replaySegments(StoredLog log, Consumer<CacheSegment> consumer) {
    cache = new VerifiedLogCache(directory, logId);
    replayedBlockCount = 0;
    replayedSize = 0;
    Queue<CompletableFuture<Void>> indexings = new ArrayDeque<>();
    cache.replaySegments(
        segment -> {
          long endHeight = replayedBlockCount + segment.batches().size();
          MerkleFrontier end = segment.end().frontier();
          if (!log.hasBlockEnd(endHeight, end.getSize())
              || !MerkleProofs.computeRoot(log, end.getSize()).equals(end.computeRoot())) {
            return false;
          }
          long firstIndex = replayedSize;
          indexings.add(
              CompletableFuture.runAsync(
                  () -> log.indexLeaves(firstIndex, listLeafHashes(segment))));
          consumer.accept(segment);
          if (indexings.size() > MAXIMUM_UNINDEXED_SEGMENT_COUNT) {
            indexings.remove().join();
          }
          replayedBlockCount = endHeight;
          replayedSize = end.getSize();
          return true;
        });
    indexings.forEach(CompletableFuture::join);
  }

  void appendBlock(List<EntrySummary> entries, MerkleFrontier end) {
    cache.appendEntries(entries, new LogPosition(end, Optional.empty()));
  }

  void deleteFiles() throws IOException {
    if (Files.exists(directory)) {
      Directories.deleteDirectory(directory);
      DurableFiles.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    }
  }

  private static List<Hash> listLeafHashes(CacheSegment segment) {
    return segment.batches().stream().flatMap(List::stream).map(EntrySummary::getLeafHash).toList();
  }
}
