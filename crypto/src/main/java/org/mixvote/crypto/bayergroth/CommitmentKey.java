package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.GeneratorTable;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * An election's generators {@code h_j} for Pedersen commitments (section 3), which are derived on
 * first use. Thread-safe. Keep one for each election.
 */
public final class CommitmentKey {
  /** Fewer generators gain too little from a table. More need over 128 MiB, and gain little. */
  private static final int MINIMUM_TABLE_SIZE = 8;

  private static final int MAXIMUM_TABLE_SIZE = 1 << 17;
  private static final int CANDIDATES_PER_RANGE = 1024;

  private record KeyTable(Point key, int ballotCount, FixedBaseTable table) {}

  private final Hash electionId;
  private volatile @Nullable KeyTable keyTable;
  private PointArray generators = PointArray.allocate(0);
  private int candidateCount;

  /** By size: the best window width depends on it. */
  private final NavigableMap<Integer, GeneratorTable> tables = new ConcurrentSkipListMap<>();

  public CommitmentKey(Hash electionId) {
    this.electionId = electionId;
  }

  /**
   * Derives the generators for up to {@code ballotCount} ballots, and the multiples that speed up
   * proving: 64 MB for 4,000,000 ballots. A prover that has not called this does so itself.
   */
  public synchronized void prepareProving(int ballotCount) {
    int columnCount = ProofDimensions.derive(ballotCount, 0).getColumnCount();
    PointArray points = getGenerators(columnCount);
    if (columnCount >= MINIMUM_TABLE_SIZE
        && columnCount <= MAXIMUM_TABLE_SIZE
        && findTable(columnCount).isEmpty()) {
      tables.put(columnCount, new GeneratorTable(points));
    }
  }

  /** Keeps the table of the last {@code electionKey}, since this object lasts for the election. */
  FixedBaseTable getKeyTable(Point electionKey, int ballotCount) {
    KeyTable current = keyTable;
    if (current == null
        || !current.key().equals(electionKey)
        || current.ballotCount() < ballotCount) {
      current =
          new KeyTable(electionKey, ballotCount, FixedBaseTable.create(electionKey, ballotCount));
      keyTable = current;
    }
    return current.table();
  }

  Hash getElectionId() {
    return electionId;
  }

  /** Returns {@code h_0..h_(count-1)}. */
  synchronized PointArray getGenerators(int count) {
    while (generators.size() < count) {
      // Half of all candidates are on the curve.
      int addedCount = 2 * (count - generators.size()) + 16;
      generators =
          PointArray.concatenate(List.of(generators, liftCandidates(candidateCount, addedCount)));
      candidateCount += addedCount;
    }
    return generators.slice(0, count);
  }

  /** Returns {@code com(values; randomness)}, in time that depends on {@code values}. */
  Point commit(ScalarArray values, Scalar randomness) {
    return findTable(values.size())
        .map(table -> table.sumProducts(values).add(Point.multiplyGenerator(randomness)))
        .orElseGet(() -> commitWithoutTable(values, randomness));
  }

  /** Like {@link #commit(ScalarArray, Scalar)}, but faster for short values such as indexes. */
  Point commitWithoutTable(ScalarArray values, Scalar randomness) {
    return MultiScalarMultiplication.compute(getGenerators(values.size()), values)
        .add(Point.multiplyGenerator(randomness));
  }

  Point commit(Scalar value, Scalar randomness) {
    return getGenerators(1).get(0).multiply(value).add(Point.multiplyGenerator(randomness));
  }

  List<Point> commitRows(List<ScalarArray> rows, List<Scalar> randomness) {
    return Parallelism.mapIndexes(rows.size(), row -> commit(rows.get(row), randomness.get(row)));
  }

  /** Returns {@code com(values[k]; randomness[k])} for each k. */
  List<Point> commitEach(ScalarArray values, List<Scalar> randomness) {
    int count = values.size();
    PointArray sums = FixedBaseTable.create(getGenerators(1).get(0), count).multiply(values);
    FixedBaseTable.forGenerator(count).multiplyAndAdd(ScalarArray.of(randomness), sums);
    return IntStream.range(0, count).mapToObj(sums::get).toList();
  }

  private Optional<GeneratorTable> findTable(int size) {
    return tables.subMap(size, 2 * size).values().stream().findFirst();
  }

  private PointArray liftCandidates(int firstIndex, int count) {
    byte[] candidates = new byte[count * Hash.BYTE_COUNT];
    Parallelism.forEachRange(
        count,
        CANDIDATES_PER_RANGE,
        (from, to) -> {
          for (int index = from; index < to; index++) {
            Hash hash =
                ByteWriter.withLabel("mixvote/v1/bg-generator")
                    .writeHash(electionId)
                    .writeUint32(firstIndex + index)
                    .toHash();
            System.arraycopy(
                hash.toBytes(), 0, candidates, index * Hash.BYTE_COUNT, Hash.BYTE_COUNT);
          }
        });
    return PointArray.liftCandidates(candidates, 0, count, Hash.BYTE_COUNT * Byte.SIZE);
  }
}
