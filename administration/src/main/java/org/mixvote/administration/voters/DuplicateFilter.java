package org.mixvote.administration.voters;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;

/**
 * Passes on one row for each id, whatever the order of the file. Of equal rows the first is kept.
 * If rows with one id disagree, all are rejected: nothing tells which person is the voter. Ids that
 * differ only in separators count as one if their rows have the same name. An id that an excluded
 * row has too gets a warning, and is rejected if that row states a death.
 */
final class DuplicateFilter implements Closeable {
  private static final int MAXIMUM_ROW_COUNT_PER_ID = 1000;

  private record ComparedRow(Candidate candidate, String id, String name) {
    static ComparedRow of(Candidate candidate) {
      Voter voter = candidate.decodeVoter();
      return new ComparedRow(candidate, Voter.normalizeId(voter.id()), voter.foldName());
    }

    boolean conflictsWith(ComparedRow other) {
      return !candidate.getPersonHash().equals(other.candidate.getPersonHash())
          && sharesIdWith(other);
    }

    boolean sharesIdWith(ComparedRow other) {
      return id.equals(other.id) || name.equals(other.name);
    }

    String getFilteredCells() {
      return candidate.decodeVoter().addressLines().getFirst();
    }
  }

  private final ImportReport report;
  private final IOConsumer<Candidate> consumer;
  private final ExternalSorter people;
  private final List<Candidate> group = new ArrayList<>();
  private final List<ComparedRow> excludedRows = new ArrayList<>();
  private int acceptedCount;
  private @Nullable Hash previousPersonHash;
  private long previousPersonLineNumber;

  DuplicateFilter(
      Path temporaryDirectory,
      ProgressListener progress,
      ImportReport report,
      IOConsumer<Candidate> consumer) {
    this.report = report;
    this.consumer = consumer;
    people = new ExternalSorter(temporaryDirectory, "comparing addresses", progress);
  }

  /** Filters the encoded {@code candidates}, and returns how many it accepted. */
  int filterCandidates(ExternalSorter candidates) throws IOException {
    candidates.drainRecords(
        record -> {
          Candidate candidate = new Candidate(record);
          if (!group.isEmpty() && !group.getFirst().getIdHash().equals(candidate.getIdHash())) {
            resolveGroup();
          }
          addToGroup(candidate);
        });
    if (!group.isEmpty()) {
      resolveGroup();
    }
    people.drainRecords(this::reportRepeatedPerson);
    return acceptedCount;
  }

  @Override
  public void close() throws IOException {
    people.close();
  }

  private void addToGroup(Candidate candidate) {
    if (candidate.getKind() == Candidate.Kind.EXCLUDED) {
      if (!group.isEmpty() && excludedRows.size() < MAXIMUM_ROW_COUNT_PER_ID) {
        excludedRows.add(ComparedRow.of(candidate));
      }
      return;
    }
    if (group.size() == MAXIMUM_ROW_COUNT_PER_ID) {
      throw new MalformedDataException(
          "line %s: more than %s rows have the id \"%s\"; the id column must identify one person"
              .formatted(
                  group.getFirst().getLineNumber(),
                  MAXIMUM_ROW_COUNT_PER_ID,
                  candidate.decodeVoter().id()));
    }
    group.add(candidate);
  }

  private void resolveGroup() throws IOException {
    if (group.size() == 1 && excludedRows.isEmpty()) {
      acceptCandidate(group.getFirst());
    } else {
      List<ComparedRow> rows = group.stream().map(ComparedRow::of).toList();
      Map<Hash, List<ComparedRow>> rowsByPerson =
          rows.stream().collect(Collectors.groupingBy(row -> row.candidate().getPersonHash()));
      for (List<ComparedRow> equalRows : rowsByPerson.values()) {
        resolvePerson(
            equalRows,
            rows.stream()
                .filter(other -> equalRows.stream().anyMatch(other::conflictsWith))
                .findFirst());
      }
    }
    group.clear();
    excludedRows.clear();
  }

  private void resolvePerson(List<ComparedRow> equalRows, Optional<ComparedRow> conflict)
      throws IOException {
    Candidate first = equalRows.getFirst().candidate();
    List<ComparedRow> exclusions =
        excludedRows.stream()
            .filter(other -> equalRows.stream().anyMatch(other::sharesIdWith))
            .toList();
    Optional<String> rejection =
        conflict
            .map(
                other ->
                    "is also on line %s, with another name or address"
                        .formatted(other.candidate().getLineNumber()))
            .or(
                () ->
                    exclusions.stream()
                        .filter(other -> DeathNotes.isContainedIn(other.getFilteredCells()))
                        .findFirst()
                        .map(DuplicateFilter::describeExclusion));
    if (rejection.isEmpty()) {
      acceptCandidate(first);
      if (!exclusions.isEmpty()) {
        report.addWarning(
            first.getLineNumber(),
            "id \"%s\" %s; it gets a credential"
                .formatted(first.decodeVoter().id(), describeExclusion(exclusions.getFirst())));
      }
    }
    String cause =
        rejection.orElse(
            "is a duplicate of line %s, which is accepted".formatted(first.getLineNumber()));
    for (ComparedRow row : equalRows.subList(rejection.isEmpty() ? 1 : 0, equalRows.size())) {
      report.rejectRow(
          row.candidate().getLineNumber(),
          "id \"%s\" %s".formatted(row.candidate().decodeVoter().id(), cause));
    }
  }

  private static String describeExclusion(ComparedRow row) {
    return "is also on line %s, which is excluded with \"%s\""
        .formatted(row.candidate().getLineNumber(), row.getFilteredCells());
  }

  private void acceptCandidate(Candidate candidate) throws IOException {
    acceptedCount++;
    consumer.accept(candidate);
    people.addRecord(
        new ByteWriter()
            .writeHash(candidate.getPersonHash())
            .writeUint64(candidate.getLineNumber())
            .toBytes());
  }

  /** Only a warning, because a parent and a child can share a name and an address. */
  private void reportRepeatedPerson(byte[] record) throws IOException {
    ByteReader reader = new ByteReader(record);
    Hash personHash = reader.readHash();
    long lineNumber = reader.readUint64();
    if (personHash.equals(previousPersonHash)) {
      report.addWarning(
          lineNumber,
          "line %s has the same name and address under another id; both get a credential"
              .formatted(previousPersonLineNumber));
    }
    previousPersonHash = personHash;
    previousPersonLineNumber = lineNumber;
  }
}
