package org.mixvote.administration.rollchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.registrar.ReissueHistory;
import org.mixvote.administration.voters.NumberedVoter;
import org.mixvote.administration.voters.RegisterId;
import org.mixvote.administration.voters.RegisterIdList;
import org.mixvote.administration.voters.VoterStore;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/**
 * The rows of an office's spreadsheet, resolved against one registrar's voters. This is personal
 * data: only {@link #listChanges} leaves the registrar.
 */
public record ChangeList(List<Row> rows) {
  public static final int MAXIMUM_ROW_COUNT = 250_000;

  private static final String KIND_COLUMN = "change";

  /**
   * One non-empty row.
   *
   * @param kind absent if the row is invalid
   * @param voter absent unless the id names exactly one
   */
  public record Row(
      long lineNumber,
      String id,
      @Nullable ChangeKind kind,
      @Nullable NumberedVoter voter,
      ChangeOutcome outcome,
      String detail) {
    Row withOutcome(ChangeOutcome next) {
      return withOutcome(next, next.getExplanation());
    }

    Row withOutcome(ChangeOutcome next, String nextDetail) {
      return new Row(lineNumber, id, kind, voter, next, nextDetail);
    }

    int getRollIndex() {
      return requireNonNull(voter).rollIndex();
    }
  }

  /** Reads {@code list}. {@code defaultKind} applies to rows without a {@code change} cell. */
  public static ChangeList read(
      RegisterIdList list, Optional<ChangeKind> defaultKind, VoterStore voters) throws IOException {
    List<RegisterIdList.Row> cells = new ArrayList<>();
    list.readRows(List.of(KIND_COLUMN), MAXIMUM_ROW_COUNT, ProgressListener.NONE, cells::add);
    if (cells.isEmpty()) {
      throw new MalformedDataException(list.file() + ": has no rows");
    }
    if (defaultKind.isEmpty()
        && cells.stream().allMatch(row -> row.otherCells().getFirst().isBlank())) {
      throw new MalformedDataException(
          "%s: has no column '%s' with reissue, paper or ineligible; add one, or pass --change"
              .formatted(list.file(), KIND_COLUMN));
    }
    Map<RegisterId, List<NumberedVoter>> votersById =
        voters.findVoters(cells.stream().map(row -> RegisterId.of(row.id())).toList());
    return new ChangeList(
            cells.stream().map(row -> resolveRow(row, defaultKind, votersById)).toList())
        .rejectConflicts();
  }

  /**
   * Rejects the reissues of voters who have had a new letter, so that a list that is sent again
   * with more rows does not disable the letters of its earlier rows.
   */
  public ChangeList rejectRepeatedReissues(ReissueHistory history) throws IOException {
    Set<Integer> reissuedIndexes = new HashSet<>();
    for (Map.Entry<Integer, ChangeKind> change : listChanges().entrySet()) {
      if (change.getValue() == ChangeKind.REISSUE
          && history.readHistory(change.getKey()).latest() != null) {
        reissuedIndexes.add(change.getKey());
      }
    }
    return rejectVoters(reissuedIndexes, ChangeOutcome.ALREADY_REISSUED);
  }

  /** Gives each accepted row the outcome of its change in {@code outcomes}. */
  public ChangeList applyOutcomes(BatchOutcomes outcomes) {
    return mapAcceptedRows(
        row ->
            outcomes
                .findResult(row.getRollIndex(), requireNonNull(row.kind()))
                .map(result -> row.withOutcome(result.outcome(), result.formatDetail()))
                .orElse(row));
  }

  /** Marks the rows that are still only accepted. */
  public ChangeList markUnsubmittedRows() {
    return mapAcceptedRows(row -> row.withOutcome(ChangeOutcome.NOT_SUBMITTED));
  }

  /** Returns the accepted changes by roll index, an order that does not depend on the list's. */
  public SortedMap<Integer, ChangeKind> listChanges() {
    SortedMap<Integer, ChangeKind> changes = new TreeMap<>();
    listAcceptedRows().forEach(row -> changes.put(row.getRollIndex(), requireNonNull(row.kind())));
    return changes;
  }

  /** Creates an owner-only CSV file with the outcome of every row, in the list's order. */
  public void writeReport(Path file, SpreadsheetCsv csv) throws IOException {
    List<String> header =
        List.of("line", "id", KIND_COLUMN, "outcome", "detail", "name", "voter_number");
    DurableFiles.createSecretFile(
        file,
        output -> {
          output.write(csv.formatHeader(header).getBytes(UTF_8));
          for (Row row : rows) {
            output.write(csv.formatRow(listCells(row)).getBytes(UTF_8));
          }
        });
  }

  private static List<Object> listCells(Row row) {
    ChangeKind kind = row.kind();
    NumberedVoter voter = row.voter();
    return List.of(
        row.lineNumber(),
        row.id(),
        kind == null ? "" : kind,
        row.outcome(),
        row.detail(),
        voter == null ? "" : voter.voter().name(),
        voter == null ? "" : (Object) voter.rollIndex());
  }

  private static Row resolveRow(
      RegisterIdList.Row cells,
      Optional<ChangeKind> defaultKind,
      Map<RegisterId, List<NumberedVoter>> votersById) {
    String kindText = cells.otherCells().getFirst();
    Optional<ChangeKind> kind = kindText.isBlank() ? defaultKind : ChangeKind.parse(kindText);
    if (cells.error().isPresent() || kind.isEmpty()) {
      String detail =
          cells
              .error()
              .orElse(
                  "the change is '%s', expected reissue, paper or ineligible".formatted(kindText));
      return new Row(cells.lineNumber(), cells.id(), null, null, ChangeOutcome.INVALID_ROW, detail);
    }
    List<NumberedVoter> matches = votersById.getOrDefault(RegisterId.of(cells.id()), List.of());
    ChangeOutcome outcome =
        switch (matches.size()) {
          case 0 -> ChangeOutcome.UNKNOWN_ID;
          case 1 -> ChangeOutcome.ACCEPTED;
          default -> ChangeOutcome.AMBIGUOUS_ID;
        };
    return new Row(
        cells.lineNumber(),
        cells.id(),
        kind.get(),
        matches.size() == 1 ? matches.getFirst() : null,
        outcome,
        outcome.getExplanation());
  }

  private ChangeList rejectConflicts() {
    Map<Integer, ChangeKind> firstKinds = new HashMap<>();
    Set<Integer> conflictingIndexes = new HashSet<>();
    for (Row row : listAcceptedRows()) {
      if (firstKinds.computeIfAbsent(row.getRollIndex(), _ -> row.kind()) != row.kind()) {
        conflictingIndexes.add(row.getRollIndex());
      }
    }
    return rejectVoters(conflictingIndexes, ChangeOutcome.CONFLICTING_ROWS);
  }

  private ChangeList rejectVoters(Set<Integer> rollIndexes, ChangeOutcome outcome) {
    return mapAcceptedRows(
        row -> rollIndexes.contains(row.getRollIndex()) ? row.withOutcome(outcome) : row);
  }

  private List<Row> listAcceptedRows() {
    return rows.stream().filter(row -> row.outcome() == ChangeOutcome.ACCEPTED).toList();
  }

  private ChangeList mapAcceptedRows(UnaryOperator<Row> function) {
    return new ChangeList(
        rows.stream()
            .map(row -> row.outcome() == ChangeOutcome.ACCEPTED ? function.apply(row) : row)
            .toList());
  }
}
