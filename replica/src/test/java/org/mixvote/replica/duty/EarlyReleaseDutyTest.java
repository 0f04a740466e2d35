package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.transport.Futures;

/** What the next holder sends while its predecessor has uploaded a shuffle but not logged it. */
class EarlyReleaseDutyTest extends TrusteeFixture {
  private static final TrusteeId NEXT_HOLDER = MIXERS.get(0);
  private static final TrusteeId HOLDER = MIXERS.get(1);
  private static final TrusteeId SECOND_HOLDER = MIXERS.get(2);

  private final Interceptor holder = getInterceptor(HOLDER);
  private final Interceptor nextHolder = getInterceptor(NEXT_HOLDER);
  private final CompletableFuture<Void> replyRequest = new CompletableFuture<>();
  private final CompletableFuture<Void> replyArrival = new CompletableFuture<>();

  @Test
  void shuffleLeavesOnceThePredecessorsReplyHasArrivedAndIsThenLogged() throws Exception {
    awaitWithheldOutput();
    assertThat(nextHolder.earlySends).isEmpty();

    replyArrival.complete(null);
    waitUntil(() -> nextHolder.earlySends.size() == 2);
    assertThat(nextHolder.uploads).isEmpty();
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = _ -> false);

    ShuffleMessage logged = awaitShuffleMessage(nextHolder);
    assertThat(awaitCorrectResult().acceptedShuffles()).startsWith(HOLDER, NEXT_HOLDER);
    assertThat(nextHolder.earlySends)
        .containsExactly(logged.output().reference(), logged.reply().reference());
  }

  @Test
  void nothingLeavesIfThePredecessorsLeaseEndsBeforeItsReplyArrives() throws Exception {
    awaitWithheldOutput();
    holder.isWithheld = _ -> true;

    board.updateLog(ElectionDriver::expireLease);
    awaitNextViews();
    replyArrival.complete(null);

    assertThat(awaitShuffleMessage(nextHolder).inputHash())
        .isEqualTo(getCascade().getInput().getHash());
    assertNothingLeavesEarly(nextHolder);
  }

  @Test
  void nothingLeavesAfterACancellation() throws Exception {
    awaitWithheldOutput();

    board.updateLog(driver -> driver.appendEntry(election.signCancellation("Order 7")));
    awaitNextViews();
    replyArrival.complete(null);

    assertNothingLeavesEarly(nextHolder);
  }

  @Test
  void nothingLeavesWithoutAnAnnouncedReply() throws Exception {
    ShuffleMessage shuffle = startFirstStep(TestElection.VERSION_4_RULE_SETTINGS);
    nextHolder.announcedOutput = Optional.of(shuffle.output().reference());
    queueMixer(NEXT_HOLDER);
    waitUntil(() -> nextHolder.proofCount.get() == 1);

    assertNothingLeavesEarly(nextHolder);
  }

  @Test
  void nothingLeavesUnderTheTereliusWikstromProof() throws Exception {
    announceShuffle(nextHolder, startFirstStep(TestElection.VERSION_4_COMMITMENT_RULE_SETTINGS));
    queueMixer(NEXT_HOLDER);
    waitUntil(() -> nextHolder.proofCount.get() == 1);

    assertNothingLeavesEarly(nextHolder);
  }

  @Test
  void onlyTheNextHolderSendsAhead() throws Exception {
    ShuffleMessage shuffle = startFirstStep(TestElection.VERSION_4_RULE_SETTINGS);
    Interceptor secondHolder = getInterceptor(SECOND_HOLDER);
    List.of(nextHolder, secondHolder).forEach(mixer -> announceShuffle(mixer, shuffle));
    queueMixer(NEXT_HOLDER);
    queueMixer(SECOND_HOLDER);
    waitUntil(() -> nextHolder.earlySends.size() == 2);

    assertThat(getCascade().predictSecondHolder()).contains(SECOND_HOLDER);
    assertNothingLeavesEarly(secondHolder);
  }

  @Test
  void replicaThatIsNextSendsNothingAhead() throws Exception {
    ShuffleMessage shuffle = startFirstStep(TestElection.VERSION_4_RULE_SETTINGS);
    holder.isWithheld = _ -> false;
    List.of(nextHolder, getInterceptor(SECOND_HOLDER))
        .forEach(mixer -> mixer.isWithheld = _ -> false);
    for (TrusteeId replica : REPLICAS) {
      announceShuffle(getInterceptor(replica), shuffle);
      getInterceptor(replica).isWithheld = ShuffleMessage.class::isInstance;
    }
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    expireTimeout();
    waitUntil(
        () ->
            REPLICAS.stream()
                .allMatch(replica -> getCascade().findReadyAttempt(replica).isEmpty()));

    Interceptor nextReplica = getInterceptor(getCascade().predictNextHolder().orElseThrow());
    waitUntil(() -> nextReplica.proofCount.get() > 0);

    assertNothingLeavesEarly(nextReplica);
  }

  @Test
  void malformedAnnouncedListRaisesNoAlarm() throws Exception {
    ShuffleMessage shuffle = startFirstStep(TestElection.VERSION_4_RULE_SETTINGS);
    BlobReference output = shuffle.output().reference();
    byte[] records = new byte[(int) output.getByteCount()];
    Arrays.fill(records, (byte) 0xff);
    announceShuffle(nextHolder, shuffle);
    BlobReference malformed =
        board.storeBlob(MemoryBlob.of(output.recordSize(), records)).reference();
    nextHolder.announcedOutput = Optional.of(malformed);
    CompletableFuture<Void> listRequest = new CompletableFuture<>();
    delayReads(malformed, listRequest, CompletableFuture.allOf());
    queueMixer(NEXT_HOLDER);
    waitUntil(listRequest::isDone);
    assertNothingLeavesEarly(nextHolder);

    nextHolder.announcedOutput = Optional.empty();
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = _ -> false);

    assertThat(awaitCorrectResult().acceptedShuffles()).startsWith(HOLDER, NEXT_HOLDER);
  }

  /** Returns the shuffle that the holder has uploaded. No other mixer is ready. */
  private ShuffleMessage startFirstStep(RuleSettings rules) throws Exception {
    selectRules(rules);
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    holder.isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    return awaitShuffleMessage(holder);
  }

  /** Returns when the next holder has its own shuffle, and waits for {@link #replyArrival}. */
  private void awaitWithheldOutput() throws Exception {
    ShuffleMessage shuffle = startFirstStep(TestElection.VERSION_4_RULE_SETTINGS);
    announceShuffle(nextHolder, shuffle);
    delayReads(shuffle.reply().reference(), replyRequest, replyArrival);
    queueMixer(NEXT_HOLDER);
    waitUntil(() -> replyRequest.isDone() && nextHolder.proofCount.get() == 1);
    awaitNextViews();
  }

  private void queueMixer(TrusteeId mixer) throws InterruptedException {
    getInterceptor(mixer).isWithheld = ShuffleMessage.class::isInstance;
    waitUntil(() -> getCascade().findReadyAttempt(mixer).isEmpty());
  }

  private static void announceShuffle(Interceptor recipient, ShuffleMessage shuffle) {
    recipient.announcedOutput = Optional.of(shuffle.output().reference());
    recipient.announcedReply = Optional.of(shuffle.reply().reference());
  }

  private void delayReads(
      BlobReference delayed, CompletableFuture<Void> request, CompletableFuture<Void> arrival) {
    nextHolder.readerDecorator =
        reader ->
            reference -> {
              Blob blob = reader.openBlob(reference);
              return new Blob() {
                @Override
                public BlobDescriptor getDescriptor() {
                  return blob.getDescriptor();
                }

                @Override
                public byte[] readChunk(int chunkIndex) throws IOException {
                  if (reference.equals(delayed)) {
                    request.complete(null);
                    Futures.await(arrival);
                  }
                  return blob.readChunk(chunkIndex);
                }
              };
            };
  }

  private void assertNothingLeavesEarly(Interceptor mixer) throws InterruptedException {
    awaitNextViews();
    assertThat(mixer.earlySends).isEmpty();
  }
}
