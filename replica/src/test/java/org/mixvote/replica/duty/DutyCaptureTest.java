package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.math.Point;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.relay.BlobAnnouncement;
import org.mixvote.trustee.relay.BlobRelay;
import org.mixvote.trustee.relay.RelayAssignment;
import org.mixvote.trustee.relay.RelayStorage;

/**
 * The next holder's read of its predecessor's output from the board never ends, as if a colluding
 * replica delayed its responses.
 */
class DutyCaptureTest extends TrusteeFixture {
  private static final TrusteeId ATTACKER = MIXERS.get(0);
  private static final TrusteeId VICTIM = MIXERS.get(1);
  private static final Blob DECOY =
      MemoryBlob.of(Point.BYTE_COUNT, new byte[2 * BALLOT_COUNT * Point.BYTE_COUNT]);

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final AtomicBoolean isDecoyOpened = new AtomicBoolean();
  private final AtomicBoolean isDecoyReadFromBoard = new AtomicBoolean();

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void nextHolderShufflesInItsFirstLeaseAfterAnUnloggedAnnouncement() throws Exception {
    Router router = new Router();
    AddressBook addresses = startVictimListener(router);
    try (BlobRelay relay =
            new BlobRelay(vertx, MANIFEST, addresses, ELECTION.getKey(VICTIM), RelayStorage.NONE);
        HttpEndpoint victimEndpoint = connectAttacker(addresses)) {
      relay.addRoutes(router, UnaryOperator.identity());
      Interceptor victim = getInterceptor(VICTIM);
      victim.relay = Optional.of(relay);
      victim.readerDecorator = replicas -> reference -> openBlob(reference, relay, replicas);
      queueVictimAfterAttacker();

      var _ =
          victimEndpoint.post(
              "/v1/relay/blobs",
              new BlobAnnouncement(
                      RelayAssignment.ofAllRelays(getCascade().getInput().getHash()),
                      DECOY.getDescriptor())
                  .toBytes(),
              0,
              Duration.ofMinutes(1));
      waitUntil(isDecoyOpened::get);
      board.updateLog(ElectionDriver::expireLease);
      waitUntil(
          () ->
              isDecoyReadFromBoard.get()
                  || trustees.get(VICTIM).getStatus().verifiedShuffleCount() > 0);

      assertThat(isDecoyReadFromBoard).isFalse();
      assertThat(getCascade().findShuffle(VICTIM).orElseThrow().getMessage().attempt()).isOne();
    }
  }

  @Test
  void nextHolderShufflesWhileItStillReadsARejectedOutput() throws Exception {
    getInterceptor(ATTACKER).inputFault = list -> new CiphertextList(list.second(), list.first());
    AtomicBoolean isReadStarted = new AtomicBoolean();
    getInterceptor(VICTIM).readerDecorator =
        replicas ->
            reference -> {
              if (reference.recordCount() != 2 * BALLOT_COUNT) {
                return replicas.openBlob(reference);
              }
              isReadStarted.set(true);
              return Futures.await(new CompletableFuture<>());
            };
    queueVictimAfterAttacker();
    REPLICAS.forEach(replica -> getInterceptor(replica).isWithheld = _ -> !isReadStarted.get());

    getInterceptor(ATTACKER).isWithheld = _ -> false;
    waitUntil(() -> getCascade().getStatus(VICTIM) == CascadeStatus.ACCEPTED);

    assertThat(getCascade().getStatus(ATTACKER)).isEqualTo(CascadeStatus.EXCLUDED);
  }

  /** Grants the attacker a lease, under which it withholds its entry. */
  private void queueVictimAfterAttacker() throws Exception {
    MIXERS.forEach(mixer -> getInterceptor(mixer).isWithheld = ReadyMessage.class::isInstance);
    getInterceptor(ATTACKER).isWithheld = ShuffleMessage.class::isInstance;
    startTrusteesExcept();
    runVoting();
    waitUntil(() -> getCascade().getLease().isPresent());
    getInterceptor(VICTIM).isWithheld = _ -> false;
    waitUntil(() -> getCascade().predictNextHolder().isPresent());
    awaitNextViews();
  }

  private Blob openBlob(BlobReference reference, BlobRelay relay, BlobReader replicas)
      throws IOException {
    if (!reference.equals(DECOY.getReference())) {
      return relay.openBlob(reference, replicas);
    }
    Blob decoy =
        relay.openBlob(
            reference,
            _ -> {
              isDecoyReadFromBoard.set(true);
              return Futures.await(new CompletableFuture<>());
            });
    isDecoyOpened.set(true);
    return decoy;
  }

  /** Returns addresses that all lead to the victim, so that each of its chunk requests fails. */
  private AddressBook startVictimListener(Router router) {
    HttpServerOptions options =
        new NodeTls(ELECTION.getKey(VICTIM).getSigningKey(), ELECTION.getManifest().getElectionId())
            .configureServer(
                new HttpServerOptions().setHost("127.0.0.1").setPort(0),
                List.of(MANIFEST.getIdentity(ATTACKER).signingKey()));
    int port = HttpListener.start(vertx, options, router, ListenerLimits.NODE).join().getPort();
    Address address = new Address("127.0.0.1", port);
    return new AddressBook(
        Collections.nCopies(
            REPLICAS.size(),
            new ReplicaAddresses(URI.create("http://" + address), address, address, address, null)),
        Collections.nCopies(MIXERS.size(), new MixerAddresses(address, null)));
  }

  private HttpEndpoint connectAttacker(AddressBook addresses) {
    HttpClientOptions options =
        new NodeTls(
                ELECTION.getKey(ATTACKER).getSigningKey(), ELECTION.getManifest().getElectionId())
            .configureClient(new HttpClientOptions(), MANIFEST.getIdentity(VICTIM).signingKey());
    return HttpEndpoint.open(vertx, addresses.getNodeUrl(VICTIM), options, 1);
  }
}
