package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** Converts the rows of one voter list. Thread-safe. */
final class VoterParser {
  /** Spreadsheets keep 15 significant digits of a number. */
  private static final Pattern TRUNCATED_NUMBER = Pattern.compile("[1-9]\\d{14}0+");

  /** {@code warnings} states what someone should check in the row. */
  record ParsedRow(Voter voter, List<String> warnings) {}

  private final VoterColumns columns;
  private final String defaultCountry;
  private final String foldedIdHeader;

  VoterParser(VoterColumns columns, Optional<String> defaultCountry) {
    this.columns = columns;
    this.defaultCountry = defaultCountry.orElse("");
    foldedIdHeader = columns.foldHeaders(FieldName.of(VoterField.ID));
  }

  /** Returns the voter of {@code row}, or throws {@link MalformedDataException} with the cause. */
  ParsedRow parseRow(CsvReader.Row row) {
    List<String> warnings = new ArrayList<>();
    if (row.lastLineNumber() > row.firstLineNumber()
        && row.cells().stream().anyMatch(this::resemblesRows)) {
      warnings.add(
          "a quoted cell extends to line %s and may contain other voters' rows"
              .formatted(row.lastLineNumber()));
    }
    return new ParsedRow(
        new Voter(
            parseId(row, warnings),
            parseName(row, warnings),
            parseAddress(row, warnings),
            parseLanguage(row, warnings)),
        warnings);
  }

  private String parseId(CsvReader.Row row, List<String> warnings) {
    String id = VoterCells.parseId(columns.readCells(row, FieldName.of(VoterField.ID)));
    if (columns.getHeader().isPresent() && Spelling.foldKey(id).equals(foldedIdHeader)) {
      throw new MalformedDataException("the row repeats the header");
    }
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
    boolean isComplete =
        columns.getIndexes(FieldName.of(VoterField.NAME)).size() > 1
            || (hasSeparateParts ? !name.isEmpty() : name.startsWith(firstName + " "));
    if (!isComplete) {
      name = String.join(" ", firstName, readNamePart(row, VoterField.MIDDLE_NAME), name, lastName);
    }
    return VoterCells.parseName(name.strip().endsWith(" " + suffix) ? name : name + " " + suffix);
  }

  private String readNamePart(CsvReader.Row row, VoterField field) {
    return columns.readCells(row, FieldName.of(field)).stream()
        .filter(cell -> !Placeholders.isNamePlaceholder(field, cell))
        .collect(Collectors.joining(" "))
        .strip();
  }

  private List<String> parseAddress(CsvReader.Row row, List<String> warnings) {
    AddressParts parts = AddressParts.selectAddress(columns, row);
    parts.requireNoPlaceholder(VoterField.ADDRESS, VoterField.STREET);
    parts.requireNoPlaceholder(VoterField.CITY, VoterField.POSTAL_CODE);
    if (!parts.hasStreetOrLines()) {
      warnings.add("the address has no street");
    }
    for (VoterField field :
        List.of(VoterField.HOUSE_NUMBER, VoterField.POSTAL_CODE, VoterField.CITY)) {
      warnIfEmpty(parts.getName(field), parts.readPart(field), warnings);
    }
    return AddressLayout.formatLines(parts, defaultCountry, warnings::add);
  }

  private String parseLanguage(CsvReader.Row row, List<String> warnings) {
    String text =
        columns.getIndexes(FieldName.of(VoterField.LANGUAGE)).stream()
            .map(row::getCell)
            .collect(Collectors.joining("-"));
    if (Placeholders.isPlaceholder(VoterField.LANGUAGE, text)) {
      return "";
    }
    Optional<String> code = IsoCodes.findLanguage(text);
    if (code.isPresent()) {
      return code.get();
    }
    String language = "%.40s".formatted(text.replaceAll("\\p{C}", ""));
    if (row.cells().size() > columns.getHeader().cellCount()) {
      throw new MalformedDataException(
          "the row has more cells than the header, and language \"%s\" is not a language; check for an unquoted separator"
              .formatted(language));
    }
    warnings.add(
        "language \"%s\" is not a language such as de, fr-CH or English".formatted(language));
    return language;
  }

  private void warnIfEmpty(FieldName field, String value, List<String> warnings) {
    if (value.isEmpty() && columns.hasField(field)) {
      warnings.add(field + " is empty");
    }
  }

  private boolean resemblesRows(String cell) {
    CsvReader.Header header = columns.getHeader();
    return cell.lines().count() > 1
        && cell.chars().filter(character -> character == header.separator()).count()
            >= header.names().size() - 1;
  }
}
