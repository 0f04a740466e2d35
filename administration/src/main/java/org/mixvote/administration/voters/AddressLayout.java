package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Arranges the parts of an address as its country's post expects, and prints none twice. */
final class AddressLayout {
  private static final Set<String> NUMBER_BEFORE_STREET =
      Set.of("AU", "CA", "FR", "GB", "IE", "IN", "LU", "MC", "NZ", "SG", "US", "ZA");
  private static final Set<String> CODE_AFTER_CITY =
      Set.of("AU", "CA", "IN", "JP", "NZ", "SG", "US");
  private static final Set<String> CODE_BELOW_CITY = Set.of("BR", "GB", "IE", "ZA");
  private static final Set<String> FIVE_DIGIT_CODES =
      Set.of("DE", "ES", "FI", "FR", "IT", "MX", "US");
  private static final Set<String> FOUR_DIGIT_CODES = Set.of("AU", "NO", "NZ", "ZA");
  private static final Pattern SHORTENED_CODE = Pattern.compile("(\\d{2,4})((?<=\\d{3}) ?\\d{4})?");
  private static final Pattern EXTENDED_ZIP_CODE = Pattern.compile("^(\\d{5}) ?(\\d{4})$");
  private static final Pattern CONVERTED_DATE =
      Pattern.compile(
          "(?i)\\d{4}-\\d\\d-\\d\\d.*|\\d\\d?[./]\\d\\d?[./]\\d{4}|\\d\\d?(-|\\. ?)(jan|feb|m[aä]r|mrz|apr|ma[iy]|ju[nl]|aug|sep|o[ck]t|nov|de[cz])");
  private static final int MAXIMUM_JOINED_LINE_COUNT = 16;

  private final AddressParts parts;
  private final String countryCode;
  private final List<String> lines;

  private AddressLayout(AddressParts parts, String countryCode) {
    this.parts = parts;
    this.countryCode = countryCode;
    lines = new ArrayList<>(parts.getLines());
  }

  /** Returns the lines below the name. {@code defaultCountry} is an ISO code, or empty. */
  static List<String> formatLines(
      AddressParts parts,
      String defaultCountry,
      ListConventions conventions,
      Consumer<String> warningListener) {
    String country = parts.readPart(VoterField.COUNTRY);
    AddressLayout layout =
        new AddressLayout(
            parts, country.isEmpty() ? defaultCountry : IsoCodes.findCountry(country).orElse(""));
    layout.removeLine(country);
    layout.addStreet(conventions, warningListener);
    layout.addLocality(warningListener);
    layout.lines.add(country);
    return VoterCells.requirePrintable(
        joinExcessLines(VoterCells.splitAddress(String.join("\n", layout.lines))));
  }

  private void addStreet(ListConventions conventions, Consumer<String> warningListener) {
    String number = parts.readPart(VoterField.HOUSE_NUMBER);
    String suffix = parts.readPart(VoterField.HOUSE_NUMBER_SUFFIX);
    boolean isLetter = suffix.length() == 1 && Character.isLetter(suffix.charAt(0));
    String fullNumber = number + (isLetter ? "" : " ") + suffix;
    if (CONVERTED_DATE.matcher(number).matches()) {
      warningListener.accept(
          "house_number \"%s\" looks like a date; a spreadsheet may have converted it"
              .formatted(number));
    }
    String street =
        !parts.getStreet().isEmpty() || lines.isEmpty()
            ? parts.getStreet()
            : lines.stream()
                .filter(line -> !AddressSupplements.isSupplement(line))
                .findFirst()
                .orElse(lines.getFirst());
    Optional<String> streetLine =
        lines.stream()
            .filter(line -> containsWords(line, street) && containsWords(line, fullNumber))
            .findFirst();
    if (streetLine.isPresent()) {
      if (fullNumber.isBlank()) {
        return;
      }
      boolean hasHouseNumber = canBeHouseNumber(streetLine.get(), fullNumber);
      if (!hasHouseNumber || !conventions.repeatsHouseNumbers()) {
        warningListener.accept(describeRepetition(fullNumber, streetLine.get(), hasHouseNumber));
      }
      if (hasHouseNumber) {
        return;
      }
    } else if (!number.isEmpty() && containsWords(street, fullNumber)) {
      warningListener.accept(describeRepetition(fullNumber, street, /* isPrintedOnce= */ false));
    }
    // Lines that repeat the street column repeat its number too. Otherwise the line is a unit.
    if (!parts.getStreet().isEmpty() && lines.stream().anyMatch(street::equalsIgnoreCase)) {
      lines.remove(number);
    }
    replaceOrAddLine(
        street,
        NUMBER_BEFORE_STREET.contains(countryCode)
            ? fullNumber + " " + street
            : street + " " + fullNumber);
  }

  private static String describeRepetition(String number, String line, boolean isPrintedOnce) {
    return "house_number \"%s\" also occurs in \"%s\", and is printed %s"
        .formatted(number.strip(), line, isPrintedOnce ? "once" : "twice");
  }

  /** False for the number of a unit, and of a road where house numbers come first. */
  private boolean canBeHouseNumber(String line, String number) {
    String text = AddressSupplements.removeUnits(line);
    String prefix = Spelling.foldWords(number) + " ";
    return NUMBER_BEFORE_STREET.contains(countryCode)
        ? Stream.of(text.split(",", -1))
            .anyMatch(segment -> (Spelling.foldWords(segment) + " ").startsWith(prefix))
        : containsWords(text, number);
  }

  private void addLocality(Consumer<String> warningListener) {
    String city = parts.readPart(VoterField.CITY);
    String state = parts.readPart(VoterField.STATE);
    String givenCode = parts.readPart(VoterField.POSTAL_CODE);
    if (!givenCode.isEmpty() && hasLocalityLine(givenCode, city)) {
      return;
    }
    removeLine(givenCode);
    if (!state.equalsIgnoreCase(city)) {
      removeLine(state);
    }
    String code = formatPostalCode(givenCode, warningListener);
    if (CODE_BELOW_CITY.contains(countryCode)) {
      replaceOrAddLine(city, city);
      lines.addAll(List.of(state, code));
    } else {
      replaceOrAddLine(
          city,
          CODE_AFTER_CITY.contains(countryCode)
              ? String.join(" ", city, state, code)
              : String.join(" ", code, city, state));
    }
  }

  private String formatPostalCode(String givenCode, Consumer<String> warningListener) {
    String code = givenCode;
    int digitCount =
        FIVE_DIGIT_CODES.contains(countryCode) ? 5 : FOUR_DIGIT_CODES.contains(countryCode) ? 4 : 0;
    Matcher shortenedCode = SHORTENED_CODE.matcher(code);
    if (shortenedCode.matches() && shortenedCode.end(1) < digitCount) {
      code = "0".repeat(digitCount - shortenedCode.end(1)) + code;
      warningListener.accept(
          "postal_code \"%s\" is too short for %s, and is printed with a leading zero"
              .formatted(givenCode, countryCode));
    }
    return countryCode.equals("US") ? EXTENDED_ZIP_CODE.matcher(code).replaceFirst("$1-$2") : code;
  }

  /** "19341 Exton Road" is a street, although it has the postal code and the city. */
  private boolean hasLocalityLine(String code, String city) {
    if (lines.stream().noneMatch(line -> containsWords(line, code))) {
      return false;
    }
    String streetLine =
        lines.stream()
            .filter(line -> !AddressSupplements.isSupplement(line))
            .findFirst()
            .orElse("");
    boolean startsWithHouseNumber =
        streetLine.startsWith(code + " ") && !streetLine.equalsIgnoreCase(code + " " + city);
    return lines.stream()
        .filter(line -> !(startsWithHouseNumber && line.equals(streetLine)))
        .anyMatch(line -> containsWords(line, code) && containsWords(line, city));
  }

  static boolean containsWords(String line, String part) {
    return part.isBlank()
        || part.equals(line)
        || (" " + Spelling.foldWords(line) + " ").contains(" " + Spelling.foldWords(part) + " ");
  }

  private void removeLine(String text) {
    replaceOrAddLine(text, "");
  }

  private void replaceOrAddLine(String text, String replacement) {
    int index =
        text.isEmpty()
            ? -1
            : lines.stream().map(AddressLayout::foldLine).toList().lastIndexOf(foldLine(text));
    if (index >= 0) {
      lines.remove(index);
    }
    if (!replacement.isBlank()) {
      lines.add(index < 0 ? lines.size() : index, replacement);
    }
  }

  /** The unit "#12" is not the number 12. */
  private static String foldLine(String line) {
    return (line.startsWith("#") ? "#" : "") + Spelling.foldKey(line);
  }

  /** Fits an envelope's window by joining the shortest adjacent lines, except the last three. */
  private static List<String> joinExcessLines(List<String> allLines) {
    List<String> lines = new ArrayList<>(allLines);
    while (lines.size() > Voter.MAXIMUM_ADDRESS_LINE_COUNT
        && lines.size() <= MAXIMUM_JOINED_LINE_COUNT) {
      int index =
          IntStream.range(0, lines.size() - 4)
              .boxed()
              .min(
                  Comparator.comparingInt(
                      first -> lines.get(first).length() + lines.get(first + 1).length()))
              .orElseThrow();
      String nextLine = lines.remove(index + 1);
      lines.set(index, lines.get(index) + ", " + nextLine);
    }
    return lines;
  }
}
