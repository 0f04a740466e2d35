package org.mixvote.benchmarks.relay;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.BlobShape;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.Turnout;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.PlaceholderMessages;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.key.VerifyingKey;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.relay.RelayStorage;

/**
 * Times the relay alone, on random blobs of a shuffle's size. The first lease warms up the JVM, and
 * later ones run with all cores busy. Each trustee is one process. There is no board: all derive
 * the same test election and start each lease by their clocks, which must be synchronized. The test
 * election's keys are public.
 */
public final class RelayBenchmark implements AutoCloseable {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(15);
  private static final int MAXIMUM_LEASE_COUNT = 4;
  private static final int EVENT_LOOP_COUNT = 4;
  private static final String USAGE =
      "usage: RelayBenchmark ADDRESSES.json replica|mixer INDEX BALLOT_COUNT START_EPOCH_SECONDS";

  private final Vertx vertx = VertxFactory.createVertx(EVENT_LOOP_COUNT);
  private final TrusteeId self;
  private final int ballotCount;
  private final List<TrusteeId> holders;
  private final Manifest manifest;
  private final ElectionDriver driver;
  private final PlaceholderMessages placeholders;
  private final BlobRelay relay;
  private final BoardConnection connection;
  private final HttpListener listener;
  private volatile boolean isClosed;

  private RelayBenchmark(AddressBook addresses, TrusteeId self, int ballotCount)
      throws IOException {
    int mixerCount = addresses.mixers().size();
    TestElection election =
        new TestElection(
            addresses.replicas().size(),
            mixerCount,
            1,
            builder ->
                builder
                    .setMinimumBallotCount(1)
                    .setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
    KeyFile key = election.getKey(self);
    this.self = self;
    this.ballotCount = ballotCount;
    holders =
        IntStream.range(0, Math.min(mixerCount - 1, MAXIMUM_LEASE_COUNT))
            .mapToObj(TrusteeId::ofMixer)
            .toList();
    manifest = election.getManifest();
    driver = new ElectionDriver(election);
    placeholders = new PlaceholderMessages(election);
    relay = new BlobRelay(vertx, manifest, addresses, key, RelayStorage.NONE);
    connection = BoardConnection.connectNode(vertx, manifest, addresses, key.getSigningKey());
    listener = startListener(addresses.getNodeAddress(self), key);
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 5) {
      System.err.println(USAGE);
      System.exit(2);
    }
    AddressBook addresses = AddressBook.read(Path.of(arguments[0]));
    TrusteeId self = new TrusteeId(Role.parse(arguments[1]), Integer.parseInt(arguments[2]));
    Instant startTime = Instant.ofEpochSecond(Long.parseLong(arguments[4]));
    try (var benchmark = new RelayBenchmark(addresses, self, Integer.parseInt(arguments[3]))) {
      benchmark.runLeases(startTime);
    } catch (IOException | RuntimeException exception) {
      // If the constructor failed, the event loops are still running.
      System.err.println("error: " + exception);
      System.exit(1);
    }
  }

  private HttpListener startListener(Address address, KeyFile key) throws IOException {
    Router router = new Router();
    relay.addRoutes(router, UnaryOperator.identity());
    List<VerifyingKey> peerKeys =
        manifest.getTrustees().stream()
            .map(peer -> manifest.getIdentity(peer).signingKey())
            .toList();
    HttpServerOptions options =
        new NodeTls(key.getSigningKey(), manifest.getElectionId())
            .configureServer(new HttpServerOptions(), peerKeys)
            .setHost(address.host())
            .setPort(address.port());
    return Futures.await(HttpListener.start(vertx, options, router, ListenerLimits.NODE));
  }

  private void runLeases(Instant startTime) throws IOException {
    startCascade();
    List<Blob> ownBlobs =
        holders.contains(self)
            ? BlobShape.ofShuffle(manifest, ballotCount).stream().map(this::generateBlob).toList()
            : List.of();
    if (Instant.now().isAfter(startTime)) {
      throw new IllegalArgumentException("the start time " + startTime + " passed during set-up");
    }
    sleepUntil(startTime);
    for (int leaseIndex = 0; leaseIndex < holders.size(); leaseIndex++) {
      Instant leaseStartTime = startTime.plus(LEASE_DURATION.multipliedBy(leaseIndex));
      if (leaseIndex == 1) {
        startCpuLoad();
      }
      relay.recordSnapshot(createSnapshot());
      if (driver.getLease().holder().equals(self)) {
        // Each upload fails after its delivery, because no process here acknowledges storage.
        for (Blob blob : ownBlobs) {
          var _ = relay.uploadBlob(driver.getSnapshot().getFirstEntryHash(), blob, connection);
        }
      } else {
        timeDelivery(driver.getLease(), leaseStartTime);
      }
      sleepUntil(leaseStartTime.plus(LEASE_DURATION));
      driver.expireLease();
    }
  }

  private void startCascade() {
    driver.openPolls();
    driver.castBallot(
        0, Collections.nCopies(manifest.getQuestions().size(), 1).toArray(Integer[]::new));
    driver.closePolls();
    // Each process encrypts another ballot, but all must lease the same list.
    TrusteeId lastMixer = manifest.getCommittee(Role.MIXER).getMembers().getLast();
    driver.postReady(lastMixer);
    driver.postMessage(lastMixer, placeholders.createShuffle(driver.getLease(), 1, Hash.compute()));
    driver.decideReview(driver.getCascade().getShuffles().getLast(), /* isValid= */ true);
    holders.forEach(driver::postReady);
  }

  /** Returns the driver's snapshot with a turnout of {@code ballotCount}, which sizes the blobs. */
  private ElectionSnapshot createSnapshot() {
    ElectionSnapshot actual = driver.getSnapshot();
    return new ElectionSnapshot(
        actual.manifest(),
        actual.logSize(),
        actual.clock(),
        actual.schedule(),
        actual.mixerCeremony(),
        actual.replicaCeremony(),
        new Turnout(ballotCount, ballotCount),
        actual.rollChanges(),
        actual.commitments(),
        actual.cascade(),
        actual.count(),
        List.of(),
        actual.ballotContext());
  }

  private Blob generateBlob(BlobShape shape) {
    return MemoryBlob.generate(
        shape.recordSize(),
        shape.recordCount(),
        (fromIndex, toIndex) -> {
          byte[] records = new byte[(toIndex - fromIndex) * shape.recordSize()];
          new SplittableRandom().nextBytes(records);
          return records;
        });
  }

  /** Loads every core, as the verification of a shuffle does. */
  private void startCpuLoad() {
    for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (!isClosed) {
                  var _ = ThreadLocalRandom.current().nextLong();
                }
              });
    }
  }

  private void timeDelivery(Lease lease, Instant startTime) throws IOException {
    Announcements announcements = relay.getAnnouncements(lease);
    var report =
        Futures.callAsync(
            () ->
                "lease of %s: output after %s ms, reply after %s ms"
                    .formatted(
                        lease.holder(),
                        timeBlob(announcements.awaitOutput(), startTime),
                        timeBlob(announcements.awaitReply(), startTime)),
            task -> Thread.ofPlatform().daemon().start(task));
    vertx.setTimer(
        LEASE_DURATION.toMillis(),
        _ ->
            report.completeExceptionally(
                new IOException(
                    "the blobs of %s did not arrive within %s"
                        .formatted(lease.holder(), LEASE_DURATION))));
    System.out.println(Futures.await(report));
  }

  /**
   * Returns the milliseconds from {@code startTime} until every chunk has passed its hash check.
   */
  private long timeBlob(Optional<BlobReference> reference, Instant startTime) throws IOException {
    Blob blob =
        relay.openBlob(
            reference.orElseThrow(),
            missing -> {
              throw new IOException("the relay did not deliver blob " + missing.id());
            });
    for (int index = 0; index < blob.getDescriptor().getChunkCount(); index++) {
      blob.readChunk(index);
    }
    return Duration.between(startTime, Instant.now()).toMillis();
  }

  private static void sleepUntil(Instant time) throws InterruptedIOException {
    Futures.sleep(Duration.between(Instant.now(), time));
  }

  @Override
  public void close() {
    isClosed = true;
    relay.close();
    connection.close();
    listener.close();
    vertx.close().await();
  }
}
