package org.mixvote.replica.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.trustee.relay.BlobRelay;

/** Distributes the blobs of a live lease. */
class RelayTest extends RelayFixture {
  RelayTest() {
    super(TestElection.RULE_SETTINGS);
  }

  @Test
  void everyTrusteeGetsTheOutputWithoutReadingTheBoard() throws IOException {
    startRelays(Map.of());
    uploadOutput();
    for (BlobRelay mixer : mixers.subList(1, MIXER_COUNT)) {
      assertThat(mixer.getAnnouncements(driver.getLease()).awaitOutput())
          .contains(OUTPUT.getReference());
      assertReceived(mixer);
    }
    // A direct upload sends a copy to each of a quorum of three replicas.
    assertThat(sentChunkCount.get()).isBetween(CHUNK_COUNT, (3 * CHUNK_COUNT) - 1);
  }

  @Test
  void stallingAndLyingRelaysAreBypassed() throws IOException {
    startRelays(
        Map.of(
            TrusteeId.ofMixer(1),
            RelayTest::createStallingHandler,
            TrusteeId.ofMixer(2),
            RelayTest::createLyingHandler,
            TrusteeId.ofMixer(3),
            RelayTest::createStallingHandler,
            TrusteeId.ofReplica(0),
            RelayTest::createLyingHandler));
    uploadOutput();
    assertReceived(mixers.get(4));
    for (DataService replica : cluster.services) {
      assertReceived(replica.getRelay());
    }
  }

  @Test
  void mixersGetTheStripeOfAFailedRelayFromSubstitutes() throws IOException {
    AtomicInteger substitutedCount = new AtomicInteger();
    int relayCount = election.getManifest().getTrustees().size() - 1;
    UnaryOperator<RouteHandler> counter =
        honest ->
            request ->
                honest
                    .handle(request)
                    .thenApply(
                        response -> {
                          if (request.getLongPathParameter("chunk") % relayCount == 0) {
                            substitutedCount.incrementAndGet();
                          }
                          return response;
                        });
    startRelays(
        Map.of(
            TrusteeId.ofMixer(1), RelayTest::createLyingHandler,
            TrusteeId.ofMixer(2), counter,
            TrusteeId.ofMixer(3), counter,
            TrusteeId.ofMixer(4), counter));

    uploadOutput();

    for (BlobRelay mixer : mixers.subList(2, MIXER_COUNT)) {
      assertReceived(mixer);
    }
    assertThat(substitutedCount).hasPositiveValue();
  }

  @Test
  void onlyTheHoldersFirstSeedIsKept() throws IOException {
    startRelays(Map.of());
    Hash seed = OUTPUT.getReference().id();
    Function<TrusteeId, CompletableFuture<Response>> otherSeedSender =
        sender ->
            connect(sender, TrusteeId.ofMixer(1))
                .post("/v1/relay/seed", new byte[Hash.BYTE_COUNT], 0, Duration.ofMinutes(1));
    assertRefused(otherSeedSender.apply(TrusteeId.ofMixer(2)), "no_transfer");

    uploadOutput();
    mixers.getFirst().announceSeed(seed);

    for (BlobRelay mixer : mixers) {
      assertThat(mixer.getAnnouncements(driver.getLease()).awaitSeed()).contains(seed);
    }
    otherSeedSender.apply(HOLDER).join();
    assertThat(mixers.get(1).getAnnouncements(driver.getLease()).awaitSeed()).contains(seed);
  }

  @Test
  void unreachableHolderUploadsDirectlyAndMixersReadTheBoard() throws IOException {
    startRelays(
        Map.of(
            HOLDER,
            _ ->
                _ -> {
                  throw new HttpStatusException(404, "not_found", "mock");
                }));
    uploadOutput();
    driver.postShuffle();
    loggedBlobs = List.of(OUTPUT.getReference());
    publishState();

    assertThatThrownBy(() -> assertReceived(mixers.get(1))).hasMessageContaining("from the board");
    Blob blob = mixers.get(1).openBlob(OUTPUT.getReference(), cluster.openPublicSource(0, 1, 2, 3));
    assertThat(Hash.compute(blob.readAllBytes())).isEqualTo(Hash.compute(OUTPUT.readAllBytes()));
  }

  @Test
  void onlyTheHoldersFirstBlobOfAnExpectedShapeIsRelayed() throws IOException {
    startRelays(Map.of());
    assertRefused(announceBlob(TrusteeId.ofMixer(2), OUTPUT), "no_transfer");
    assertRefused(announceBlob(HOLDER, createBlob(BALLOT_COUNT, 1)), "upload_not_expected");
    uploadOutput();
    assertRefused(announceBlob(HOLDER, createBlob(2 * BALLOT_COUNT, 2)), "upload_not_expected");
    assertThat(announceBlob(HOLDER, OUTPUT).join().getStatusCode()).isEqualTo(204);
  }

  @Test
  void holderSendsAMixerOnlyItsStripeAndOnlyOnce() throws IOException {
    startRelays(Map.of());
    uploadOutput();
    assertReceived(mixers.get(1));
    HttpEndpoint holder = connect(TrusteeId.ofMixer(1), HOLDER);
    Map.of(0, "repeated_request", 1, "wrong_relay", CHUNK_COUNT, "wrong_relay")
        .forEach(
            (chunkIndex, errorCode) ->
                assertRefused(
                    holder.get(
                        "/v1/relay/blobs/0/" + OUTPUT.getReference().id() + "/" + chunkIndex,
                        1 << 20,
                        Duration.ofMinutes(1)),
                    errorCode));
  }

  @Test
  void endOfTheLeaseReleasesReadersOfAStalledHolder() throws IOException {
    startRelays(Map.of(HOLDER, RelayTest::createStallingHandler));
    Lease lease = driver.getLease();
    CompletableFuture<Response> announcement = announceBlob(HOLDER, OUTPUT);
    assertThat(mixers.get(1).getAnnouncements(lease).awaitOutput()).isPresent();
    Blob openedBlob = mixers.get(1).openBlob(OUTPUT.getReference(), NO_BOARD);

    driver.expireLease();
    publishState();
    assertThat(mixers.get(2).getAnnouncements(lease).awaitOutput()).isEmpty();
    assertThatThrownBy(() -> assertReceived(mixers.get(1)))
        .hasMessageContaining("without logging it");
    assertThatThrownBy(openedBlob::readAllBytes).hasMessageContaining("without logging it");
    assertRefused(announcement, "blob_incomplete");
  }

  @Test
  void holderCannotAnnounceALoggedBlobToDelayItsReaders() {
    loggedBlobs = List.of(OUTPUT.getReference());
    startRelays(Map.of());

    assertRefused(announceBlob(HOLDER, OUTPUT), "upload_not_expected");
  }

  @Test
  void shuffleWithCommitmentsIsNotRelayedAheadOfItsLease() {
    driver.postReady(NEXT_HOLDER);
    startRelays(Map.of());

    assertRefused(announceBlob(NEXT_HOLDER, OUTPUT), "no_transfer");
  }

  private static RouteHandler createStallingHandler(RouteHandler unused) {
    return _ -> new CompletableFuture<>();
  }

  private static RouteHandler createLyingHandler(RouteHandler honest) {
    return request ->
        honest
            .handle(request)
            .thenApply(response -> Response.ofBytes(new byte[response.getBody().length]));
  }
}
