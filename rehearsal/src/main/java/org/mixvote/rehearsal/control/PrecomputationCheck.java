package org.mixvote.rehearsal.control;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Health;
import org.mixvote.election.json.Json;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;

/**
 * Finds out whether every running trustee has finished precomputation. The board shows the
 * commitments; only a trustee's admin listener shows that it has verified those of the others.
 */
public final class PrecomputationCheck {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAXIMUM_RESPONSE_BYTE_COUNT = 1 << 16;
  private static final Set<String> DECIDED_COMMITMENTS =
      Set.of("not_required", "accepted", "rejected");

  record TrusteeProgress(boolean precomputationFinished, int verifiedCommitmentCount) {}

  private final Vertx vertx;
  private final Deployment deployment;
  private final Map<Address, HttpEndpoint> endpoints = new HashMap<>();
  private final Set<TrusteeId> finishedTrustees = new HashSet<>();

  /** Creates a check whose connections close with {@code vertx}. */
  public PrecomputationCheck(Vertx vertx, Deployment deployment) {
    this.vertx = vertx;
    this.deployment = deployment;
  }

  /** Returns what remains to be done before polls open, if anything does. */
  public Optional<String> describePendingWork(ElectionStatus status) {
    if (status.phase().equals("key_ceremony")) {
      return Optional.of(StatusText.describeWaiting(status));
    }
    List<TrusteeId> uncommitted =
        status.trustees().stream()
            .filter(trustee -> !DECIDED_COMMITMENTS.contains(trustee.commitment()))
            .map(trustee -> trustee.node().toTrustee())
            .filter(
                trustee -> deployment.isRunning(trustee) && !isAbsentRemoteNode(trustee, status))
            .toList();
    if (!uncommitted.isEmpty()) {
      return Optional.of(
          "precomputation: waiting for the commitment of " + StatusText.formatNodes(uncommitted));
    }
    long acceptedCount =
        status.trustees().stream()
            .filter(trustee -> trustee.commitment().equals("accepted"))
            .count();
    for (TrusteeId trustee : deployment.getElection().manifest().getTrustees()) {
      if (deployment.isRunning(trustee) && !finishedTrustees.contains(trustee)) {
        Optional<String> pendingWork = describeLocalWork(trustee, acceptedCount);
        if (pendingWork.isPresent()) {
          return Optional.of("precomputation: " + trustee + " " + pendingWork.get());
        }
        finishedTrustees.add(trustee);
      }
    }
    return Optional.empty();
  }

  /** Only the replicas' probes tell whether a node on another machine runs. */
  private boolean isAbsentRemoteNode(TrusteeId trustee, ElectionStatus status) {
    return deployment.getAddresses().findAdminAddress(trustee).isEmpty()
        && isAbsentNode(trustee, status.health());
  }

  static boolean isAbsentNode(TrusteeId trustee, Health report) {
    return report.nodes().stream()
        .anyMatch(
            health ->
                health.node().toTrustee().equals(trustee)
                    && health.missedCeremony()
                    && health.state() != Health.State.READY);
  }

  private Optional<String> describeLocalWork(TrusteeId trustee, long acceptedCount) {
    Optional<Address> admin = deployment.getAddresses().findAdminAddress(trustee);
    if (admin.isEmpty()) {
      return Optional.empty();
    }
    try {
      TrusteeProgress progress = fetchProgress(admin.get());
      if (progress.verifiedCommitmentCount() < acceptedCount) {
        return Optional.of(
            "has verified %s of %s commitments"
                .formatted(progress.verifiedCommitmentCount(), acceptedCount));
      }
      return progress.precomputationFinished() ? Optional.empty() : Optional.of("has not finished");
    } catch (IOException | HttpStatusException _) {
      return Optional.of("does not answer");
    }
  }

  private TrusteeProgress fetchProgress(Address admin) throws IOException {
    HttpEndpoint endpoint =
        endpoints.computeIfAbsent(
            admin, _ -> HttpEndpoint.open(vertx, URI.create("http://" + admin)));
    byte[] body =
        Futures.await(endpoint.get("/v1/trustee", MAXIMUM_RESPONSE_BYTE_COUNT, REQUEST_TIMEOUT))
            .getBody();
    return Json.decodeIgnoringUnknownKeys(body, TrusteeProgress.class);
  }
}
