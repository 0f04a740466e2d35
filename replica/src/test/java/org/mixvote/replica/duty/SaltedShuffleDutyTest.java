package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.election.verification.TranscriptReport;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.relay.Announcements;

/** The duties under the Bayer-Groth proof, whose secrets derive from the input and a fresh salt. */
class SaltedShuffleDutyTest extends TrusteeFixture {
  private static final TrusteeId MIXER = MIXERS.getFirst();

  private final Interceptor interceptor = getInterceptor(MIXER);

  @BeforeEach
  void selectVersion4() {
    selectRules(TestElection.VERSION_4_RULE_SETTINGS);
  }

  @Test
  void secondInstanceRepeatsTheOutputUnderOtherMasks() throws Exception {
    interceptor.isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    ShuffleMessage first = awaitShuffleMessage(interceptor);
    Interceptor twin = new Interceptor();
    twin.isWithheld = _ -> true;
    try (Trustee _ = startInstance(MIXER, rootDirectory.resolve("empty"), twin)) {
      ShuffleMessage second = awaitShuffleMessage(twin);

      assertThat(second.output()).isEqualTo(first.output());
      assertThat(second.getSalt()).isNotEqualTo(first.getSalt());
      assertThat(second.reply()).isNotEqualTo(first.reply());
    }
    interceptor.isWithheld = _ -> false;

    assertThat(awaitCorrectResult().acceptedShuffles()).containsExactlyInAnyOrderElementsOf(MIXERS);
    assertThat(board.getSnapshot().commitments()).isEmpty();
  }

  @Test
  void slowMixerWaivesItsFirstTurnAndLeavesTheFirstLeaseToAnother() throws Exception {
    slowMixers.add(MIXER);
    MIXERS
        .subList(1, 4)
        .forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> !getInterceptor(MIXERS.getLast()).getMessages(ReadyMessage.class).isEmpty());
    MIXERS
        .subList(1, 4)
        .forEach(mixer -> getInterceptor(mixer).isWithheld = ShuffleMessage.class::isInstance);
    waitUntil(
        () -> MIXERS.stream().allMatch(mixer -> getCascade().findReadyAttempt(mixer).isEmpty()));
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = _ -> false);

    assertThat(awaitCorrectResult().acceptedShuffles()).hasSize(4).endsWith(MIXER);
    assertThat(getCascade().listSlowMixers()).containsExactly(MIXER);
  }

  @Test
  void shuffleOfAnAnnouncedListIsNeverSentIfThatListIsNotLogged() throws Exception {
    Interceptor holder = getInterceptor(MIXERS.get(1));
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    holder.isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    interceptor.announcedOutput = Optional.of(awaitShuffleMessage(holder).output().reference());
    interceptor.isWithheld = ShuffleMessage.class::isInstance;
    waitUntil(() -> interceptor.proofCount.get() == 1);
    awaitNextViews();
    assertThat(interceptor.uploads).isEmpty();

    board.updateLog(ElectionDriver::expireLease);
    ShuffleMessage sent = awaitShuffleMessage(interceptor);

    assertThat(sent.inputHash()).isEqualTo(getCascade().getInput().getHash());
    assertThat(interceptor.uploads)
        .containsOnly(sent.output().reference(), sent.reply().reference());
    // The entry names the lease's input whatever was shuffled, so only the verdicts can tell.
    interceptor.isWithheld = _ -> false;
    waitUntil(() -> getCascade().findShuffle(MIXER).filter(own -> !own.isPending()).isPresent());
    assertThat(getCascade().getStatus(MIXER)).isEqualTo(CascadeStatus.ACCEPTED);
  }

  @Test
  void nextHolderShufflesTheInputOfASilentHolderAndSendsItOnlyUnderItsLease() throws Exception {
    Interceptor holder = getInterceptor(MIXERS.get(1));
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    holder.isWithheld = ShuffleMessage.class::isInstance;
    interceptor.openAnnouncements = Optional.of(new Announcements());
    startTrusteesExcept();
    runVoting();
    awaitShuffleMessage(holder);
    interceptor.isWithheld = ShuffleMessage.class::isInstance;
    waitUntil(() -> getCascade().predictNextHolder().isPresent());
    awaitNextViews();
    assertThat(interceptor.proofCount).hasValue(0);

    board.updateLog(driver -> driver.advanceUptime(driver.getLease().durationMs() / 2));
    waitUntil(() -> interceptor.proofCount.get() == 1);
    awaitNextViews();
    assertThat(interceptor.previews).isEmpty();
    assertThat(interceptor.earlySends).isEmpty();
    assertThat(interceptor.uploads).isEmpty();

    board.updateLog(ElectionDriver::expireLease);

    assertThat(awaitShuffleMessage(interceptor).inputHash())
        .isEqualTo(getCascade().getInput().getHash());
    assertThat(interceptor.proofCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextHolderPreviewsItsOutputOnlyIfItsSecretsDependOnTheInput(boolean hasCommitments)
      throws Exception {
    selectRules(
        hasCommitments
            ? TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS
            : TestElection.VERSION_4_RULE_SETTINGS);
    Interceptor holder = getInterceptor(MIXERS.get(1));
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    holder.isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    interceptor.announcedOutput = Optional.of(awaitShuffleMessage(holder).output().reference());
    getInterceptor(MIXERS.get(2)).isWithheld = _ -> false;
    waitUntil(() -> getCascade().predictNextHolder().isPresent());
    interceptor.isWithheld = _ -> false;
    waitUntil(() -> interceptor.proofCount.get() == 1);
    awaitNextViews();
    List<Hash> previews = List.copyOf(interceptor.previews);

    holder.isWithheld = _ -> false;
    Hash outputHash = awaitShuffleMessage(interceptor).getOutputHash();

    assertThat(previews).isEqualTo(hasCommitments ? List.of() : List.of(outputHash));
    assertThat(interceptor.proofCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"false list", "malformed list", "false proof", "malformed proof"})
  void cheaterIsExcludedAndItsNeighboursShuffle(String fault) throws Exception {
    TrusteeId cheater = MIXERS.get(1);
    byte value = (byte) (fault.startsWith("false") ? 0 : 0xff);
    getInterceptor(cheater).messageFault =
        message ->
            message instanceof ShuffleMessage shuffle
                ? new ShuffleMessage(
                    shuffle.attempt(),
                    shuffle.inputHash(),
                    fault.endsWith("list") ? fillBlob(shuffle.output(), value) : shuffle.output(),
                    fault.endsWith("proof") ? fillBlob(shuffle.reply(), value) : shuffle.reply(),
                    shuffle.proof())
                : message;
    startTrusteesExcept();
    runVoting();
    TranscriptReport report = awaitCorrectResult();

    assertThat(report.acceptedShuffles())
        .contains(MIXER, MIXERS.get(2), MIXERS.get(3))
        .doesNotContain(cheater);
    assertThat(report.misconduct()).extracting(Misconduct::trustee).containsOnly(cheater);
  }

  @Test
  void authorRecomputesALostOutputAndProofFromTheLoggedSalt() throws Exception {
    interceptor.messageFault = this::loseBlobs;
    startTrusteesExcept();
    runVoting();
    awaitCorrectResult();

    assertThat(getCascade().getStatus(MIXER)).isEqualTo(CascadeStatus.ACCEPTED);
    assertThat(interceptor.proofCount).hasValueGreaterThan(1);
  }

  @Test
  void recomputationThatDiffersFromTheLogReleasesNothing() throws Exception {
    AtomicInteger uploadCount = new AtomicInteger();
    interceptor.messageFault =
        message -> {
          if (message instanceof ShuffleMessage) {
            uploadCount.set(interceptor.uploads.size());
            interceptor.proofFault = SaltedShuffleDutyTest::flipFirstBit;
          }
          return loseBlobs(message);
        };
    startTrusteesExcept();
    runVoting();

    assertThat(awaitAlarm(MIXER)).isEqualTo("trustee.recomputation");
    assertThat(interceptor.uploads).hasSize(uploadCount.get());
  }

  /** Two colluders log the same list, and a fault changes the mixer's second shuffle of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondOutputForTheInputOfAVoidedShuffleIsNeverSent(boolean isAnnounced) throws Exception {
    StoredBlob list = voidShuffleOfIdentities();
    interceptor.inputFault = _ -> CiphertextList.decode(getCascade().getInput());
    if (isAnnounced) {
      interceptor.announcedOutput = Optional.of(list.reference());
    }
    List<BlobReference> expectedUploads = List.copyOf(interceptor.uploads);

    board.updateLog(
        driver -> {
          driver.postReady(MIXERS.get(2));
          driver.expireLease();
          if (!isAnnounced) {
            logPlaceholderShuffle(driver, list);
          }
        });

    assertThat(awaitAlarm(MIXER)).isEqualTo("trustee.recomputation");
    assertThat(interceptor.uploads).hasSameElementsAs(expectedUploads);
    assertThat(interceptor.earlySends).isEmpty();
  }

  /**
   * Runs one real mixer, whose logged shuffle of the returned list is voided. It then holds a lease
   * of the cascade's input, and has uploaded that shuffle.
   */
  private StoredBlob voidShuffleOfIdentities() throws Exception {
    board.updateLog(ElectionDriver::completeCeremony);
    interceptor.isWithheld = ReadyMessage.class::isInstance;
    startTrustee(MIXER);
    runVoting();
    StoredBlob list =
        board.storeBlob(BlobRecords.toBlob(CiphertextList.allocate(BALLOT_COUNT).toRecords()));
    board.updateLog(
        driver -> {
          driver.postReady(MIXERS.get(1));
          logPlaceholderShuffle(driver, list);
        });
    interceptor.isWithheld =
        message -> message instanceof ShuffleMessage shuffle && shuffle.attempt() > 1;
    waitUntil(() -> getCascade().findShuffle(MIXER).isPresent());
    board.updateLog(
        driver -> driver.decideReview(driver.getCascade().getShuffles().getFirst(), false));
    waitUntil(() -> interceptor.getMessages(ShuffleMessage.class).size() == 2);
    return list;
  }

  /** The proof cannot be downloaded, so the mixer has no finding that could raise an alarm. */
  private void logPlaceholderShuffle(ElectionDriver driver, StoredBlob output) {
    ShuffleMessage placeholder =
        new PlaceholderMessages(election).createShuffle(driver.getLease(), BALLOT_COUNT);
    driver.postMessage(
        driver.getLease().holder(),
        new ShuffleMessage(
            1, placeholder.inputHash(), output, placeholder.reply(), placeholder.proof()));
  }

  private TrusteeMessage loseBlobs(TrusteeMessage message) {
    message.getBlobs().forEach(blob -> board.deleteBlob(blob.reference()));
    return message;
  }

  private StoredBlob fillBlob(StoredBlob original, byte value) {
    byte[] records = new byte[(int) original.reference().getByteCount()];
    Arrays.fill(records, value);
    return board.storeBlob(MemoryBlob.of(original.reference().recordSize(), records));
  }

  private static ShuffleDraft.Proof flipFirstBit(ShuffleDraft.Proof proof) {
    byte[] records = proof.reply().readRecords(0, proof.reply().getRecordCount());
    records[0] ^= 1;
    return new ShuffleDraft.Proof(
        RecordSource.wrap(proof.reply().getRecordSize(), records), proof.inline());
  }
}
