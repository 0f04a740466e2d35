package org.mixvote.tlog;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.tlog.merkle.PrefixProof;
import org.mixvote.tlog.tile.EntryBundle;

/**
 * Consecutive entries that a reader of the earlier entries can authenticate, however far it lags
 * behind the checkpoint.
 *
 * @param start the log before the entries, which distinguishes a fork from a forged segment
 * @param endProof the consistency proof from the log after the entries to the checkpoint
 */
public record LogSegment(
    PrefixProof start, List<byte[]> entries, List<Hash> endProof, CertifiedCheckpoint checkpoint) {
  public static final int MAXIMUM_ENTRY_COUNT = 4096;

  /** A segment ends with the entry that reaches this total size. */
  private static final int TARGET_BYTE_COUNT = 1 << 20;

  public static final int MAXIMUM_BYTE_COUNT = TARGET_BYTE_COUNT + 128 * 1024;

  private static final int FORMAT_VERSION = 1;
  private static final int READ_BATCH_SIZE = 128;

  /** Reads the longest permitted segment from {@code startIndex}, below the checkpoint's size. */
  public static LogSegment read(LogReader log, long startIndex, CertifiedCheckpoint checkpoint) {
    long logSize = checkpoint.getSize();
    long limit = Math.min(logSize, startIndex + MAXIMUM_ENTRY_COUNT);
    List<byte[]> entries = new ArrayList<>();
    int byteCount = 0;
    for (long index = startIndex;
        index < limit && byteCount < TARGET_BYTE_COUNT;
        index += READ_BATCH_SIZE) {
      for (byte[] entry : log.readEntries(index, Math.min(limit, index + READ_BATCH_SIZE))) {
        if (byteCount < TARGET_BYTE_COUNT) {
          entries.add(entry);
          byteCount += entry.length;
        }
      }
    }
    return new LogSegment(
        PrefixProof.build(log, startIndex, logSize), entries,
        MerkleProofs.buildConsistencyProof(log, startIndex + entries.size(), logSize), checkpoint);
  }

  public static LogSegment fromBytes(byte[] bytes) {
    return ByteReader.decodeFully(bytes, LogSegment::decode);
  }

  /** Tells whether a size limit is reached, so that the segment may end before its checkpoint. */
  public boolean isFull() {
    return entries.size() == MAXIMUM_ENTRY_COUNT
        || entries.stream().mapToInt(entry -> entry.length).sum() >= TARGET_BYTE_COUNT;
  }

  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter().writeUint8(FORMAT_VERSION);
    start.encode(writer);
    writer.writeUint16(entries.size()).writeBytes(EntryBundle.encodeEntries(entries));
    MerkleProofs.encodeProof(writer, endProof);
    checkpoint.encode(writer);
    return writer.toBytes();
  }

  private static LogSegment decode(ByteReader reader) {
    int version = reader.readUint8();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("unsupported log segment version " + version);
    }
    PrefixProof start = PrefixProof.decode(reader);
    int entryCount = reader.readUint16();
    if (entryCount == 0 || entryCount > MAXIMUM_ENTRY_COUNT) {
      throw new MalformedDataException(
          "segment has %s entries, expected 1 to %s".formatted(entryCount, MAXIMUM_ENTRY_COUNT));
    }
    return new LogSegment(
        start,
        EntryBundle.decodeEntries(reader, entryCount),
        MerkleProofs.decodeProof(reader),
        CertifiedCheckpoint.decode(reader));
  }
}
