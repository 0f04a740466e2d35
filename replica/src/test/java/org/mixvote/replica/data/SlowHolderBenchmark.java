package org.mixvote.replica.data;

import io.vertx.core.http.HttpClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Directories;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Scalar;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.relay.RelayStorage;

/**
 * Times how long a holder on 250 Mbit/s needs to store a shuffle of 4,000,000 ballots on a quorum.
 * The relays, replicas and sockets are real; the holder's link is a queue in this process. Each
 * argument is one run, of which the first warms up. In a run named {@code attack}, a third of the
 * relays send nothing, and 2 replicas also draw every chunk from the holder by both routes. Needs a
 * heap of 6 GiB.
 */
final class SlowHolderBenchmark {
  private static final int BALLOT_COUNT = 4_000_000;
  private static final int MIXER_COUNT = 6;
  private static final int FAULTY_MIXER_COUNT = 2;
  private static final int FAULTY_REPLICA_COUNT = 2;
  private static final int GREEDY_REQUEST_COUNT = 16;
  private static final TrusteeId HOLDER = TrusteeId.ofMixer(0);

  /** The payload of TCP and TLS on 250 Mbit/s. */
  private static final double LINK_BYTES_PER_NANOSECOND = 238e6 / Byte.SIZE / 1e9;

  /** The minimum machine's proof, which follows its output. */
  private static final Duration PROOF_DURATION = Duration.ofSeconds(10);

  private final TestElection election =
      new TestElection(
          7,
          MIXER_COUNT,
          1,
          builder ->
              builder
                  .setMinimumBallotCount(1)
                  .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
  private final Manifest manifest = election.getManifest();
  private final boolean isAttacked;
  private final List<BlobRelay> mixers = new ArrayList<>();
  private final List<HttpEndpoint> endpoints = new ArrayList<>();
  private long linkIdleNanos = System.nanoTime();
  private long sentByteCount;

  private SlowHolderBenchmark(boolean isAttacked) {
    this.isAttacked = isAttacked;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    for (String argument : arguments) {
      Path directory = Files.createTempDirectory("slow-holder");
      try {
        new SlowHolderBenchmark(argument.equals("attack")).measureUpload(directory);
      } finally {
        Directories.deleteDirectory(directory);
      }
    }
    System.exit(0);
  }

  private void measureUpload(Path directory) throws IOException, InterruptedException {
    MemoryBlob output = RelayFixture.createBlob(2 * BALLOT_COUNT, 1);
    int replyRecordCount = manifest.getShuffleScheme().getReplyRecordCount(BALLOT_COUNT);
    MemoryBlob reply =
        MemoryBlob.of(Scalar.BYTE_COUNT, new byte[Scalar.BYTE_COUNT * replyRecordCount]);
    try (DataCluster cluster = new DataCluster(election, directory, this::addFaultyRoutes)) {
      startRelays(cluster);
      BoardConnection connection = cluster.connectAsMixer();
      long startNanos = System.nanoTime();
      cluster.vertx.setPeriodic(5000, _ -> printProgress(startNanos));
      CompletableFuture<?> outputUpload = startUpload(cluster, connection, output);
      Thread.sleep(PROOF_DURATION);
      startUpload(cluster, connection, reply).join();
      outputUpload.join();
      synchronized (this) {
        System.out.printf(
            "stored after %.1f s and %.2f copies%n",
            (System.nanoTime() - startNanos) / 1e9,
            (double) sentByteCount
                / (output.getReference().getByteCount() + reply.getReference().getByteCount()));
      }
      mixers.forEach(BlobRelay::close);
    }
  }

  private synchronized void printProgress(long startNanos) {
    System.out.printf(
        "%.0f s: %s MB sent%n", (System.nanoTime() - startNanos) / 1e9, sentByteCount / 1_000_000);
  }

  private void startRelays(DataCluster cluster) {
    for (TrusteeId trustee : manifest.getTrustees()) {
      if (trustee.isMixer()) {
        mixers.add(
            new BlobRelay(
                cluster.vertx,
                manifest,
                cluster.addresses,
                election.getKey(trustee),
                RelayStorage.NONE));
        mixers
            .getLast()
            .addRoutes(cluster.mixerRouters.get(trustee.index()), selectDecorator(trustee));
      } else {
        cluster
            .services
            .get(trustee.index())
            .getRelay()
            .addRoutes(cluster.nodeRouters.get(trustee.index()), selectDecorator(trustee));
      }
    }
    ElectionDriver driver = new ElectionDriver(election);
    driver.openPolls();
    driver.castBallot(0, 1);
    driver.closePolls();
    driver.postReady(HOLDER);
    ElectionSnapshot state =
        RelayFixture.enlargeTurnout(driver.getSnapshot(), BALLOT_COUNT, List.of());
    cluster.publishLog(driver, state);
    mixers.forEach(mixer -> mixer.recordSnapshot(state));
  }

  private UnaryOperator<RouteHandler> selectDecorator(TrusteeId trustee) {
    if (trustee.equals(HOLDER)) {
      return handler ->
          request ->
              handler
                  .handle(request)
                  .thenCompose(
                      response -> sendBytes(response.getBody().length).thenApply(_ -> response));
    }
    return isFaulty(trustee) ? _ -> _ -> new CompletableFuture<>() : UnaryOperator.identity();
  }

  private boolean isFaulty(TrusteeId trustee) {
    return isAttacked
        && (trustee.isMixer()
            ? trustee.index() >= MIXER_COUNT - FAULTY_MIXER_COUNT
            : trustee.index() < FAULTY_REPLICA_COUNT);
  }

  /**
   * A faulty replica reports a failed relay, always lacks every chunk, and acknowledges nothing.
   */
  private void addFaultyRoutes(int replicaIndex, Router router) {
    if (!isFaulty(TrusteeId.ofReplica(replicaIndex))) {
      return;
    }
    RouteHandler refusal =
        _ ->
            CompletableFuture.failedFuture(
                new HttpStatusException(409, "blob_incomplete", "faulty"));
    router.addPost("/v1/relay/blobs", 1 << 20, DataCluster.MOCK_LIMIT, refusal);
    router.addPost("/blob/:id/acknowledgement", 0, DataCluster.MOCK_LIMIT, refusal);
    router.addPut(
        "/blob/:id/descriptor",
        1 << 20,
        DataCluster.MOCK_LIMIT,
        request -> {
          int chunkCount = BlobDescriptor.fromBytes(request.getBody()).getChunkCount();
          ByteWriter writer = new ByteWriter().writeUint32(chunkCount);
          IntStream.range(0, chunkCount).forEach(writer::writeUint32);
          return CompletableFuture.completedFuture(Response.ofBytes(writer.toBytes()));
        });
    router.addPut(
        "/blob/:id/:chunk",
        2 << 20,
        DataCluster.MOCK_LIMIT,
        _ -> CompletableFuture.completedFuture(Response.ofNoContent()));
  }

  private CompletableFuture<?> startUpload(
      DataCluster cluster, BoardConnection connection, MemoryBlob blob) {
    Blob throttled =
        new Blob() {
          @Override
          public BlobDescriptor getDescriptor() {
            return blob.getDescriptor();
          }

          @Override
          public byte[] readChunk(int chunkIndex) {
            byte[] chunk = blob.readChunk(chunkIndex);
            // The holder's route delays a relayed chunk without blocking one of these threads.
            if (!Thread.currentThread().getName().startsWith("relay-storage")) {
              sendBytes(chunk.length).join();
            }
            return chunk;
          }
        };
    CompletableFuture<?> upload =
        mixers.getFirst().uploadBlob(election.getFirstEntryHash(), throttled, connection);
    manifest.getTrustees().stream()
        .filter(trustee -> !trustee.isMixer() && isFaulty(trustee))
        .forEach(replica -> requestAllChunks(cluster, replica, blob.getDescriptor()));
    return upload;
  }

  private void requestAllChunks(DataCluster cluster, TrusteeId replica, BlobDescriptor descriptor) {
    HttpClientOptions options =
        new NodeTls(election.getKey(replica).getSigningKey(), manifest.getElectionId())
            .configureClient(new HttpClientOptions(), manifest.getIdentity(HOLDER).signingKey());
    HttpEndpoint holder =
        HttpEndpoint.open(
            cluster.vertx, cluster.addresses.getNodeUrl(HOLDER), options, GREEDY_REQUEST_COUNT);
    endpoints.add(holder);
    AtomicInteger nextIndex = new AtomicInteger();
    for (int count = 0; count < GREEDY_REQUEST_COUNT; count++) {
      Thread.startVirtualThread(
          () -> {
            for (int index = nextIndex.getAndIncrement();
                index < descriptor.getChunkCount();
                index = nextIndex.getAndIncrement()) {
              String path =
                  "/v1/relay/blobs/%s/%s/%s".formatted(HOLDER.index(), descriptor.getId(), index);
              holder
                  .get(path, 2 << 20, Duration.ofMinutes(5))
                  .thenCompose(
                      _ -> holder.post(path + "/receipt", new byte[0], 0, Duration.ofMinutes(5)))
                  .handle((_, _) -> true)
                  .join();
            }
          });
    }
  }

  /** Returns a future that succeeds when the holder's link has sent the bytes, in FIFO order. */
  private synchronized CompletableFuture<?> sendBytes(int byteCount) {
    long nowNanos = System.nanoTime();
    sentByteCount += byteCount;
    linkIdleNanos =
        Math.max(linkIdleNanos, nowNanos) + (long) (byteCount / LINK_BYTES_PER_NANOSECOND);
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, linkIdleNanos - nowNanos, TimeUnit.NANOSECONDS);
  }
}
