package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** The residential or the mailing address in one row, with each placeholder removed. */
final class AddressParts {
  private final VoterColumns columns;
  private final CsvReader.Row row;
  private final boolean isMailing;
  private final Map<VoterField, String> placeholders = new EnumMap<>(VoterField.class);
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

  /** Returns the mailing address if {@code row} has one, and the residential address otherwise. */
  static AddressParts selectAddress(VoterColumns columns, CsvReader.Row row) {
    AddressParts mailing = new AddressParts(columns, row, true);
    return mailing.hasStreetOrLines() ? mailing : new AddressParts(columns, row, false);
  }

  /** Returns the free-form lines. */
  List<String> getLines() {
    return lines;
  }

  String getStreet() {
    return street;
  }

  boolean hasStreetOrLines() {
    return !lines.isEmpty() || !street.isEmpty();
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
    FieldName name = getName(field);
    boolean isLabel = field == VoterField.HOUSE_NUMBER || field == VoterField.POSTAL_CODE;
    List<String> values = new ArrayList<>();
    for (String cell : columns.readCells(row, name)) {
      for (String line :
          VoterCells.splitAddress(isLabel ? VoterCells.parseLabel(name, cell) : cell)) {
        if (Placeholders.isPlaceholder(field, line)) {
          placeholders.put(field, line);
        } else {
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
