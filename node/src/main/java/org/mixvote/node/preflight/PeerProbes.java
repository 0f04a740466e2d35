package org.mixvote.node.preflight;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.StatusClient;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.replica.status.Availability;
import org.mixvote.transport.Futures;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;

/** Contacts each listener of the other nodes in the addresses file once, and nothing else. */
final class PeerProbes {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The findings, and this machine's clock offset from each ready replica. */
  record Result(List<Finding> findings, List<Long> clockOffsetsMs) {}

  private final Vertx vertx;
  private final Manifest manifest;
  private final NodeTls tls;
  private final Map<String, CompletableFuture<?>> probesByListener = new LinkedHashMap<>();
  private final List<Long> clockOffsetsMs = new CopyOnWriteArrayList<>();

  private PeerProbes(Vertx vertx, Manifest manifest, KeyFile key) {
    this.vertx = vertx;
    this.manifest = manifest;
    tls = new NodeTls(key.getSigningKey());
  }

  static Result probePeers(Manifest manifest, AddressBook addresses, KeyFile key) {
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      PeerProbes probes = new PeerProbes(vertx, manifest, key);
      TrusteeId self = manifest.requireTrustee(key);
      manifest.getTrustees().stream()
          .filter(peer -> !peer.equals(self))
          .forEach(peer -> probes.startProbes(self, peer, addresses));
      List<Finding> findings = probes.awaitFindings();
      return new Result(findings, List.copyOf(probes.clockOffsetsMs));
    } finally {
      vertx.close();
    }
  }

  private void startProbes(TrusteeId self, TrusteeId peer, AddressBook addresses) {
    probesByListener.put(
        peer + ", node " + addresses.getNodeAddress(peer),
        probeNodeListener(peer, addresses.getNodeUrl(peer)));
    if (!peer.isMixer()) {
      URI url = addresses.replicas().get(peer.index()).publicUrl();
      probesByListener.put(peer + ", public_url " + url, probePublicListener(url));
    }
    if (!peer.isMixer() && !self.isMixer()) {
      Address address = addresses.replicas().get(peer.index()).consensus();
      probesByListener.put(peer + ", consensus " + address, probeConsensusListener(address));
    }
  }

  /** Any HTTP response shows that both sides accepted the other's key. */
  private CompletableFuture<?> probeNodeListener(TrusteeId peer, URI url) {
    HttpEndpoint endpoint =
        HttpEndpoint.open(
            vertx,
            url,
            tls.configureClient(new HttpClientOptions(), manifest.getIdentity(peer).signingKey()),
            1);
    return endpoint
        .get("/", 0, TIMEOUT)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof HttpStatusException refusal
                    ? CompletableFuture.completedFuture(refusal.toResponse())
                    : CompletableFuture.failedFuture(failure))
        .whenComplete((_, _) -> endpoint.close());
  }

  /** Stops before TLS: an authenticated connection would replace the running replica's link. */
  private CompletableFuture<?> probeConsensusListener(Address address) {
    NetClient client =
        vertx.createNetClient(new NetClientOptions().setConnectTimeout((int) TIMEOUT.toMillis()));
    return client
        .connect(address.port(), address.host())
        .onComplete(_ -> client.close())
        .toCompletionStage()
        .toCompletableFuture();
  }

  private CompletableFuture<?> probePublicListener(URI url) {
    HttpEndpoint endpoint = HttpEndpoint.open(vertx, url);
    // The second request is timed, because the first includes the handshake.
    return StatusClient.fetchStatus(endpoint, TIMEOUT)
        .thenCompose(_ -> StatusClient.fetchStatus(endpoint, TIMEOUT))
        .thenAccept(this::recordStatus)
        .whenComplete((_, _) -> endpoint.close());
  }

  private void recordStatus(ElectionStatus status) {
    if (!status.electionId().equals(manifest.getElectionId().toHex())) {
      throw new VerificationException(
          "preflight.election", "it serves election %.64s".formatted(status.electionId()));
    }
    if (status.replica().availability().equals(Availability.READY.getCode())) {
      clockOffsetsMs.add(System.currentTimeMillis() - status.boardTimeMs());
    }
  }

  /**
   * A peer's problem is only a warning: it may not have started yet, and this node can run without
   * it.
   */
  private List<Finding> awaitFindings() {
    List<Finding> findings = new ArrayList<>();
    probesByListener.forEach(
        (listener, probe) -> {
          try {
            probe.join();
          } catch (CompletionException failure) {
            findings.add(describeFailure(listener, failure));
          }
        });
    int answeringCount = probesByListener.size() - findings.size();
    findings.addFirst(
        new Finding(
            "reachability",
            Verdict.of(false, !findings.isEmpty()),
            "%s of the other nodes' %s listeners answer"
                .formatted(answeringCount, probesByListener.size()),
            "repeat this once the others run; then compare addresses files, and check both firewalls"));
    return findings;
  }

  private static Finding describeFailure(String listener, Throwable failure) {
    List<Throwable> causes =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    boolean isUnexpectedServer =
        causes.stream()
            .anyMatch(
                cause -> cause instanceof SSLException || cause instanceof VerificationException);
    return new Finding(
        "peer",
        Verdict.WARN,
        listener
            + ": "
            + Objects.requireNonNullElse(
                causes.getLast().getMessage(), causes.getLast().toString()),
        isUnexpectedServer
            ? "another node, election or certificate answers there: check the order of the addresses file, and tell that operator"
            : null);
  }
}
