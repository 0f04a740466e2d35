package org.mixvote.crypto.bayergroth;

import java.util.List;
import java.util.function.Function;
import org.mixvote.crypto.elgamal.ListHandle;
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
      ListHandle output,
      BlockSums blockSums) {
    CascadeParameters parameters = statement.parameters();
    int m = parameters.dimensions().getRowCount();
    int n = parameters.dimensions().getColumnCount();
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
    ScalarArray offsets = ScalarArray.filled(n, writer.deriveChallenge("z").negate());
    new ProductProver(context)
        .prove(
            Parallelism.mapIndexes(
                m,
                k ->
                    ScalarArray.combine(
                        List.of(y, Scalar.ONE, Scalar.ONE),
                        List.of(witness.getIndexRow(k, n), rows.get(k), offsets))),
            ScalarArray.of(rB).addScaled(y, ScalarArray.of(masks.rA)).toList());

    Scalar rho = b.innerProduct(witness.factors()).negate();
    new MultiExponentiationProver(context, output, b, ScalarArray.of(rB), rho).prove(blockSums);
    return writer.toRecords();
  }
}
