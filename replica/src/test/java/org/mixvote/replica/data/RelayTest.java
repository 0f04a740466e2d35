package org.mixvote.replica.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.http.HttpClientOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Turnout;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.relay.RelayStorage;

/** Distributes one lease's blobs among four replicas and five mixers, over loopback sockets. */
@Timeout(180)
class RelayTest {
  private static final int MIXER_COUNT = 5;
  private static final int BALLOT_COUNT = 130_000;
  private static final int CHUNK_COUNT = 16;
  private static final TestElection ELECTION =
      new TestElection(4, MIXER_COUNT, 1, builder -> builder.setMinimumBallotCount(1));
  private static final TrusteeId HOLDER = TrusteeId.ofMixer(0);
  private static final MemoryBlob OUTPUT = createBlob(2 * BALLOT_COUNT, 1);
  private static final BlobReader NO_BOARD =
      reference -> {
        throw new IOException("read " + reference.id() + " from the board");
      };

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final List<BlobRelay> mixers = new ArrayList<>();
  private final AtomicInteger sentChunkCount = new AtomicInteger();

  /** Vert.x closes a client that becomes unreachable. */
  private final List<HttpEndpoint> endpoints = new ArrayList<>();

  @TempDir private Path directory;
  private DataCluster cluster;
  private List<BlobReference> loggedBlobs = List.of();

  @BeforeEach
  void grantLease() throws IOException {
    driver.openPolls();
    driver.castBallot(
        0, ELECTION.getManifest().getQuestions().stream().map(_ -> 1).toArray(Integer[]::new));
    driver.decideCommitment(HOLDER, true);
    driver.closePolls();
    driver.postReady(HOLDER);
    cluster = new DataCluster(ELECTION, directory);
  }

  @AfterEach
  void stopNodes() {
    mixers.forEach(BlobRelay::close);
    cluster.close();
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
    int relayCount = ELECTION.getManifest().getTrustees().size() - 1;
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
                        "/v1/relay/blobs/" + OUTPUT.getReference().id() + "/" + chunkIndex,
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
  void onlyTheFirstPreviewOfASenderCountsUntilTheLeaseEnds() throws IOException {
    startRelays(Map.of());
    Announcements announcements = mixers.get(2).getAnnouncements(driver.getLease());
    Hash outputHash = OUTPUT.getReference().id();

    mixers.get(1).previewOutput(TrusteeId.ofMixer(2), outputHash);
    assertThat(announcements.awaitPreview(TrusteeId.ofMixer(1))).contains(outputHash);
    mixers.get(1).previewOutput(TrusteeId.ofMixer(2), Hash.compute());
    mixers.get(3).previewOutput(TrusteeId.ofMixer(2), Hash.compute());
    assertThat(announcements.awaitPreview(TrusteeId.ofMixer(3))).contains(Hash.compute());
    driver.expireLease();
    publishState();

    assertThat(announcements.awaitPreview(TrusteeId.ofMixer(1))).contains(outputHash);
    assertThat(announcements.awaitPreview(TrusteeId.ofMixer(4))).isEmpty();
  }

  @Test
  void holderCannotAnnounceALoggedBlobToDelayItsReaders() {
    loggedBlobs = List.of(OUTPUT.getReference());
    startRelays(Map.of());

    assertRefused(announceBlob(HOLDER, OUTPUT), "upload_not_expected");
  }

  private void startRelays(Map<TrusteeId, UnaryOperator<RouteHandler>> faults) {
    for (TrusteeId trustee : ELECTION.getManifest().getTrustees()) {
      if (trustee.isMixer()) {
        mixers.add(
            new BlobRelay(
                cluster.vertx,
                ELECTION.getManifest(),
                cluster.addresses,
                ELECTION.getKey(trustee),
                RelayStorage.NONE));
      }
      BlobRelay relay =
          trustee.isMixer() ? mixers.getLast() : cluster.services.get(trustee.index()).getRelay();
      Router router =
          (trustee.isMixer() ? cluster.mixerRouters : cluster.nodeRouters).get(trustee.index());
      relay.addRoutes(router, faults.getOrDefault(trustee, UnaryOperator.identity()));
    }
    publishState();
  }

  /** Publishes the driver's state with a turnout that would take too long to cast. */
  private void publishState() {
    ElectionSnapshot state = driver.getSnapshot();
    ElectionSnapshot enlarged =
        new ElectionSnapshot(
            state.manifest(),
            state.logSize(),
            state.clock(),
            state.schedule(),
            state.mixerCeremony(),
            state.replicaCeremony(),
            new Turnout(BALLOT_COUNT, BALLOT_COUNT),
            state.rollChanges(),
            state.commitments(),
            state.cascade(),
            state.count(),
            loggedBlobs,
            state.ballotContext());
    cluster.publishLog(driver, enlarged);
    mixers.forEach(mixer -> mixer.recordSnapshot(enlarged));
  }

  /** Uploads the output, and asserts that every acknowledging replica has it on disk. */
  private void uploadOutput() throws IOException {
    Blob countingBlob =
        new Blob() {
          @Override
          public BlobDescriptor getDescriptor() {
            return OUTPUT.getDescriptor();
          }

          @Override
          public byte[] readChunk(int chunkIndex) {
            sentChunkCount.incrementAndGet();
            return OUTPUT.readChunk(chunkIndex);
          }
        };
    StoredBlob stored =
        mixers
            .getFirst()
            .uploadBlob(ELECTION.getFirstEntryHash(), countingBlob, cluster.connectAsMixer())
            .join();
    stored.verify(ELECTION.getManifest().getLogIdentity(), ELECTION.getFirstEntryHash());
    for (ReplicaSignature acknowledgement : stored.acknowledgements()) {
      BlobStore store =
          BlobStore.open(directory.resolve("replica-" + acknowledgement.replicaIndex()));
      assertThat(store.findMissingChunks(OUTPUT.getDescriptor())).isEmpty();
    }
  }

  private CompletableFuture<Response> announceBlob(TrusteeId sender, Blob blob) {
    return connect(sender, TrusteeId.ofMixer(1))
        .post("/v1/relay/blobs", blob.getDescriptor().toBytes(), 0, Duration.ofMinutes(1));
  }

  private HttpEndpoint connect(TrusteeId client, TrusteeId server) {
    HttpClientOptions options =
        new NodeTls(ELECTION.getKey(client).getSigningKey(), ELECTION.getManifest().getElectionId())
            .configureClient(
                new HttpClientOptions(), ELECTION.getManifest().getIdentity(server).signingKey());
    endpoints.add(
        HttpEndpoint.open(
            cluster.vertx,
            URI.create("https://" + cluster.addresses.getNodeAddress(server)),
            options,
            1));
    return endpoints.getLast();
  }

  private static void assertReceived(BlobRelay relay) throws IOException {
    assertThat(Hash.compute(relay.openBlob(OUTPUT.getReference(), NO_BOARD).readAllBytes()))
        .isEqualTo(Hash.compute(OUTPUT.readAllBytes()));
  }

  private static void assertRefused(CompletableFuture<Response> response, String expectedCode) {
    assertThatThrownBy(() -> Futures.await(response))
        .isInstanceOfSatisfying(
            HttpStatusException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(expectedCode));
  }

  private static MemoryBlob createBlob(int recordCount, int seed) {
    byte[] records = new byte[recordCount * Point.BYTE_COUNT];
    new SplittableRandom(seed).nextBytes(records);
    return MemoryBlob.of(Point.BYTE_COUNT, records);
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
