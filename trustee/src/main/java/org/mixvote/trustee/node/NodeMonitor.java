package org.mixvote.trustee.node;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.Readiness;
import org.mixvote.common.DuplicateKeyDetector;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.relay.TrusteeRequests;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The health of a mixer or replica, and what it observes of its peers. Its probes, its metrics, its
 * report to peers and the status document all take their answers from here.
 */
public final class NodeMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitor.class);

  /** A node's probe and its operator's preflight. */
  private static final int REQUEST_COUNT_PER_TRUSTEE = 2;

  private final Vertx vertx;
  private final Manifest manifest;
  private final AddressSource addresses;
  private final TrusteeId self;
  private final Clock clock;
  private final PeerMonitor peers;
  private final AtomicReference<Observation> ownObservation;
  private final Map<TrusteeId, DuplicateKeyDetector> detectors = new ConcurrentHashMap<>();
  private volatile AdminExtension extension = AdminExtension.NONE;
  private volatile Optional<Trustee> trustee = Optional.empty();

  /** Creates a monitor that reports a node as not ready until {@link #startMonitoring}. */
  public NodeMonitor(
      Vertx vertx, Manifest manifest, AddressSource addresses, KeyFile key, Clock clock) {
    this.vertx = vertx;
    this.manifest = manifest;
    this.addresses = addresses;
    this.clock = clock;
    self = manifest.requireTrustee(key);
    peers = new PeerMonitor(vertx, manifest, addresses, key, clock);
    ownObservation = new AtomicReference<>(Observation.createInitial(clock.millis()));
  }

  /** Serves this node's report on its node listener. */
  public void addReportRoute(Router nodeRouter) {
    nodeRouter.addGet(
        NodeReport.PATH,
        new RequestLimit(
            "health",
            REQUEST_COUNT_PER_TRUSTEE * manifest.getTrustees().size(),
            REQUEST_COUNT_PER_TRUSTEE),
        request -> CompletableFuture.completedFuture(answerProbe(request)));
  }

  /** Starts the probes, and the admin listener if the node has an address for it. */
  public void startMonitoring(
      Trustee startedTrustee, Path dataDirectory, AdminExtension roleExtension) throws IOException {
    extension = roleExtension;
    trustee = Optional.of(startedTrustee);
    LOGGER.info("{} runs release {}", self, Release.VERSION);
    peers.startProbing();
    Optional<Address> adminAddress = addresses.getAddressBook().findAdminAddress(self);
    if (adminAddress.isPresent()) {
      AdminListener.start(
          vertx,
          adminAddress.get(),
          new NodeMetrics(this, manifest, startedTrustee, dataDirectory, addresses, roleExtension));
    }
  }

  /** Returns the observations of this node and of each peer that it probes. */
  public Map<TrusteeId, Observation> collectObservations() {
    Map<TrusteeId, Observation> observations = peers.copyObservations();
    observations.put(self, observeSelf());
    return observations;
  }

  /**
   * Returns the trustees whose key runs twice. A process does not probe its own key, so for this
   * node it takes the word of f + 1 replicas.
   */
  public Set<TrusteeId> findDuplicatedTrustees() {
    return manifest.getTrustees().stream()
        .filter(
            node ->
                node.equals(self)
                    ? isConfirmedByReplicas(NodeReport::requesterRunsTwice)
                    : getDetector(node).hasDuplicateKey(clock.millis()))
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    peers.close();
  }

  /** Tells whether f + 1 replicas report that the election is waiting for this node too long. */
  boolean isReportedOverdue() {
    return isConfirmedByReplicas(NodeReport::requesterOverdue);
  }

  /** Returns the alarm, which the node does not recover from by itself. */
  Optional<String> findHealthProblem() {
    return findAlarm().map(Throwable::toString);
  }

  Optional<String> findReadinessProblem() {
    return findServiceProblem()
        .or(
            () ->
                extension.lacksBlobs()
                    ? Optional.of("the replica has not copied every logged blob from its peers")
                    : Optional.empty())
        .or(
            () ->
                findTickProblem(/* isFuture= */ true).filter(_ -> !extension.isServingFinalLog()));
  }

  private boolean isConfirmedByReplicas(Function<NodeReport, @Nullable Boolean> flag) {
    return peers.copyObservations().entrySet().stream()
            .filter(entry -> !entry.getKey().isMixer())
            .flatMap(entry -> entry.getValue().result().report().stream())
            .filter(report -> Objects.equals(flag.apply(report), true))
            .count()
        >= manifest.getLogIdentity().getWeakQuorumSize();
  }

  private Optional<String> findServiceProblem() {
    return extension.isServingFinalLog()
        ? findHealthProblem().or(extension::findFinalLogProblem)
        : findHealthProblem()
            .or(extension::findReadinessProblem)
            .or(this::findLag)
            .or(this::findDiskProblem);
  }

  private Response answerProbe(Request request) {
    TrusteeId requester = TrusteeRequests.identifySender(manifest, request);
    DuplicateKeyDetector detector = getDetector(requester);
    long lastReplyMs = request.getLongQueryParameter(NodeReport.LAST_REPLY_PARAMETER, 0);
    request
        .getQueryParameter(NodeReport.START_NONCE_PARAMETER)
        .ifPresent(
            nonce -> detector.recordRequest(Hash.fromHex(nonce), lastReplyMs, clock.millis()));
    boolean isOverdue =
        trustee
            .flatMap(Trustee::findNewestSnapshot)
            .filter(
                snapshot ->
                    ElectionMetrics.isOverdue(snapshot, requester, extension::canExtendWait))
            .isPresent();
    NodeReport report = buildReport(detector.hasDuplicateKey(clock.millis()), isOverdue);
    recordOwnReport(report);
    return Response.ofJson(Json.encode(report));
  }

  private DuplicateKeyDetector getDetector(TrusteeId node) {
    return detectors.computeIfAbsent(node, _ -> new DuplicateKeyDetector());
  }

  private Observation observeSelf() {
    return recordOwnReport(buildReport(false, false));
  }

  private NodeReport buildReport(boolean requesterRunsTwice, boolean isRequesterOverdue) {
    String alarm =
        findAlarm()
            .map(
                cause ->
                    cause instanceof VerificationException failed
                        ? failed.getCheckName()
                        : "internal_error")
            .orElse(null);
    return new NodeReport(
        Release.VERSION,
        findServiceProblem().isEmpty(),
        extension.lacksBlobs(),
        alarm,
        clock.millis(),
        requesterRunsTwice,
        isRequesterOverdue,
        extension.findLinkRateMbps().orElse(null));
  }

  private Observation recordOwnReport(NodeReport report) {
    PeerProbe.Result result = PeerProbe.Result.ofReport(report, OptionalLong.of(0));
    return ownObservation.updateAndGet(previous -> previous.withResult(result, report.timeMs()));
  }

  private Optional<Throwable> findAlarm() {
    return trustee
        .map(Trustee::getTermination)
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(CompletableFuture::exceptionNow)
        .or(extension::findAlarm);
  }

  private Optional<String> findDiskProblem() {
    return trustee
        .flatMap(Trustee::findWriteFailure)
        .or(extension::findWriteFailure)
        .map(failure -> "the node cannot write to its data directory: " + failure.getMessage());
  }

  private Optional<String> findLag() {
    return trustee.flatMap(Trustee::findNewestSnapshot).isEmpty()
        ? Optional.of("the node has no certified checkpoint yet")
        : findTickProblem(/* isFuture= */ false);
  }

  /** A node still does its duties after a tick in the future, so its peers are not told of one. */
  private Optional<String> findTickProblem(boolean isFuture) {
    long nowMs = clock.millis();
    return trustee
        .flatMap(Trustee::findNewestSnapshot)
        .map(snapshot -> snapshot.clock().timeMs())
        .filter(tickTimeMs -> (tickTimeMs > nowMs) == isFuture)
        .flatMap(tickTimeMs -> Readiness.findTickProblem(tickTimeMs, nowMs, manifest.getTimeouts()))
        .map(problem -> "the node's " + problem);
  }
}
