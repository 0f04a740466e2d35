package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.function.BiFunction;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.FixedBaseTable;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * What all steps of one cascade share. {@code segmentSize} bounds the ciphertexts that are decoded
 * and multiplied at once; no result depends on it.
 */
public record CascadeParameters(
    CommitmentKey commitmentKey, Point electionKey, ProofDimensions dimensions, int segmentSize) {

  private static final int FORMAT_VERSION = 2;

  public CascadeParameters {
    if (electionKey.isIdentity()) {
      throw new IllegalArgumentException("electionKey is the identity");
    }
    if (segmentSize < 1) {
      throw new IllegalArgumentException("segmentSize " + segmentSize + " must be positive");
    }
  }

  /** Creates the parameters without any derivation, so they need not be cached. */
  public static CascadeParameters create(
      CommitmentKey commitmentKey, Point electionKey, int ballotCount, int roundLimit) {
    return new CascadeParameters(
        commitmentKey,
        electionKey,
        ProofDimensions.derive(ballotCount, roundLimit),
        IndexRange.MAXIMUM_SEGMENT_SIZE);
  }

  public CascadeParameters withSegmentSize(int size) {
    return new CascadeParameters(commitmentKey, electionKey, dimensions, size);
  }

  /** Builds the tables that a prover otherwise builds first: 128 MB for 4,000,000 ballots. */
  public void prepareProving() {
    commitmentKey.prepareProving(dimensions.getBallotCount());
    var _ = getEncryptionTables();
  }

  /** Returns the tables of {@code G} and {@code Y}. */
  List<FixedBaseTable> getEncryptionTables() {
    int ballotCount = dimensions.getBallotCount();
    return List.of(
        FixedBaseTable.forGenerator(ballotCount),
        commitmentKey.getKeyTable(electionKey, ballotCount));
  }

  /** Returns {@code context} of section 4: with the mixer's seed, it determines the output. */
  Hash computeContext(Hash author, Hash inputId) {
    return ByteWriter.withLabel("mixvote/v1/bg-context")
        .writeUint16(FORMAT_VERSION)
        .writeHash(commitmentKey.getElectionId())
        .writeHash(author)
        .writeBytes(electionKey.toBytes())
        .writeUint32(dimensions.getBallotCount())
        .writeUint32(dimensions.getRowCount())
        .writeUint32(dimensions.getColumnCount())
        .writeUint32(dimensions.getRoundCount())
        .writeHash(inputId)
        .toHash();
  }

  /** Returns {@code Enc(beta; tau)}. */
  Ciphertext encrypt(Scalar beta, Scalar tau) {
    return Ciphertext.encrypt(Point.multiplyGenerator(beta), electionKey, tau);
  }

  /** Splits the whole list into segments. */
  List<IndexRange> splitList() {
    return splitRange(0, dimensions.getBallotCount());
  }

  /** Splits the indexes of {@code [from, to)} that are not padding into segments of equal size. */
  List<IndexRange> splitRange(int from, int to) {
    return new IndexRange(from, Math.min(to, dimensions.getBallotCount())).splitEvenly(segmentSize);
  }

  /**
   * Returns the sum of {@code scalars[j]} times ciphertext {@code from + j} of the padded list
   * whose segments {@code segmentSum} multiplies.
   */
  Ciphertext sumProducts(
      BiFunction<IndexRange, ScalarArray, Ciphertext> segmentSum, int from, ScalarArray scalars) {
    return Parallelism.<IndexRange, Ciphertext>mapSegments(
            splitRange(from, from + scalars.size()),
            segment -> () -> segmentSum.apply(segment, segment.addOffset(-from).slice(scalars)))
        .stream()
        .reduce(Ciphertext.IDENTITY, Ciphertext::add);
  }
}
