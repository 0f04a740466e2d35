package org.mixvote.administration.voters;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Reduces text to the form in which two registers' spellings are equal. Voter numbers and codes
 * derive from this form, so it must never change: a collation key would, with each Unicode release.
 */
final class Spelling {
  private static final Pattern IGNORED = Pattern.compile("['`´ʻʼ‘’\\p{Cf}]");
  private static final Pattern ACCENT = Pattern.compile("[\\u0300-\\u036f]");
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");

  /** Below this character, no conversion depends on a neighbour, so a table can replace them. */
  static final char LATIN_LIMIT = 0x250;

  private static final List<String> FOLDED_LATIN =
      IntStream.range(0, LATIN_LIMIT)
          .mapToObj(Character::toString)
          .map(Spelling::foldCharacters)
          .toList();

  private Spelling() {}

  /** Returns the words of {@code text} in upper case, without accents, between single spaces. */
  static String foldWords(String text) {
    StringBuilder words = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= LATIN_LIMIT) {
        return foldCharacters(text).strip();
      }
      String folded = FOLDED_LATIN.get(text.charAt(index));
      for (int offset = 0; offset < folded.length(); offset++) {
        char character = folded.charAt(offset);
        if (character != ' ' || (!words.isEmpty() && words.charAt(words.length() - 1) != ' ')) {
          words.append(character);
        }
      }
    }
    return words.toString().strip();
  }

  /** Like {@link #foldWords} for any script, but keeps a space at either end. */
  static String foldCharacters(String text) {
    // Both conversions are needed for the capital sharp s and the dotless i.
    String upperCase =
        Normalizer.normalize(IGNORED.matcher(text).replaceAll(""), Normalizer.Form.NFKD)
            .toLowerCase(Locale.ROOT)
            .toUpperCase(Locale.ROOT);
    // NFKD does not decompose these strokes and ligatures.
    String baseLetters =
        ACCENT
            .matcher(upperCase)
            .replaceAll("")
            .replace('Ł', 'L')
            .replace('Ø', 'O')
            .replace('Đ', 'D')
            .replace("Æ", "AE")
            .replace("Œ", "OE");
    return SEPARATORS.matcher(baseLetters).replaceAll(" ");
  }

  /** Returns only the letters and digits of {@code text}, in lower case and without accents. */
  static String foldKey(String text) {
    return foldWords(text).replace(" ", "").toLowerCase(Locale.ROOT);
  }
}
