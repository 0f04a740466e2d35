package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.elgamal.Ciphertext;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.math.Scalar;
import org.mixvote.math.ScalarArray;

class ShufflerTest {
  private static final int BALLOT_COUNT = 40;
  private static final TestCascade CASCADE = TestCascade.create(BALLOT_COUNT, 0);
  private static final byte[] INPUT = CASCADE.createInput();

  private final int originalThreadCount = Parallelism.getThreadCount();

  @AfterEach
  void restoreThreads() {
    Parallelism.setThreadCount(originalThreadCount);
    Thread.interrupted();
  }

  /** The proof for 33,000 ballots spans two pages, and its lists several batches. */
  @ParameterizedTest
  @CsvSource({"70, 2, 1", "70, 2, 9", "33000, 0, 9000"})
  void bytesDependOnNeitherThreadCountNorSegmentSize(
      int ballotCount, int roundLimit, int segmentSize) {
    TestCascade cascade = TestCascade.create(ballotCount, roundLimit);
    Parallelism.setThreadCount(1);
    TestStep expected = cascade.createFirstStep();
    Parallelism.setThreadCount(5);
    TestStep actual = cascade.withSegmentSize(segmentSize).createStep(0, expected.input());

    assertThat(actual.statement().outputId()).isEqualTo(expected.statement().outputId());
    assertThat(actual.computeProofId()).isEqualTo(expected.computeProofId());
    assertThat(actual.verify()).isEqualTo(TestStep.VALID);
  }

  @Test
  void segmentsThatOverlapOnManyThreadsGiveAValidRun() {
    Parallelism.setThreadCount(32);
    List<TestStep> steps = TestCascade.create(1001, 1).withSegmentSize(100).createSteps(2);

    assertThat(steps.getFirst().verify()).isEqualTo(TestStep.VALID);
    assertThat(TestStep.verifyRun(VerificationRun.startWithSecretWeights(), steps))
        .isEqualTo(TestStep.VALID);
  }

  @Test
  void inputIsReadOnceInTheOrderOfItsRecords() {
    TestCascade cascade = TestCascade.create(9000, 0).withSegmentSize(4000);
    byte[] input = cascade.createInput();
    List<IndexRange> reads = new ArrayList<>();
    StepProver prover = cascade.prepareShuffler(0, input).prepareProver(Hash.compute());
    prover.shuffle(TestStep.openRecordedList(input, reads));
    prover.prove(Hash.compute());

    assertThat(reads).containsExactly(new IndexRange(0, 16_384), new IndexRange(16_384, 18_000));
  }

  /** A segment that is summed before its last batch has been added would falsify the proof. */
  @Test
  void segmentIsReportedOnceAllItsBatchesAreAdded() {
    CiphertextList input = TestStep.openList(INPUT).readAll();
    List<String> events = new ArrayList<>();
    ListHandle reversed =
        new ListHandle() {
          @Override
          public int size() {
            return BALLOT_COUNT;
          }

          @Override
          public PointArray readPoints(Component component, IndexRange range) {
            return input.readPoints(component, range);
          }

          @Override
          public void forEachBatch(BatchConsumer consumer) {
            for (IndexRange range : IndexRange.split(BALLOT_COUNT, 15).reversed()) {
              for (Component component : Component.values()) {
                events.add("add %s %s".formatted(component, range.from()));
                consumer.acceptBatch(component, range, readPoints(component, range));
              }
            }
          }
        };
    ListHandle output =
        CASCADE
            .withSegmentSize(20)
            .prepareShuffler(0, INPUT)
            .shuffle(
                reversed,
                (component, segment) ->
                    events.add("end %s %s".formatted(component, segment.from())));

    assertThat(TestCascade.encodeList(output))
        .isEqualTo(TestCascade.encodeList(CASCADE.prepareShuffler(0, INPUT).shuffle(input)));
    assertThat(String.join(", ", events))
        .isEqualTo(
            "add FIRST 30, add SECOND 30, add FIRST 15, end FIRST 20, add SECOND 15, end SECOND 20,"
                + " add FIRST 0, end FIRST 0, add SECOND 0, end SECOND 0");
  }

  @Test
  void retryRepeatsTheOutputAndOnlyTheSameSaltRepeatsTheProof() {
    TestStep first = CASCADE.createStep(0, INPUT);
    Shuffler shuffler = CASCADE.prepareShuffler(0, INPUT);
    byte[] output = TestCascade.encodeList(shuffler.shuffle(TestStep.openList(INPUT)));
    Function<Hash, byte[]> proveWithSalt =
        salt ->
            TestStep.readBytes(shuffler.prepareProver(salt).prove(first.statement().outputId()));
    TestStep retry = first.withProof(proveWithSalt.apply(Hash.compute()));

    assertThat(output).isEqualTo(first.output());
    assertThat(proveWithSalt.apply(TestCascade.computeSalt(0))).isEqualTo(first.proof());
    assertThat(retry.verify()).isEqualTo(TestStep.VALID);
    for (ProofLayout.Element element :
        new ProofLayout(CASCADE.parameters().dimensions()).getElements()) {
      int to = element.offset() + element.size();
      assertThat(Arrays.copyOfRange(retry.proof(), element.offset(), to))
          .as("%s", element)
          .isNotEqualTo(Arrays.copyOfRange(first.proof(), element.offset(), to));
    }
  }

  /** A fault changes the second proof's challenges; here it is a flipped bit in the output's id. */
  @Test
  void twoProofsRevealThePermutationOnlyUnderOneSalt() {
    TestStep first = CASCADE.createStep(0, INPUT);
    int[] permutation = Arrays.copyOf(CASCADE.deriveWitness(0, INPUT).permutation(), BALLOT_COUNT);

    assertThat(recoverPermutation(first, TestCascade.computeSalt(0))).isEqualTo(permutation);
    assertThat(recoverPermutation(first, Hash.compute())).containsOnly(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void cancelledProverCannotProveAgain(int threadCount) {
    Parallelism.setThreadCount(threadCount);
    StepProver prover = CASCADE.prepareShuffler(0, INPUT).prepareProver(Hash.compute());
    prover.shuffle(TestStep.openList(INPUT));

    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> prover.prove(Hash.compute()))
        .isInstanceOf(CancellationException.class);
    Thread.interrupted();
    assertThatThrownBy(() -> prover.prove(Hash.compute()))
        .hasMessageContaining("already been used");
  }

  @Test
  void secondListUnderOneIdIsNeverShuffled() {
    ListHandle otherList = TestStep.openList(FalseSteps.flipBit(INPUT, 0));
    Shuffler shuffler = CASCADE.prepareShuffler(0, INPUT);
    byte[] output = TestCascade.encodeList(shuffler.shuffle(TestStep.openList(INPUT)));

    assertThat(TestCascade.encodeList(shuffler.shuffle(otherList))).isEqualTo(output);
  }

  @Test
  void malformedInputGivesNeitherOutputNorProof() {
    byte[] badPrefix = INPUT.clone();
    badPrefix[INPUT.length - Point.BYTE_COUNT] = 4;
    for (byte[] input :
        List.of(
            badPrefix,
            Arrays.copyOf(INPUT, INPUT.length + Point.BYTE_COUNT),
            Arrays.copyOf(INPUT, INPUT.length - Ciphertext.BYTE_COUNT))) {
      StepProver prover = CASCADE.prepareShuffler(0, input).prepareProver(Hash.compute());

      assertThatThrownBy(() -> prover.shuffle(TestStep.openList(input)))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> prover.shuffle(TestStep.openList(INPUT)))
          .isInstanceOf(IllegalStateException.class);
      assertThatThrownBy(() -> prover.prove(Hash.compute()))
          .hasMessageContaining("not been shuffled");
    }
  }

  /** Equal factors on two inputs would reveal both permutations. */
  @Test
  void eachFieldOfTheContextChangesThePermutationAndEveryFactor() {
    List<Witness> witnesses = new ArrayList<>();
    witnesses.add(CASCADE.deriveWitness(0, INPUT));
    witnesses.add(CASCADE.deriveWitness(0, FalseSteps.flipBit(INPUT, 0)));
    Hash context =
        CASCADE.parameters().computeContext(Hash.compute(), TestStep.computeListId(INPUT));
    witnesses.add(
        Witness.derive(CASCADE.parameters().dimensions(), TestCascade.deriveSeed(0), context));
    witnesses.add(
        Witness.derive(CASCADE.parameters().dimensions(), TestCascade.deriveSeed(1), context));
    for (CascadeParameters parameters : TestCascade.listVariants(BALLOT_COUNT, 0)) {
      witnesses.add(new TestCascade(parameters).deriveWitness(0, INPUT));
    }

    assertThat(witnesses.stream().map(witness -> Arrays.toString(witness.permutation())))
        .doesNotHaveDuplicates();
    assertDistinctFactors(witnesses);
  }

  @Test
  void changedPermutationChangesEveryFactor() {
    int[] permutation = IntStream.range(0, BALLOT_COUNT).toArray();
    int[] swapped = permutation.clone();
    swapped[BALLOT_COUNT - 2] = BALLOT_COUNT - 1;
    swapped[BALLOT_COUNT - 1] = BALLOT_COUNT - 2;
    ProofDimensions dimensions = CASCADE.parameters().dimensions();

    assertDistinctFactors(
        List.of(
            Witness.deriveFactors(dimensions, TestCascade.SEED, permutation),
            Witness.deriveFactors(dimensions, TestCascade.SEED, swapped)));
  }

  private static void assertDistinctFactors(List<Witness> witnesses) {
    assertThat(
            witnesses.stream()
                .flatMap(witness -> witness.factors().slice(0, BALLOT_COUNT).toList().stream()))
        .doesNotHaveDuplicates();
  }

  /** Under one {@code c}, the two {@code kF_i} differ by {@code v·x^pi(i) - v'·x'^pi(i)}. */
  private static int[] recoverPermutation(TestStep first, Hash secondSalt) {
    StepStatement statement = first.statement();
    Hash faultyId = Hash.fromBytes(FalseSteps.flipBit(statement.outputId().toBytes(), 0));
    StepProver prover = CASCADE.prepareShuffler(0, INPUT).prepareProver(secondSalt);
    prover.shuffle(TestStep.openList(INPUT));
    ProofFields one = first.decodeFields();
    ProofFields other =
        ProofFields.decode(
            new StepStatement(
                statement.parameters(), statement.author(), statement.inputId(), faultyId),
            prover.prove(faultyId));
    List<Scalar> candidates =
        ScalarArray.ofPowers(one.x(), BALLOT_COUNT)
            .multiply(one.base().v())
            .addScaled(other.base().v().negate(), ScalarArray.ofPowers(other.x(), BALLOT_COUNT))
            .toList();
    return one.base().kF().subtract(other.base().kF()).slice(0, BALLOT_COUNT).toList().stream()
        .mapToInt(candidates::indexOf)
        .toArray();
  }
}
