package org.mixvote.crypto.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.crypto.records.RecordCodec.encodeScalars;
import static org.mixvote.crypto.shuffle.TestShuffles.AUTHOR;
import static org.mixvote.crypto.shuffle.TestShuffles.PUBLIC_KEY;
import static org.mixvote.crypto.shuffle.TestShuffles.SEED;
import static org.mixvote.crypto.shuffle.TestShuffles.createSession;
import static org.mixvote.crypto.shuffle.TestShuffles.readAllRecords;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.secret.BulkSecrets;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.ScalarArray;

class ShuffleSecretsTest {
  private final CiphertextList input = TestShuffles.createCiphertexts("input", 10);

  @Test
  void reproducesIdenticalBytesAfterRestart() {
    ShuffleProver prover = createProver("election", 12);
    CommitmentProof commitmentProof = prover.proveCommitment(AUTHOR).proof();
    ProvenShuffle original = prover.shuffle(prover.precomputeFactors(PUBLIC_KEY, 1), input).prove();

    ProvenShuffle repeated = proveShuffle(PUBLIC_KEY, 1);
    assertThat(repeated.proof()).isEqualTo(original.proof());
    assertThat(readAllRecords(repeated.output())).isEqualTo(readAllRecords(original.output()));
    assertThat(readAllRecords(repeated.reply())).isEqualTo(readAllRecords(original.reply()));
    assertThat(createProver("election", 12).proveCommitment(AUTHOR).proof())
        .isEqualTo(commitmentProof);
  }

  /**
   * A trustee that is upgraded during an election must repeat its bytes: the same nonces under
   * another challenge reveal the permutation. Each response k_A depends on all other secrets
   * through the challenge.
   */
  @Test
  void reproducesTheResponsesOfEarlierReleases() {
    CommitmentProof commitment = createProver("election", 12).proveCommitment(AUTHOR).proof();
    ShuffleProof shuffle = proveShuffle(PUBLIC_KEY, 1).proof();

    assertThat(Hash.compute(commitment.kA().toBytes(), shuffle.kA().toBytes()).toHex())
        .isEqualTo("4c57f85231aefd823430794524f70d85ea0130e042e56888c88f1bfe9dbf78d3");
  }

  /** A' depends on the nonces alone, and a first point on the factor and the input alone. */
  @Test
  void derivesOtherNoncesAndFactorsForAnotherGenerationOrKey() {
    List<ProvenShuffle> shuffles =
        List.of(
            proveShuffle(PUBLIC_KEY, 0),
            proveShuffle(PUBLIC_KEY, 1),
            proveShuffle(Point.GENERATOR, 0));

    assertThat(shuffles).map(shuffle -> shuffle.proof().aPrime()).doesNotHaveDuplicates();
    assertThat(shuffles)
        .map(shuffle -> Point.decode(shuffle.output().readRecords(0, 1)))
        .doesNotHaveDuplicates();
  }

  /** C' is a nonce times G. */
  @Test
  void derivesOtherCommitmentNoncesForAnotherElectionOrCapacity() {
    assertThat(
            List.of(
                createProver("election", 12),
                createProver("election", 13),
                createProver("rehearsal", 12)))
        .map(prover -> prover.proveCommitment(AUTHOR).proof().cPrime())
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesSecondKeepList() {
    ShuffleProver prover = createProver("election", 12);
    assertThat(readAllRecords(prover.createKeepList(10)))
        .isEqualTo(readAllRecords(prover.createKeepList(10)));

    assertThatThrownBy(() -> prover.createKeepList(9))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("ballotCount 9 differs");
  }

  @Test
  void drawsAllPermutationsEquallyOften() {
    Map<String, Long> counts =
        IntStream.range(0, 3000)
            .mapToObj(index -> BulkSecrets.derivePermutation(SEED, "sample " + index, 3))
            .collect(Collectors.groupingBy(Arrays::toString, Collectors.counting()));

    // The mean is 500 and the standard deviation 20.
    assertThat(counts.values()).hasSize(6).allMatch(count -> count > 420 && count < 580);
  }

  /** The count is large enough for parallel ranges whose bounds depend on the thread count. */
  @Test
  void readsScalarsFromOneKeystreamAcrossBuffersAndThreads() {
    ScalarArray scalars = BulkSecrets.deriveScalars(SEED, "nonces", 300_001);

    byte[] draws = new byte[48 * scalars.size()];
    SEED.deriveSeed("nonces").openKeystream(0).accept(draws);
    ScalarArray expected = ScalarArray.allocate(scalars.size());
    expected.fillFromBits(draws, 0, 48 * Byte.SIZE);
    assertThat(encodeScalars(scalars).computeContentHash())
        .isEqualTo(encodeScalars(expected).computeContentHash());
    assertThat(IntStream.range(0, scalars.size()).mapToObj(scalars::get).distinct().count())
        .isEqualTo(scalars.size());
  }

  @Test
  void sumsEveryPrefixFromSegments() {
    PointArray points = TestShuffles.createPoints("points", 10);
    ScalarArray scalars = BulkSecrets.deriveScalars(SEED, "scalars", 10);
    SegmentedProductSum sums = new SegmentedProductSum(points, scalars, 4);

    Point expected = Point.IDENTITY;
    for (int index = 0; index < points.size(); index++) {
      expected = expected.add(points.get(index).multiply(scalars.get(index)));
      assertThat(sums.sumPrefix(index + 1)).isEqualTo(expected);
    }
  }

  private ProvenShuffle proveShuffle(Point electionKey, int generation) {
    ShuffleProver prover = createProver("election", 12);
    return prover.shuffle(prover.precomputeFactors(electionKey, generation), input).prove();
  }

  private static ShuffleProver createProver(String election, int capacity) {
    return new ShuffleProver(createSession(election, capacity), SEED);
  }
}
