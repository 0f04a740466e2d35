package org.mixvote.crypto.bayergroth;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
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
  private static final int MINIMUM_TABLE_SIZE = 1 << 12;

  private static final int MAXIMUM_TABLE_SIZE = 1 << 17;
  private static final int CANDIDATES_PER_RANGE = 1024;

  private final Hash electionId;
  private PointArray generators = PointArray.allocate(0);
  private int candidateCount;
  private volatile @Nullable GeneratorTable table;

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
    GeneratorTable current = table;
    if (columnCount >= MINIMUM_TABLE_SIZE
        && columnCount <= MAXIMUM_TABLE_SIZE
        && (current == null || current.size() < columnCount)) {
      table = new GeneratorTable(points);
    }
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
    GeneratorTable current = table;
    return current == null || values.size() < MINIMUM_TABLE_SIZE || values.size() > current.size()
        ? commitWithoutTable(values, randomness)
        : current.sumProducts(values).add(Point.multiplyGenerator(randomness));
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
