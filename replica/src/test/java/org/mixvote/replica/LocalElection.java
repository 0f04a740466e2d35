package org.mixvote.replica;

import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.fail;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.client.voting.VoterSession;
import org.mixvote.common.PortAllocator;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotDraft;
import org.mixvote.election.manifest.ManifestBuilder;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.page.VotingPage;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.admission.TrustedProxies;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;
import org.mixvote.trustee.TrusteeDecorator;
import org.mixvote.trustee.mixer.Mixer;
import org.mixvote.trustee.mixer.MixerConfiguration;
import org.mixvote.trustee.node.ResourceStack;

/** A rehearsal with one mixer whose nodes run in the test's process, on loopback. */
final class LocalElection implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final PortAllocator PORTS = new PortAllocator();

  private final ResourceStack resources = new ResourceStack();
  private final Vertx vertx = VertxFactory.createVertx(1);
  private final Path directory;
  private final TestElection election;
  private volatile AddressBook addresses;
  private Clock clock = Clock.systemUTC();

  LocalElection(Path directory, int replicaCount) throws IOException {
    this(directory, replicaCount, 40);
  }

  LocalElection(Path directory, int replicaCount, int rollSize) throws IOException {
    this(directory, replicaCount, rollSize, UnaryOperator.identity());
  }

  LocalElection(
      Path directory, int replicaCount, int rollSize, UnaryOperator<ManifestBuilder> customizer)
      throws IOException {
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS);
    this.directory = directory;
    election =
        new TestElection(
            replicaCount,
            1,
            rollSize,
            builder ->
                customizer.apply(
                    builder
                        .setRehearsal(true)
                        .setMinimumBallotCount(1)
                        .setRevoteIntervalMs(600_000)
                        .setOpeningTime(now)
                        .setClosingTime(now.plusHours(1))));
    election.getRoll().write(directory.resolve("roll"));
    Iterator<Address> freeAddresses = findFreeAddresses(3 * replicaCount + 1).iterator();
    List<ReplicaAddresses> replicas = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      Address listener = freeAddresses.next();
      replicas.add(
          new ReplicaAddresses(
              URI.create("http://127.0.0.1:" + listener.port()),
              listener,
              freeAddresses.next(),
              freeAddresses.next(),
              null));
      Replica.initialize(
          directory.resolve("replica-" + index),
          election.getManifest(),
          election.getKey(TrusteeId.ofReplica(index)));
    }
    addresses = new AddressBook(replicas, List.of(new MixerAddresses(freeAddresses.next(), null)));
    resources.addResource(() -> vertx.close().await());
  }

  TestElection getElection() {
    return election;
  }

  AddressBook getAddresses() {
    return addresses;
  }

  /** Gives a stopped replica new addresses, which include one for its admin listener. */
  void moveReplica(int index) throws IOException {
    List<Address> free = findFreeAddresses(4);
    List<ReplicaAddresses> replicas = new ArrayList<>(addresses.replicas());
    replicas.set(
        index,
        new ReplicaAddresses(
            URI.create("http://" + free.get(0)),
            free.get(0),
            free.get(1),
            free.get(2),
            free.get(3)));
    addresses = new AddressBook(replicas, addresses.mixers());
  }

  /** Sets the clock of the replicas that start from now on. */
  void setClock(Clock clock) {
    this.clock = clock;
  }

  Vertx getVertx() {
    return vertx;
  }

  Replica startReplica(int index) throws IOException {
    return startReplica(index, Optional.empty());
  }

  Replica startReplica(int index, Optional<PublicCertificate> certificate) throws IOException {
    return startReplica(index, certificate, Optional.empty());
  }

  Replica startReplica(
      int index, Optional<PublicCertificate> certificate, Optional<VotingPage> page)
      throws IOException {
    return startReplica(index, certificate, page, ReplicaDecorator.NONE);
  }

  Replica startReplica(
      int index,
      Optional<PublicCertificate> certificate,
      Optional<VotingPage> page,
      ReplicaDecorator decorator)
      throws IOException {
    Replica replica =
        Replica.start(
            new ReplicaConfiguration(
                election.getManifest(),
                this::getAddresses,
                election.getKey(TrusteeId.ofReplica(index)),
                directory.resolve("roll"),
                directory.resolve("replica-" + index),
                certificate,
                page,
                TrustedProxies.NONE),
            decorator,
            clock);
    resources.addResource(replica);
    return replica;
  }

  Mixer startMixer() throws IOException {
    return startMixer(TrusteeDecorator.NONE);
  }

  Mixer startMixer(TrusteeDecorator decorator) throws IOException {
    Mixer mixer =
        Mixer.start(
            new MixerConfiguration(
                election.getManifest(),
                addresses,
                election.getKey(TrusteeId.ofMixer(0)),
                directory.resolve("mixer")),
            decorator);
    resources.addResource(mixer);
    return mixer;
  }

  VoterClient connectClient() {
    return VoterClient.connect(vertx, election.getManifest(), addresses.getPublicUrls());
  }

  HttpEndpoint openEndpoint(int replicaIndex) {
    return HttpEndpoint.open(vertx, addresses.getPublicUrls().get(replicaIndex));
  }

  BallotDraft encryptAnswer(VoterClient client, int answer) {
    return BallotDraft.encrypt(
        client.fetchBallotContext(TIMEOUT).join(),
        election.getManifest().getAnswerCodec().encode(List.of(answer)));
  }

  Ballot buildBallot(VoterClient client, int rollIndex, int answer) throws IOException {
    client.fetchBallotContext(TIMEOUT).join();
    return new VoterSession(client, rollIndex, election.getCredential(rollIndex))
        .buildBallot(List.of(answer), TIMEOUT);
  }

  static BallotReceipt saveBallot(VoterClient client, Ballot ballot) {
    return (client.castBallot(ballot, TIMEOUT).join() instanceof CastOutcome.Saved saved)
        ? saved.receipt()
        : fail("the ballot was not saved");
  }

  /** Returns the status and code of an error response, such as {@code 422 polls_closed}. */
  static String getError(CompletableFuture<Response> response) {
    HttpStatusException error =
        catchThrowableOfType(HttpStatusException.class, () -> Futures.await(response));
    return error == null ? "none" : error.getStatusCode() + " " + error.getErrorCode();
  }

  @Override
  public void close() {
    resources.close();
  }

  /** Never returns a port twice, because its node may not have bound it yet, or may restart. */
  static List<Address> findFreeAddresses(int count) throws IOException {
    List<Address> freeAddresses = new ArrayList<>();
    while (freeAddresses.size() < count) {
      freeAddresses.add(new Address(PortAllocator.HOST, PORTS.allocatePort()));
    }
    return freeAddresses;
  }
}
