package org.mixvote.administration.voters;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** Converts the rows of one voter list. Thread-safe. */
final class VoterParser {
  /** Spreadsheets keep 15 significant digits of a number. */
  private static final Pattern TRUNCATED_NUMBER = Pattern.compile("[1-9]\\d{14}0+");

  private static final List<Set<VoterField>> UNCHECKED_ADDRESS_LINES =
      List.of(
          EnumSet.of(VoterField.ADDRESS),
          EnumSet.of(VoterField.ADDRESS_2),
          EnumSet.range(VoterField.ADDRESS_3, VoterField.ADDRESS_9),
          EnumSet.range(VoterField.STREET, VoterField.HOUSE_NUMBER_SUFFIX),
          EnumSet.range(VoterField.POSTAL_CODE, VoterField.STATE),
          EnumSet.of(VoterField.COUNTRY));

  /** {@code warnings} states what someone should check in the row. */
  record ParsedRow(Voter voter, List<String> warnings) {}

  private final VoterColumns columns;
  private final String defaultCountry;
  private final ListConventions conventions;

  VoterParser(VoterColumns columns, Optional<String> defaultCountry, ListConventions conventions) {
    this.columns = columns;
    this.defaultCountry = defaultCountry.orElse("");
    this.conventions = conventions;
  }

  /** Returns the voter of {@code row}, or throws {@link MalformedDataException} with the cause. */
  ParsedRow parseRow(CsvReader.Row row) {
    List<String> warnings = new ArrayList<>();
    Voter voter =
        new Voter(
            parseId(row, warnings),
            parseName(row, warnings),
            parseAddress(row, warnings),
            parseLanguage(row, warnings));
    for (String line : voter.listEnvelopeLines()) {
      if (DeathNotes.isContainedIn(line)) {
        throw new MalformedDataException(
            "the name or address \"%s\" states a death".formatted(line));
      }
    }
    return new ParsedRow(voter, warnings);
  }

  /** Completes {@code voter} from a {@code row} that {@link #parseRow} refuses. */
  Voter parseUnchecked(CsvReader.Row row, Voter voter) {
    List<String> addressLines;
    try {
      addressLines = parseAddress(row, new ArrayList<>());
    } catch (MalformedDataException _) {
      addressLines = readUncheckedAddress(row);
    }
    return new Voter(
        voter.id(),
        voter.name(),
        addressLines,
        IsoCodes.findLanguage(readLanguage(row)).orElse(""));
  }

  private List<String> readUncheckedAddress(CsvReader.Row row) {
    boolean isMailing =
        columns
            .readUncheckedCells(
                row, EnumSet.range(VoterField.ADDRESS, VoterField.STREET), /* isMailing= */ true)
            .stream()
            .anyMatch(
                cell ->
                    !DamagedText.isErrorValue(VoterField.ADDRESS, cell)
                        && !Placeholders.isPlaceholder(VoterField.ADDRESS, cell));
    List<String> lines = new ArrayList<>();
    for (Set<VoterField> fields : UNCHECKED_ADDRESS_LINES) {
      lines.add(VoterCells.joinUnchecked(columns.readUncheckedCells(row, fields, isMailing)));
    }
    lines.removeIf(String::isEmpty);
    return lines;
  }

  private String parseId(CsvReader.Row row, List<String> warnings) {
    String id = VoterCells.parseId(columns.readCells(row, FieldName.of(VoterField.ID)));
    if (row.firstLineNumber() == 1
        && row.cells().stream().filter(cell -> FieldName.findByHeader(cell).isPresent()).count()
            > 1) {
      throw new MalformedDataException("the row is a header; omit --no-header");
    }
    if (TRUNCATED_NUMBER.matcher(id).matches()) {
      warnings.add(
          "id \"%s\" has only zeros after 15 digits; a spreadsheet may have rounded it"
              .formatted(id));
    }
    return id;
  }

  /** Beside a first name and no last name, "name" is the family name, as in German and French. */
  private String parseName(CsvReader.Row row, List<String> warnings) {
    String name = readNamePart(row, VoterField.NAME);
    String firstName = readNamePart(row, VoterField.FIRST_NAME);
    String lastName = readNamePart(row, VoterField.LAST_NAME);
    String suffix = readNamePart(row, VoterField.NAME_SUFFIX);
    warnIfEmpty(FieldName.of(VoterField.FIRST_NAME), firstName, warnings);
    warnIfEmpty(FieldName.of(VoterField.LAST_NAME), lastName, warnings);
    boolean hasSeparateParts =
        columns.hasField(FieldName.of(VoterField.LAST_NAME))
            && columns.hasField(FieldName.of(VoterField.FIRST_NAME));
    String onlyPart = hasSeparateParts || name.isEmpty() ? "" : firstName + lastName;
    boolean repeatsPart =
        !onlyPart.isEmpty()
            && name.length() > onlyPart.length()
            && name.contains(" ")
            && AddressLayout.containsWords(name, onlyPart);
    boolean isComplete =
        columns.getIndexes(FieldName.of(VoterField.NAME)).size() > 1
            || (hasSeparateParts ? !name.isEmpty() : repeatsPart && conventions.hasFullNames());
    if (!isComplete && (repeatsPart || (conventions.hasFullNames() && !onlyPart.isEmpty()))) {
      warnings.add("name \"%s\" may include \"%s\"; both are printed".formatted(name, onlyPart));
    }
    if (hasSeparateParts
        && !name.isEmpty()
        && !(hasInitialOf(name, firstName) && hasInitialOf(name, lastName))) {
      warnings.add(
          "name \"%s\" is printed instead of \"%s %s\"".formatted(name, firstName, lastName));
    }
    if (!isComplete) {
      name = String.join(" ", firstName, readNamePart(row, VoterField.MIDDLE_NAME), name, lastName);
    }
    return VoterCells.parseName(name.strip().endsWith(" " + suffix) ? name : name + " " + suffix);
  }

  private static boolean hasInitialOf(String name, String part) {
    return (" " + Spelling.foldWords(name)).contains(" %.1s".formatted(Spelling.foldWords(part)));
  }

  private String readNamePart(CsvReader.Row row, VoterField field) {
    return columns.readCells(row, FieldName.of(field)).stream()
        .filter(cell -> !Placeholders.isNamePlaceholder(field, cell))
        .collect(Collectors.joining(" "))
        .strip();
  }

  private List<String> parseAddress(CsvReader.Row row, List<String> warnings) {
    AddressParts parts = AddressParts.selectAddress(columns, row, warnings::add);
    parts.requireNoPlaceholder(VoterField.ADDRESS, VoterField.STREET);
    parts.requireNoPlaceholder(VoterField.CITY, VoterField.POSTAL_CODE);
    if (!parts.hasStreet()) {
      warnings.add("the address has no street");
    }
    for (VoterField field :
        List.of(VoterField.HOUSE_NUMBER, VoterField.POSTAL_CODE, VoterField.CITY)) {
      warnIfEmpty(parts.getName(field), parts.readPart(field), warnings);
    }
    List<String> lines =
        AddressLayout.formatLines(parts, defaultCountry, conventions, warnings::add);
    if (!parts.getLines().isEmpty()
        && lines.stream().flatMapToInt(String::codePoints).noneMatch(Character::isLetter)) {
      throw new MalformedDataException(
          "address \"%s\" has no letter".formatted(String.join(", ", lines)));
    }
    return lines;
  }

  private String readLanguage(CsvReader.Row row) {
    return columns.getIndexes(FieldName.of(VoterField.LANGUAGE)).stream()
        .map(row::getCell)
        .collect(Collectors.joining("-"));
  }

  private String parseLanguage(CsvReader.Row row, List<String> warnings) {
    String text = readLanguage(row);
    if (Placeholders.isPlaceholder(VoterField.LANGUAGE, text)) {
      return "";
    }
    Optional<String> code = IsoCodes.findLanguage(text);
    if (code.isPresent()) {
      return code.get();
    }
    String language =
        "%.40s".formatted(Normalizer.normalize(text, Normalizer.Form.NFC).replaceAll("\\p{C}", ""));
    warnings.add(
        "language \"%s\" is not a language such as de, fr-CH or English".formatted(language));
    return language;
  }

  private void warnIfEmpty(FieldName field, String value, List<String> warnings) {
    if (value.isEmpty() && columns.hasField(field)) {
      warnings.add(field + " is empty");
    }
  }
}
