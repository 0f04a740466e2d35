package org.mixvote.administration.voters;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.MalformedDataException;

/**
 * Finds the voters of an issued roll in a list, by their tags. Releases differ in the rows that
 * they reject and the cells that they join into a name, so a rebuilt directory must depend on
 * neither.
 */
final class IssuedRoll {
  /** Of a name's further cells, all are used. */
  private static final int MAXIMUM_OPTIONAL_CELL_COUNT = 6;

  private final long[] sortedTags;
  private final AssignmentKey key;
  private final VoterColumns columns;
  private @Nullable Candidate lastAccepted;
  private int acceptedCount;

  IssuedRoll(Assignment assignment, AssignmentKey key, VoterColumns columns) {
    sortedTags = assignment.sortTags();
    this.key = key;
    this.columns = columns;
  }

  /**
   * Thread-safe. Returns the id and name under which the roll has {@code row}, without an address.
   */
  Optional<Voter> findVoter(CsvReader.Row row) {
    List<String> cells = columns.readNameCells(row);
    for (String id : listIds(row)) {
      for (int omitted = 0;
          omitted < 1 << Math.min(cells.size(), MAXIMUM_OPTIONAL_CELL_COUNT);
          omitted++) {
        Voter voter = new Voter(id, joinName(cells, omitted), List.of(), "");
        if (Arrays.binarySearch(sortedTags, ByteBuffer.wrap(key.computeTag(voter)).getLong())
            >= 0) {
          return Optional.of(voter);
        }
      }
    }
    return Optional.empty();
  }

  /** Accepts each voter's first valid row, or else its first row, and returns their number. */
  int filterCandidates(
      ExternalSorter candidates, ImportReport report, IOConsumer<Candidate> consumer)
      throws IOException {
    candidates.drainRecords(
        record -> {
          Candidate candidate = new Candidate(record);
          if (lastAccepted != null && lastAccepted.getIdHash().equals(candidate.getIdHash())) {
            report.rejectRow(
                candidate.getLineNumber(),
                "id \"%s\" is a duplicate of line %s, which is accepted"
                    .formatted(candidate.decodeVoter().id(), lastAccepted.getLineNumber()));
          } else {
            lastAccepted = candidate;
            acceptedCount++;
            consumer.accept(candidate);
          }
        });
    return acceptedCount;
  }

  /** Returns the row's id as each release reads it. An issued roll may have 1234 and 1'234.00. */
  private Set<String> listIds(CsvReader.Row row) {
    FieldName field = FieldName.of(VoterField.ID);
    List<String> parts =
        columns.getIndexes(field).stream()
            .map(
                index ->
                    VoterCells.joinUnchecked(
                        List.of(VoterCells.removeTextMarker(row.getCell(index)))))
            .toList();
    Set<String> ids = new LinkedHashSet<>();
    try {
      ids.add(
          VoterCells.joinIdParts(
              parts.stream().map(part -> VoterCells.parseUngroupedLabel(field, part)).toList()));
      ids.add(
          VoterCells.joinIdParts(
              parts.stream().map(part -> VoterCells.parseLabel(field, part)).toList()));
    } catch (MalformedDataException _) {
      // No release accepts a rounded number.
    }
    return ids;
  }

  /** {@code omitted} has one bit for each cell. The order of the words does not change a tag. */
  private static String joinName(List<String> cells, int omitted) {
    return VoterCells.joinUnchecked(
        IntStream.range(0, cells.size())
            .filter(index -> index >= MAXIMUM_OPTIONAL_CELL_COUNT || (omitted >> index & 1) == 0)
            .mapToObj(cells::get)
            .toList());
  }
}
