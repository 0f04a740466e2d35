package org.mixvote.administration.voters;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A voter list whose columns, values, order and export format derive from a seed. */
final class GeneratedList {
  enum Damage {
    SPLIT_WITH_SPACE,
    SPLIT,
    MISSING_CELL,
    MISSING_SEPARATOR
  }

  private static final List<String> ENVELOPE_LAYOUTS =
      List.of(
          "id,name,address",
          "id,name,address,city",
          "id,name,address,zip,city",
          "id,name,address,address 2,city",
          "id,first name,last name,street,house number,zip,city",
          "id,name,zip,city,address,address 2",
          "name,id,address,city,zip",
          "id,address,zip,city,last name,first name");
  private static final List<String> OTHER_COLUMNS =
      List.of("birthplace", "note", "phone", "email", "ward", "language", "postal vote", "before");

  private final Random random;
  private final List<String> columns;
  private final List<String> envelopeColumns;
  private final List<String> statuses;
  private final List<String> cities;
  private final List<List<String>> rows = new ArrayList<>();
  private final String separator;
  private final boolean omitsEmptyCells;

  GeneratedList(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    separator = choose(List.of(",", ",", ";", "\t", "|"));
    omitsEmptyCells = random.nextBoolean();
    statuses =
        choose(
            List.of(
                List.of("Active", "Inactive", "Moved away"), List.of("Y", "N"), List.of("1", "0")));
    cities =
        IntStream.range(0, choose(List.of(1, 6, 200)))
            .mapToObj(index -> (index % 5 == 4 ? "Bad " : "") + createWord())
            .toList();
    envelopeColumns = List.of(choose(ENVELOPE_LAYOUTS).split(",", -1));
    columns = new ArrayList<>(envelopeColumns);
    random
        .ints(1 + random.nextInt(3), 0, OTHER_COLUMNS.size())
        .distinct()
        .forEach(index -> columns.add(OTHER_COLUMNS.get(index)));
    if (random.nextBoolean()) {
      columns.add(
          choose(List.of(1, envelopeColumns.size(), envelopeColumns.size(), columns.size())),
          "Status");
    }
    createRows(choose(List.of(3, 10, 60, 300, 1100)));
  }

  boolean omitsEmptyCells() {
    return omitsEmptyCells;
  }

  Map<String, List<String>> getFilters() {
    return columns.contains("Status") ? Map.of("Status", List.of(statuses.getFirst())) : Map.of();
  }

  List<String> listIgnoredColumns() {
    return columns.stream()
        .filter(name -> OTHER_COLUMNS.contains(name) && !name.equals("language"))
        .toList();
  }

  /** Tests whether the filter selects a line's cells as they now are. */
  boolean isSelected(int lineNumber) {
    int index = columns.indexOf("Status");
    List<String> cells = rows.get(lineNumber - 2);
    return index < 0 || (index < cells.size() && cells.get(index).equals(statuses.getFirst()));
  }

  /**
   * Damages a name or address cell in {@code share} of the rows; returns eligible voters' lines.
   */
  Set<Integer> damageRows(Damage damage, double share) {
    Set<Integer> lineNumbers = new HashSet<>();
    int index =
        columns.indexOf(
            choose(envelopeColumns.stream().filter(name -> !name.equals("id")).toList()));
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      List<String> cells = rows.get(rowIndex);
      if (random.nextDouble() >= share || cells.get(index).isEmpty()) {
        continue;
      }
      if (isSelected(rowIndex + 2)) {
        lineNumbers.add(rowIndex + 2);
      }
      switch (damage) {
        case SPLIT_WITH_SPACE -> cells.add(index + 1, choose(List.of(" Jr.", " Rear", " Apt 4")));
        case SPLIT -> cells.add(index + 1, choose(List.of("Jr.", "Rear", "Apt 4")));
        case MISSING_CELL -> cells.remove(index);
        case MISSING_SEPARATOR ->
            cells.set(index, joinCells(cells.get(index), cells.remove(index + 1)));
      }
    }
    return lineNumbers;
  }

  String formatText() {
    return IntStream.range(0, rows.size())
        .mapToObj(this::formatRow)
        .collect(Collectors.joining("\n", String.join(separator, columns) + "\n", "\n"));
  }

  private static String joinCells(String first, String second) {
    String text = first + second;
    return text.contains("\"") ? '"' + text.replace("\"", "") + '"' : text;
  }

  private String formatRow(int rowIndex) {
    List<String> cells = new ArrayList<>(rows.get(rowIndex));
    while (omitsEmptyCells && cells.getLast().isEmpty()) {
      cells.removeLast();
    }
    return String.join(separator, cells);
  }

  private void createRows(int rowCount) {
    boolean isSorted = random.nextBoolean();
    double spacedShare = choose(List.of(0.0, 0.0, 0.0, 0.0, 0.04, 1.0));
    double quotedShare = choose(List.of(0.0, 0.0, 0.1, 1.0));
    List<Double> filledShares =
        columns.stream()
            .map(
                name ->
                    OTHER_COLUMNS.contains(name) || name.equals("address 2")
                        ? choose(List.of(0.01, 0.2, 0.5, 0.9, 0.995))
                        : 1.0)
            .toList();
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      String city = isSorted ? cities.get(rowIndex * cities.size() / rowCount) : chooseCity();
      List<String> cells = new ArrayList<>();
      for (String name : columns) {
        String cell = createCell(name, rowIndex, city, random.nextDouble() < quotedShare);
        String padding = name.equals("city") && random.nextDouble() < spacedShare ? " " : "";
        cells.add(random.nextDouble() < filledShares.get(cells.size()) ? padding + cell : "");
      }
      rows.add(cells);
    }
  }

  private String createCell(String column, int rowIndex, String city, boolean isQuoted) {
    return switch (column) {
      case "id" -> Integer.toString(rowIndex + 1);
      case "name" -> (isQuoted ? "\"%s, %s\"" : "%s %s").formatted(createWord(), createWord());
      case "first name" -> choose(List.of("Ann", "Bob", "Eve", "Mary Jo", createWord()));
      case "last name" -> (random.nextInt(20) == 0 ? "von " : "") + createWord();
      case "address" -> {
        String line = createWord() + (random.nextInt(30) == 0 ? " Cottage" : " Way " + rowIndex);
        yield isQuoted ? "\"%s, %s\"".formatted(line, city) : line;
      }
      case "address 2" -> choose(List.of("Flat " + random.nextInt(9), "c/o " + createWord()));
      case "street" -> createWord() + choose(List.of("weg", "gasse", " Road"));
      case "house number" -> (1 + random.nextInt(40)) + choose(List.of("", "", "", "a"));
      case "zip" -> Integer.toString(3000 + cities.indexOf(city));
      case "city" -> city;
      case "birthplace" -> chooseCity();
      case "note" -> choose(List.of("new", "gate code", "since " + rowIndex, createWord()));
      case "phone" -> "031 555 " + random.nextInt(10_000);
      case "email" -> createWord() + choose(List.of("", "77")) + "@example.org";
      case "ward" -> choose(List.of("North", "South", "Old Town"));
      case "language" -> choose(List.of("de", "fr"));
      default -> random.nextInt(4) == 0 ? choose(statuses) : statuses.getFirst();
    };
  }

  /** A few cities have most of the voters. */
  private String chooseCity() {
    return cities.get((int) (Math.pow(random.nextDouble(), 3) * cities.size()));
  }

  private String createWord() {
    StringBuilder word = new StringBuilder().append((char) ('A' + random.nextInt(26)));
    for (int index = 0; index < 3; index++) {
      word.append("aeiou".charAt(random.nextInt(5))).append("klmrs".charAt(random.nextInt(5)));
    }
    return word.toString();
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
