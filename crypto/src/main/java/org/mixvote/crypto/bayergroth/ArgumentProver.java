package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.function.Function;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/** Steps 1 to 3 of section 7, which lead to the product and multi-exponentiation arguments. */
final class ArgumentProver {
  private ArgumentProver() {}

  /** {@code exponentFunction} maps {@code x} to {@code b}. */
  static RecordSource prove(
      StepStatement statement,
      Witness witness,
      Function<Scalar, ScalarArray> exponentFunction,
      Masks masks,
      PermutedList output,
      BlockSums blockSums) {
    CascadeParameters parameters = statement.parameters();
    int m = parameters.dimensions().getRowCount();
    ProofWriter writer = new ProofWriter(statement);
    ProverContext context =
        new ProverContext(parameters, masks, masks.deriveNonceSeed(statement), writer);

    masks.commitAll();
    writer.writePoints(masks.cA.computeAll());
    ScalarArray b = exponentFunction.apply(writer.deriveChallenge("x"));
    List<ScalarArray> rows = Vectors.splitRows(b, m);
    List<Scalar> rB = context.deriveNonces("rB", m);
    writer.writePoints(context.getKey().commitRows(rows, rB));

    Scalar y = writer.deriveChallenge("y");
    Scalar z = writer.deriveChallenge("z");
    new ProductProver(context)
        .prove(
            computeFactorRows(witness, rows, y, z),
            ScalarArray.of(rB).addScaled(y, ScalarArray.of(masks.rA)).toList());

    Scalar rho = b.innerProduct(witness.factors()).negate();
    new MultiExponentiationProver(context, output, b, ScalarArray.of(rB), rho).prove(blockSums);
    return writer.toRecords();
  }

  /** Returns the rows of {@code D = y·a + b - z}. */
  private static List<ScalarArray> computeFactorRows(
      Witness witness, List<ScalarArray> exponentRows, Scalar y, Scalar z) {
    int m = exponentRows.size();
    int n = exponentRows.getFirst().size();
    ScalarArray offsets = ScalarArray.filled(n, z.negate());
    List<ScalarArray> rows = Vectors.splitRows(ScalarArray.allocate(m * n), m);
    Parallelism.forEachIndex(
        m,
        k -> {
          rows.get(k).copyFrom(offsets);
          rows.get(k).addScaledInPlace(y, witness.getIndexRow(k, n));
          rows.get(k).addScaledInPlace(Scalar.ONE, exponentRows.get(k));
        });
    return rows;
  }
}
