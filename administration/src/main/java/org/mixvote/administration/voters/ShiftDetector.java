package org.mixvote.administration.voters;

/** Finds the extra or missing separators that best explain a row, given other rows' columns. */
final class ShiftDetector {
  /** The score of cells that are 50 times as common in the other columns. */
  static final double SIGNIFICANT_SCORE = Math.log(50);

  static final double LEADING_SPACE_SCORE = Math.log(500);

  private static final double FURTHER_SEPARATOR_SCORE = Math.log(0.1);
  private static final double KNOWN_FRAGMENT_SCORE = Math.log(0.05);
  private static final int MAXIMUM_DISTANCE = 4;

  /**
   * Another reading of a row.
   *
   * @param index of the first cell that would be in a wrong column
   * @param distance the number of extra separators; negative for missing ones
   * @param score the logarithm of how much better it fits than the row as written
   */
  record Shift(int index, int distance, double score) {
    static final Shift NONE = new Shift(0, 0, Double.NEGATIVE_INFINITY);

    boolean isSignificant() {
      return score >= SIGNIFICANT_SCORE;
    }

    Shift selectBetter(Shift other) {
      return other.score > score ? other : this;
    }
  }

  private final ColumnProfile profile;
  private final int columnCount;
  private final int usedCellCount;
  private final int requiredCellCount;

  ShiftDetector(ColumnProfile profile, int columnCount, RowSelector selector) {
    this.profile = profile;
    this.columnCount = columnCount;
    usedCellCount = selector.getMinimumCellCount();
    requiredCellCount = selector.getRequiredCellCount();
  }

  /**
   * Returns the best shift that changes a used column.
   *
   * @param ownCount 1 if the profile includes {@code row}, else 0
   */
  Shift findShift(RowFeatures row, int ownCount) {
    return findShift(row, ownCount, 1).selectBetter(findShift(row, ownCount, -1));
  }

  /** Considers only extra separators if {@code direction} is positive, else only missing ones. */
  Shift findShift(RowFeatures row, int ownCount, int direction) {
    int cellCount = row.getTrimmedCellCount();
    int limit = direction > 0 ? cellCount - requiredCellCount : columnCount - cellCount;
    Shift best = Shift.NONE;
    for (int distance = 1; distance <= Math.min(limit, MAXIMUM_DISTANCE); distance++) {
      best =
          best.selectBetter(
              direction > 0
                  ? findExtraSeparators(row, distance, ownCount)
                  : findMissingSeparators(row, distance, ownCount));
    }
    return best;
  }

  /**
   * Counts the shapes and leading spaces that are new to their column, and that {@code shift}
   * explains.
   */
  int countMismatches(RowFeatures row, Shift shift) {
    int count = 0;
    for (int index = shift.index(); index < row.getTrimmedCellCount(); index++) {
      int shape = row.getShape(index);
      if (hasUnusualSpace(row, index)
          || (!profile.hasShape(shape, index)
              && (index < shift.index() + shift.distance()
                  || profile.hasShape(shape, index - shift.distance())))) {
        count++;
      }
    }
    return count;
  }

  private Shift findExtraSeparators(RowFeatures row, int distance, int ownCount) {
    Shift best = Shift.NONE;
    double usedScore = (distance - 1) * FURTHER_SEPARATOR_SCORE;
    double unusedScore = 0;
    for (int index = columnCount - distance; index > 0; index--) {
      if (index <= usedCellCount && index + distance <= row.getTrimmedCellCount()) {
        // After a value that its column has, rare values in unused columns indicate no shift.
        double score =
            usedScore
                + (isKnownValue(row, index, ownCount)
                    ? Math.min(0, unusedScore) + KNOWN_FRAGMENT_SCORE
                    : unusedScore);
        for (int offset = 0; offset < distance; offset++) {
          score += scoreFragment(row, index + offset, ownCount);
        }
        best = best.selectBetter(new Shift(index, distance, score));
      }
      int movedIndex = index - 1 + distance;
      double moveScore = profile.scoreMove(row, movedIndex, index - 1, ownCount);
      if (movedIndex < usedCellCount) {
        usedScore += moveScore;
      } else {
        unusedScore += moveScore;
      }
    }
    return best;
  }

  private Shift findMissingSeparators(RowFeatures row, int distance, int ownCount) {
    Shift best = Shift.NONE;
    double score = (distance - 1) * FURTHER_SEPARATOR_SCORE;
    for (int index = columnCount - distance; index >= 0; index--) {
      if (index + distance < columnCount) {
        score += profile.scoreMove(row, index, index + distance, ownCount);
      }
      if (index <= usedCellCount && index < row.getCellCount()) {
        best = best.selectBetter(new Shift(index, -distance, score));
      }
    }
    return best;
  }

  /** Scores a cell as the rest of the previous one. */
  private double scoreFragment(RowFeatures row, int index, int ownCount) {
    if (hasUnusualSpace(row, index)) {
      return LEADING_SPACE_SCORE;
    }
    return ownCount > 0
            && !row.getCell(index).isEmpty()
            && profile.hasDistinctValues(row.getShape(index), index)
        ? -SIGNIFICANT_SCORE
        : 0;
  }

  /** A profile that includes suspect rows knows their fragments too, so it cannot tell. */
  private boolean isKnownValue(RowFeatures row, int index, int ownCount) {
    return ownCount == 0
        && !row.getCell(index).isEmpty()
        && profile.countValue(row.getCell(index), index) > 0;
  }

  private boolean hasUnusualSpace(RowFeatures row, int index) {
    return row.hasLeadingSpace(index) && !profile.hasLeadingSpace(index);
  }
}
