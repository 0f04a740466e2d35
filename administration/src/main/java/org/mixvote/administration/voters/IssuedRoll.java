package org.mixvote.administration.voters;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.administration.input.CsvReader;
import org.mixvote.common.Hash;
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
  private final List<Candidate> group = new ArrayList<>();
  private final LongStream.Builder unmatchedIds = LongStream.builder();
  private final LongStream.Builder validUnmatchedIds = LongStream.builder();
  private long[] sortedUnmatchedIds = {};
  private long[] sortedValidUnmatchedIds = {};

  /** The first unmatched row whose id is unreadable. It may be any voter's current row. */
  private long firstUnidentifiedLineNumber = Long.MAX_VALUE;

  private boolean hasUnusedStatus;
  private int acceptedCount;
  private long overriddenExclusionCount;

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
        if (containsPrefix(sortedTags, key.computeTag(voter))) {
          return Optional.of(voter);
        }
      }
    }
    return Optional.empty();
  }

  /** Thread-safe. Records the id of a row for which {@link #findVoter} finds nobody. */
  synchronized void recordUnmatchedRow(CsvReader.Row row, boolean isMalformed) {
    Optional<Hash> idHash = isMalformed ? Optional.empty() : RowSorter.findIdHash(columns, row);
    if (idHash.isPresent()) {
      unmatchedIds.add(readPrefix(idHash.get().toBytes()));
    } else {
      firstUnidentifiedLineNumber = Math.min(firstUnidentifiedLineNumber, row.firstLineNumber());
    }
  }

  /** Thread-safe. Records that an unmatched row is selected and valid, as after a name change. */
  synchronized void recordValidUnmatchedRow(CsvReader.Row row) {
    validUnmatchedIds.add(readPrefix(RowSorter.hashRow(columns, row).toBytes()));
  }

  /**
   * Accepts each voter's first row of the best kind, unless another row may be the current one.
   * Returns the number of accepted rows.
   *
   * @param hasUnusedStatus whether a status column has no filter, so that any row may be a former
   *     one
   */
  int filterCandidates(
      ExternalSorter candidates,
      boolean hasUnusedStatus,
      ImportReport report,
      IOConsumer<Candidate> consumer)
      throws IOException {
    this.hasUnusedStatus = hasUnusedStatus;
    sortedValidUnmatchedIds = validUnmatchedIds.build().sorted().toArray();
    sortedUnmatchedIds = unmatchedIds.build().sorted().toArray();
    candidates.drainRecords(
        record -> {
          Candidate candidate = new Candidate(record);
          if (!group.isEmpty() && !group.getFirst().getIdHash().equals(candidate.getIdHash())) {
            resolveGroup(report, consumer);
          }
          group.add(candidate);
        });
    if (!group.isEmpty()) {
      resolveGroup(report, consumer);
    }
    return acceptedCount;
  }

  /** Returns the number of rows that a filter excludes, but that were accepted or rejected. */
  long getOverriddenExclusionCount() {
    return overriddenExclusionCount;
  }

  private void resolveGroup(ImportReport report, IOConsumer<Candidate> consumer)
      throws IOException {
    Candidate first = group.getFirst();
    Optional<String> conflict = findConflict(first);
    boolean isExcluded = first.getKind() == Candidate.Kind.EXCLUDED;
    if (isExcluded) {
      overriddenExclusionCount += group.size();
    } else {
      group.removeIf(row -> row.getKind() == Candidate.Kind.EXCLUDED);
    }
    if (conflict.isEmpty()) {
      acceptedCount++;
      consumer.accept(group.removeFirst());
      if (isExcluded) {
        report.addWarning(
            first.getLineNumber(),
            "the row is excluded, but the voter is on the issued roll; check whether to send the letter to \"%s\""
                .formatted(String.join(", ", first.decodeVoter().listEnvelopeLines())));
      }
    }
    for (Candidate row : group) {
      String cause =
          conflict.orElse(
              "is a duplicate of line %s, which is accepted".formatted(first.getLineNumber()));
      report.rejectRow(
          row.getLineNumber(), "id \"%s\" %s".formatted(row.decodeVoter().id(), cause));
    }
    group.clear();
  }

  private Optional<String> findConflict(Candidate first) {
    boolean isUnselected =
        first.getKind() == Candidate.Kind.EXCLUDED || first.getKind() == Candidate.Kind.MALFORMED;
    boolean isPossiblyFormer = isUnselected || hasUnusedStatus;
    String advice = hasUnusedStatus ? "pass --where, or " : "";
    Optional<Candidate> differentRow =
        group.stream()
            .filter(
                row ->
                    (isPossiblyFormer || row.getKind() == first.getKind())
                        && !row.getPersonHash().equals(first.getPersonHash()))
            .findFirst();
    if (differentRow.isPresent()) {
      return Optional.of(
          "has different names or addresses on lines %s and %s; %skeep only the current row"
              .formatted(first.getLineNumber(), differentRow.get().getLineNumber(), advice));
    }
    String subject =
        isUnselected
            ? "has the issued name only in an excluded or malformed row"
            : "has the issued name in a row that may be a former one";
    if (containsPrefix(
        isPossiblyFormer ? sortedUnmatchedIds : sortedValidUnmatchedIds,
        RowSorter.hashId(first.decodeVoter().id()).toBytes())) {
      return Optional.of(
          "%s; %skeep only its current row, with that name".formatted(subject, advice));
    }
    return isPossiblyFormer && firstUnidentifiedLineNumber != Long.MAX_VALUE
        ? Optional.of(
            "%s, and line %s, whose id is unreadable, may be its current row; %scorrect or delete that line"
                .formatted(subject, firstUnidentifiedLineNumber, advice))
        : Optional.empty();
  }

  private static boolean containsPrefix(long[] sortedPrefixes, byte[] bytes) {
    return Arrays.binarySearch(sortedPrefixes, readPrefix(bytes)) >= 0;
  }

  private static long readPrefix(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong();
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
