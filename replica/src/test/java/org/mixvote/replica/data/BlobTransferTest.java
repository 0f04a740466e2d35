package org.mixvote.replica.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.http.HttpClientOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.blob.BlobStore;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.board.BoardSource;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

@Timeout(120)
class BlobTransferTest {
  private static final int ROLL_SIZE = 3;
  private static final TestElection ELECTION = new TestElection(7, 2, ROLL_SIZE);
  private static final TrusteeId MIXER = TrusteeId.ofMixer(0);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ElectionDriver driver = new ElectionDriver(ELECTION);
  private final MemoryBlob blob = createBlob(ROLL_SIZE, 0);
  @TempDir private Path directory;

  @BeforeEach
  void completeCeremony() {
    driver.completeCeremony();
  }

  @Test
  void uploadCollectsAQuorumDespiteAFalseAndAWithheldAcknowledgement() throws IOException {
    List<RouteHandler> handlers =
        List.of(
            _ -> CompletableFuture.completedFuture(Response.ofBytes(new byte[64])),
            _ -> new CompletableFuture<>());
    BiConsumer<Integer, Router> mocks =
        (index, router) -> {
          if (index < 2) {
            router.addPost(
                "/blob/:id/acknowledgement", 0, DataCluster.MOCK_LIMIT, handlers.get(index));
          }
        };
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks)) {
      cluster.publishLog(driver);
      StoredBlob stored =
          cluster.connectAsMixer().uploadBlob(ELECTION.getFirstEntryHash(), blob, Map.of()).join();
      stored.verify(ELECTION.getManifest().getLogIdentity(), ELECTION.getFirstEntryHash());
      assertThat(stored.acknowledgements())
          .extracting(ReplicaSignature::replicaIndex)
          .containsExactly(2, 3, 4, 5, 6);
      assertThat(getChunkFile(6, blob)).hasBinaryContent(blob.readChunk(0));
    }
  }

  @Test
  void readerRestoresABlobFromTheOnlyHonestCopy() throws IOException {
    MemoryBlob largeBlob = createBlob(100_000, 0);
    BlobStore.open(directory.resolve("replica-6")).writeBlob(largeBlob);
    List<RouteHandler> handlers =
        List.of(
            _ -> CompletableFuture.completedFuture(Response.ofBytes(largeBlob.readChunk(0))),
            _ -> new CompletableFuture<>());
    BiConsumer<Integer, Router> mocks =
        (index, router) -> {
          if (index < 2) {
            router.addGet("/blob/*path", DataCluster.MOCK_LIMIT, handlers.get(index));
          }
        };
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks)) {
      Blob restored = cluster.services.get(3).getBlobReader().openBlob(largeBlob.getReference());
      assertThat(restored.readAllBytes()).isEqualTo(largeBlob.readAllBytes());
      assertThat(cluster.openPublicSource(3).openBlob(largeBlob.getReference()).readAllBytes())
          .isEqualTo(largeBlob.readAllBytes());
      assertThatThrownBy(() -> cluster.openPublicSource(0).readChunk(largeBlob.getDescriptor(), 1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("/1: the chunk does not match");
    }
  }

  @Test
  void twoReplicasCannotKeepATrusteeRetryingButThreeCan() throws IOException {
    AtomicInteger overloadedCount = new AtomicInteger(2);
    AtomicInteger attemptCount = new AtomicInteger();
    BiConsumer<Integer, Router> mocks =
        (index, router) ->
            router.addGet(
                "/blob/*path",
                DataCluster.MOCK_LIMIT,
                _ -> {
                  if (index == 0 && attemptCount.incrementAndGet() > 2) {
                    return CompletableFuture.completedFuture(Response.ofBytes(blob.readChunk(0)));
                  }
                  throw new HttpStatusException(
                      index < overloadedCount.get() ? 503 : 404, "mock", "mock");
                });
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks)) {
      BoardSource source = cluster.connectAsMixer().getSource();
      assertThatThrownBy(() -> source.readChunk(blob.getDescriptor(), 0))
          .isInstanceOf(IOException.class);

      overloadedCount.set(3);
      attemptCount.set(0);
      assertThat(source.readChunk(blob.getDescriptor(), 0)).isEqualTo(blob.readChunk(0));
    }
  }

  @Test
  void everyReplicaCopiesALoggedBlobAndRepairsLaterDamage() throws IOException {
    MemoryBlob proofRecords = MemoryBlob.of(130, new byte[130 * ROLL_SIZE]);
    BlobStore store = BlobStore.open(directory.resolve("replica-0"));
    store.writeBlob(blob);
    store.writeBlob(proofRecords);
    postCommitment(proofRecords);
    try (DataCluster cluster = new DataCluster(ELECTION, directory)) {
      cluster.publishLog(driver);
      while (!IntStream.range(0, 7).allMatch(index -> Files.exists(getChunkFile(index, blob)))) {
        Futures.sleep(Duration.ofMillis(20));
      }
      Files.write(getChunkFile(4, blob), new byte[33 * ROLL_SIZE]);
      assertThat(cluster.openPublicSource(4).openBlob(blob.getReference()).readAllBytes())
          .isEqualTo(blob.readChunk(0));
    }
  }

  /** Two replicas falsely claim to store every blob. */
  @Test
  void lostBlobIsReportedUntilItsAuthorUploadsItAgain() throws IOException {
    MemoryBlob proofRecords = MemoryBlob.of(130, new byte[130 * ROLL_SIZE]);
    for (int index = 0; index < 7; index++) {
      BlobStore.open(directory.resolve("replica-" + index)).writeBlob(proofRecords);
    }
    BlobStore.open(directory.resolve("replica-6")).writeDescriptor(blob.getDescriptor());
    BiConsumer<Integer, Router> mocks =
        (index, router) -> {
          // A peer's 503 would be retried for 30 s.
          router.addGet(
              "/blob/*path",
              DataCluster.MOCK_LIMIT,
              _ -> CompletableFuture.failedFuture(StaticResponses.createNotFound("mock")));
          if (index < 2) {
            router.addPost(
                "/blob/:id/acknowledgement",
                0,
                DataCluster.MOCK_LIMIT,
                _ -> CompletableFuture.completedFuture(Response.ofBytes(new byte[64])));
          }
        };
    try (DataCluster cluster = new DataCluster(ELECTION, directory, mocks)) {
      DataService replica = cluster.services.get(3);
      waitForLacksBlobs(replica, false);
      postCommitment(proofRecords);
      cluster.publishLog(driver);
      BoardConnection author = cluster.connectAsMixer();

      waitForLacksBlobs(replica, true);
      assertThat(author.isBlobStored(blob.getReference())).isFalse();

      author.uploadBlob(ELECTION.getFirstEntryHash(), blob, Map.of()).join();

      assertThat(author.isBlobStored(blob.getReference())).isTrue();
      waitForLacksBlobs(replica, false);

      Files.delete(getChunkFile(3, blob));

      waitForLacksBlobs(replica, true);
    }
  }

  @Test
  void unrecoverableBlobDoesNotStopTheRepairOfAnother() throws Exception {
    MemoryBlob proofRecords = MemoryBlob.of(130, new byte[130 * ROLL_SIZE]);
    BlobStore store = BlobStore.open(directory.resolve("replica-0"));
    postCommitment(proofRecords);
    AtomicInteger copyCount = new AtomicInteger();
    CountDownLatch repair = new CountDownLatch(1);
    BlobReader peers =
        reference -> {
          if (reference.equals(proofRecords.getReference())) {
            store.writeBlob(proofRecords);
            if (copyCount.incrementAndGet() > 1) {
              repair.countDown();
            }
            return proofRecords;
          }
          // This runs on the reconciler's thread, so no copy is in progress.
          Files.deleteIfExists(getChunkFile(0, proofRecords));
          throw new IOException("no peer has the blob");
        };
    ElectionSnapshot snapshot = driver.getSnapshot();
    DataService.LocalState state =
        new DataService.LocalState(new MemoryLog(ELECTION), () -> snapshot, () -> true);

    try (BlobReconciler reconciler = BlobReconciler.start(state, store, peers)) {
      assertThat(repair.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      assertThat(reconciler.lacksBlobs()).isTrue();
    }
  }

  @Test
  void replicaRefusesUnexpectedIncompleteAndExcessUploads() throws IOException {
    try (DataCluster cluster = new DataCluster(ELECTION, directory);
        HttpEndpoint replica = openNodeEndpoint(ELECTION, cluster)) {
      cluster.publishLog(driver);
      assertThatThrownBy(() -> putDescriptor(replica, createBlob(ROLL_SIZE + 1, 0)))
          .hasMessageContaining("mixer 0 may not upload 4 records");
      String path = "/blob/" + blob.getReference().id();
      assertThatThrownBy(() -> replica.put(path + "/0", blob.readChunk(0), 0, TIMEOUT).join())
          .hasMessageContaining("not on this board");
      IntStream.range(0, 8).forEach(seed -> putDescriptor(replica, createBlob(ROLL_SIZE, seed)));
      assertThatThrownBy(() -> putDescriptor(replica, createBlob(ROLL_SIZE, 8)))
          .hasMessageContaining("limit of 8 blobs");
      assertThatThrownBy(
              () -> replica.put(path + "/0", new byte[33 * ROLL_SIZE], 0, TIMEOUT).join())
          .hasMessageContaining("blob.chunk");
      Supplier<Response> acknowledge =
          () -> replica.post(path + "/acknowledgement", new byte[0], 64, TIMEOUT).join();
      assertThatThrownBy(acknowledge::get).hasMessageContaining("missing chunks");
      replica.put(path + "/0", blob.readChunk(0), 0, TIMEOUT).join();
      assertThat(acknowledge.get().getBody()).hasSize(64);
    }
  }

  /** Each cheater logs its input as its output, so the mixer proves one shuffle many times. */
  @Test
  void cheatersCannotExhaustAQuotaByVoidingLeasesOfOneInput() throws IOException {
    int cheaterCount = 13;
    TestElection election =
        new TestElection(
            4,
            cheaterCount + 1,
            ROLL_SIZE,
            builder ->
                builder
                    .setMinimumBallotCount(1)
                    .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
    ElectionDriver count = new ElectionDriver(election);
    count.openPolls();
    count.castBallot(0, 1);
    count.closePolls();
    int proofRecordCount = election.getManifest().getShuffleScheme().getReplyRecordCount(1);
    try (DataCluster cluster = new DataCluster(election, directory);
        HttpEndpoint replica = openNodeEndpoint(election, cluster)) {
      for (int index = 1; index <= cheaterCount; index++) {
        count.postReady(TrusteeId.ofMixer(index));
        if (index == 1) {
          count.postReady(MIXER);
        } else {
          count.decideReview(count.getCascade().getPendingShuffle().orElseThrow(), false);
        }
        Lease lease = count.getLease();
        count.postMessage(
            lease.holder(),
            new PlaceholderMessages(election).createShuffle(lease, 1, lease.inputHash()));
        cluster.publishLog(count);
        putDescriptor(replica, createBlob(2, 0));
        putDescriptor(replica, createProof(proofRecordCount, index));
      }

      count.decideReview(count.getCascade().getPendingShuffle().orElseThrow(), false);
      cluster.publishLog(count);

      // The base of 8, the output, and a proof for each lease.
      int maximumBlobCount = 8 + 1 + cheaterCount + 1;
      IntStream.range(cheaterCount + 1, maximumBlobCount)
          .forEach(seed -> putDescriptor(replica, createProof(proofRecordCount, seed)));
      assertThatThrownBy(() -> putDescriptor(replica, createProof(proofRecordCount, 0)))
          .hasMessageContaining("limit of " + maximumBlobCount + " blobs");
    }
  }

  private static MemoryBlob createProof(int recordCount, int seed) {
    byte[] records = new byte[32 * recordCount];
    new Random(seed).nextBytes(records);
    return MemoryBlob.of(32, records);
  }

  private void postCommitment(Blob proofRecords) {
    driver.postMessage(
        MIXER,
        new CommitmentMessage(
            ELECTION.acknowledgeBlob(blob.getReference()),
            ELECTION.acknowledgeBlob(proofRecords.getReference()),
            new PlaceholderMessages(ELECTION).createCommitment(MIXER).proof()));
  }

  private static void waitForLacksBlobs(DataService replica, boolean expected) throws IOException {
    while (replica.lacksBlobs() != expected) {
      Futures.sleep(Duration.ofMillis(20));
    }
  }

  private static HttpEndpoint openNodeEndpoint(TestElection election, DataCluster cluster) {
    HttpClientOptions options =
        new NodeTls(election.getKey(MIXER).getSigningKey(), election.getManifest().getElectionId())
            .configureClient(
                new HttpClientOptions(), election.getManifest().getLogIdentity().getReplicaKey(0));
    Address address = cluster.addresses.replicas().getFirst().node();
    return HttpEndpoint.open(
        cluster.vertx, URI.create("https://" + address.host() + ":" + address.port()), options, 1);
  }

  private static void putDescriptor(HttpEndpoint replica, Blob blob) {
    replica
        .put(
            "/" + BoardPaths.getDescriptorPath(blob.getReference().id()),
            blob.getDescriptor().toBytes(),
            100,
            TIMEOUT)
        .join();
  }

  private Path getChunkFile(int replicaIndex, Blob storedBlob) {
    return directory.resolve(
        "replica-" + replicaIndex, storedBlob.getReference().id().toHex(), "0");
  }

  private static MemoryBlob createBlob(int recordCount, int seed) {
    byte[] records = new byte[33 * recordCount];
    new Random(seed).nextBytes(records);
    return MemoryBlob.of(33, records);
  }
}
