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

  /** {@code exponentFunction} maps {@code x} to a new array {@code b}. */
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
    // The rows of b hold D = y·a + b - z meanwhile, which saves 32 bytes for each ballot.
    addIndexTerms(witness, y, z.negate(), rows);
    new ProductProver(context)
        .prove(rows, ScalarArray.of(rB).addScaled(y, ScalarArray.of(masks.rA)).toList());
    addIndexTerms(witness, y.negate(), z, rows);

    Scalar rho = b.innerProduct(witness.factors()).negate();
    new MultiExponentiationProver(context, output, b, ScalarArray.of(rB), rho).prove(blockSums);
    return writer.toRecords();
  }

  /** Adds {@code factor·a + offset} to {@code rows}. */
  private static void addIndexTerms(
      Witness witness, Scalar factor, Scalar offset, List<ScalarArray> rows) {
    int n = rows.getFirst().size();
    Parallelism.forEachIndex(
        rows.size(), k -> rows.get(k).addLinearTerms(factor, witness.permutation(), k * n, offset));
  }
}
