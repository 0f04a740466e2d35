package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.storage.TrusteeDirectory;

class ShuffleDutyTest extends TrusteeFixture {
  private static final TrusteeId MIXER = MIXERS.getFirst();

  private final Interceptor interceptor = getInterceptor(MIXER);

  @Test
  void everyDiskAndASecondInstanceSendIdenticalBytes() throws Exception {
    interceptor.isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    awaitPrecomputation();
    stopTrustee(MIXER);
    Directories.copyDirectory(getDirectory(MIXER), rootDirectory.resolve("old"));
    startTrustee(MIXER);
    runVoting();
    ShuffleMessage expected = awaitShuffleMessage(interceptor, 1);

    assertThat(repeatShuffle(rootDirectory.resolve("second-instance"))).isEqualTo(expected);
    stopTrustee(MIXER);
    assertThat(repeatShuffle(getDirectory(MIXER))).isEqualTo(expected);
    assertThat(repeatShuffle(rootDirectory.resolve("old"))).isEqualTo(expected);
    assertThat(repeatShuffle(rootDirectory.resolve("empty"))).isEqualTo(expected);

    interceptor.isWithheld = _ -> false;
    startTrustee(MIXER);
    assertThat(awaitCorrectResult().acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
  }

  @Test
  void returningInputGetsItsOriginalGeneration() throws Exception {
    // The colluders' proofs are placeholders that the mixer cannot download, so it raises no alarm.
    interceptor.isWithheld = ShuffleMessage.class::isInstance;
    startAmongPlaceholders();
    ShuffleMessage first = awaitShuffleMessage(interceptor, 1);
    replaceCurrentList(MIXERS.get(1), first.output());
    ShuffleMessage second = awaitShuffleMessage(interceptor, 2);
    replaceCurrentList(MIXERS.get(2), board.storeBlob(BlobRecords.toBlob(getCascade().getInput())));
    ShuffleMessage third = awaitShuffleMessage(interceptor, 3);

    assertThat(second.inputHash()).isNotEqualTo(first.inputHash());
    assertThat(interceptor.shuffleGenerations).containsExactly(0, 1, 0);
    assertThat(third)
        .isEqualTo(
            new ShuffleMessage(3, first.inputHash(), first.output(), first.reply(), first.proof()));
  }

  @Test
  void leaseThatContradictsTheStoredGenerationReleasesNothing() throws Exception {
    try (TrusteeDirectory directory =
        TrusteeDirectory.open(getDirectory(MIXER), MANIFEST.getElectionId(), MIXER)) {
      directory.bindGeneration(0, Hash.compute());
    }
    startAmongPlaceholders();

    assertThat(awaitAlarm(MIXER)).isEqualTo("trustee.generation");
    assertNoShuffleDataSent();
  }

  @Test
  void version1ShuffleOfAPendingListIsNeverSentIfThatListIsRejected() throws Exception {
    election =
        new TestElection(
            4, 4, 13, builder -> builder.setTimeouts(MANIFEST.getTimeouts()).setRuleSettings(null));
    board = new InMemoryBoard(election);
    TrusteeId cheater = MIXERS.get(1);
    getInterceptor(cheater).inputFault = list -> new CiphertextList(list.first(), list.first());
    MIXERS.forEach(
        mixer ->
            getInterceptor(mixer).isWithheld =
                message -> !mixer.equals(cheater) && message instanceof ReadyMessage);
    startTrusteesExcept();
    awaitPrecomputation();
    REPLICAS.forEach(replica -> getInterceptor(replica).isWithheld = _ -> true);
    runVoting();
    waitUntil(() -> getCascade().getPendingShuffle().isPresent());

    interceptor.isWithheld = _ -> false;
    waitUntil(() -> !interceptor.shuffleGenerations.isEmpty());
    awaitNextViews();
    assertNoShuffleDataSent();

    MANIFEST.getTrustees().forEach(trustee -> getInterceptor(trustee).isWithheld = _ -> false);
    assertThat(awaitCorrectResult().acceptedShuffles())
        .hasSize(5)
        .startsWith(MIXER)
        .doesNotContain(cheater);
    assertThat(interceptor.shuffleGenerations).containsExactly(0, 0);
    assertThat(interceptor.uploads)
        .filteredOn(upload -> upload.recordCount() == 2 * BALLOT_COUNT)
        .containsOnly(
            getCascade().findShuffle(MIXER).orElseThrow().getMessage().output().reference());
  }

  @Test
  void shuffleOfAnAnnouncedListIsComputedButNeverSentIfThatListIsNotLogged() throws Exception {
    Interceptor holder = getInterceptor(MIXERS.get(1));
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    holder.isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    awaitPrecomputation();
    runVoting();
    interceptor.announcedOutput = Optional.of(awaitShuffleMessage(holder, 1).output().reference());
    interceptor.isWithheld = ShuffleMessage.class::isInstance;
    waitUntil(() -> !interceptor.shuffleGenerations.isEmpty());
    awaitNextViews();
    assertNoShuffleDataSent();

    board.updateLog(ElectionDriver::expireLease);
    ShuffleMessage sent = awaitShuffleMessage(interceptor, 1);
    assertThat(sent.inputHash()).isEqualTo(getCascade().getInput().getHash());
    assertThat(interceptor.shuffleGenerations).containsExactly(0, 0);
    assertThat(interceptor.uploads)
        .filteredOn(upload -> upload.recordCount() == 2 * BALLOT_COUNT)
        .containsOnly(sent.output().reference());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holderOfAnInvalidInputShufflesAgainWithTheNextGeneration(boolean isDecodable)
      throws Exception {
    Interceptor cheater = getInterceptor(MIXERS.get(1));
    byte[] points = new byte[2 * BALLOT_COUNT * Point.BYTE_COUNT];
    points[0] = (byte) (isDecodable ? 0 : 7);
    StoredBlob output = board.storeBlob(MemoryBlob.of(Point.BYTE_COUNT, points));
    cheater.messageFault =
        message ->
            message instanceof ShuffleMessage shuffle
                ? new ShuffleMessage(
                    1, shuffle.inputHash(), output, shuffle.reply(), shuffle.proof())
                : message;
    logUndecidedShuffle(cheater);
    interceptor.isWithheld = _ -> false;
    waitUntil(
        () ->
            getCascade().getStatus(MIXER)
                == (isDecodable ? CascadeStatus.UNDER_REVIEW : CascadeStatus.LEASED));
    awaitNextViews();

    MANIFEST.getTrustees().forEach(trustee -> getInterceptor(trustee).isWithheld = _ -> false);
    TranscriptReport report = awaitCorrectResult();
    assertThat(report.acceptedShuffles()).hasSize(5).contains(MIXER);
    assertThat(report.misconduct()).extracting(Misconduct::trustee).containsOnly(MIXERS.get(1));
    assertThat(interceptor.shuffleGenerations).endsWith(1);
  }

  @Test
  void uploadOfAVoidedLeaseDoesNotDelayTheHoldersNextLease() throws Exception {
    Interceptor cheater = getInterceptor(MIXERS.get(1));
    cheater.inputFault = list -> new CiphertextList(list.first(), list.first());
    logUndecidedShuffle(cheater);
    waitUntil(() -> !interceptor.getMessages(ReadyMessage.class).isEmpty());
    int uploadCount = interceptor.uploads.size();
    interceptor.uploadRelease = new CompletableFuture<>();
    interceptor.isWithheld = _ -> false;
    waitUntil(() -> interceptor.uploads.size() > uploadCount);

    interceptor.uploadRelease = CompletableFuture.allOf();
    REPLICAS.forEach(replica -> getInterceptor(replica).isWithheld = _ -> false);

    ShuffleMessage sent = awaitShuffleMessage(interceptor, 1);
    assertThat(sent.attempt()).isEqualTo(2);
    assertThat(sent.inputHash()).isEqualTo(getCascade().getInput().getHash());
  }

  private void logUndecidedShuffle(Interceptor cheater) throws Exception {
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    cheater.isWithheld = _ -> false;
    startTrusteesExcept();
    awaitPrecomputation();
    REPLICAS.forEach(replica -> getInterceptor(replica).isWithheld = _ -> true);
    runVoting();
    waitUntil(() -> getCascade().getPendingShuffle().isPresent());
  }

  /** Only the commitment, its proof and the keep list may precede the lease. */
  private void assertNoShuffleDataSent() {
    assertThat(interceptor.uploads).hasSize(3);
    assertThat(interceptor.getMessages(ShuffleMessage.class)).isEmpty();
  }

  /** Runs one real mixer until polls have closed; the test posts every other trustee's entries. */
  private void startAmongPlaceholders() throws Exception {
    board.updateLog(ElectionDriver::completeCeremony);
    startTrustee(MIXER);
    waitUntil(() -> board.getSnapshot().findCommitment(MIXER).isPresent());
    board.updateLog(
        driver ->
            driver.decideReview(driver.getSnapshot().findCommitment(MIXER).orElseThrow(), true));
    runVoting();
  }

  private void replaceCurrentList(TrusteeId colluder, StoredBlob list) {
    board.updateLog(
        driver -> {
          driver.decideCommitment(colluder, true);
          driver.postReady(colluder);
          driver.expireLease();
          ShuffleMessage placeholder =
              new PlaceholderMessages(ELECTION).createShuffle(driver.getLease(), BALLOT_COUNT);
          driver.postMessage(
              colluder,
              new ShuffleMessage(
                  1, placeholder.inputHash(), list, placeholder.reply(), placeholder.proof()));
          driver.decideReview(driver.getCascade().getPendingShuffle().orElseThrow(), true);
        });
  }

  private ShuffleMessage repeatShuffle(Path directory) throws Exception {
    Interceptor recorder = new Interceptor();
    recorder.isWithheld = _ -> true;
    try (Trustee _ = startInstance(MIXER, directory, recorder)) {
      ShuffleMessage message = awaitShuffleMessage(recorder, 1);
      assertThat(recorder.uploads)
          .containsOnly(message.output().reference(), message.reply().reference());
      return message;
    }
  }

  private ShuffleMessage awaitShuffleMessage(Interceptor recorder, int attempt)
      throws InterruptedException {
    waitUntil(() -> recorder.getMessages(ShuffleMessage.class).size() >= attempt);
    return recorder.getMessages(ShuffleMessage.class).get(attempt - 1);
  }
}
