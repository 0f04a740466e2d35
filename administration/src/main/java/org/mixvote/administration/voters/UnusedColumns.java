package org.mixvote.administration.voters;

import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds unused columns that may matter although no known word marks them as a status. */
final class UnusedColumns {
  private static final int MAXIMUM_CODE_LENGTH = 4;

  /**
   * Headers, in the form of {@link Spelling#foldKey}, that decide neither eligibility nor delivery.
   */
  private static final Pattern UNRELATED_HEADER =
      Pattern.compile(
          """
          sex|gender|geschlecht|genre|title|titel|anrede|salutation|civilite|prefix|birth|^dob$|^age|geburt|naissance|jahrgang
          |phone|^tel|mobile|fax|email|courriel|party|partei|race|ethnic|ward|district|precinct|county|constituency|polling
          |kreis|bezirk|quartier|gemeinde|kanton|canton|commune|bureau|region|^city$
          """,
          Pattern.COMMENTS);

  /** Their values are searched for words instead. */
  private static final Pattern FREE_TEXT_HEADER =
      Pattern.compile("(note|comment|remark|remarque)s?|bemerkung(en)?|notiz(en)?");

  private static final Pattern ADDRESS_HEADER =
      Pattern.compile(
          """
          add?r|anschrift|street|strasse|^co$|careof|pobox|postfach|casepostale|^mail|zustell|correspondence
          |^(res|residential|home)?(apt|apartment|appartement|unit|suite|flat|wohnung|house|haus)
          |^(no|nr|num|number|numero)$
          """,
          Pattern.COMMENTS);

  private UnusedColumns() {}

  static Optional<String> findWarning(String name, ValueCounts valueCounts) {
    String key = Spelling.foldKey(name);
    Map<String, Long> counts = valueCounts.toMap();
    if (UNRELATED_HEADER.matcher(key).find()
        || counts.keySet().stream().anyMatch(AddressSupplements::isEmailAddress)) {
      return Optional.empty();
    }
    if (ADDRESS_HEADER.matcher(key).find()) {
      return counts.keySet().stream()
          .filter(value -> !value.isEmpty() && !valueCounts.isOverflowLabel(value))
          .findFirst()
          .map(
              value ->
                  "the unused column \"%s\" may be a part of the address (\"%.40s\"); select it with --column FIELD=HEADER, or pass --ignore-column HEADER"
                      .formatted(name, value));
    }
    return !FREE_TEXT_HEADER.matcher(key).matches()
            && groupsRows(counts, valueCounts.hasOverflowed())
        ? Optional.of(describeStatus(name, ValueCounts.formatCounts(counts)))
        : Optional.empty();
  }

  static String describeStatus(String name, String values) {
    return "the unused column \"%s\" may be a status (%s); select the eligible rows with --where HEADER=VALUE, or pass --ignore-column HEADER"
        .formatted(name, values);
  }

  /** A status has a few values, or is mostly empty as a date of removal is. */
  private static boolean groupsRows(Map<String, Long> counts, boolean hasManyValues) {
    long rowCount = counts.values().stream().mapToLong(Long::longValue).sum();
    if (hasManyValues) {
      return 2 * counts.getOrDefault("", 0L) > rowCount;
    }
    return counts.size() > 1
        && (counts.size() < rowCount
            || counts.keySet().stream().anyMatch(value -> value.length() <= MAXIMUM_CODE_LENGTH));
  }
}
