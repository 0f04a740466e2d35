package org.mixvote.client.voting;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.TypedCode;

/** A code that a voter can type to find a ballot: its log index and 100 bits of its hash. */
public final class TrackingCode {
  private static final int INDEX_LENGTH = 9;
  private static final int HASH_PREFIX_LENGTH = 20;
  private static final int CHECKSUM_LENGTH = 3;

  /** The log index in hexadecimal, then the hash prefix in base 32. */
  private final String symbols;

  private TrackingCode(String symbols) {
    this.symbols = symbols;
  }

  public static TrackingCode of(long logIndex, Hash ballotHash) {
    return new TrackingCode(
        HexFormat.of().withUpperCase().toHexDigits(logIndex, INDEX_LENGTH)
            + TypedCode.encodePrefix(ballotHash.toBytes(), HASH_PREFIX_LENGTH));
  }

  /** Parses a code as a voter types it; letter case, spaces and dashes do not matter. */
  public static TrackingCode parse(String text) {
    String normalized =
        TypedCode.normalize(text, INDEX_LENGTH + HASH_PREFIX_LENGTH + CHECKSUM_LENGTH);
    TrackingCode code =
        new TrackingCode(normalized.substring(0, INDEX_LENGTH + HASH_PREFIX_LENGTH));
    if (!normalized.endsWith(code.computeChecksum())
        || !normalized.chars().limit(INDEX_LENGTH).allMatch(HexFormat::isHexDigit)) {
      throw new MalformedDataException("the tracking code has a typing error");
    }
    return code;
  }

  public long getLogIndex() {
    return HexFormat.fromHexDigitsToLong(symbols, 0, INDEX_LENGTH);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TrackingCode code && symbols.equals(code.symbols);
  }

  @Override
  public int hashCode() {
    return symbols.hashCode();
  }

  @Override
  public String toString() {
    return TypedCode.formatInGroups(symbols + computeChecksum());
  }

  private String computeChecksum() {
    return TypedCode.computeChecksum("mixvote/v1/tracking-code-checksum", symbols, CHECKSUM_LENGTH);
  }
}
