package org.mixvote.administration.voters;

import java.util.BitSet;
import java.util.regex.Pattern;
import org.mixvote.administration.input.CsvReader;

/** A row's cells, with their shapes: the classes of characters that each contains. */
final class RowFeatures {
  static final int EMPTY_SHAPE = 0;
  static final int SHAPE_COUNT = 32;

  private static final int HAS_TEXT = 1;
  private static final int HAS_LETTER = 2;
  private static final int HAS_DIGIT = 4;
  private static final int HAS_SPACE = 8;
  private static final int HAS_AT_SIGN = 16;
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"");

  private final CsvReader.Row row;
  private final String[] cells;
  private final int[] shapes;
  private final BitSet leadingSpaces = new BitSet();

  RowFeatures(CsvReader.Row row, char separator) {
    this.row = row;
    int count = row.cells().size();
    while (count > 0 && row.getCell(count - 1).isEmpty()) {
      count--;
    }
    cells = new String[count];
    shapes = new int[count];
    for (int index = 0; index < count; index++) {
      cells[index] = row.getCell(index);
      shapes[index] = computeShape(cells[index]);
    }
    findLeadingSpaces(separator);
  }

  CsvReader.Row getRow() {
    return row;
  }

  int getCellCount() {
    return row.cells().size();
  }

  /** Returns the number of cells up to the last that is not empty. */
  int getTrimmedCellCount() {
    return cells.length;
  }

  boolean endsWithEmptyCell() {
    return cells.length < getCellCount();
  }

  String getCell(int index) {
    return index < cells.length ? cells[index] : "";
  }

  int getShape(int index) {
    return index < shapes.length ? shapes[index] : EMPTY_SHAPE;
  }

  /** A comma in prose is followed by a space, as in "Roy, Jr.", unlike the row's other ones. */
  boolean hasLeadingSpace(int index) {
    return leadingSpaces.get(index);
  }

  boolean hasAnyLeadingSpace() {
    return !leadingSpaces.isEmpty();
  }

  private void findLeadingSpaces(char separator) {
    String text = String.join("\n", row.lines());
    if (!text.contains(separator + " ")) {
      return;
    }
    String[] rawCells =
        QUOTED_TEXT.matcher(text).replaceAll("\"").split("\\" + separator, /* limit= */ -1);
    if (rawCells.length != getCellCount()) {
      return;
    }
    boolean isEveryCellPadded = true;
    for (int index = 1; index < cells.length; index++) {
      if (!cells[index].isEmpty()) {
        leadingSpaces.set(index, rawCells[index].startsWith(" "));
        isEveryCellPadded &= leadingSpaces.get(index);
      }
    }
    if (isEveryCellPadded) {
      leadingSpaces.clear();
    }
  }

  /** Tests whether the shapes agree in having letters, and in having digits. */
  static boolean areSimilarShapes(int shape, int otherShape) {
    return ((shape ^ otherShape) & (HAS_TEXT | HAS_LETTER | HAS_DIGIT)) == 0;
  }

  static int computeShape(String cell) {
    int shape = cell.isEmpty() ? EMPTY_SHAPE : HAS_TEXT;
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (Character.isLetter(character)) {
        shape |= HAS_LETTER;
      } else if (Character.isDigit(character)) {
        shape |= HAS_DIGIT;
      } else if (character == ' ') {
        shape |= HAS_SPACE;
      } else if (character == '@') {
        shape |= HAS_AT_SIGN;
      }
    }
    return shape;
  }
}
