package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/** The columns from which each field of one voter list is read. */
final class VoterColumns {
  private static final List<VoterField> NAME_FIELDS =
      List.of(
          VoterField.FIRST_NAME,
          VoterField.MIDDLE_NAME,
          VoterField.NAME,
          VoterField.LAST_NAME,
          VoterField.NAME_SUFFIX);

  private final CsvReader.Header header;
  private final Map<FieldName, List<Integer>> indexes;

  VoterColumns(CsvReader.Header header, ListOptions options) {
    this.header = header;
    indexes = recognizeColumns(header.names(), options);
    indexes.replaceAll(this::selectSingleColumn);
    options
        .columns()
        .forEach((field, names) -> indexes.put(field, names.stream().map(this::getIndex).toList()));
  }

  /** Returns the columns that a header with {@code names} lacks for addressing a letter. */
  static List<String> listMissingColumns(List<String> names, ListOptions options) {
    List<String> missingNames =
        Stream.concat(streamAssignedNames(options), options.filters().keySet().stream())
            .filter(name -> listIndexes(names, name).isEmpty())
            .map(name -> '"' + name + '"')
            .collect(Collectors.toCollection(ArrayList::new));
    Set<VoterField> fields =
        Stream.concat(
                recognizeColumns(names, options).entrySet().stream(),
                options.columns().entrySet().stream())
            .filter(entry -> !entry.getValue().isEmpty())
            .map(entry -> entry.getKey().field())
            .collect(Collectors.toSet());
    if (!fields.contains(VoterField.ID)) {
      missingNames.add("id");
    }
    if (!fields.contains(VoterField.NAME)
        && !fields.containsAll(List.of(VoterField.FIRST_NAME, VoterField.LAST_NAME))) {
      missingNames.add("name (or first_name and last_name)");
    }
    if (!fields.contains(VoterField.ADDRESS)
        && !fields.containsAll(List.of(VoterField.STREET, VoterField.CITY))) {
      missingNames.add("address (or street and city)");
    }
    return missingNames;
  }

  CsvReader.Header getHeader() {
    return header;
  }

  /** Returns the index of the one column whose header is {@code name}. */
  int getIndex(String name) {
    List<Integer> matches = listIndexes(header.names(), name);
    if (matches.size() != 1) {
      throw new MalformedDataException(
          "line %s: %s columns are named \"%s\"; rename all but one"
              .formatted(header.lineNumber(), matches.size(), name));
    }
    return matches.getFirst();
  }

  List<Integer> getIndexes(FieldName field) {
    return indexes.getOrDefault(field, List.of());
  }

  boolean hasField(FieldName field) {
    return !getIndexes(field).isEmpty();
  }

  /** Returns the headers of {@code field}, in the form of {@link Spelling#foldKey}. */
  String foldHeaders(FieldName field) {
    return Spelling.foldKey(
        getIndexes(field).stream().map(header.names()::get).collect(Collectors.joining()));
  }

  Set<Integer> collectUsedIndexes() {
    return indexes.values().stream().flatMap(Collection::stream).collect(Collectors.toSet());
  }

  /** Returns the index of the last column in which every voter is expected to have a value. */
  int findLastRequiredIndex() {
    return indexes.entrySet().stream()
        .filter(entry -> !entry.getKey().isMailing() && !entry.getKey().field().isOptional())
        .flatMap(entry -> entry.getValue().stream())
        .reduce(0, Math::max);
  }

  Stream<Integer> streamAddressIndexes() {
    return indexes.entrySet().stream()
        .filter(entry -> entry.getKey().field().isAddressPart())
        .flatMap(entry -> entry.getValue().stream());
  }

  /** Returns the cells of {@code field} in {@code row}, without text markers. */
  List<String> readCells(CsvReader.Row row, FieldName field) {
    List<String> cells = new ArrayList<>();
    for (int index : getIndexes(field)) {
      cells.add(VoterCells.unwrapCell(field, row.getCell(index)));
    }
    return cells;
  }

  /** Returns the non-empty cells of {@code fields} in {@code row}, without checking them. */
  List<String> readUncheckedCells(
      CsvReader.Row row, Collection<VoterField> fields, boolean isMailing) {
    return fields.stream()
        .flatMap(field -> getIndexes(new FieldName(field, isMailing)).stream())
        .map(index -> VoterCells.removeTextMarker(row.getCell(index)))
        .filter(cell -> !cell.isEmpty())
        .toList();
  }

  /** Returns the non-empty cells of every part of the name, without checking them. */
  List<String> readNameCells(CsvReader.Row row) {
    return readUncheckedCells(row, NAME_FIELDS, /* isMailing= */ false);
  }

  private static Map<FieldName, List<Integer>> recognizeColumns(
      List<String> names, ListOptions options) {
    Set<String> assignedKeys =
        streamAssignedNames(options).map(Spelling::foldKey).collect(Collectors.toSet());
    Map<FieldName, List<Integer>> indexes = new HashMap<>();
    IntStream.range(0, names.size())
        .filter(index -> !assignedKeys.contains(Spelling.foldKey(names.get(index))))
        .forEach(
            index ->
                FieldName.findByHeader(names.get(index))
                    .filter(field -> !options.columns().containsKey(field))
                    .ifPresent(
                        field ->
                            indexes.computeIfAbsent(field, _ -> new ArrayList<>()).add(index)));
    FieldName mailingAddress = new FieldName(VoterField.ADDRESS, true);
    List<FieldName> mailingFields =
        Stream.concat(indexes.keySet().stream(), options.columns().keySet().stream())
            .filter(FieldName::isMailing)
            .toList();
    // Beside "Mail city" and no other first line, "Mail address" is no e-mail address.
    if (!mailingFields.isEmpty()
        && !mailingFields.contains(mailingAddress)
        && !mailingFields.contains(new FieldName(VoterField.STREET, true))) {
      IntStream.range(0, names.size())
          .filter(
              index ->
                  FieldName.isMailAddressHeader(names.get(index))
                      && !assignedKeys.contains(Spelling.foldKey(names.get(index))))
          .findFirst()
          .ifPresent(index -> indexes.put(mailingAddress, List.of(index)));
    }
    return indexes;
  }

  private static Stream<String> streamAssignedNames(ListOptions options) {
    return Stream.concat(
        options.columns().values().stream().flatMap(Collection::stream),
        options.ignoredColumns().stream());
  }

  private static List<Integer> listIndexes(List<String> names, String name) {
    String key = Spelling.foldKey(name);
    return IntStream.range(0, names.size())
        .filter(
            index ->
                key.isEmpty()
                    ? names.get(index).equals(name)
                    : Spelling.foldKey(names.get(index)).equals(key))
        .boxed()
        .toList();
  }

  /** Beside "Residential city", a column "City" names a district. */
  private List<Integer> selectSingleColumn(FieldName field, List<Integer> matches) {
    List<Integer> prefixed =
        matches.stream()
            .filter(index -> FieldName.hasAddressPrefix(header.names().get(index)))
            .toList();
    List<Integer> selected = prefixed.isEmpty() ? matches : prefixed;
    if (selected.size() > 1) {
      throw new MalformedDataException(
          "line %s: the columns \"%s\" and \"%s\" both give the field %s; rename one, or select one with --column"
              .formatted(
                  header.lineNumber(),
                  header.names().get(selected.get(0)),
                  header.names().get(selected.get(1)),
                  field));
    }
    return selected;
  }
}
