package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** The residential or the mailing address in one row, with each placeholder removed. */
final class AddressParts {
  private final VoterColumns columns;
  private final CsvReader.Row row;
  private final boolean isMailing;
  private final Map<VoterField, String> placeholders = new EnumMap<>(VoterField.class);
  private final Map<VoterField, List<String>> valuesByField = new EnumMap<>(VoterField.class);
  private final List<String> lines = new ArrayList<>();
  private final String street;

  private AddressParts(VoterColumns columns, CsvReader.Row row, boolean isMailing) {
    this.columns = columns;
    this.row = row;
    this.isMailing = isMailing;
    VoterField.ADDRESS_LINES.forEach(field -> lines.addAll(readValues(field)));
    street =
        String.join(
            columns.getIndexes(getName(VoterField.STREET)).size() > 1 ? " " : "\n",
            readValues(VoterField.STREET));
  }

  /**
   * Returns the mailing address if {@code row} has one that can be delivered to, else the
   * residence.
   */
  static AddressParts selectAddress(
      VoterColumns columns, CsvReader.Row row, Consumer<String> warningListener) {
    AddressParts mailing = new AddressParts(columns, row, true);
    if (mailing.hasStreet() && (mailing.hasNumber() || mailing.countSegments() > 1)) {
      mailing
          .findDoubt()
          .ifPresent(
              doubt ->
                  warningListener.accept(
                      "the mailing address \"%s\" %s, and is printed"
                          .formatted(mailing.formatText(), doubt)));
      return mailing;
    }
    AddressParts residence = new AddressParts(columns, row, false);
    if (mailing.hasStreetOrLines()
        ? !mailing.formatText().equals(residence.formatText())
        : mailing.hasLocality() && !mailing.foldLocality().equals(residence.foldLocality())) {
      warningListener.accept(
          "the mailing address \"%s\" is incomplete, so the residence is printed"
              .formatted(mailing.formatText()));
    }
    return residence;
  }

  /** Returns the free-form lines. */
  List<String> getLines() {
    return lines;
  }

  String getStreet() {
    return street;
  }

  /** Returns whether some line is more than an apartment, a floor or a recipient. */
  boolean hasStreet() {
    return streamMainSegments().findAny().isPresent();
  }

  private boolean hasStreetOrLines() {
    return !lines.isEmpty() || !street.isEmpty();
  }

  /** Describes why a mailing address with a street may still be undeliverable. */
  private Optional<String> findDoubt() {
    if (!hasNumber()) {
      return Optional.of("has no house number");
    }
    if (countSegments() == 1
        && !AddressSupplements.hasPostalCode(formatText())
        && (columns.hasField(FieldName.of(VoterField.CITY))
            || columns
                .readUncheckedCells(row, VoterField.ADDRESS_LINES, /* isMailing= */ false)
                .stream()
                .anyMatch(cell -> cell.contains(",")))
        && !columns.hasField(getName(VoterField.CITY))) {
      return Optional.of("has no postal code or city");
    }
    return lines.size() == 1 && street.isEmpty() && readPart(VoterField.ADDRESS).isEmpty()
        ? Optional.of("has no first line")
        : Optional.empty();
  }

  private boolean hasNumber() {
    return !readPart(VoterField.HOUSE_NUMBER).isEmpty()
        || streamLines().flatMapToInt(String::chars).anyMatch(Character::isDigit);
  }

  private boolean hasLocality() {
    return !foldLocality().isEmpty();
  }

  private String foldLocality() {
    return Spelling.foldKey(readPart(VoterField.POSTAL_CODE) + readPart(VoterField.CITY));
  }

  /** Counts the main segments and the locality. */
  private long countSegments() {
    return streamMainSegments().count() + (hasLocality() ? 1 : 0);
  }

  /** Returns the lines' parts between commas, except supplements and placeholders. */
  private Stream<String> streamMainSegments() {
    return streamLines()
        .flatMap(line -> Stream.of(line.split(",", -1)))
        .filter(
            segment ->
                !AddressSupplements.isSupplement(segment.strip())
                    && !Placeholders.isPlaceholder(VoterField.ADDRESS, segment));
  }

  private Stream<String> streamLines() {
    return Stream.concat(lines.stream(), street.lines());
  }

  private String formatText() {
    return Stream.concat(
            streamLines(), Stream.of(readPart(VoterField.POSTAL_CODE), readPart(VoterField.CITY)))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining(", "));
  }

  /** Refuses the address if neither field has a value, and one of them has a placeholder. */
  void requireNoPlaceholder(VoterField field, VoterField alternative) {
    if (readPart(field).isEmpty() && readPart(alternative).isEmpty()) {
      for (VoterField emptyField : List.of(field, alternative)) {
        if (placeholders.containsKey(emptyField)) {
          throw new MalformedDataException(
              "%s \"%s\" is a placeholder"
                  .formatted(getName(emptyField), placeholders.get(emptyField)));
        }
      }
    }
  }

  FieldName getName(VoterField field) {
    return new FieldName(field, isMailing);
  }

  String readPart(VoterField field) {
    return String.join(" ", readValues(field));
  }

  private List<String> readValues(VoterField field) {
    return valuesByField.computeIfAbsent(field, this::parseValues);
  }

  private List<String> parseValues(VoterField field) {
    FieldName name = getName(field);
    boolean isLabel = field == VoterField.HOUSE_NUMBER || field == VoterField.POSTAL_CODE;
    List<String> values = new ArrayList<>();
    for (String cell : columns.readCells(row, name)) {
      for (String line :
          VoterCells.splitAddress(isLabel ? VoterCells.parseLabel(name, cell) : cell)) {
        if (Placeholders.isPlaceholder(field, line)) {
          placeholders.put(field, line);
        } else if (!isMailing || !AddressSupplements.isEmailAddress(line)) {
          values.add(line);
        }
      }
    }
    if (!values.isEmpty()) {
      placeholders.remove(field);
    }
    return values;
  }
}
