package org.mixvote.administration.voters;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Constraints;

/** Cleans the cells of a voter list, and refuses values that a spreadsheet has destroyed. */
final class VoterCells {
  private static final int MAXIMUM_LINE_LENGTH = 120;
  private static final int MAXIMUM_ADDRESS_LENGTH = 300;
  private static final Pattern SCIENTIFIC_NUMBER =
      Pattern.compile("\\d([.,]\\d+[eE]\\+?|[eE]\\+)\\d+");
  private static final Pattern WHOLE_NUMBER = Pattern.compile("(\\d+)[.,]00?");
  private static final Pattern GROUPED_WHOLE_NUMBER =
      Pattern.compile("([1-9]\\d{0,2}([ '’.,])\\d{3}(?:\\2\\d{3})*)(?!\\2)[.,]00?");

  /** The two ways in which exports mark a number as text: {@code ="007"} and {@code '007}. */
  private static final Pattern TEXT_MARKER = Pattern.compile("=\"(.*)\"|'(\\d+)");

  private VoterCells() {}

  /** Joins several {@code cells} with hyphens, escaping their own so that no two ids collide. */
  static String parseId(List<String> cells) {
    List<String> parts =
        cells.stream()
            .map(cell -> parseLabel(FieldName.of(VoterField.ID), cleanLine("id", cell)))
            .toList();
    String id = cleanLine("id", joinIdParts(parts));
    if (id.chars().noneMatch(Character::isLetterOrDigit)) {
      throw createError("id", id, "has no letter or digit");
    }
    if (id.chars().noneMatch(Character::isDigit) && Placeholders.isPlaceholder(VoterField.ID, id)) {
      throw createError("id", id, "is a placeholder");
    }
    return id;
  }

  static String joinIdParts(List<String> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : parts.stream()
            .map(part -> part.replace("\\", "\\\\").replace("-", "\\-"))
            .collect(Collectors.joining("-"));
  }

  /** Parses a value that is text but looks like a number to a spreadsheet: 8001.0 is 8001. */
  static String parseLabel(FieldName field, String cell) {
    Matcher groupedNumber =
        GROUPED_WHOLE_NUMBER.matcher(Normalizer.normalize(cell, Normalizer.Form.NFKC));
    return groupedNumber.matches()
        ? groupedNumber.group(1).replace(groupedNumber.group(2), "")
        : parseUngroupedLabel(field, cell);
  }

  /** Like {@link #parseLabel}, but keeps a number with thousands separators as it is written. */
  static String parseUngroupedLabel(FieldName field, String cell) {
    String label = Normalizer.normalize(cell, Normalizer.Form.NFKC);
    if (label.chars().allMatch(Character::isDigit)) {
      // A superscript after a house number is a floor: 12² is not 122.
      return field.field() == VoterField.ID || cell.chars().allMatch(Character::isDigit)
          ? label
          : cell;
    }
    if (SCIENTIFIC_NUMBER.matcher(label).matches()) {
      throw createError(
          field.toString(),
          label,
          "was rounded by a spreadsheet; export the list again with this column formatted as text");
    }
    Matcher wholeNumber = WHOLE_NUMBER.matcher(label);
    return wholeNumber.matches() ? wholeNumber.group(1) : cell;
  }

  static String parseName(String cell) {
    String name = cleanLine("name", cell);
    if (name.codePoints().noneMatch(Character::isLetter)) {
      throw createError("name", name, "has no letter");
    }
    if (Placeholders.isAnonymous(name)) {
      throw createError("name", name, "is a placeholder");
    }
    return name;
  }

  static List<String> splitAddress(String text) {
    return text.lines()
        .map(line -> cleanLine("address", line))
        .filter(line -> !line.isEmpty())
        .toList();
  }

  static List<String> requirePrintable(List<String> lines) {
    if (lines.isEmpty()) {
      throw new MalformedDataException("address is empty");
    }
    Constraints.requireRange(
        "address line count", lines.size(), 1, Voter.MAXIMUM_ADDRESS_LINE_COUNT);
    Constraints.requireRange(
        "length of address",
        lines.stream().mapToInt(String::length).sum(),
        1,
        MAXIMUM_ADDRESS_LENGTH);
    return lines;
  }

  /** Returns the value of a cell without a text marker. */
  static String unwrapCell(FieldName field, String cell) {
    if (DamagedText.isErrorValue(field.field(), cell)) {
      throw createError(field.toString(), cell, "is a spreadsheet's error value");
    }
    return removeTextMarker(cell);
  }

  static String removeTextMarker(String cell) {
    if (cell.startsWith("=") || cell.startsWith("'")) {
      Matcher marked = TEXT_MARKER.matcher(cell);
      if (marked.matches()) {
        return marked.group(cell.startsWith("=") ? 1 : 2);
      }
    }
    return cell;
  }

  /** Joins {@code cells} into one printable line, whatever they hold. */
  static String joinUnchecked(List<String> cells) {
    String line = normalizeLine(String.join(" ", cells));
    return line.codePoints()
        .filter(codePoint -> !Character.isISOControl(codePoint))
        .limit(MAXIMUM_LINE_LENGTH)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static String cleanLine(String fieldName, String text) {
    int damageIndex = DamagedText.findMisdecodedIndex(text);
    if (damageIndex >= 0) {
      throw createError(
          fieldName,
          text,
          text.charAt(damageIndex) == '&'
              ? "has an HTML entity, a wrong encoding for a list; export it again as plain text"
              : "has the character U+%04X, which indicates a wrong encoding; export the list again as UTF-8"
                  .formatted((int) text.charAt(damageIndex)));
    }
    String composed = normalizeLine(text);
    if (composed.length() > MAXIMUM_LINE_LENGTH) {
      throw createError(
          fieldName, composed, "has more than " + MAXIMUM_LINE_LENGTH + " characters");
    }
    return composed;
  }

  /** Composes accents, removes invisible padding and reduces white space to single spaces. */
  private static String normalizeLine(String text) {
    StringBuilder line = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isWhitespace(character) || Character.isSpaceChar(character)) {
        if (!line.isEmpty() && line.charAt(line.length() - 1) != ' ') {
          line.append(' ');
        }
      } else if (character != '\u200b' && character != '\ufeff' && character != '\u00ad') {
        line.append(character);
      }
    }
    return Normalizer.normalize(line, Normalizer.Form.NFC).strip();
  }

  private static MalformedDataException createError(String fieldName, String value, String cause) {
    return new MalformedDataException(
        value.isEmpty()
            ? fieldName + " is empty"
            : "%s \"%.60s\" %s".formatted(fieldName, value.strip(), cause));
  }
}
