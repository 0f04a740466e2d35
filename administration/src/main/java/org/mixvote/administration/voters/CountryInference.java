package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** Infers the country of a list's domestic addresses, where they need an order of their own. */
final class CountryInference {
  private final List<String> streets = new ArrayList<>();
  private final List<String> postalCodes = new ArrayList<>();
  private final List<String> states = new ArrayList<>();

  private CountryInference() {}

  /** Returns an ISO code, or nothing for the order "street number, postal_code city". */
  static Optional<String> inferCountry(VoterColumns columns, List<CsvReader.Row> rows) {
    CountryInference sample = new CountryInference();
    rows.forEach(row -> sample.addRow(columns, row));
    return sample.selectCountry(columns.foldHeaders(FieldName.of(VoterField.POSTAL_CODE)));
  }

  private void addRow(VoterColumns columns, CsvReader.Row row) {
    try {
      AddressParts parts = AddressParts.selectAddress(columns, row, _ -> {});
      if (parts.readPart(VoterField.COUNTRY).isEmpty()) {
        streets.add(parts.getLines().isEmpty() ? parts.getStreet() : parts.getLines().getFirst());
        postalCodes.add(parts.readPart(VoterField.POSTAL_CODE));
        states.add(parts.readPart(VoterField.STATE));
      }
    } catch (MalformedDataException _) {
      // The row's validation reports the cause.
    }
  }

  private Optional<String> selectCountry(String postalCodeHeader) {
    if (matchesMajority(postalCodes, "[A-Z]{1,2}\\d[A-Z\\d]? ?\\d[A-Z]{2}")) {
      return Optional.of("GB");
    }
    if (matchesMajority(postalCodes, "[A-Z]\\d[A-Z] ?\\d[A-Z]\\d")) {
      return Optional.of("CA");
    }
    if (matchesMajority(postalCodes, "\\d{4}")
        && matchesMajority(states, "ACT|NSW|NT|QLD|SA|TAS|VIC|WA")) {
      return Optional.of("AU");
    }
    boolean hasFiveDigits = matchesMajority(postalCodes, "\\d{5}([- ]?\\d{4})?");
    if (hasFiveDigits
        && (postalCodeHeader.equals("codepostal")
            || matchesMajority(
                streets, "(\\d.* )?(rue|avenue|chemin|impasse|allée|route) \\D.*"))) {
      return Optional.of("FR");
    }
    boolean hasStateAndZip =
        postalCodeHeader.contains("zip") && matchesMajority(states, "[A-Z]{2}");
    boolean isAmerican =
        hasStateAndZip
            ? !matchesMajority(streets, "\\D+\\d+[A-Z]?")
            : hasFiveDigits
                && matchesMajority(
                    streets, "\\d+ .*|.* (St|Street|Rd|Road|Ave|Avenue|Dr|Drive|Ct|Ln|Blvd)\\.?");
    return isAmerican ? Optional.of("US") : Optional.empty();
  }

  private static boolean matchesMajority(List<String> values, String expression) {
    Pattern pattern = Pattern.compile(expression, Pattern.CASE_INSENSITIVE);
    return 2 * values.stream().filter(pattern.asMatchPredicate()).count()
        > values.stream().filter(value -> !value.isEmpty()).count();
  }
}
