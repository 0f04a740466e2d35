package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** The equations of section 6 that need neither list. One method states each. */
final class CommitmentEquations {
  private static final int COLUMNS_PER_RANGE = 512;

  private final ProofFields proof;
  private final int m;
  private final int n;
  private final int l;
  private final PointSum hSum;
  private final List<PointSum> cB;
  private final List<PointSum> cD = new ArrayList<>();
  private final List<PointSum> cP = new ArrayList<>();

  private CommitmentEquations(CascadeParameters parameters, ProofFields proof) {
    this.proof = proof;
    m = parameters.dimensions().getRowCount();
    n = parameters.dimensions().getColumnCount();
    l = parameters.dimensions().getBlockRowCount();
    hSum = PointSum.of(parameters.commitmentKey().getGenerators(n).sum());
    cB = PointSum.ofEach(proof.cB());
    for (int k = 0; k < m; k++) {
      cD.add(
          PointSum.combine(
              List.of(proof.y(), Scalar.ONE, proof.z().negate()),
              List.of(PointSum.of(proof.cA().get(k)), cB.get(k), hSum)));
    }
    cP.add(cD.getFirst());
    proof.zero().ifPresent(zero -> cP.addAll(PointSum.ofEach(zero.cP())));
  }

  /** Returns the equations in the order of section 6, without checking them. */
  static List<Opening> listOpenings(CascadeParameters parameters, ProofFields proof) {
    return new CommitmentEquations(parameters, proof).listOpenings();
  }

  private List<Opening> listOpenings() {
    List<Opening> openings = new ArrayList<>();
    proof
        .zero()
        .ifPresent(
            zero ->
                openings.addAll(
                    List.of(stateZeroLeft(zero), stateZeroRight(zero), stateZeroProduct(zero))));
    openings.add(stateProductOpening(proof.singleValue()));
    openings.add(stateProductChain(proof.singleValue()));
    openings.add(stateBaseMask(proof.base()));
    openings.addAll(stateBaseOpenings(proof.base()));
    return openings;
  }

  /** {@code sum e^k·cL_k = com(kL; kLr)}. */
  private Opening stateZeroLeft(ProofFields.Zero zero) {
    List<PointSum> cL = new ArrayList<>(cD);
    cL.set(0, PointSum.of(zero.cL0()));
    cL.add(hSum.multiply(Scalar.of(-1)));
    PointSum sum = PointSum.combine(Vectors.listPowers(zero.e(), m + 1), cL);
    return new Opening(ShuffleCheck.ZERO_LEFT, sum, zero.kL(), zero.kLr());
  }

  /** {@code sum e^(m-k)·cR_k = com(kR; kRr)}. */
  private Opening stateZeroRight(ProofFields.Zero zero) {
    List<Scalar> lambda = Vectors.listPowers(zero.lambda(), m);
    List<PointSum> cR = new ArrayList<>();
    for (int k = 0; k < m - 1; k++) {
      cR.add(cP.get(k).multiply(lambda.get(k + 1)));
    }
    cR.add(PointSum.combine(lambda.subList(1, m), cP.subList(1, m)));
    cR.add(PointSum.of(zero.cRm()));
    PointSum sum = PointSum.combine(Vectors.listPowers(zero.e(), m + 1).reversed(), cR);
    return new Opening(ShuffleCheck.ZERO_RIGHT, sum, zero.kR(), zero.kRr());
  }

  /** {@code sum e^k·cZ_k = com(kL * kR; kZr)}. */
  private Opening stateZeroProduct(ProofFields.Zero zero) {
    List<PointSum> cZ = PointSum.ofEach(zero.cZ());
    cZ.add(m + 1, PointSum.ZERO);
    PointSum sum = PointSum.combine(Vectors.listPowers(zero.e(), 2 * m + 1), cZ);
    Scalar product =
        zero.kL().multiply(zero.kR()).innerProduct(Vectors.computeColumnWeights(zero.omega(), n));
    return new Opening(ShuffleCheck.ZERO_PRODUCT, sum, ScalarArray.filled(1, product), zero.kZr());
  }

  /** {@code cV_0 + t·cP_(m-1) = com(kV; kVr)}. */
  private Opening stateProductOpening(ProofFields.SingleValue value) {
    PointSum sum = PointSum.of(value.cV().get(0)).addScaled(value.t(), cP.get(m - 1));
    return new Opening(ShuffleCheck.PRODUCT_OPENING, sum, value.kV(), value.kVr());
  }

  /** {@code cV_1 + t·cV_2 = com(g; kQr)}. */
  private Opening stateProductChain(ProofFields.SingleValue value) {
    ScalarArray last = ScalarArray.filled(1, value.t().multiply(computeProduct()));
    ScalarArray kQ = ScalarArray.concatenate(List.of(value.kV().slice(0, 1), value.kQ(), last));
    ScalarArray g =
        kQ.slice(1, n)
            .multiply(value.t())
            .subtract(kQ.slice(0, n - 1).multiply(value.kV().slice(1, n)));
    PointSum sum =
        PointSum.of(value.cV().get(1)).addScaled(value.t(), PointSum.of(value.cV().get(2)));
    return new Opening(ShuffleCheck.PRODUCT_CHAIN, sum, g, value.kQr());
  }

  /** {@code cN + v·cM = com(kM; kMr)}. */
  private Opening stateBaseMask(ProofFields.Base base) {
    PointSum cM = PointSum.ZERO;
    for (ProofFields.Round round : proof.rounds()) {
      cM =
          PointSum.combine(
              Vectors.listPowers(round.u(), 3),
              List.of(PointSum.of(round.cE0()), cM, PointSum.of(round.cE2())));
    }
    PointSum sum = PointSum.of(base.cN()).addScaled(base.v(), cM);
    return new Opening(ShuffleCheck.BASE_MASK, sum, ScalarArray.filled(1, base.kM()), base.kMr());
  }

  /** {@code cF_j + v·(sum f'_k·cB_(k·l+j)) = com(row j of kF; kFr_j)} for each j. */
  private List<Opening> stateBaseOpenings(ProofFields.Base base) {
    List<Scalar> fPrime = List.of(Scalar.ONE);
    for (ProofFields.Round round : proof.rounds()) {
      fPrime = Vectors.splitWeights(fPrime, Scalar.ONE, round.u());
    }
    List<ScalarArray> rows = Vectors.splitRows(base.kF(), l);
    List<Opening> openings = new ArrayList<>();
    for (int j = 0; j < l; j++) {
      List<PointSum> terms =
          IntStream.iterate(j, k -> k < m, k -> k + l).mapToObj(cB::get).toList();
      PointSum sum =
          PointSum.of(base.cF().get(j)).addScaled(base.v(), PointSum.combine(fPrime, terms));
      openings.add(new Opening(ShuffleCheck.BASE_OPENING, sum, rows.get(j), base.kFr().get(j)));
    }
    return openings;
  }

  /** Returns the product of {@code y·i + x^i - z} for {@code i = k·n + j} in {@code 0..M-1}. */
  private Scalar computeProduct() {
    ScalarArray columnPowers = ScalarArray.ofPowers(proof.x(), n + 1);
    List<Scalar> rowPowers = Vectors.listPowers(columnPowers.get(n), m);
    int[] columns = IntStream.range(0, n).toArray();
    List<IndexRange> ranges = IndexRange.split(n, COLUMNS_PER_RANGE);
    List<Scalar> rangeProducts =
        Parallelism.mapIndexes(
            ranges.size(),
            index -> {
              IndexRange range = ranges.get(index);
              ScalarArray ones = ScalarArray.filled(range.size(), Scalar.ONE);
              ScalarArray linearTerms =
                  ScalarArray.ofIntegers(columns, range.from(), range.to())
                      .multiply(proof.y())
                      .addScaled(proof.z().negate(), ones);
              Scalar rowStep = proof.y().multiply(Scalar.of(n));
              ScalarArray products = ones;
              for (Scalar rowPower : rowPowers) {
                products =
                    products.multiply(linearTerms.addScaled(rowPower, range.slice(columnPowers)));
                linearTerms.addScaledInPlace(rowStep, ones);
              }
              return products.product();
            });
    return ScalarArray.of(rangeProducts).product();
  }
}
