package org.mixvote.common;

import java.util.Locale;
import java.util.regex.Pattern;

/** Crockford's base 32, for codes that people read from paper and type. */
public final class TypedCode {
  private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
  private static final int BITS_PER_SYMBOL = 5;
  private static final Pattern SEPARATOR = Pattern.compile("[\\s\\p{Z}\\p{Pd}\\p{Cf}]");
  private static final int GROUP_LENGTH = 4;

  private TypedCode() {}

  /** Encodes the first {@code 5 * symbolCount} bits of {@code bytes}, most significant first. */
  public static String encodePrefix(byte[] bytes, int symbolCount) {
    StringBuilder symbols = new StringBuilder(symbolCount);
    int pendingBits = 0;
    int pendingBitCount = 0;
    int offset = 0;
    while (symbols.length() < symbolCount) {
      if (pendingBitCount < BITS_PER_SYMBOL) {
        pendingBits = (pendingBits << Byte.SIZE) | (bytes[offset++] & 0xff);
        pendingBitCount += Byte.SIZE;
      }
      pendingBitCount -= BITS_PER_SYMBOL;
      symbols.append(ALPHABET.charAt((pendingBits >>> pendingBitCount) & 0x1f));
    }
    return symbols.toString();
  }

  public static int countSymbols(int byteCount) {
    return Math.ceilDiv(byteCount * Byte.SIZE, BITS_PER_SYMBOL);
  }

  /** Returns the whole bytes that the normalized {@code symbols} encode. */
  public static byte[] decodeSymbols(String symbols) {
    ByteWriter writer = new ByteWriter();
    int pendingBits = 0;
    int pendingBitCount = 0;
    for (int index = 0; index < symbols.length(); index++) {
      pendingBits = (pendingBits << BITS_PER_SYMBOL) | ALPHABET.indexOf(symbols.charAt(index));
      pendingBitCount += BITS_PER_SYMBOL;
      if (pendingBitCount >= Byte.SIZE) {
        pendingBitCount -= Byte.SIZE;
        writer.writeUint8((pendingBits >>> pendingBitCount) & 0xff);
      }
    }
    return writer.toBytes();
  }

  /**
   * Returns the first {@code symbolCount} symbols of the hash of {@code label} and {@code symbols}.
   */
  public static String computeChecksum(String label, String symbols, int symbolCount) {
    return encodePrefix(
        ByteWriter.withLabel(label).writeString(symbols).toHash().toBytes(), symbolCount);
  }

  /** Removes spaces and dashes, and maps lower case and look-alike letters to the alphabet. */
  public static String normalize(String text, int expectedSymbolCount) {
    String symbols =
        SEPARATOR
            .matcher(text)
            .replaceAll("")
            .toUpperCase(Locale.ROOT)
            .replace('O', '0')
            .replace('I', '1')
            .replace('L', '1')
            .replace('U', 'V');
    for (int index = 0; index < symbols.length(); index++) {
      if (!isInAlphabet(symbols.charAt(index))) {
        throw new MalformedDataException(
            "character " + (index + 1) + " of the code is not a digit or a letter from A to Z");
      }
    }
    if (symbols.length() != expectedSymbolCount) {
      throw new MalformedDataException(
          "the code has " + symbols.length() + " characters, expected " + expectedSymbolCount);
    }
    return symbols;
  }

  /** Separates groups of four symbols with dashes. */
  public static String formatInGroups(String symbols) {
    StringBuilder text = new StringBuilder();
    for (int start = 0; start < symbols.length(); start += GROUP_LENGTH) {
      text.append(start == 0 ? "" : "-")
          .append(symbols, start, Math.min(symbols.length(), start + GROUP_LENGTH));
    }
    return text.toString();
  }

  /** Compares with the whole alphabet, because an early exit would branch on a secret symbol. */
  private static boolean isInAlphabet(char symbol) {
    int signs = 0;
    for (int index = 0; index < ALPHABET.length(); index++) {
      signs |= (ALPHABET.charAt(index) ^ symbol) - 1;
    }
    return signs < 0;
  }
}
