package org.mixvote.crypto.shuffle;

import java.util.List;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** One point for each of the three equations of a CCPoS. */
record ProofSums(Point opening, Point first, Point second) {
  static final ProofSums ZERO = new ProofSums(Point.IDENTITY, Point.IDENTITY, Point.IDENTITY);

  static ProofSums ofOpening(Point opening) {
    return new ProofSums(opening, Point.IDENTITY, Point.IDENTITY);
  }

  /** Sums the multiples of {@code list} alone. */
  static ProofSums compute(CiphertextList list, ScalarArray scalars) {
    List<Point> sums =
        MultiScalarMultiplication.computeAll(List.of(list.first(), list.second()), scalars);
    return new ProofSums(Point.IDENTITY, sums.get(0), sums.get(1));
  }

  /** Sums the multiples of {@code bases} and of {@code list} with the same scalars. */
  static ProofSums compute(PointArray bases, CiphertextList list, ScalarArray scalars) {
    List<Point> sums =
        MultiScalarMultiplication.computeAll(List.of(bases, list.first(), list.second()), scalars);
    return new ProofSums(sums.get(0), sums.get(1), sums.get(2));
  }

  static ProofSums compute(
      PointArray bases, ScalarArray baseScalars, CiphertextList list, ScalarArray listScalars) {
    return compute(list, listScalars)
        .add(ofOpening(MultiScalarMultiplication.compute(bases, baseScalars)));
  }

  ProofSums add(ProofSums other) {
    return new ProofSums(
        opening.add(other.opening), first.add(other.first), second.add(other.second));
  }

  ProofSums subtract(ProofSums other) {
    return new ProofSums(
        opening.subtract(other.opening),
        first.subtract(other.first),
        second.subtract(other.second));
  }

  ProofSums multiply(Scalar factor) {
    return new ProofSums(
        opening.multiplyVariableTime(factor),
        first.multiplyVariableTime(factor),
        second.multiplyVariableTime(factor));
  }
}
