package org.mixvote.client.board;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.tile.EntryBundle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that this node has verified, in numbered block files. A block is a format version, a
 * certified checkpoint that covers it, the Merkle root at its end, and its entries. That root
 * exposes damage and gaps, so nothing is synced. Only this node may be able to write to the
 * directory. Not thread-safe.
 */
final class VerifiedLogCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifiedLogCache.class);
  private static final int FORMAT_VERSION = 1;

  /** About 4,000 ballots, which is the most that a killed process has to download again. */
  private static final int BLOCK_BYTE_COUNT = 1 << 20;

  private static final int READ_AHEAD_BLOCK_COUNT = 4;

  private record Block(
      CertifiedCheckpoint checkpoint, Hash endRoot, List<byte[]> entries, List<Hash> leafHashes) {}

  private final Path directory;
  private final LogIdentity identity;
  private final List<byte[]> bufferedEntries = new ArrayList<>();
  private long bufferedByteCount;
  private int blockCount;
  private boolean hasWriteFailed;

  VerifiedLogCache(Path directory, LogIdentity identity) {
    this.directory = directory;
    this.identity = identity;
  }

  /**
   * Passes the entries and leaf hashes of the blocks before the first damaged one to {@code
   * consumer}, and returns their end. Call it once, before {@link #appendEntries}.
   */
  LogPosition replayEntries(BiConsumer<List<byte[]>, List<Hash>> consumer)
      throws InterruptedIOException {
    int fileCount =
        (int)
            IntStream.iterate(0, index -> Files.exists(getFile(index)), index -> index + 1).count();
    ReadAhead<Block> blocks = new ReadAhead<>(fileCount, READ_AHEAD_BLOCK_COUNT, this::readBlock);
    LogPosition position = LogPosition.START;
    try {
      for (; blockCount < fileCount; blockCount++) {
        Block block = blocks.readItem(blockCount);
        MerkleFrontier end = position.frontier().copy();
        block.leafHashes().forEach(end::append);
        if (!end.computeRoot().equals(block.endRoot())) {
          throw new IOException("the entries do not lead to the stored root " + block.endRoot());
        }
        consumer.accept(block.entries(), block.leafHashes());
        position = new LogPosition(end, Optional.of(block.checkpoint()));
      }
    } catch (InterruptedIOException exception) {
      throw exception;
    } catch (IOException exception) {
      LOGGER.warn(
          "{} is unusable; the log is downloaded from index {}: {}",
          getFile(blockCount),
          position.frontier().getSize(),
          exception.toString());
    }
    return position;
  }

  /** Adds the next verified entries, which end at {@code end}. */
  void appendEntries(List<byte[]> entries, LogPosition end) {
    bufferedEntries.addAll(entries);
    bufferedByteCount += entries.stream().mapToLong(entry -> entry.length).sum();
    if (bufferedByteCount >= BLOCK_BYTE_COUNT) {
      flushEntries(end);
    }
  }

  /** Writes the appended entries, which end at {@code end}. A failure only slows the next start. */
  void flushEntries(LogPosition end) {
    if (!hasWriteFailed && !bufferedEntries.isEmpty()) {
      ByteWriter writer = new ByteWriter().writeUint8(FORMAT_VERSION);
      end.checkpoint().orElseThrow().encode(writer);
      writer.writeHash(end.frontier().computeRoot()).writeUint32(bufferedEntries.size());
      writer.writeBytes(EntryBundle.encodeEntries(bufferedEntries));
      try {
        Files.createDirectories(directory);
        Files.write(getFile(blockCount), writer.toBytes());
        blockCount++;
      } catch (IOException exception) {
        hasWriteFailed = true;
        LOGGER.warn(
            "cannot write {}; the next start downloads the rest of the log: {}",
            getFile(blockCount),
            exception.toString());
      }
    }
    bufferedEntries.clear();
    bufferedByteCount = 0;
  }

  private Block readBlock(int blockIndex) throws IOException {
    try {
      return ByteReader.decodeFully(Files.readAllBytes(getFile(blockIndex)), this::decodeBlock);
    } catch (MalformedDataException | VerificationException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private Block decodeBlock(ByteReader reader) {
    int formatVersion = reader.readUint8();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the block has format version %s, expected %s".formatted(formatVersion, FORMAT_VERSION));
    }
    CertifiedCheckpoint checkpoint = CertifiedCheckpoint.decode(reader);
    checkpoint.verify(identity);
    Hash endRoot = reader.readHash();
    List<byte[]> entries = EntryBundle.decodeEntries(reader, reader.readUint32());
    return new Block(checkpoint, endRoot, entries, MerkleHash.hashLeaves(entries));
  }

  private Path getFile(int blockIndex) {
    return directory.resolve(blockIndex + ".entries");
  }
}
