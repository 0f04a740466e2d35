package org.mixvote.trustee.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.election.participant.TrusteeId.ofMixer;
import static org.mixvote.election.participant.TrusteeId.ofReplica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.election.verification.TranscriptVerifier;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

class CascadePipelineTest extends PipelineFixture {
  @Test
  void loggedShuffleReusesAllWorkOnItsAnnouncement() {
    trustees.acquireLease(ofMixer(0));
    ShuffleMessage message = trustees.createShuffle(UnaryOperator.identity());
    pipeline.prepareShuffle(driver.getSnapshot(), ofMixer(0));
    AnnouncedShuffle announced =
        pipeline.openAnnouncedShuffle(driver.getSnapshot(), driver.getLease());
    ListHandle output = announced.decodeOutput(message.output().reference()).orElseThrow();
    announced.sumReply(message.output().reference(), message.reply().reference());
    trustees.decideShuffle(message, true);

    assertThat(pipeline.checkShuffle(driver.getSnapshot(), ofMixer(0))).isEmpty();
    assertThat(pipeline.getList(driver.getSnapshot(), message.getOutputHash())).isSameAs(output);
    assertThat(openedBlobs).doesNotHaveDuplicates();
  }

  @Test
  void expiryOfTheLeaseStopsTheWorkOnItsAnnouncement() {
    trustees.acquireLease(ofMixer(0));
    ShuffleMessage message = trustees.createShuffle(UnaryOperator.identity());
    pipeline.prepareShuffle(driver.getSnapshot(), ofMixer(0));
    AnnouncedShuffle announced =
        pipeline.openAnnouncedShuffle(driver.getSnapshot(), driver.getLease());
    driver.expireLease();
    AtomicInteger readCount = new AtomicInteger();
    blobs =
        reference ->
            new ObservedBlob(
                trustees.openBlob(reference),
                () -> {
                  readCount.incrementAndGet();
                  pipeline.recordSnapshot(driver.getSnapshot());
                });

    assertThat(announced.decodeOutput(message.output().reference())).isEmpty();
    announced.sumReply(message.output().reference(), message.reply().reference());

    // Decoding reads the first and the second points separately.
    assertThat(readCount).hasValue(1);
  }

  @Test
  void onlyTheCurrentListStaysInMemoryOnceAllStepsAreChecked() {
    trustees.runHonestSteps(0, 2);
    ElectionSnapshot snapshot = driver.getSnapshot();
    assertThat(pipeline.hasDecodingCapacity(snapshot)).isFalse();
    pipeline.verifyOrDeferShuffles(snapshot, ofMixer(1));
    assertThat(pipeline.hasDecodingCapacity(snapshot)).isTrue();
    assertThat(openedBlobs).doesNotHaveDuplicates();
    List<BlobReference> outputs =
        driver.getCascade().getShuffles().stream()
            .map(shuffle -> shuffle.getMessage().output().reference())
            .toList();
    openedBlobs.clear();

    outputs.forEach(output -> pipeline.getList(snapshot, output.id()));

    assertThat(openedBlobs).containsExactly(outputs.getFirst());
  }

  @Test
  void shardNeedsPlaintextsAgainOnceItsClaimIsRefuted() {
    trustees.runHonestSteps(0, MIXER_COUNT);
    MANIFEST
        .getTrustees()
        .forEach(author -> trustees.postShare(author, trustees.getSealedListHash()));
    DecryptionChecker checker = pipeline.getDecryptionChecker(driver.getSnapshot());
    trustees.postPlaintexts(
        ofReplica(3), 1, points -> RecordCodec.encodePoints(points.add(points)));
    assertThat(checker.needsPlaintexts(driver.getSnapshot(), 1)).isFalse();

    MANIFEST.getTrustees().forEach(author -> trustees.postAggregateShares(author, author));
    assertThat(checker.needsPlaintexts(driver.getSnapshot(), 1)).isTrue();

    trustees.postAllPlaintexts();
    assertThat(checker.needsPlaintexts(driver.getSnapshot(), 1)).isFalse();
    assertThat(checker.computeTally(driver.getSnapshot())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void verdictDependsOnTheLoggedOutputAndNotTheAnnouncedOne(
      boolean announcesValid, boolean logsValid) {

    trustees.acquireLease(ofMixer(0));
    ShuffleMessage valid = trustees.createShuffle(UnaryOperator.identity());
    ShuffleMessage invalid = trustees.createShuffle(ProvingTrustees::dropFirstBallot);
    BlobReference announced = (announcesValid ? valid : invalid).output().reference();
    AnnouncedShuffle early = pipeline.openAnnouncedShuffle(driver.getSnapshot(), driver.getLease());
    early.sumInput(announced.id());
    early.sumReply(announced, valid.reply().reference());
    // The valid proof would pass if it were checked against the announced output.
    StoredBlob logged = (logsValid ? valid : invalid).output();
    driver.postMessage(
        ofMixer(0), new ShuffleMessage(1, valid.inputHash(), logged, valid.reply(), valid.proof()));

    assertThat(
            pipeline
                .checkShuffle(driver.getSnapshot(), ofMixer(0))
                .map(VerificationException::getCheckName))
        .isEqualTo(logsValid ? Optional.empty() : Optional.of("ccpos.opening"));
  }

  @Test
  void reusesOnlyVerifiedCommitmentsAfterRestart(@TempDir Path cacheDirectory) {
    CommitmentMessage original = trustees.createCommitment(ofMixer(0));
    trustees.decideCommitment(ofMixer(0), original, true);
    trustees.decideCommitment(ofMixer(1), original, false);
    ElectionSnapshot snapshot = driver.getSnapshot();
    new TranscriptVerifier(
            MANIFEST,
            trustees,
            new CascadePipeline(MANIFEST, ofReplica(0), trustees, Optional.of(cacheDirectory)))
        .verifyVerdicts(snapshot);

    BlobReader unavailableBoard =
        _ -> {
          throw new IOException("unavailable");
        };
    CascadePipeline restarted =
        new CascadePipeline(MANIFEST, ofReplica(0), unavailableBoard, Optional.of(cacheDirectory));
    assertThat(restarted.checkCommitment(snapshot, ofMixer(0))).isEmpty();
    assertThatThrownBy(() -> restarted.checkCommitment(snapshot, ofMixer(1)))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void reusesOnlyValidAndFullyCheckedShufflesAfterRestart(@TempDir Path cacheDirectory) {
    CascadePipeline original =
        new CascadePipeline(MANIFEST, ofReplica(0), trustees, Optional.of(cacheDirectory));
    trustees.runHonestSteps(0, 2);
    original.verifyOrDeferShuffles(driver.getSnapshot(), ofMixer(1));
    trustees.acquireLease(ofMixer(2));
    trustees.decideShuffle(trustees.createShuffle(PipelineFixture::swapPoints), true);
    trustees.acquireLease(ofMixer(3));
    ElectionSnapshot snapshot = driver.getSnapshot();
    assertThat(original.verifyOrDeferShuffles(snapshot, ofMixer(2))).isEqualTo(StepStatus.DEFERRED);

    // The invalid shuffle is deferred before the first restart, and checked before the second.
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      openedBlobs.clear();
      CascadePipeline restarted =
          new CascadePipeline(MANIFEST, ofReplica(0), this::openBlob, Optional.of(cacheDirectory));
      assertThat(restarted.verifyOrDeferShuffles(snapshot, ofMixer(1)))
          .isEqualTo(StepStatus.CHECKED);
      assertThat(openedBlobs).isEmpty();
      assertThat(restarted.checkShuffle(snapshot, ofMixer(2))).isPresent();
    }
  }

  private record ObservedBlob(Blob blob, Runnable readListener) implements Blob {
    @Override
    public BlobDescriptor getDescriptor() {
      return blob.getDescriptor();
    }

    @Override
    public byte[] readChunk(int chunkIndex) throws IOException {
      readListener.run();
      return blob.readChunk(chunkIndex);
    }
  }
}
