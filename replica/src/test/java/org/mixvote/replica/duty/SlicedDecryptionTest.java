package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.PlaintextsMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ResultMessage;
import org.mixvote.election.entry.TrusteeMessage;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.Misconduct;
import org.mixvote.math.Point;
import org.mixvote.trustee.slice.SlicePlan;
import org.mixvote.trustee.slice.SliceRequest;

/** No board timeout expires unless a test says so, so a result shows that no shard was needed. */
class SlicedDecryptionTest extends TrusteeFixture {
  @BeforeEach
  void enableSlices() {
    selectRules(TestElection.VERSION_4_RULE_SETTINGS);
    board.minimumSlicedBallotCount = 1;
  }

  @Test
  void resultNeedsNeitherAShardNorALoggedShare() throws Exception {
    withholdMessages(DecryptionShareMessage.class);
    startTrusteesExcept();
    runVoting();

    assertDecryptedInSlices();
    assertThat(board.getSnapshot().count().shares()).isEmpty();
  }

  @Test
  void plaintextsOfVersion3WaitForTheLoggedShares() throws Exception {
    selectRules(TestElection.RULE_SETTINGS);
    board.minimumSlicedBallotCount = 1;
    withholdMessages(DecryptionShareMessage.class);
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> REPLICAS.stream().allMatch(replica -> board.getSliceHandler(replica).isDone()));
    awaitNextViews();
    assertThat(REPLICAS)
        .allMatch(
            replica -> getInterceptor(replica).getMessages(PlaintextsMessage.class).isEmpty());

    MANIFEST.getTrustees().forEach(trustee -> getInterceptor(trustee).isWithheld = _ -> false);
    assertDecryptedInSlices();
  }

  @Test
  void noShardOfAReadyReplicaIsTakenOverWhileTheBoardLogsNoPlaintexts() throws Exception {
    board.sliceFault =
        (_, request, answer) ->
            request instanceof SliceRequest.Readiness
                ? CompletableFuture.completedFuture(new byte[0])
                : answer;
    withholdMessages(PlaintextsMessage.class);
    startTrusteesExcept();
    runVoting();
    // Resubmissions are 500 ms apart, and the first takeover would follow as early.
    waitUntil(
        () ->
            REPLICAS.stream()
                .allMatch(
                    replica ->
                        getInterceptor(replica).messages.stream()
                                .filter(PlaintextsMessage.class::isInstance)
                                .count()
                            >= 4));

    for (TrusteeId replica : REPLICAS) {
      assertThat(getInterceptor(replica).getMessages(PlaintextsMessage.class))
          .map(PlaintextsMessage::shardIndex)
          .containsExactly(replica.index());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "silent after the probe", "refusing", "truncating"})
  void othersReplaceAMixerAndTwoReplicasThatAre(String fault) throws Exception {
    Set<TrusteeId> faultyTrustees = Set.of(MIXERS.get(1), REPLICAS.get(0), REPLICAS.get(1));
    board.sliceFault =
        (peer, request, answer) ->
            !faultyTrustees.contains(peer)
                ? answer
                : switch (fault) {
                  case "silent" -> new CompletableFuture<>();
                  case "silent after the probe" ->
                      request instanceof SliceRequest.Readiness
                          ? answer
                          : new CompletableFuture<>();
                  case "refusing" -> CompletableFuture.failedFuture(new IOException("refused"));
                  default ->
                      answer.thenApply(body -> Arrays.copyOf(body, Math.max(0, body.length - 1)));
                };
    faultyTrustees.forEach(
        trustee -> getInterceptor(trustee).isWithheld = PlaintextsMessage.class::isInstance);
    startTrusteesExcept();
    runVoting();

    assertDecryptedInSlices();
  }

  @Test
  void shardOfAReplicaThatIsNotReadyIsTakenOverBeforeAnyIsLogged() throws Exception {
    withholdMessages(PlaintextsMessage.class);
    board.sliceFault =
        (peer, _, answer) -> peer.equals(REPLICAS.get(1)) ? new CompletableFuture<>() : answer;
    startTrusteesExcept();
    runVoting();

    waitUntil(
        () -> getInterceptor(REPLICAS.get(2)).getMessages(PlaintextsMessage.class).size() == 2);
    assertThat(getInterceptor(REPLICAS.get(2)).getMessages(PlaintextsMessage.class))
        .map(PlaintextsMessage::shardIndex)
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void falseSliceOfACombinerCostsNoTimeout() throws Exception {
    board.sliceFault = (_, request, answer) -> falsifyFirstShard(request, answer);
    startTrusteesExcept();
    runVoting();

    assertThat(awaitCorrectResult().misconduct()).isEmpty();
    assertThat(board.hasReceivedBlobs()).isTrue();
  }

  @Test
  void replicasPublishNoFalseSliceOfACombiner() throws Exception {
    board.isRequestLost = SliceRequest.SignedShard.class::isInstance;
    board.sliceFault = (_, request, answer) -> falsifyFirstShard(request, answer);
    startTrusteesExcept();
    runVoting();
    waitUntil(
        () ->
            board.getSnapshot().count().hasShareThresholds(MANIFEST)
                && !board.getSnapshot().count().claims().isEmpty());
    awaitNextViews();
    assertThat(board.getSnapshot().count().getClaims(0)).isEmpty();

    expireTimeoutsUntilResult();
    assertThat(awaitCorrectResult().misconduct()).isEmpty();
  }

  @Test
  void falseShareThatSpoilsTheSlicesNamesItsAuthor() throws Exception {
    board.isRequestLost = SliceRequest.SignedShard.class::isInstance;
    getInterceptor(MIXERS.getFirst()).shareInputFault =
        list -> new CiphertextList(list.second(), list.second());
    board.sliceFault =
        (peer, request, answer) ->
            peer.equals(MIXERS.getLast()) && request instanceof SliceRequest.Share
                ? new CompletableFuture<>()
                : answer;
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> board.getSnapshot().count().shares().size() == MANIFEST.getTrustees().size());
    assertThat(board.getSnapshot().count().claims()).isEmpty();

    expireTimeoutsUntilResult();
    waitUntil(() -> !board.getSnapshot().count().accusations().isEmpty());
    assertThat(awaitCorrectResult().misconduct())
        .map(misconduct -> misconduct.trustee() + ": " + misconduct.checkName())
        .containsOnly("mixer 0: share.proof");
  }

  @Test
  void falseShareSliceBesideValidShardsChangesNoTotalAndNamesNoHonestTrustee() throws Exception {
    assertThat(countWithFalseShareSlices()).isSubsetOf(MIXERS.getFirst());
    assertThat(board.hasReceivedBlobs()).as("the signed shards were needed").isTrue();
  }

  @Test
  @ExpectedToFail(value = "slices are unsigned", withExceptions = AssertionError.class)
  void falseShareSliceBesideValidShardsNamesItsSender() throws Exception {
    assertThat(countWithFalseShareSlices()).contains(MIXERS.getFirst());
  }

  @Test
  void earlyShareOfAListThatIsNotSealedIsDiscarded() throws Exception {
    getInterceptor(MIXERS.getLast()).isWithheld = ReadyMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> getCascade().getAcceptedShuffles().size() == 3);
    int sliceCount = new SlicePlan(MANIFEST, board.getSnapshot().getShards()).getSliceCount();
    waitUntil(
        () ->
            MANIFEST.getTrustees().stream()
                .allMatch(trustee -> getInterceptor(trustee).decryptionCount.get() >= sliceCount));
    awaitNextViews();
    assertNothingReleased(MANIFEST.getTrustees());

    getInterceptor(MIXERS.getLast()).isWithheld = _ -> false;
    assertDecryptedInSlices();
  }

  @Test
  void noSliceOfAFalseShuffleThatTheBoardSealsIsReleased() throws Exception {
    sealFalseShuffle();

    for (TrusteeId mixer : MIXERS) {
      assertThat(awaitAlarm(mixer)).isEqualTo("verdict.disagreement");
    }
    assertNothingReleased(MIXERS);
  }

  @Test
  void serverRefusesRequestsBeyondItsQuotasAndAfterAnAlarm() throws Exception {
    withholdMessages(ResultMessage.class);
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> board.getSnapshot().count().admitsResults(MANIFEST, REPLICAS.size()));
    TrusteeId server = MIXERS.getFirst();
    waitUntil(board.getSliceHandler(server)::isDone);
    SliceRequest aggregate = new SliceRequest.Aggregate(0, Hash.compute());

    assertThat(isAnswered(server, MIXERS.getLast(), new SliceRequest.Share(0))).isTrue();
    assertThat(isAnswered(server, MIXERS.getLast(), new SliceRequest.Share(999))).isFalse();
    assertThat(isAnswered(server, MIXERS.getLast(), aggregate)).isFalse();
    assertThat(isAnswered(server, MIXERS.getLast(), new SliceRequest.SignedShard())).isFalse();
    assertThat(
            IntStream.range(0, 20)
                .filter(_ -> isAnswered(server, REPLICAS.getFirst(), aggregate))
                .count())
        .isBetween(1L, 2L * REPLICAS.size());
    assertThat(isAnswered(server, REPLICAS.getLast(), aggregate)).isTrue();

    trustees.get(server).raiseAlarm(new VerificationException("log.fork", "injected"));
    assertThat(isAnswered(server, MIXERS.getLast(), new SliceRequest.Share(0))).isFalse();
  }

  /**
   * Returns the trustees that the audit names after the first mixer has falsified each slice of its
   * share, which every combiner needs because the last mixer serves none.
   */
  private List<TrusteeId> countWithFalseShareSlices() throws Exception {
    board.sliceFault =
        (peer, request, answer) -> {
          if (request instanceof SliceRequest.Share && peer.equals(MIXERS.getFirst())) {
            return answer.thenApply(
                body -> ByteBuffer.wrap(body.clone()).put(Point.GENERATOR.toBytes()).array());
          }
          return request instanceof SliceRequest.Share && peer.equals(MIXERS.getLast())
              ? new CompletableFuture<>()
              : answer;
        };
    startTrusteesExcept();
    runVoting();
    return awaitCorrectResult().misconduct().stream().map(Misconduct::trustee).toList();
  }

  private static CompletableFuture<byte[]> falsifyFirstShard(
      SliceRequest request, CompletableFuture<byte[]> answer) {
    byte[] vote = MANIFEST.getAnswerCodec().encode(List.of(2)).toBytes();
    return request.equals(new SliceRequest.Plaintexts(0))
            || request.equals(new SliceRequest.Plaintexts(1))
        ? answer.thenApply(body -> Arrays.equals(body, vote) ? Point.GENERATOR.toBytes() : vote)
        : answer;
  }

  private boolean isAnswered(TrusteeId server, TrusteeId sender, SliceRequest request) {
    return board
        .getSliceHandler(server)
        .thenCompose(handler -> handler.handleRequest(sender, request))
        .handle((_, failure) -> failure == null)
        .join();
  }

  private void withholdMessages(Class<? extends TrusteeMessage> type) {
    MANIFEST
        .getTrustees()
        .forEach(trustee -> getInterceptor(trustee).isWithheld = type::isInstance);
  }

  private void assertDecryptedInSlices() throws InterruptedException {
    assertThat(awaitCorrectResult().misconduct()).isEmpty();
    assertThat(board.hasReceivedBlobs()).isFalse();
  }

  private void assertNothingReleased(List<TrusteeId> holders) {
    assertThat(holders).noneMatch(trustee -> board.getSliceHandler(trustee).isDone());
    assertThat(holders)
        .allMatch(
            trustee -> getInterceptor(trustee).getMessages(DecryptionShareMessage.class).isEmpty());
    assertThat(board.hasReceivedBlobs()).isFalse();
  }
}
