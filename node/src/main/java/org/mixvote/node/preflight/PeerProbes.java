package org.mixvote.node.preflight;

import io.vertx.core.Context;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.mixvote.client.status.Health;
import org.mixvote.client.status.StatusClient;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.resolution.AddressSelector;
import org.mixvote.trustee.node.ClockOffsets;
import org.mixvote.trustee.node.NodeReport;
import org.mixvote.trustee.node.PeerProbe;
import org.mixvote.trustee.node.Release;

/** Contacts the listeners in the addresses file, and nothing else. */
final class PeerProbes {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /**
   * What the probes have shown.
   *
   * @param clockOffsetMs how far this clock is ahead of the replicas' median
   * @param isRunning whether this node itself answers
   */
  record Result(List<Finding> findings, Optional<Long> clockOffsetMs, boolean isRunning) {}

  private final Vertx vertx;
  private final Manifest manifest;
  private final AddressBook addresses;
  private final TrusteeId self;
  private final NodeTls tls;
  private final Clock clock;
  private final Map<String, CompletableFuture<?>> probesByListener = new LinkedHashMap<>();
  private final Map<TrusteeId, PeerProbe.Result> resultsByPeer = new ConcurrentHashMap<>();

  private PeerProbes(
      Vertx vertx, Manifest manifest, AddressBook addresses, KeyFile key, Clock clock) {
    this.vertx = vertx;
    this.manifest = manifest;
    this.addresses = addresses;
    this.clock = clock;
    self = manifest.requireTrustee(key);
    tls = new NodeTls(key.getSigningKey(), manifest.getElectionId());
  }

  static Result probePeers(Manifest manifest, AddressBook addresses, KeyFile key, Clock clock) {
    Vertx vertx = VertxFactory.createVertx(1);
    try {
      return new PeerProbes(vertx, manifest, addresses, key, clock).runProbes();
    } finally {
      vertx.close();
    }
  }

  private Result runProbes() {
    manifest.getTrustees().stream().filter(peer -> !peer.equals(self)).forEach(this::startProbes);
    URI ownUrl = URI.create("https://" + addresses.getNodeListener(self));
    Optional<NodeReport> ownReport = probeNodeListener(self, ownUrl).join().report();
    List<Finding> findings = new ArrayList<>();
    ownReport
        .map(NodeReport::alarm)
        .ifPresent(
            alarm ->
                findings.add(
                    new Finding(
                        "alarm",
                        Verdict.FAIL,
                        "the running node reports " + alarm,
                        "follow 'A trustee raises an alarm' in docs/runbook.md")));
    if (!self.isMixer()) {
      findings.add(checkOwnPublicUrl(ownReport.isPresent()));
    }
    findings.addAll(awaitFindings());
    long otherElectionCount =
        resultsByPeer.entrySet().stream()
            .filter(
                entry ->
                    !entry.getKey().isMixer()
                        && entry.getValue().state() == Health.State.OTHER_ELECTION)
            .count();
    if (otherElectionCount >= manifest.getLogIdentity().getWeakQuorumSize()) {
      findings.add(
          new Finding(
              "election",
              Verdict.FAIL,
              otherElectionCount + " replicas run another election, so this one has no quorum",
              "compare the pinned election id with the official one"));
    }
    boolean hasOtherReplicas = self.isMixer() || manifest.getReplicas().size() > 1;
    return new Result(
        findings,
        Optional.ofNullable(ClockOffsets.computeOffsets(manifest, self, resultsByPeer).get(self))
            .filter(_ -> hasOtherReplicas),
        ownReport.isPresent());
  }

  private void startProbes(TrusteeId peer) {
    probesByListener.put(
        peer + ", node " + addresses.getNodeAddress(peer),
        probeNodeListener(peer, addresses.getNodeUrl(peer))
            .thenAccept(result -> recordResult(peer, result)));
    if (!peer.isMixer()) {
      probesByListener.put(peer + ", public_url " + getPublicUrl(peer), probePublicListener(peer));
    }
    if (!peer.isMixer() && !self.isMixer()) {
      Address address = addresses.replicas().get(peer.index()).consensus();
      probesByListener.put(peer + ", consensus " + address, probeConsensusListener(address));
    }
  }

  /** The second request is timed, because the first includes the handshake. */
  private CompletableFuture<PeerProbe.Result> probeNodeListener(TrusteeId node, URI url) {
    PeerProbe probe = new PeerProbe(vertx, manifest, () -> url, tls, node, clock);
    return probe
        .probePeer()
        .thenCompose(
            first ->
                first.report().isPresent()
                    ? probe.probePeer()
                    : CompletableFuture.completedFuture(first))
        .whenComplete((_, _) -> probe.close());
  }

  private void recordResult(TrusteeId peer, PeerProbe.Result result) {
    resultsByPeer.put(peer, result);
    NodeReport report =
        result.report().orElseThrow(() -> new CompletionException(result.failure().orElseThrow()));
    if (!report.release().equals(Release.VERSION)) {
      throw new VerificationException(
          "preflight.release",
          "it runs release %s, expected %s".formatted(report.release(), Release.VERSION));
    }
    if (report.alarm() != null) {
      throw new VerificationException("preflight.alarm", "it reports " + report.alarm());
    }
  }

  /** Stops before TLS: an authenticated connection would replace the running replica's link. */
  private CompletableFuture<?> probeConsensusListener(Address address) {
    NetClient client =
        vertx.createNetClient(new NetClientOptions().setConnectTimeout((int) TIMEOUT.toMillis()));
    Context context = vertx.getOrCreateContext();
    Promise<NetSocket> socket = Promise.promise();
    context.runOnContext(
        _ ->
            new AddressSelector(context, address.host(), address.port())
                .openConnection(client::connect)
                .onComplete(socket));
    return socket
        .future()
        .onComplete(_ -> client.close())
        .toCompletionStage()
        .toCompletableFuture();
  }

  private CompletableFuture<?> probePublicListener(TrusteeId replica) {
    HttpEndpoint endpoint = HttpEndpoint.open(vertx, getPublicUrl(replica));
    return StatusClient.fetchStatus(endpoint, TIMEOUT)
        .thenAccept(
            status -> {
              int index =
                  StatusClient.requireElection(status, manifest.getElectionId()).replica().index();
              if (index != replica.index()) {
                throw new VerificationException(
                    "preflight.replica",
                    "replica %s answers, expected %s".formatted(index, replica));
              }
            })
        .whenComplete((_, _) -> endpoint.close());
  }

  /**
   * Silence is only a warning, because a machine behind NAT may not reach its own public address.
   */
  private Finding checkOwnPublicUrl(boolean isRunning) {
    try {
      probePublicListener(self).join();
      return new Finding(
          "public_url", Verdict.PASS, "this replica answers at " + getPublicUrl(self), null);
    } catch (CompletionException failure) {
      boolean isUnexpectedServer = isUnexpectedServer(failure);
      return new Finding(
          "public_url",
          Verdict.of(isUnexpectedServer, true),
          getPublicUrl(self) + ": " + describeCause(failure),
          isRunning || isUnexpectedServer
              ? "check public_url, its DNS record, the certificate and the firewall"
              : "repeat this once the replica runs");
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
            findings.add(
                new Finding(
                    "peer",
                    Verdict.WARN,
                    listener + ": " + describeCause(failure),
                    isUnexpectedServer(failure)
                        ? "check the order of the addresses file, and tell that operator"
                        : null));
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

  private URI getPublicUrl(TrusteeId replica) {
    return addresses.getPublicUrls().get(replica.index());
  }

  private static boolean isUnexpectedServer(Throwable failure) {
    return streamCauses(failure)
        .anyMatch(cause -> cause instanceof SSLException || cause instanceof VerificationException);
  }

  private static String describeCause(Throwable failure) {
    return Finding.describeFailure(streamCauses(failure).toList().getLast());
  }

  private static Stream<Throwable> streamCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }
}
