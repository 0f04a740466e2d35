package org.mixvote.tlog.cache;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.Prefetcher;
import org.mixvote.tlog.merkle.MerkleHash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Summaries of the entries that this node has verified, from which it rebuilds its state after a
 * restart. It only appends, so its cost for each entry does not depend on the size of the log.
 *
 * <p>Each numbered file is a format version, the log id, a {@link CacheSegment} and their CRC-32C.
 * The checksum exposes damage and the segments' roots expose gaps, so nothing is synced. No hash
 * binds a summary to its entry, so only this node may be able to write to the directory. Not
 * thread-safe.
 */
public final class VerifiedLogCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifiedLogCache.class);
  private static final int FORMAT_VERSION = 2;

  /** About 10,000 ballots, which is the most that a killed process has to read from the log. */
  private static final int SEGMENT_BYTE_COUNT = 1 << 20;

  private static final int PREFETCHED_SEGMENT_COUNT = 6;

  private final Path directory;
  private final Hash logId;
  private final List<List<EntrySummary>> bufferedBatches = new ArrayList<>();
  private long bufferedByteCount;
  private Hash storedRoot = MerkleHash.EMPTY_ROOT;
  private int segmentCount;

  /**
   * The number of files that the replay found. Those from {@link #segmentCount} on are unusable.
   */
  private long fileCount;

  private boolean hasWriteFailed;

  public VerifiedLogCache(Path directory, Hash logId) {
    this.directory = directory;
    this.logId = logId;
  }

  /**
   * Offers the segments to {@code replayer} in order, until one is damaged or it returns false, and
   * returns the end of the last that it took. Call it once, before {@link #appendEntries}.
   */
  public LogPosition replaySegments(Predicate<CacheSegment> replayer) {
    long startNanos = System.nanoTime();
    fileCount =
        IntStream.iterate(0, index -> Files.exists(getFile(index)), index -> index + 1).count();
    LogPosition position = LogPosition.START;
    try (Prefetcher<CacheSegment> segments =
        new Prefetcher<>(
            "cache-replay", 0, fileCount, PREFETCHED_SEGMENT_COUNT, this::readSegment)) {
      for (; segmentCount < fileCount; segmentCount++) {
        CacheSegment segment;
        try {
          segment = segments.takeNext();
        } catch (UncheckedIOException | MalformedDataException failure) {
          reportUnusableSegment(position, failure.toString());
          break;
        }
        if (!segment.startRoot().equals(storedRoot) || !replayer.test(segment)) {
          reportUnusableSegment(position, "its entries do not continue this log");
          break;
        }
        position = segment.end();
        storedRoot = position.frontier().computeRoot();
      }
    }
    if (segmentCount > 0) {
      LOGGER.info(
          "replayed {} verified log entries from the disk in {} ms",
          position.frontier().getSize(),
          (System.nanoTime() - startNanos) / 1_000_000);
    }
    return position;
  }

  /** Adds the next verified entries, which end at {@code end}. */
  public void appendEntries(List<EntrySummary> entries, LogPosition end) {
    if (!hasWriteFailed && !entries.isEmpty()) {
      bufferedBatches.add(entries);
      bufferedByteCount +=
          entries.stream().mapToLong(entry -> entry.getEndOffset() - entry.hashOffset()).sum();
      if (bufferedByteCount >= SEGMENT_BYTE_COUNT) {
        flushEntries(end);
      }
    }
  }

  /** Writes the appended entries, which end at {@code end}. A failure only slows the next start. */
  public void flushEntries(LogPosition end) {
    if (bufferedBatches.isEmpty()) {
      return;
    }
    ByteWriter writer = new ByteWriter().writeUint8(FORMAT_VERSION).writeHash(logId);
    new CacheSegment(storedRoot, end, bufferedBatches).encode(writer);
    byte[] bytes = writer.writeUint32(0).toBytes();
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, computeChecksum(bytes));
    bufferedBatches.clear();
    bufferedByteCount = 0;
    try {
      Files.createDirectories(directory);
      // Descending order leaves no gap, so that the next start finds what a crash has left.
      while (fileCount > segmentCount) {
        Files.deleteIfExists(getFile(--fileCount));
      }
      Files.write(getFile(segmentCount), bytes);
      segmentCount++;
      storedRoot = end.frontier().computeRoot();
    } catch (IOException exception) {
      hasWriteFailed = true;
      LOGGER.warn(
          "cannot write {}; the next start reads the rest of the log itself: {}",
          getFile(segmentCount),
          exception.toString());
    }
  }

  private void reportUnusableSegment(LogPosition position, String cause) {
    LOGGER.warn(
        "{} is unusable; the log itself is read from index {}: {}",
        getFile(segmentCount),
        position.frontier().getSize(),
        cause);
  }

  private CacheSegment readSegment(long segmentIndex) {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(getFile(segmentIndex));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    ByteReader reader = new ByteReader(bytes);
    int formatVersion = reader.readUint8();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the format version is %s, expected %s".formatted(formatVersion, FORMAT_VERSION));
    }
    if (!reader.readHash().equals(logId)
        || ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
      throw new MalformedDataException("the log id or the checksum does not match");
    }
    return CacheSegment.decode(reader);
  }

  /** Covers all but the last 4 bytes, which hold the checksum. */
  private static int computeChecksum(byte[] file) {
    CRC32C checksum = new CRC32C();
    checksum.update(file, 0, file.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private Path getFile(long segmentIndex) {
    return directory.resolve(segmentIndex + ".entries");
  }
}
