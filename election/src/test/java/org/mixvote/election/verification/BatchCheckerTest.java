package org.mixvote.election.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.bayergroth.StepStatement;
import org.mixvote.crypto.bayergroth.UncheckedProver;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Review;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.math.ScalarArray;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

/** The audit's merged verification of Bayer-Groth cascades, beside the plain verifier. */
class BatchCheckerTest {
  private static final int MIXER_COUNT = 5;
  private static final TestElection ELECTION =
      new TestElection(
          4,
          MIXER_COUNT,
          7,
          builder ->
              builder
                  .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS)
                  .setMinimumBallotCount(5));
  private static final Manifest MANIFEST = ELECTION.getManifest();

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);
  private final CascadeVerifier plain = new CascadeVerifier(MANIFEST, trustees);
  private final List<BlobReference> openedBlobs = new ArrayList<>();
  private final BlobReader recordingReader =
      reference -> {
        openedBlobs.add(reference);
        return trustees.openBlob(reference);
      };

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @BeforeEach
  void castBallotsAndClose() {
    driver.openPolls();
    IntStream.range(0, 7).forEach(index -> driver.castBallot(index, index % 3));
    driver.closePolls();
  }

  @Test
  void validCascadeOpensEachListAndProofOnce() {
    trustees.runHonestSteps(0, MIXER_COUNT);

    auditInBatches(List.of(), Integer.MAX_VALUE);

    assertThat(openedBlobs)
        .containsExactlyInAnyOrderElementsOf(
            listShuffles().stream()
                .flatMap(review -> review.getMessage().getBlobs().stream())
                .map(StoredBlob::reference)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, MIXER_COUNT})
  void batchOpensItsBlobsInTheAnnouncedOrder(int batchSize) {
    trustees.runHonestSteps(0, MIXER_COUNT);
    ElectionSnapshot snapshot = driver.getSnapshot();
    BatchChecker batches =
        new BatchChecker(
            new CascadeVerifier(MANIFEST, recordingReader),
            List.of(listShuffles().get(2).entry().entryHash()));
    List<BatchChecker.StreamedBlob> announcedBlobs = new ArrayList<>();

    do {
      announcedBlobs.addAll(batches.listStreamedBlobs(snapshot, batchSize));
    } while (batches.verifyNextBatch(snapshot, batchSize));

    assertThat(announcedBlobs)
        .isNotEmpty()
        .allMatch(
            blob -> blob.isCiphertextList() == (blob.reference().recordSize() == Point.BYTE_COUNT))
        .map(BatchChecker.StreamedBlob::reference)
        .isEqualTo(openedBlobs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void falseShuffleOnEitherSideOfAVerifiedOneIsFound(int cheaterIndex) {
    trustees.runHonestSteps(0, cheaterIndex);
    trustees.acquireLease(TrusteeId.ofMixer(cheaterIndex));
    trustees.decideShuffle(trustees.createShuffle(ProvingTrustees::dropFirstBallot), true);
    trustees.runHonestSteps(cheaterIndex + 1, MIXER_COUNT);
    List<Hash> verifiedHashes = List.of(listShuffles().get(2).entry().entryHash());

    assertThatThrownBy(() -> auditInBatches(verifiedHashes, Integer.MAX_VALUE))
        .hasMessageContainingAll(
            "verdict.disagreement", "of " + TrusteeId.ofMixer(cheaterIndex) + " at", "list.sum");
  }

  @Test
  void unreadableListIsNoVerdict() {
    trustees.runHonestSteps(0, MIXER_COUNT);
    BlobReference lost = listShuffles().get(2).getMessage().output().reference();
    BlobReader reader =
        reference -> {
          if (reference.equals(lost)) {
            throw new IOException("no copy answers");
          }
          return trustees.openBlob(reference);
        };
    BatchChecker batches = new BatchChecker(new CascadeVerifier(MANIFEST, reader), List.of());

    assertThatThrownBy(() -> batches.verifyNextBatch(driver.getSnapshot(), MIXER_COUNT))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(batches.getValidEntryHashes()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomCascadeGivesThePlainVerifiersFinding(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean hasWrongDecision = false;
    for (int index = 0; index < MIXER_COUNT; index++) {
      TrusteeId holder = TrusteeId.ofMixer(index);
      trustees.acquireLease(holder);
      driver.postMessage(holder, createShuffle(random));
      Optional<String> failedCheck =
          plain.checkShuffle(driver.getSnapshot(), holder).map(VerificationException::getCheckName);
      // No holder could shuffle a malformed list, so only the last one can be accepted.
      boolean isWrong =
          random.nextInt(failedCheck.isEmpty() ? 16 : 3) == 0
              && (index == MIXER_COUNT - 1 || !failedCheck.equals(Optional.of("output.encoding")));
      hasWrongDecision |= isWrong;
      driver.decideReview(
          driver.getCascade().getPendingShuffle().orElseThrow(), failedCheck.isEmpty() != isWrong);
    }
    Optional<String> expected =
        findFailure(() -> TranscriptVerifier.verifyVerdicts(driver.getSnapshot(), plain));

    assertThat(expected.isPresent()).isEqualTo(hasWrongDecision);
    assertThat(findFailure(() -> auditInBatches(List.of(), random.nextInt(1, MIXER_COUNT + 1))))
        .isEqualTo(expected);
  }

  private ShuffleMessage createShuffle(SplittableRandom random) {
    int mutation = random.nextInt(10);
    ShuffleMessage valid =
        trustees.createShuffle(
            mutation == 0 ? ProvingTrustees::dropFirstBallot : UnaryOperator.identity());
    StoredBlob proof = valid.reply();
    int proofSize = (int) proof.reference().getByteCount();
    return switch (mutation) {
      case 1 -> replaceBlobs(valid, flipBit(valid.output(), 0), proof);
      case 2 -> replaceBlobs(valid, valid.output(), flipBit(proof, random.nextInt(proofSize)));
      // This byte is in kTau, which only list.sum checks.
      case 3 -> replaceBlobs(valid, valid.output(), flipBit(proof, proofSize - 32));
      case 4 -> proveMalformedOutput(valid);
      default -> valid;
    };
  }

  /** Every equation without a list holds, so the verifiers get as far as decoding the output. */
  private ShuffleMessage proveMalformedOutput(ShuffleMessage valid) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    byte[] records = new byte[(int) valid.output().reference().getByteCount()];
    records[records.length - 1] = 1;
    StoredBlob output = trustees.storeRecords(RecordSource.wrap(Point.BYTE_COUNT, records));
    ListHandle input = plain.getList(snapshot, valid.inputHash());
    StepStatement statement =
        new StepStatement(
            ((BayerGrothVerifier) plain.getProofVerifier()).createParameters(snapshot),
            AuthorContexts.computeContext(MANIFEST, driver.getLease().holder()),
            valid.inputHash(),
            output.reference().id());
    RecordSource proof =
        UncheckedProver.prove(
            statement,
            input,
            IntStream.range(0, input.size()).toArray(),
            ScalarArray.allocate(input.size()),
            ELECTION.getKey(driver.getLease().holder()).getSeed());
    return replaceBlobs(valid, output, trustees.storeRecords(proof));
  }

  private StoredBlob flipBit(StoredBlob blob, int offset) {
    RecordSource source = BlobRecords.open(trustees, blob.reference());
    byte[] records = source.readRecords(0, source.getRecordCount());
    records[offset] ^= 1;
    return trustees.storeRecords(RecordSource.wrap(source.getRecordSize(), records));
  }

  private void auditInBatches(List<Hash> verifiedHashes, int batchSize) {
    ElectionSnapshot snapshot = driver.getSnapshot();
    BatchChecker batches =
        new BatchChecker(new CascadeVerifier(MANIFEST, recordingReader), verifiedHashes);
    while (batches.verifyNextBatch(snapshot, batchSize)) {
      assertThat(batches.getValidEntryHashes()).isNotEmpty();
    }
    TranscriptVerifier.verifyVerdicts(snapshot, batches);
    assertThat(batches.getValidEntryHashes())
        .hasSameSizeAs(driver.getCascade().getAcceptedShuffles());
  }

  private List<Review<ShuffleMessage>> listShuffles() {
    return driver.getCascade().getShuffles();
  }

  private static ShuffleMessage replaceBlobs(
      ShuffleMessage valid, StoredBlob output, StoredBlob proof) {
    return new ShuffleMessage(valid.attempt(), valid.inputHash(), output, proof, valid.proof());
  }

  private static Optional<String> findFailure(Runnable verification) {
    return Defects.findDefect("test.encoding", verification).map(VerificationException::getMessage);
  }
}
