package org.mixvote.administration.voters;

import java.util.regex.Pattern;

/** Recognises the lines of an address that cannot stand for a street. */
final class AddressSupplements {
  private static final int FLAGS =
      Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS;
  private static final Pattern UNIT =
      Pattern.compile(
          """
          (?:\\b(?:apt|apartment|app|appt|appartement|unit|suite|ste|flat|floor|fl|room|rm|lot|space|spc|trlr|bldg|building
                  |whg|wohnung|top|stock|b[aâ]t|b[aâ]timent|[eé]tage)(?:[.:\\s\\#]+(?:n[or]\\.?\\s*)?|(?=\\d))|\\#\\s*)
            (?:\\p{L}{0,2}-?\\d[\\w/-]*|\\p{L})\\b
          |\\b\\d+(?:\\.|st|nd|rd|th|e|er|[eè]me)?\\s*(?:floor|fl|og|stock|[eé]tage)\\b
          """,
          FLAGS);
  private static final Pattern REMAINDER =
      Pattern.compile(
          """
          \\W*(?:(?:n[or]\\W*)?\\p{L}?\\d[\\d/-]*\\p{L}?|north|south|east|west|left|right|rear|front|upper|lower|basement|links|rechts|hinterhaus)?\\W*
          |(?:c/o|care\\sof|attn|chez|z\\.\\s?hd?\\.|p\\.\\s?a\\.)[^\\d,]*
          """,
          FLAGS);
  private static final Pattern POSTAL_CODE =
      Pattern.compile(
          ".*\\S\\s+(\\d{4,6}\\s+\\p{L}.*|[A-Z]{2}\\s+\\d{4,5}.*|[A-Z]{1,2}\\d[A-Z\\d]?\\s?\\d[A-Z][A-Z\\d])");
  private static final Pattern EMAIL_ADDRESS = Pattern.compile("[^\\s@]+@[^\\s@]+\\.\\p{L}+");

  private AddressSupplements() {}

  /** Tests for a line with only an apartment, a floor, a number or a recipient. */
  static boolean isSupplement(String line) {
    return REMAINDER.matcher(removeUnits(line)).matches();
  }

  /** Replaces each apartment and floor in {@code line} by a comma. */
  static String removeUnits(String line) {
    return UNIT.matcher(line).replaceAll(",");
  }

  /** Tests for a postal code after the start of {@code line}. */
  static boolean hasPostalCode(String line) {
    return POSTAL_CODE.matcher(line).matches();
  }

  static boolean isEmailAddress(String line) {
    return line.indexOf('@') > 0 && line.length() < 255 && EMAIL_ADDRESS.matcher(line).matches();
  }
}
