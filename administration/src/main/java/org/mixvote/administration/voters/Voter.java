package org.mixvote.administration.voters;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;

/**
 * One person of the electoral register. This is personal data, which never reaches the board.
 *
 * @param id the register's identifier, as the list spells it
 * @param language an ISO 639 code, the list's text if it names no known language, or empty
 */
public record Voter(String id, String name, List<String> addressLines, String language) {
  public static final int MAXIMUM_ADDRESS_LINE_COUNT = 6;
  public static final int MAXIMUM_COUNTED_LANGUAGE_COUNT = 200;

  public Voter {
    addressLines = List.copyOf(addressLines);
  }

  /** Returns the form in which ids are compared. Spreadsheets drop the leading zeros of numbers. */
  public static String normalizeId(String id) {
    int start = 0;
    if (id.chars().allMatch(Character::isDigit)) {
      while (start < id.length() - 1 && id.charAt(start) == '0') {
        start++;
      }
    }
    return id.substring(start).toLowerCase(Locale.ROOT);
  }

  /** Returns the form in which ids that differ only in separators are equal. */
  static String foldId(String id) {
    return normalizeId(Spelling.foldKey(id));
  }

  /** Returns the name's folded words, sorted: "WEISS, JORG" equals "Jörg Weiß". */
  String foldName() {
    return sortWords(Spelling.foldWords(name));
  }

  /** Returns the form of the name in drafts of version 1, which keeps accents and punctuation. */
  String normalizeName() {
    return sortWords(name.toLowerCase(Locale.ROOT).replace(',', ' ').replace('’', '\''));
  }

  public List<String> listEnvelopeLines() {
    return Stream.concat(Stream.of(name), addressLines.stream()).toList();
  }

  private static String sortWords(String text) {
    String[] words = text.split(" ", -1);
    Arrays.sort(words);
    return String.join(" ", words).strip();
  }

  /** Returns this voter at another address, given as lines of text. */
  public Voter withAddress(String address) {
    return new Voter(
        id, name, VoterCells.requirePrintable(VoterCells.splitAddress(address)), language);
  }

  static Voter decode(ByteReader reader) {
    return new Voter(
        reader.readString(),
        reader.readString(),
        reader.readList(MAXIMUM_ADDRESS_LINE_COUNT, ByteReader::readString),
        reader.readString());
  }

  ByteWriter encode(ByteWriter writer) {
    return writer
        .writeString(id)
        .writeString(name)
        .writeList(addressLines, ByteWriter::writeString)
        .writeString(language);
  }
}
