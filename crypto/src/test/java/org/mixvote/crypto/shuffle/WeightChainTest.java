package org.mixvote.crypto.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.crypto.shuffle.TestShuffles.AUTHOR;
import static org.mixvote.crypto.shuffle.TestShuffles.PUBLIC_KEY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;

class WeightChainTest {
  private static final int SIZE = 2;
  private static final int POINT = Point.BYTE_COUNT;
  private static final int SCALAR = Scalar.BYTE_COUNT;
  private static final ShuffleSession SESSION = TestShuffles.createSession("weights", SIZE);
  private static final ShuffleTranscript FIRST =
      proveShuffle("first", TestShuffles.createCiphertexts("ballots", SIZE));
  private static final ShuffleTranscript SECOND =
      proveShuffle("second", CiphertextList.decode(FIRST.shuffle().output()));

  @Test
  void everyElementOfCommitmentChangesItsWeightAndLaterOnes() {
    RecordSource u = FIRST.commitment().commitment();
    RecordSource lists = FIRST.commitment().proofRecords();
    CommitmentProof proof = FIRST.commitment().proof();
    int[] proofSizes = {POINT, POINT, POINT, SCALAR, SCALAR, SCALAR, POINT, SCALAR};
    List<ProvenCommitment> variants = new ArrayList<>(List.of(FIRST.commitment()));
    alterRecords(u, POINT)
        .forEach(altered -> variants.add(new ProvenCommitment(altered, lists, proof)));
    alterRecords(lists, POINT, POINT, SCALAR, SCALAR)
        .forEach(altered -> variants.add(new ProvenCommitment(u, altered, proof)));
    alterProof(proof::encode, CommitmentProof::decode, proofSizes)
        .forEach(altered -> variants.add(new ProvenCommitment(u, lists, altered)));

    assertThat(variants).hasSize(1 + 5 * SIZE + proofSizes.length);
    assertDistinctWeights(
        variants.stream().map(variant -> appendCommitment(WeightChain.EMPTY, variant)));
  }

  @Test
  void everyElementOfShuffleChangesItsWeightAndLaterOnes() {
    RecordSource output = FIRST.shuffle().output();
    RecordSource reply = FIRST.shuffle().reply();
    ShuffleProof proof = FIRST.shuffle().proof();
    List<ProvenShuffle> variants = new ArrayList<>(List.of(FIRST.shuffle()));
    alterRecords(output, POINT)
        .forEach(altered -> variants.add(new ProvenShuffle(altered, reply, proof)));
    alterRecords(reply, SCALAR)
        .forEach(altered -> variants.add(new ProvenShuffle(output, altered, proof)));
    alterProof(proof::encode, ShuffleProof::decode, POINT, POINT, POINT, SCALAR, SCALAR)
        .forEach(altered -> variants.add(new ProvenShuffle(output, reply, altered)));

    assertThat(variants).hasSize(1 + 3 * SIZE + 5);
    assertDistinctWeights(
        variants.stream()
            .map(variant -> appendShuffle(WeightChain.EMPTY, replaceShuffle(FIRST, variant))));
  }

  @Test
  void keyCommitmentAndInputChangeTheWeightOfShuffle() {
    RecordSource keepList = FIRST.keepList();
    ProvenShuffle shuffle = FIRST.shuffle();

    assertDistinctWeights(
        Stream.of(
                FIRST,
                new ShuffleTranscript(
                    Point.GENERATOR, FIRST.commitment(), keepList, FIRST.input(), shuffle),
                new ShuffleTranscript(
                    PUBLIC_KEY, SECOND.commitment(), keepList, FIRST.input(), shuffle),
                new ShuffleTranscript(
                    PUBLIC_KEY, FIRST.commitment(), keepList, SECOND.input(), shuffle))
            .map(variant -> appendShuffle(WeightChain.EMPTY, variant)));
  }

  @Test
  void batchRejectsCommitmentErrorsThatCancelUnderTheWeightsOfAnotherTranscript() {
    ProvenCommitment first = TestShuffles.addOpeningError(FIRST.commitment(), Scalar.ONE);
    WeightChain chain = appendCommitment(WeightChain.EMPTY, first);
    Scalar error = computeCancellingError(chain, appendCommitment(chain, SECOND.commitment()));

    assertThat(checkCommitments(FIRST.commitment(), SECOND.commitment())).isTrue();
    assertThat(checkCommitments(first, TestShuffles.addOpeningError(SECOND.commitment(), error)))
        .isFalse();
  }

  @Test
  void batchRejectsShuffleErrorsThatCancelUnderTheWeightsOfAnotherTranscript() {
    ShuffleTranscript first = addOpeningError(FIRST, Scalar.ONE);
    WeightChain chain = appendShuffle(WeightChain.EMPTY, first);
    Scalar error = computeCancellingError(chain, appendShuffle(chain, SECOND));

    assertThat(checkShuffles(FIRST, SECOND)).isTrue();
    assertThat(checkShuffles(first, addOpeningError(SECOND, error))).isFalse();
  }

  private static void assertDistinctWeights(Stream<WeightChain> chains) {
    assertThat(
            chains
                .flatMap(
                    chain ->
                        Stream.of(
                            chain,
                            appendCommitment(chain, SECOND.commitment()),
                            appendShuffle(chain, SECOND),
                            chain.appendHash(AUTHOR)))
                .map(WeightChain::deriveWeight))
        .doesNotHaveDuplicates();
  }

  /**
   * Returns the error that, under the weight of {@code second}, cancels 1 under that of {@code
   * first}.
   */
  private static Scalar computeCancellingError(WeightChain first, WeightChain second) {
    return first.deriveWeight().multiply(second.deriveWeight().invert()).negate();
  }

  private static boolean checkCommitments(ProvenCommitment first, ProvenCommitment second) {
    BatchVerifier batch = new BatchVerifier(SESSION);
    batch.addCommitment(first, AUTHOR);
    batch.addCommitment(second, AUTHOR);
    return batch.checkEquations();
  }

  private static boolean checkShuffles(ShuffleTranscript first, ShuffleTranscript second) {
    BatchVerifier batch = new BatchVerifier(SESSION);
    CiphertextList list = batch.addShuffleOfVerifiedCommitment(first);
    batch.addShuffleOfVerifiedCommitment(
        new ShuffleTranscript(
            PUBLIC_KEY, second.commitment(), second.keepList(), list, second.shuffle()));
    return batch.checkEquations();
  }

  private static WeightChain appendCommitment(WeightChain chain, ProvenCommitment commitment) {
    return chain.appendCommitment(
        new CommitmentVerifier(SESSION, commitment).hashLists(), commitment.proof());
  }

  private static WeightChain appendShuffle(WeightChain chain, ShuffleTranscript transcript) {
    PointArray u = RecordCodec.decodePoints(transcript.commitment().commitment());
    ProvenShuffle shuffle = transcript.shuffle();
    ShuffleVerifier verifier =
        new ShuffleVerifier(
            SESSION,
            SESSION.hashShufflePrefix(u),
            u,
            transcript.publicKey(),
            transcript.input(),
            shuffle.output());
    return chain.appendShuffle(
        verifier.computeChallenge(shuffle.proof()),
        shuffle.reply().computeContentHash(),
        shuffle.proof());
  }

  /** Returns one copy of {@code source} for each element of each record, with that one replaced. */
  private static List<RecordSource> alterRecords(RecordSource source, int... elementSizes) {
    List<RecordSource> variants = new ArrayList<>();
    int offset = 0;
    for (int index = 0; index < source.getRecordCount(); index++) {
      for (int size : elementSizes) {
        variants.add(
            TestShuffles.replaceBytes(source, offset, TestShuffles.createValidElement(size)));
        offset += size;
      }
    }
    return variants;
  }

  private static <P> Stream<P> alterProof(
      Consumer<ByteWriter> encoder, Function<ByteReader, P> decoder, int... elementSizes) {
    ByteWriter writer = new ByteWriter();
    encoder.accept(writer);
    byte[] bytes = writer.toBytes();
    return alterRecords(RecordSource.wrap(bytes.length, bytes), elementSizes).stream()
        .map(altered -> decoder.apply(new ByteReader(TestShuffles.readAllRecords(altered))));
  }

  private static ShuffleTranscript addOpeningError(ShuffleTranscript transcript, Scalar error) {
    ProvenShuffle shuffle = transcript.shuffle();
    ShuffleProof proof = TestShuffles.addOpeningError(shuffle.proof(), error);
    return replaceShuffle(transcript, new ProvenShuffle(shuffle.output(), shuffle.reply(), proof));
  }

  private static ShuffleTranscript replaceShuffle(
      ShuffleTranscript original, ProvenShuffle shuffle) {
    return new ShuffleTranscript(
        PUBLIC_KEY, original.commitment(), original.keepList(), original.input(), shuffle);
  }

  private static ShuffleTranscript proveShuffle(String mixerName, CiphertextList input) {
    ShuffleProver prover = new ShuffleProver(SESSION, TestShuffles.SEED.deriveSeed(mixerName));
    return new ShuffleTranscript(
        PUBLIC_KEY,
        prover.proveCommitment(AUTHOR),
        prover.createKeepList(SIZE),
        input,
        prover.shuffle(prover.precomputeFactors(PUBLIC_KEY, 0), input).prove());
  }
}
