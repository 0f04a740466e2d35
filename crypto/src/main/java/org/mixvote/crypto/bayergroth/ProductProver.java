package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.math.DiagonalSums;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** The Hadamard, zero and single value arguments: steps 3 to 5 of section 7. */
final class ProductProver {
  private static final int MINIMUM_COLUMNS_PER_RANGE = 1024;

  private final ProverContext context;
  private final ProofWriter writer;
  private final Masks masks;
  private final int m;
  private final int n;

  ProductProver(ProverContext context) {
    this.context = context;
    writer = context.writer();
    masks = context.masks();
    m = context.parameters().dimensions().getRowCount();
    n = context.parameters().dimensions().getColumnCount();
  }

  /** Proves the product of all elements of {@code rowsD}, the rows {@code D_k}. */
  void prove(List<ScalarArray> rowsD, List<Scalar> rD) {
    List<ScalarArray> p = computeRowProducts(rowsD);
    List<Scalar> rP = context.deriveNonces("rP", m);
    rP.set(0, rD.getFirst());
    if (m > 1) {
      proveHadamard(rowsD, rD, p, rP);
    }
    proveSingleValue(p.getLast(), rP.getLast());
  }

  /** Returns {@code P_k = P_(k-1)∘D_k}, with one parallel loop over the columns. */
  private List<ScalarArray> computeRowProducts(List<ScalarArray> rowsD) {
    List<ScalarArray> p = Vectors.allocateRows(m, n);
    p.getFirst().copyFrom(rowsD.getFirst());
    Parallelism.forEachRange(
        n,
        MINIMUM_COLUMNS_PER_RANGE,
        (from, to) -> {
          for (int k = 1; k < m; k++) {
            p.get(k)
                .slice(from, to)
                .setProducts(p.get(k - 1).slice(from, to), rowsD.get(k).slice(from, to));
          }
        });
    return p;
  }

  /** Overwrites all rows of {@code p} but the last. */
  private void proveHadamard(
      List<ScalarArray> rowsD, List<Scalar> rD, List<ScalarArray> p, List<Scalar> rP) {
    writer.writePoints(context.getKey().commitRows(p.subList(1, m), rP.subList(1, m)));
    List<Scalar> lambda = Vectors.listPowers(writer.deriveChallenge("lambda"), m);
    Scalar omega = writer.deriveChallenge("omega");

    List<ScalarArray> left = new ArrayList<>(rowsD);
    List<Scalar> rLeft = new ArrayList<>(rD);
    left.set(0, masks.left.values());
    rLeft.set(0, masks.left.randomness());
    left.add(ScalarArray.filled(n, Scalar.of(-1)));
    rLeft.add(Scalar.ZERO);

    List<ScalarArray> right = new ArrayList<>(p.subList(0, m - 1));
    List<Scalar> rRight = Parallelism.mapIndexes(m - 1, k -> rP.get(k).multiply(lambda.get(k + 1)));
    right.add(ScalarArray.combine(lambda.subList(1, m), p.subList(1, m)));
    Parallelism.forEachIndex(m - 1, k -> right.get(k).multiplyInPlace(lambda.get(k + 1)));
    rRight.add(Vectors.combineScalars(lambda.subList(1, m), rP.subList(1, m)));
    right.add(masks.right.values());
    rRight.add(masks.right.randomness());
    proveZero(left, rLeft, right, rRight, omega);
  }

  private void proveZero(
      List<ScalarArray> left,
      List<Scalar> rLeft,
      List<ScalarArray> right,
      List<Scalar> rRight,
      Scalar omega) {
    writer.writePoints(List.of(masks.left.commitment(), masks.right.commitment()));
    ScalarArray valuesZ =
        DiagonalSums.computeSums(left, right, Vectors.computeColumnWeights(omega, n));
    List<Scalar> rZ = context.deriveNonces("rZ", 2 * m + 1);
    rZ.set(m + 1, Scalar.ZERO);
    List<Point> cZ = new ArrayList<>(context.getKey().commitEach(valuesZ, rZ));
    cZ.remove(m + 1);
    writer.writePoints(cZ);

    List<Scalar> e = Vectors.listPowers(writer.deriveChallenge("e"), 2 * m + 1);
    List<Scalar> ascending = e.subList(0, m + 1);
    writer.writeVector(ScalarArray.combine(ascending, left));
    writer.writeVector(ScalarArray.combine(ascending.reversed(), right));
    writer.writeScalars(
        Vectors.combineScalars(ascending, rLeft),
        Vectors.combineScalars(ascending.reversed(), rRight),
        Vectors.combineScalars(e, rZ));
  }

  /** {@code randomness} is {@code rP_(m-1)}. */
  private void proveSingleValue(ScalarArray rowV, Scalar randomness) {
    ScalarArray rowQ = rowV.computePrefixProducts();
    ScalarArray d = masks.d.values();
    ScalarArray linearTerms =
        masks
            .delta
            .slice(1, n)
            .subtract(rowV.slice(1, n).multiply(masks.delta.slice(0, n - 1)))
            .subtract(rowQ.slice(0, n - 1).multiply(d.slice(1, n)));
    Scalar rV2 = context.deriveNonces("rV2", 1).getFirst();
    writer.writePoints(
        List.of(
            masks.d.commitment(),
            masks.constantTerms.commitment(),
            context.getKey().commit(linearTerms, rV2)));

    Scalar t = writer.deriveChallenge("t");
    writer.writeVector(d.addScaled(t, rowV));
    writer.writeVector(masks.delta.addScaled(t, rowQ).slice(1, n - 1));
    writer.writeScalars(
        masks.d.randomness().add(t.multiply(randomness)),
        masks.constantTerms.randomness().add(t.multiply(rV2)));
  }
}
