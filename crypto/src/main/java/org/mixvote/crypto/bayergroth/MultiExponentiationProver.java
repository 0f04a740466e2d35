package org.mixvote.crypto.bayergroth;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * The rounds and the base argument: steps 6 and 7 of section 7. The folded list {@code W} is the
 * sum of the output's blocks under {@link #blockWeights}. It is never computed: each block is
 * summed by itself, so that a round costs one multiplication of the output.
 */
final class MultiExponentiationProver {
  private final ProverContext context;
  private final CascadeParameters parameters;
  private final ProofWriter writer;
  private final PermutedList output;
  private List<Scalar> blockWeights = List.of(Scalar.ONE);
  private ScalarArray b;
  private ScalarArray rB;
  private Scalar beta = Scalar.ZERO;
  private Scalar sigma = Scalar.ZERO;
  private Scalar rho;

  /** Proving overwrites {@code b} and {@code rB}. */
  MultiExponentiationProver(
      ProverContext context, PermutedList output, ScalarArray b, ScalarArray rB, Scalar rho) {
    this.context = context;
    this.output = output;
    this.b = b;
    this.rB = rB;
    this.rho = rho;
    parameters = context.parameters();
    writer = context.writer();
  }

  void prove(BlockSums blockSums) {
    for (int round = 0; round < parameters.dimensions().getRoundCount(); round++) {
      proveRound(round);
    }
    proveBase(Vectors.combinePairs(blockWeights, blockSums.finish()));
  }

  private void proveRound(int round) {
    List<Scalar> betas = context.deriveNonces("beta " + round, 2);
    List<Scalar> sigmas = context.deriveNonces("sigma " + round, 2);
    List<Scalar> taus = context.deriveNonces("tau " + round, 2);
    List<Ciphertext> crossSums = Parallelism.mapIndexes(2, this::computeCrossSum);
    for (int half = 0; half < 2; half++) {
      writer.writePoints(List.of(context.getKey().commit(betas.get(half), sigmas.get(half))));
      writer.writePair(
          crossSums.get(half).add(parameters.encrypt(betas.get(half), taus.get(half))));
    }
    Scalar u = writer.deriveChallenge("u");
    b = foldHalves(b, u);
    rB = foldHalves(rB, u);
    blockWeights = Vectors.splitWeights(blockWeights, u, Scalar.ONE);
    beta = foldMasks(beta, betas, u);
    sigma = foldMasks(sigma, sigmas, u);
    rho = foldMasks(rho, taus, u);
  }

  /** Returns {@code <b_low, W_high>} for half 0, and {@code <b_high, W_low>} for half 1. */
  private Ciphertext computeCrossSum(int half) {
    ScalarArray scalars = Vectors.splitRows(b, 2).get(half);
    List<Ciphertext> sums = new ArrayList<>();
    for (int block = 0; block < blockWeights.size(); block++) {
      int from = (2 * block + 1 - half) * scalars.size();
      sums.add(parameters.sumProducts(output::sumProducts, from, scalars));
    }
    return Vectors.combinePairs(blockWeights, sums);
  }

  /** {@code maskSum} is {@code <c, W>}. */
  private void proveBase(Ciphertext maskSum) {
    Masks masks = context.masks();
    List<Scalar> nonces = context.deriveNonces("betaF sigmaF tauF", 3);
    Scalar betaF = nonces.get(0);
    Scalar sigmaF = nonces.get(1);
    Scalar tauF = nonces.get(2);
    writer.writePoints(masks.cF.computeAll());
    writer.writePoints(List.of(context.getKey().commit(betaF, sigmaF)));
    writer.writePair(maskSum.add(parameters.encrypt(betaF, tauF)));

    Scalar v = writer.deriveChallenge("v");
    writer.writeLongVector(masks.c.addScaled(v, b));
    writer.writeVector(masks.rF.addScaled(v, rB));
    writer.writeScalars(
        betaF.add(v.multiply(beta)), sigmaF.add(v.multiply(sigma)), tauF.add(v.multiply(rho)));
  }

  /** Overwrites the lower half of {@code values}, and returns it. */
  private static ScalarArray foldHalves(ScalarArray values, Scalar u) {
    List<ScalarArray> halves = Vectors.splitRows(values, 2);
    halves.get(0).addScaledInPlace(u, halves.get(1));
    return halves.get(0);
  }

  private static Scalar foldMasks(Scalar middle, List<Scalar> outer, Scalar u) {
    return outer.get(0).add(u.multiply(middle.add(u.multiply(outer.get(1)))));
  }
}
