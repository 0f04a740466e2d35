package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ShuffleProof;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.ReviewStatus;
import org.mixvote.election.verification.BatchChecker;
import org.mixvote.election.verification.CascadeVerifier;
import org.mixvote.election.verification.Defects;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.StoredBlob;

/** On random cascades, the merged and the batched checks give the findings of the plain ones. */
class CheckerAgreementTest extends PipelineFixture {
  private final CascadeVerifier plain = new CascadeVerifier(MANIFEST, trustees);
  private final Map<TrusteeId, Optional<String>> expectedChecks = new LinkedHashMap<>();
  private final List<CompletableFuture<?>> speculations = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void allFormsReachTheSameFindings(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < MIXER_COUNT; index++) {
      runStep(TrusteeId.ofMixer(index), random);
    }
    speculations.forEach(CompletableFuture::join);
    ElectionSnapshot snapshot = driver.getSnapshot();
    List<TrusteeId> authors = new ArrayList<>(expectedChecks.keySet());
    if (random.nextInt(4) == 0) {
      Collections.shuffle(authors, random);
    } else if (!authors.isEmpty()) {
      processShuffles(authors.getLast());
    }

    for (TrusteeId author : authors) {
      assertThat(pipeline.checkShuffle(snapshot, author).map(VerificationException::getCheckName))
          .as("the finding for %s", author)
          .isEqualTo(expectedChecks.get(author));
    }
    assertThat(findFailedCheck(() -> auditInBatches(snapshot, random.nextInt(1, MIXER_COUNT + 1))))
        .isEqualTo(hasWrongDecision() ? Optional.of("verdict.disagreement") : Optional.empty());
  }

  private void runStep(TrusteeId holder, SplittableRandom random) {
    if (random.nextInt(16) == 0) {
      trustees.acquireLease(holder, RecordSource.wrap(1, new byte[2]));
    } else {
      trustees.acquireLease(holder);
    }
    if (random.nextBoolean()) {
      pipeline.prepareShuffle(driver.getSnapshot(), holder);
    }
    ShuffleMessage valid = trustees.createShuffle(UnaryOperator.identity());
    if (random.nextBoolean()) {
      startSpeculation(mutateShuffle(valid, random));
    }
    if (random.nextInt(8) == 0) {
      driver.expireLease();
      return;
    }
    driver.postMessage(holder, mutateShuffle(valid, random));
    Optional<String> failedCheck =
        plain.checkShuffle(driver.getSnapshot(), holder).map(VerificationException::getCheckName);
    expectedChecks.put(holder, failedCheck);
    if (random.nextInt(4) == 0) {
      processShuffles(holder);
    }
    // No holder could shuffle a malformed list, so only other decisions can be wrong.
    boolean isWrong =
        random.nextInt(failedCheck.isEmpty() ? 16 : 3) == 0
            && !failedCheck.equals(Optional.of("shuffle.encoding"));
    driver.decideReview(
        driver.getCascade().getPendingShuffle().orElseThrow(), failedCheck.isEmpty() != isWrong);
  }

  /** Works on {@code announcement} concurrently with whatever the test does next. */
  private void startSpeculation(ShuffleMessage announcement) {
    AnnouncedShuffle announced =
        pipeline.openAnnouncedShuffle(driver.getSnapshot(), driver.getLease());
    speculations.add(
        CompletableFuture.runAsync(
            () -> {
              announced.sumInput(announcement.getOutputHash());
              announced.sumReply(
                  announcement.output().reference(), announcement.reply().reference());
            }));
  }

  private ShuffleMessage mutateShuffle(ShuffleMessage valid, SplittableRandom random) {
    StoredBlob output = valid.output();
    StoredBlob reply = valid.reply();
    ShuffleProof proof = valid.getTereliusWikstromProof();
    switch (random.nextInt(20)) {
      case 0 -> output = trustees.createShuffle(PipelineFixture::swapPoints).output();
      case 1 -> output = fillBlob(output, (byte) 0xff);
      case 2 -> reply = fillBlob(reply, (byte) 0xff);
      case 3 -> reply = fillBlob(reply, (byte) 1);
      case 4 ->
          proof =
              new ShuffleProof(
                  proof.aPrime(), proof.bPrime(), proof.kA().add(Scalar.ONE), proof.kB());
      case 5 ->
          proof =
              new ShuffleProof(
                  proof.aPrime(), proof.bPrime(), proof.kA(), proof.kB().add(Scalar.ONE));
      default -> {}
    }
    return new ShuffleMessage(valid.attempt(), valid.inputHash(), output, reply, proof);
  }

  private StoredBlob fillBlob(StoredBlob original, byte value) {
    byte[] records = new byte[(int) original.reference().getByteCount()];
    Arrays.fill(records, value);
    return trustees.storeRecords(RecordSource.wrap(original.reference().recordSize(), records));
  }

  private void processShuffles(TrusteeId author) {
    Optional<String> alarm =
        findFailedCheck(() -> pipeline.verifyOrDeferShuffles(driver.getSnapshot(), author));
    if (alarm.isPresent()) {
      assertThat(alarm).contains("verdict.disagreement");
      assertThat(hasWrongDecision()).isTrue();
    }
  }

  private void auditInBatches(ElectionSnapshot snapshot, int batchSize) {
    BatchChecker batches = new BatchChecker(plain, List.of());
    while (batches.verifyNextBatch(snapshot, batchSize)) {
      assertThat(batches.getValidEntryHashes()).isNotEmpty();
    }
    new TranscriptVerifier(MANIFEST, trustees, batches).verifyVerdicts(snapshot);
    assertThat(batches.getValidEntryHashes())
        .hasSize(MIXER_COUNT + driver.getCascade().getAcceptedShuffles().size());
  }

  private boolean hasWrongDecision() {
    return driver.getCascade().getShuffles().stream()
        .filter(shuffle -> shuffle.status() != ReviewStatus.PENDING)
        .anyMatch(
            shuffle -> shuffle.isAccepted() == expectedChecks.get(shuffle.getAuthor()).isPresent());
  }

  private static Optional<String> findFailedCheck(Runnable verification) {
    return Defects.findDefect("test.encoding", verification)
        .map(VerificationException::getCheckName);
  }
}
