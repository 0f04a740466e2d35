package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.election.entry.AccusationMessage;
import org.mixvote.election.entry.AggregateShareMessage;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.verification.BlobRecords;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;
import org.mixvote.trustee.storage.TrusteeDirectory;

class DecryptionDutyTest extends TrusteeFixture {
  @Test
  void nothingIsDecryptedUntilReplicasHaveReplacedAMissingMixer() throws Exception {
    Stream.concat(REPLICAS.stream(), MIXERS.stream().skip(2))
        .forEach(trustee -> getInterceptor(trustee).isWithheld = ReadyMessage.class::isInstance);
    startTrusteesExcept();
    runVoting();
    assertNothingDecryptedAfterShuffles(2);
    getInterceptor(MIXERS.get(2)).isWithheld = _ -> false;
    assertNothingDecryptedAfterShuffles(3);
    getInterceptor(REPLICAS.get(0)).isWithheld = _ -> false;
    assertNothingDecryptedAfterShuffles(4);

    getInterceptor(REPLICAS.get(1)).isWithheld = _ -> false;

    assertThat(awaitCorrectResult().acceptedShuffles()).endsWith(REPLICAS.get(0), REPLICAS.get(1));
  }

  @Test
  void secondListIsNeverDecrypted() throws Exception {
    TrusteeId mixer = MIXERS.getFirst();
    try (TrusteeDirectory directory =
        TrusteeDirectory.open(getDirectory(mixer), MANIFEST.getElectionId(), mixer)) {
      directory.bindDecryptedList(Hash.compute());
    }
    getInterceptor(MIXERS.get(1)).isWithheld = DecryptionShareMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();

    assertThat(awaitAlarm(mixer)).isEqualTo("trustee.second_list");
    assertThat(getInterceptor(mixer).decryptionCount).hasValue(0);
  }

  @Test
  void falseShuffleThatTheBoardAcceptsAndSealsIsNeverDecrypted() throws Exception {
    sealFalseShuffle();

    for (TrusteeId mixer : MIXERS) {
      assertThat(awaitAlarm(mixer)).isEqualTo("verdict.disagreement");
      assertThat(getInterceptor(mixer).decryptionCount).hasValue(0);
    }
  }

  @Test
  void nextReplicaCombinesTheShardOfASilentOneWithExactlyTheThresholds() throws Exception {
    Stream.of(MIXERS.get(1), REPLICAS.get(0), REPLICAS.get(2))
        .forEach(
            trustee ->
                getInterceptor(trustee).isWithheld =
                    message ->
                        message instanceof DecryptionShareMessage
                            || message instanceof AggregateShareMessage
                            || message instanceof PlaintextsMessage);
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> board.getSnapshot().count().claims().size() == 2);
    awaitNextViews();
    assertThat(board.getSnapshot().getOutcome()).isEmpty();

    expireTimeoutsUntilResult();
    assertThat(awaitCorrectResult().misconduct()).isEmpty();
  }

  @Test
  void failedShardUploadsCostNoCombinationTimeout() throws Exception {
    for (TrusteeId mixer : MIXERS.subList(0, 2)) {
      Interceptor interceptor = getInterceptor(mixer);
      AtomicInteger failureCount = new AtomicInteger();
      interceptor.isTransferFailing =
          () ->
              interceptor.decryptionCount.get() > 0
                  && failureCount.getAndIncrement() < REPLICAS.size();
    }
    startTrusteesExcept();
    runVoting();

    assertThat(awaitCorrectResult().misconduct()).isEmpty();
  }

  @Test
  void falsePlaintextsAreRefutedAndCombinedAgain() throws Exception {
    TrusteeId cheater = REPLICAS.get(1);
    getInterceptor(cheater).messageFault =
        message -> message instanceof PlaintextsMessage claim ? forgePlaintexts(claim) : message;
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> board.getSnapshot().count().claims().size() == REPLICAS.size());

    expireTimeoutsUntilResult();
    assertThat(awaitCorrectResult().misconduct())
        .map(misconduct -> misconduct.trustee() + ": " + misconduct.checkName())
        .containsOnly("replica 1: plaintexts.aggregate");
  }

  @Test
  void oneFalsePointIsPublishedAndNamesItsAuthor() throws Exception {
    getInterceptor(MIXERS.getFirst()).shareInputFault = DecryptionDutyTest::replaceLastPoint;
    Interceptor lateMixer = getInterceptor(MIXERS.getLast());
    lateMixer.isWithheld = DecryptionShareMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> !board.getSnapshot().count().accusations().isEmpty());
    assertThat(board.getSnapshot().count().getClaims(3)).isEmpty();

    lateMixer.isWithheld = _ -> false;
    assertThat(awaitCorrectResult().misconduct())
        .map(misconduct -> misconduct.trustee() + ": " + misconduct.checkName())
        .containsExactly("mixer 0: share.proof");
  }

  @Test
  void falseShardThatArrivesAfterTheResultNamesItsAuthor() throws Exception {
    CompletableFuture<Void> shardRelease = logFalseShareAndDelayItsShards(_ -> false);
    assertThat(awaitCorrectResult().misconduct()).isEmpty();
    TrusteeId recipient = REPLICAS.getLast();
    waitUntil(() -> shareChecks.getOrDefault(recipient, false));

    getInterceptor(recipient).isWithheld = AccusationMessage.class::isInstance;
    shardRelease.complete(null);
    waitUntil(() -> !shareChecks.get(recipient));
    stopTrustee(recipient);
    getInterceptor(recipient).isWithheld = _ -> false;
    startTrustee(recipient);

    waitUntil(() -> shareChecks.get(recipient));
    assertLastMixerIsNamed();
  }

  @Test
  void falseShardNamesItsAuthorAfterAFailedRead() throws Exception {
    CompletableFuture<Void> shardRelease = logFalseShareAndDelayItsShards(_ -> false);
    assertThat(awaitCorrectResult().misconduct()).isEmpty();
    TrusteeId recipient = REPLICAS.getLast();
    stopTrustee(recipient);
    shareChecks.remove(recipient);
    board
        .getSnapshot()
        .count()
        .findShare(MIXERS.getLast())
        .orElseThrow()
        .message()
        .shards()
        .forEach(shard -> board.failedReads.add(shard.points()));

    shardRelease.complete(null);
    startTrustee(recipient);

    waitUntil(() -> shareChecks.getOrDefault(recipient, false));
    assertLastMixerIsNamed();
  }

  @Test
  void falseShardThatNoCombinationNeedsIsPublishedWhileTheCountIsStalled() throws Exception {
    CompletableFuture<Void> shardRelease =
        logFalseShareAndDelayItsShards(ResultMessage.class::isInstance);
    waitUntil(() -> board.getSnapshot().count().claims().size() == REPLICAS.size());
    shardRelease.complete(null);
    awaitNextViews();
    assertThat(board.getSnapshot().count().accusations()).isEmpty();

    expireTimeout();

    waitUntil(() -> !board.getSnapshot().count().accusations().isEmpty());
    assertThat(shareChecks).isEmpty();
    REPLICAS.forEach(replica -> getInterceptor(replica).isWithheld = _ -> false);
    assertLastMixerIsNamed();
  }

  /** Returns a future whose completion delivers the last mixer's shards, of which one is false. */
  private CompletableFuture<Void> logFalseShareAndDelayItsShards(
      Predicate<TrusteeMessage> isWithheldByReplicas) throws Exception {
    CompletableFuture<Void> shardRelease = new CompletableFuture<>();
    Interceptor cheater = getInterceptor(MIXERS.getLast());
    cheater.shareInputFault = DecryptionDutyTest::replaceLastPoint;
    cheater.shardRelease = shardRelease;
    REPLICAS.forEach(
        replica -> getInterceptor(replica).isWithheld = ResultMessage.class::isInstance);
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> board.getSnapshot().count().findShare(MIXERS.getLast()).isPresent());
    REPLICAS.forEach(replica -> getInterceptor(replica).isWithheld = isWithheldByReplicas);
    return shardRelease;
  }

  private void assertLastMixerIsNamed() throws InterruptedException {
    assertThat(awaitCorrectResult().misconduct())
        .map(misconduct -> misconduct.trustee() + ": " + misconduct.checkName())
        .containsExactly("mixer 3: share.proof");
  }

  private static CiphertextList replaceLastPoint(CiphertextList list) {
    PointArray first = list.first().copy();
    first.set(BALLOT_COUNT - 1, Point.GENERATOR);
    return new CiphertextList(first, list.second());
  }

  private PlaintextsMessage forgePlaintexts(PlaintextsMessage claim) {
    Point vote = MANIFEST.getAnswerCodec().encode(List.of(2));
    PointArray votes =
        PointArray.of(Collections.nCopies(claim.plaintexts().reference().recordCount(), vote));
    return new PlaintextsMessage(
        claim.listHash(),
        claim.shardIndex(),
        board.storeBlob(BlobRecords.toBlob(RecordCodec.encodePoints(votes))));
  }

  private void assertNothingDecryptedAfterShuffles(int shuffleCount) throws InterruptedException {
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == shuffleCount);
    expireTimeout();
    awaitNextViews();
    assertThat(MANIFEST.getTrustees())
        .allSatisfy(trustee -> assertThat(getInterceptor(trustee).decryptionCount).hasValue(0));
  }
}
