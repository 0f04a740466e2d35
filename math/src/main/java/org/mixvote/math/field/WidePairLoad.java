package org.mixvote.math.field;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.mixvote.math.field.Rows.LANE_COUNT;
import static org.mixvote.math.field.ScalarGather.getOffset;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * {@link Rows#loadPairs} for {@link LimbLayout#INTEGER}, with one load for each pair and an 8 x 8
 * transpose. It is one method, because a vector that crosses a call may be boxed.
 */
final class WidePairLoad implements Kernel {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_512;
  private static final long LIMB_MASK = (1L << 52) - 1;

  // Each interleaves the even or the odd groups of 1, 2 or 4 lanes of two vectors.
  private static final long[] EVEN_LANES = {0, 8, 2, 10, 4, 12, 6, 14};
  private static final long[] ODD_LANES = {1, 9, 3, 11, 5, 13, 7, 15};
  private static final long[] EVEN_QUARTERS = {0, 1, 8, 9, 4, 5, 12, 13};
  private static final long[] ODD_QUARTERS = {2, 3, 10, 11, 6, 7, 14, 15};
  private static final long[] EVEN_HALVES = {0, 1, 2, 3, 8, 9, 10, 11};
  private static final long[] ODD_HALVES = {4, 5, 6, 7, 12, 13, 14, 15};

  @Override
  public void run(
      long[] pairs, long[] references, long[] unused, long[] firstRow, long[] secondRow) {
    LongVector evenLanes = LongVector.fromArray(SPECIES, EVEN_LANES, 0);
    LongVector oddLanes = LongVector.fromArray(SPECIES, ODD_LANES, 0);
    LongVector evenQuarters = LongVector.fromArray(SPECIES, EVEN_QUARTERS, 0);
    LongVector oddQuarters = LongVector.fromArray(SPECIES, ODD_QUARTERS, 0);
    LongVector evenHalves = LongVector.fromArray(SPECIES, EVEN_HALVES, 0);
    LongVector oddHalves = LongVector.fromArray(SPECIES, ODD_HALVES, 0);
    for (int lane = 0; lane < LANE_COUNT; lane += 8) {
      LongVector pair0 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane]));
      LongVector pair1 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 1]));
      LongVector pair2 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 2]));
      LongVector pair3 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 3]));
      LongVector pair4 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 4]));
      LongVector pair5 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 5]));
      LongVector pair6 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 6]));
      LongVector pair7 = LongVector.fromArray(SPECIES, pairs, getOffset(references[lane + 7]));
      LongVector a0 = evenLanes.selectFrom(pair0, pair1);
      LongVector a1 = oddLanes.selectFrom(pair0, pair1);
      LongVector a2 = evenLanes.selectFrom(pair2, pair3);
      LongVector a3 = oddLanes.selectFrom(pair2, pair3);
      LongVector a4 = evenLanes.selectFrom(pair4, pair5);
      LongVector a5 = oddLanes.selectFrom(pair4, pair5);
      LongVector a6 = evenLanes.selectFrom(pair6, pair7);
      LongVector a7 = oddLanes.selectFrom(pair6, pair7);
      LongVector b0 = evenQuarters.selectFrom(a0, a2);
      LongVector b2 = oddQuarters.selectFrom(a0, a2);
      LongVector b1 = evenQuarters.selectFrom(a1, a3);
      LongVector b3 = oddQuarters.selectFrom(a1, a3);
      LongVector b4 = evenQuarters.selectFrom(a4, a6);
      LongVector b6 = oddQuarters.selectFrom(a4, a6);
      LongVector b5 = evenQuarters.selectFrom(a5, a7);
      LongVector b7 = oddQuarters.selectFrom(a5, a7);
      LongVector word0 = evenHalves.selectFrom(b0, b4);
      LongVector word4 = oddHalves.selectFrom(b0, b4);
      LongVector word1 = evenHalves.selectFrom(b1, b5);
      LongVector word5 = oddHalves.selectFrom(b1, b5);
      LongVector word2 = evenHalves.selectFrom(b2, b6);
      LongVector word6 = oddHalves.selectFrom(b2, b6);
      LongVector word3 = evenHalves.selectFrom(b3, b7);
      LongVector word7 = oddHalves.selectFrom(b3, b7);
      LongVector sign =
          LongVector.fromArray(SPECIES, references, lane).lanewise(LSHL, 63).lanewise(ASHR, 63);
      LongVector first0 = word0.and(LIMB_MASK);
      LongVector first1 = word0.lanewise(LSHR, 52).or(word1.lanewise(LSHL, 12)).and(LIMB_MASK);
      LongVector first2 = word1.lanewise(LSHR, 40).or(word2.lanewise(LSHL, 24)).and(LIMB_MASK);
      LongVector first3 = word2.lanewise(LSHR, 28).or(word3.lanewise(LSHL, 36)).and(LIMB_MASK);
      LongVector first4 = word3.lanewise(LSHR, 16);
      LongVector second0 = word4.and(LIMB_MASK);
      LongVector second1 = word4.lanewise(LSHR, 52).or(word5.lanewise(LSHL, 12)).and(LIMB_MASK);
      LongVector second2 = word5.lanewise(LSHR, 40).or(word6.lanewise(LSHL, 24)).and(LIMB_MASK);
      LongVector second3 = word6.lanewise(LSHR, 28).or(word7.lanewise(LSHL, 36)).and(LIMB_MASK);
      LongVector second4 = word7.lanewise(LSHR, 16);
      first0.intoArray(firstRow, lane);
      first1.intoArray(firstRow, LANE_COUNT + lane);
      first2.intoArray(firstRow, 2 * LANE_COUNT + lane);
      first3.intoArray(firstRow, 3 * LANE_COUNT + lane);
      first4.intoArray(firstRow, 4 * LANE_COUNT + lane);
      second0.lanewise(XOR, sign).sub(sign).intoArray(secondRow, lane);
      second1.lanewise(XOR, sign).sub(sign).intoArray(secondRow, LANE_COUNT + lane);
      second2.lanewise(XOR, sign).sub(sign).intoArray(secondRow, 2 * LANE_COUNT + lane);
      second3.lanewise(XOR, sign).sub(sign).intoArray(secondRow, 3 * LANE_COUNT + lane);
      second4.lanewise(XOR, sign).sub(sign).intoArray(secondRow, 4 * LANE_COUNT + lane);
    }
  }
}
