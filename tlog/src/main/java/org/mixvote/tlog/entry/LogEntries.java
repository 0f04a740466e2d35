package org.mixvote.tlog.entry;

import java.util.List;
import java.util.function.Function;
import org.mixvote.common.ByteReader;
import org.mixvote.common.MalformedDataException;

/** Rules common to all log entries. An entry's first byte is its type. */
public final class LogEntries {
  public static final int MAXIMUM_BYTE_COUNT = 65_535;

  /** Lower types belong to the board. */
  public static final int FIRST_APPLICATION_TYPE = 0x10;

  /** More than a block has, so only a reader that is catching up uses other threads. */
  private static final int MINIMUM_PARALLEL_ENTRY_COUNT = 10_000;

  private LogEntries() {}

  /**
   * Applies the cheap, thread-safe {@code function} to each entry, on all cores if there are many.
   */
  public static <T> List<T> mapEntries(List<byte[]> entries, Function<byte[], T> function) {
    return (entries.size() < MINIMUM_PARALLEL_ENTRY_COUNT
            ? entries.stream()
            : entries.parallelStream())
        .map(function)
        .toList();
  }

  public static int getType(byte[] entry) {
    requireValidSize(entry);
    return Byte.toUnsignedInt(entry[0]);
  }

  public static void requireValidSize(byte[] entry) {
    if (entry.length == 0 || entry.length > MAXIMUM_BYTE_COUNT) {
      throw new MalformedDataException(
          "entry has %s bytes, expected 1 to %s".formatted(entry.length, MAXIMUM_BYTE_COUNT));
    }
  }

  static <T> T decodeEntry(byte[] entry, int expectedType, Function<ByteReader, T> bodyDecoder) {
    return ByteReader.decodeFully(
        entry,
        reader -> {
          int type = reader.readUint8();
          if (type != expectedType) {
            throw new MalformedDataException(
                "entry type is %s, expected %s".formatted(type, expectedType));
          }
          return bodyDecoder.apply(reader);
        });
  }
}
