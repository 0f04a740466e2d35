package org.mixvote.crypto.shuffle;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

/**
 * Verifies many commitments and a chain of shuffles at once, without telling which one is false.
 *
 * <p>Equations that share points are added under the weights of a {@link WeightChain}, so each
 * generator, commitment and list enters one multi-scalar multiplication. Only the newest commitment
 * and two lists stay in memory. Not thread-safe; after an exception, the batch must be discarded.
 */
public final class BatchVerifier {
  private record ListTerms(CiphertextList list, ScalarArray coefficients) {}

  private record CommitmentTerms(PointArray u, ScalarArray coefficients) {}

  private final ShuffleSession session;
  private final ScalarArray generatorCoefficients;

  /** The newest input, whose multiplication waits until it can overlap with sequential hashing. */
  private @Nullable ListTerms inputTerms;

  /** The newest commitment without a shuffle, whose multiplication waits likewise. */
  private @Nullable CommitmentTerms commitmentTerms;

  /** The newest output, to whose coefficients the next shuffle adds. */
  private @Nullable ListTerms outputTerms;

  private WeightChain weightChain = WeightChain.EMPTY;
  private ProofSums sums = ProofSums.ZERO;

  public BatchVerifier(ShuffleSession session) {
    this.session = session;
    this.generatorCoefficients = ScalarArray.allocate(session.getCapacity());
  }

  /**
   * Adds a commitment. Like {@link CommitmentVerifier}, it throws for a defect that it finds at
   * once.
   */
  public void addCommitment(ProvenCommitment published, Hash authorContext) {
    commitmentTerms = openCommitment(published, authorContext);
  }

  /**
   * Adds a shuffle and its commitment.
   *
   * @return the unproven output, which must be the input of the next shuffle
   */
  public CiphertextList addShuffle(ShuffleTranscript transcript, Hash authorContext) {
    return addShuffleEquations(transcript, openCommitment(transcript.commitment(), authorContext));
  }

  /** Like {@link #addShuffle}, for a commitment whose proof the caller has verified. */
  public CiphertextList addShuffleOfVerifiedCommitment(ShuffleTranscript transcript) {
    PointArray u = RecordCodec.decodePoints(transcript.commitment().commitment());
    return addShuffleEquations(transcript, new CommitmentTerms(u, ScalarArray.allocate(u.size())));
  }

  private CiphertextList addShuffleEquations(
      ShuffleTranscript transcript, CommitmentTerms commitment) {
    CiphertextList input = transcript.input();
    if (outputTerms != null && !outputTerms.list().equals(input)) {
      throw new IllegalArgumentException("the transcript's input is not the previous output");
    }

    KeepList keepList = KeepList.decode(transcript.keepList(), session.getCapacity(), input.size());
    PointArray u = keepList.shrinkCommitment(commitment.u());
    ProvenShuffle shuffle = transcript.shuffle();
    ShuffleVerifier verifier =
        new ShuffleVerifier(
            session,
            session.hashShufflePrefix(u),
            u,
            transcript.publicKey(),
            input,
            shuffle.output());
    multiplyDeferredTerms();

    ScalarArray replyCoefficients = verifier.decodeReply(shuffle.reply());
    Scalar v = verifier.computeChallenge(shuffle.proof());
    weightChain =
        weightChain.appendShuffle(v, shuffle.reply().computeContentHash(), shuffle.proof());
    Scalar weight = weightChain.deriveWeight();
    replyCoefficients = replyCoefficients.multiply(weight.negate());
    addCoefficients(generatorCoefficients, Scalar.ONE, replyCoefficients);
    Scalar exponentFactor = weight.multiply(v);
    ScalarArray e = verifier.deriveExponents();
    inputTerms =
        outputTerms != null
            ? outputTerms
            : new ListTerms(input, ScalarArray.allocate(input.size()));
    addCoefficients(inputTerms.coefficients(), exponentFactor, e);
    outputTerms = new ListTerms(verifier.getOutput(), replyCoefficients);
    addCoefficients(commitment.coefficients(), exponentFactor, keepList.expandScalars(e));
    multiplyCommitment(commitment);
    sums = sums.add(shuffle.proof().computeConstantTerms(transcript.publicKey()).multiply(weight));
    return verifier.getOutput();
  }

  /** Ends the batch, and tells whether everything in it is valid. */
  public boolean checkEquations() {
    multiplyDeferredTerms();
    multiplyList(outputTerms);
    addOpeningTerm(
        MultiScalarMultiplication.compute(session.getGenerators(), generatorCoefficients));
    return sums.equals(ProofSums.ZERO);
  }

  /** Adds {@link Equation#POSC_OPENING}, apart from the returned terms, and verifies the rest. */
  private CommitmentTerms openCommitment(ProvenCommitment published, Hash authorContext) {
    CommitmentVerifier verifier = new CommitmentVerifier(session, published);
    multiplyDeferredTerms();
    CommitmentVerifier.DerivedValues values = verifier.deriveValues();
    verifier.verifyPermutation(values);
    verifier.verifyAuthorship(values, authorContext);
    CommitmentProof proof = published.proof();
    weightChain = weightChain.appendCommitment(verifier.hashLists(), proof);
    Scalar weight = weightChain.deriveWeight();
    addCoefficients(generatorCoefficients, weight.negate(), verifier.getReply());
    addOpeningTerm(proof.aPrime().subtract(Point.multiplyGenerator(proof.kA())).multiply(weight));
    return new CommitmentTerms(
        verifier.getCommitment(), values.e().multiply(weight.multiply(values.v())));
  }

  private void addOpeningTerm(Point term) {
    sums = sums.add(ProofSums.ofOpening(term));
  }

  private void multiplyDeferredTerms() {
    multiplyList(inputTerms);
    inputTerms = null;
    if (commitmentTerms != null) {
      multiplyCommitment(commitmentTerms);
      commitmentTerms = null;
    }
  }

  private void multiplyCommitment(CommitmentTerms terms) {
    addOpeningTerm(MultiScalarMultiplication.compute(terms.u(), terms.coefficients()));
  }

  private void multiplyList(@Nullable ListTerms terms) {
    if (terms != null) {
      sums = sums.add(ProofSums.compute(terms.list(), terms.coefficients()));
    }
  }

  /** Adds {@code factor·addends} to the first elements of {@code target}. */
  private static void addCoefficients(ScalarArray target, Scalar factor, ScalarArray addends) {
    List<IndexRange> batches = IndexRange.splitIntoBatches(addends.size());
    Parallelism.forEachIndex(
        batches.size(),
        index -> {
          ScalarArray sums = batches.get(index).slice(target);
          sums.copyFrom(sums.addScaled(factor, batches.get(index).slice(addends)));
        });
  }
}
