package org.mixvote.trustee.mixer;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.mixvote.common.PortAllocator;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.MixerAddresses;
import org.mixvote.election.participant.ReplicaAddresses;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.TestElection;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.node.TrusteeNode;

/** Mixer 0 probes mixer 1, which runs, and mixer 2, which does not. */
class LinkProbeTest {
  private static final PortAllocator PORTS = new PortAllocator();
  private static final TestElection ELECTION =
      new TestElection(
          1, 3, 10, builder -> builder.setRuleSettings(TestElection.VERSION_4_RULE_SETTINGS));
  private static final TrusteeId SELF = TrusteeId.ofMixer(0);
  private static final TrusteeId PEER = TrusteeId.ofMixer(1);

  private final Vertx vertx = VertxFactory.createVertx(2);
  private final AddressBook addresses;
  private volatile boolean hasClosed;

  LinkProbeTest() throws IOException {
    Address replica = allocateAddress();
    List<MixerAddresses> mixers = new ArrayList<>();
    while (mixers.size() < 3) {
      mixers.add(new MixerAddresses(allocateAddress(), null));
    }
    addresses =
        new AddressBook(
            List.of(
                new ReplicaAddresses(
                    URI.create("http://" + replica), replica, replica, replica, null)),
            mixers);
  }

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void measuresBothDirectionsUntilTheClose() throws IOException {
    assertThat(measureRates()).isEmpty();
    // 32 blocks of 256 KiB in each 500 ms are at most 134.3 Mbit/s.
    startPeer(
        handler ->
            request ->
                handler
                    .handle(request)
                    .thenApplyAsync(
                        response -> response,
                        CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)));

    LinkProbe.Rates rates = measureRates().orElseThrow();
    assertThat(rates.downloadMbps()).isStrictlyBetween(0.0, 134.3);
    assertThat(rates.uploadMbps()).isStrictlyBetween(0.0, 134.3);

    hasClosed = true;
    assertThat(measureRates()).isEmpty();
  }

  @Test
  void shortBlocksAreNotCounted() throws IOException {
    startPeer(_ -> _ -> CompletableFuture.completedFuture(Response.ofBytes(new byte[1])));

    assertThat(measureRates()).isEmpty();
  }

  @Test
  void peerGetsNoMoreBlocksThanItsQuota() throws IOException {
    AtomicInteger blockCount = new AtomicInteger();
    startPeer(
        handler ->
            request ->
                handler.handle(request).whenComplete((_, _) -> blockCount.incrementAndGet()));

    while (measureRates().isPresent()) {
      assertThat(blockCount).hasValueLessThanOrEqualTo(LinkProbeRoute.QUOTA_BLOCK_COUNT);
    }

    assertThat(blockCount).hasValue(LinkProbeRoute.QUOTA_BLOCK_COUNT);
  }

  @Test
  void operatorsRateMakesAMixerSlowOnlyUnderAnAllowance() {
    assertThat(isSlow(ELECTION, OptionalInt.of(499))).isTrue();
    assertThat(isSlow(ELECTION, OptionalInt.of(500))).isFalse();
    assertThat(isSlow(ELECTION, OptionalInt.empty())).isFalse();
    assertThat(isSlow(new TestElection(1, 3, 10), OptionalInt.of(499))).isFalse();
  }

  private boolean isSlow(TestElection election, OptionalInt rateMbps) {
    try (LinkClassifier link =
        new LinkClassifier(
            new MixerConfiguration(
                election.getManifest(),
                addresses,
                election.getKey(SELF),
                Path.of(""),
                rateMbps,
                false))) {
      return link.isSlow();
    }
  }

  private void startPeer(UnaryOperator<RouteHandler> decorator) throws IOException {
    Router router = new Router();
    LinkProbeRoute.addRoutes(router, ELECTION.getManifest(), () -> hasClosed);
    router.decorateHandlers(LinkProbeRoute.PATH, decorator);
    TrusteeNode.startNodeListener(
        vertx,
        ELECTION.getManifest(),
        ELECTION.getKey(PEER),
        addresses.getNodeListener(PEER),
        router);
  }

  private Optional<LinkProbe.Rates> measureRates() {
    return LinkProbe.measureRates(vertx, ELECTION.getManifest(), addresses, ELECTION.getKey(SELF));
  }

  private static Address allocateAddress() throws IOException {
    return new Address(PortAllocator.HOST, PORTS.allocatePort());
  }
}
