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
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.RuleSettings;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Turnout;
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
import org.mixvote.trustee.relay.BlobAnnouncement;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.relay.RelayAssignment;
import org.mixvote.trustee.relay.RelayStorage;

/** The relays of four replicas and five mixers on loopback sockets, in the first lease. */
@Timeout(180)
abstract class RelayFixture {
  static final int MIXER_COUNT = 5;
  static final int BALLOT_COUNT = 130_000;
  static final int CHUNK_COUNT = 16;
  static final TrusteeId HOLDER = TrusteeId.ofMixer(0);
  static final TrusteeId NEXT_HOLDER = TrusteeId.ofMixer(2);
  static final MemoryBlob OUTPUT = createBlob(2 * BALLOT_COUNT, 1);
  static final BlobReader NO_BOARD =
      reference -> {
        throw new IOException("read " + reference.id() + " from the board");
      };

  final TestElection election;
  final ElectionDriver driver;
  final List<BlobRelay> mixers = new ArrayList<>();
  final AtomicInteger sentChunkCount = new AtomicInteger();

  /** Vert.x closes a client that becomes unreachable. */
  final List<HttpEndpoint> endpoints = new ArrayList<>();

  @TempDir Path directory;
  DataCluster cluster;
  List<BlobReference> loggedBlobs = List.of();

  RelayFixture(RuleSettings rules) {
    election =
        new TestElection(
            4, MIXER_COUNT, 1, builder -> builder.setMinimumBallotCount(1).setRuleSettings(rules));
    driver = new ElectionDriver(election);
  }

  @BeforeEach
  void grantLease() throws IOException {
    driver.openPolls();
    driver.castBallot(
        0, election.getManifest().getQuestions().stream().map(_ -> 1).toArray(Integer[]::new));
    if (election.getManifest().getShuffleScheme().hasCommitments()) {
      List.of(HOLDER, NEXT_HOLDER).forEach(mixer -> driver.decideCommitment(mixer, true));
    }
    driver.closePolls();
    driver.postReady(HOLDER);
    cluster = new DataCluster(election, directory);
  }

  @AfterEach
  void stopNodes() {
    mixers.forEach(BlobRelay::close);
    cluster.close();
  }

  void startRelays(Map<TrusteeId, UnaryOperator<RouteHandler>> faults) {
    for (TrusteeId trustee : election.getManifest().getTrustees()) {
      if (trustee.isMixer()) {
        mixers.add(
            new BlobRelay(
                cluster.vertx,
                election.getManifest(),
                cluster.addresses,
                election.getKey(trustee),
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
  void publishState() {
    ElectionSnapshot enlarged = enlargeTurnout(driver.getSnapshot(), BALLOT_COUNT, loggedBlobs);
    cluster.publishLog(driver, enlarged);
    mixers.forEach(mixer -> mixer.recordSnapshot(enlarged));
  }

  static ElectionSnapshot enlargeTurnout(
      ElectionSnapshot state, int ballotCount, List<BlobReference> loggedBlobs) {
    return new ElectionSnapshot(
        state.manifest(),
        state.logSize(),
        state.clock(),
        state.schedule(),
        state.mixerCeremony(),
        state.replicaCeremony(),
        new Turnout(ballotCount, ballotCount),
        state.rollChanges(),
        state.commitments(),
        state.cascade(),
        state.count(),
        loggedBlobs,
        state.ballotContext());
  }

  /** Uploads the output, and asserts that every acknowledging replica has it on disk. */
  void uploadOutput() throws IOException {
    StoredBlob stored =
        mixers
            .get(driver.getLease().holder().index())
            .uploadBlob(election.getFirstEntryHash(), countReads(OUTPUT), cluster.connectAsMixer())
            .join();
    stored.verify(election.getManifest().getLogIdentity(), election.getFirstEntryHash());
    for (ReplicaSignature acknowledgement : stored.acknowledgements()) {
      BlobStore store =
          BlobStore.open(directory.resolve("replica-" + acknowledgement.replicaIndex()));
      assertThat(store.findMissingChunks(OUTPUT.getDescriptor())).isEmpty();
    }
  }

  CompletableFuture<Response> announceBlob(TrusteeId sender, Blob blob) {
    return announceBlob(sender, blob, RelayAssignment.ofAllRelays(driver.getLease().inputHash()));
  }

  CompletableFuture<Response> announceBlob(
      TrusteeId sender, Blob blob, RelayAssignment assignment) {
    BlobAnnouncement announcement = new BlobAnnouncement(assignment, blob.getDescriptor());
    return connect(sender, TrusteeId.ofMixer(1))
        .post("/v1/relay/blobs", announcement.toBytes(), 0, Duration.ofMinutes(1));
  }

  HttpEndpoint connect(TrusteeId client, TrusteeId server) {
    HttpClientOptions options =
        new NodeTls(election.getKey(client).getSigningKey(), election.getManifest().getElectionId())
            .configureClient(
                new HttpClientOptions(), election.getManifest().getIdentity(server).signingKey());
    endpoints.add(
        HttpEndpoint.open(
            cluster.vertx,
            URI.create("https://" + cluster.addresses.getNodeAddress(server)),
            options,
            1));
    return endpoints.getLast();
  }

  static void assertReceived(BlobRelay relay) throws IOException {
    assertThat(Hash.compute(relay.openBlob(OUTPUT.getReference(), NO_BOARD).readAllBytes()))
        .isEqualTo(Hash.compute(OUTPUT.readAllBytes()));
  }

  static void assertRefused(CompletableFuture<Response> response, String expectedCode) {
    assertThatThrownBy(() -> Futures.await(response))
        .isInstanceOfSatisfying(
            HttpStatusException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(expectedCode));
  }

  static MemoryBlob createBlob(int recordCount, int seed) {
    byte[] records = new byte[recordCount * Point.BYTE_COUNT];
    new SplittableRandom(seed).nextBytes(records);
    return MemoryBlob.of(Point.BYTE_COUNT, records);
  }

  Blob countReads(MemoryBlob blob) {
    return new Blob() {
      @Override
      public BlobDescriptor getDescriptor() {
        return blob.getDescriptor();
      }

      @Override
      public byte[] readChunk(int chunkIndex) {
        sentChunkCount.incrementAndGet();
        return blob.readChunk(chunkIndex);
      }
    };
  }
}
