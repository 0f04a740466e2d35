package org.mixvote.administration.voters;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.Hash;

/** Counts and samples the rows without the header's cell count, independently of their order. */
final class IrregularRows {
  private static final int SAMPLE_SIZE = 500;
  private static final int MAXIMUM_SAMPLED_ROW_LENGTH = 4096;
  private static final double MAXIMUM_RARE_SHARE = 0.1;

  private record Entry(Hash hash, CsvReader.Row row) {}

  private final VoterColumns columns;
  private final CsvReader.Header header;
  private final int minimumCellCount;
  private final Queue<Entry> sample = new PriorityQueue<>(Comparator.comparing(Entry::hash));
  private long totalRowCount;
  private long irregularRowCount;

  IrregularRows(VoterColumns columns, int minimumCellCount) {
    this.columns = columns;
    header = columns.getHeader();
    this.minimumCellCount = minimumCellCount;
  }

  void observeRow(CsvReader.Row row) {
    if (header.findSyntaxError(row, minimumCellCount).isPresent()) {
      return;
    }
    totalRowCount++;
    if (row.cells().size() == header.cellCount()) {
      return;
    }
    irregularRowCount++;
    if (String.join(",", row.cells()).length() <= MAXIMUM_SAMPLED_ROW_LENGTH) {
      sample.add(new Entry(RowSorter.hashRow(columns, row), row));
      if (sample.size() > SAMPLE_SIZE) {
        sample.remove();
      }
    }
  }

  /** Returns the number of rows without a syntax error, whatever their cell count. */
  long getTotalRowCount() {
    return totalRowCount;
  }

  boolean areRare() {
    return irregularRowCount <= MAXIMUM_RARE_SHARE * totalRowCount;
  }

  /** Estimates how many irregular rows of the whole list match {@code predicate}. */
  long estimateCount(Predicate<CsvReader.Row> predicate) {
    return sample.stream().map(Entry::row).filter(predicate).count()
        * irregularRowCount
        / Math.max(1, sample.size());
  }
}
