package org.mixvote.administration.voters;

import java.util.List;
import java.util.Set;
import org.mixvote.administration.input.CsvReader;

/**
 * What a list's columns repeat. One row cannot show it: Martin may be a first name and a surname.
 *
 * @param hasFullNames whether the name column includes the first name
 * @param repeatsHouseNumbers whether the address lines include the house number
 */
record ListConventions(boolean hasFullNames, boolean repeatsHouseNumbers) {
  private static final Set<String> FULL_NAME_HEADERS =
      Set.of("fullname", "votername", "electorname", "nomcomplet");

  static ListConventions infer(VoterColumns columns, List<CsvReader.Row> rows) {
    int fullNameCount = 0;
    int numberCount = 0;
    int repeatedNumberCount = 0;
    for (CsvReader.Row row : rows) {
      String firstName = readText(columns, row, Set.of(VoterField.FIRST_NAME));
      if (readText(columns, row, Set.of(VoterField.NAME)).startsWith(firstName + " ")) {
        fullNameCount++;
      }
      String number = readText(columns, row, Set.of(VoterField.HOUSE_NUMBER));
      if (!number.isEmpty()) {
        numberCount++;
        if (Spelling.foldKey(readText(columns, row, VoterField.ADDRESS_LINES))
            .contains(Spelling.foldKey(number))) {
          repeatedNumberCount++;
        }
      }
    }
    return new ListConventions(
        FULL_NAME_HEADERS.contains(columns.foldHeaders(FieldName.of(VoterField.NAME)))
            || (fullNameCount > 1 && 2 * fullNameCount > rows.size()),
        2 * repeatedNumberCount > numberCount);
  }

  private static String readText(VoterColumns columns, CsvReader.Row row, Set<VoterField> fields) {
    return String.join(" ", columns.readUncheckedCells(row, fields, /* isMailing= */ false));
  }
}
