package org.mixvote.trustee.node;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.mixvote.client.status.Health;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Parallelism;
import org.mixvote.math.field.KernelState;
import org.mixvote.trustee.Trustee;
import org.mixvote.trustee.TrusteeStatus;

/** The metrics of a mixer or replica. */
record NodeMetrics(
    NodeMonitor monitor,
    Manifest manifest,
    Trustee trustee,
    Path dataDirectory,
    AddressSource addresses,
    AdminExtension extension) {
  MetricSet collectMetrics() {
    TrusteeStatus status = trustee.getStatus();
    MetricSet metrics = new MetricSet();
    metrics.addFlag(
        "ready",
        "Whether /readyz succeeds.",
        monitor.findReadinessProblem().isEmpty(),
        "role",
        status.role().toString(),
        "index",
        String.valueOf(status.index()));
    metrics.addFlag(
        "alarm", "Whether the node has an alarm.", monitor.findHealthProblem().isPresent());
    metrics.addFlag(
        "addresses_stale",
        "Whether the addresses file's current content was refused.",
        addresses.isStale());
    metrics.addFlag(
        "precomputation_finished",
        "Whether this trustee is prepared for the cascade.",
        status.precomputationFinished());
    metrics.addGauge(
        "verified_commitments",
        "Commitments that this trustee has verified.",
        status.verifiedCommitmentCount());
    metrics.addGauge(
        "verified_shuffles",
        "Shuffles that this trustee has verified.",
        status.verifiedShuffleCount());
    for (KernelState state : KernelState.values()) {
      metrics.addGauge(
          "arithmetic_kernels",
          "Arithmetic kernels by the state of their vector code.",
          Parallelism.countKernels(state),
          "state",
          state.name().toLowerCase(Locale.ROOT));
    }
    metrics.addCounter(
        "duty_failures",
        "Local failures after which a duty was retried.",
        trustee.getDutyFailureCount());
    metrics.addGauge(
        "disk_free_bytes",
        "Usable space on the fullest volume of the data directory.",
        measureFreeByteCount());

    metrics.addGauge("release", "Always 1.", 1, "release", Release.VERSION);
    TrusteeId self = new TrusteeId(status.role(), status.index());
    trustee
        .findNewestSnapshot()
        .ifPresentOrElse(
            snapshot ->
                ElectionMetrics.collectMetrics(snapshot, self, extension::canExtendWait, metrics),
            () ->
                ElectionMetrics.collectInitialMetrics(
                    manifest, monitor.isReportedOverdue(), metrics));
    addPeerMetrics(self, metrics);
    extension.collectMetrics(metrics);
    return metrics;
  }

  /** A directory that has vanished counts as full, so that the other metrics stay available. */
  private long measureFreeByteCount() {
    long byteCount = dataDirectory.toFile().getUsableSpace();
    for (Path directory : extension.listSeparateDirectories()) {
      byteCount = Math.min(byteCount, directory.toFile().getUsableSpace());
    }
    return byteCount;
  }

  private void addPeerMetrics(TrusteeId self, MetricSet metrics) {
    Map<TrusteeId, PeerProbe.Result> results = new HashMap<>();
    monitor
        .collectObservations()
        .forEach((node, observation) -> results.put(node, observation.result()));
    Set<TrusteeId> duplicatedTrustees = monitor.findDuplicatedTrustees();
    for (TrusteeId node : results.keySet()) {
      metrics.addFlag(
          "trustee_duplicate_key",
          "Whether two processes use the trustee's key.",
          duplicatedTrustees.contains(node),
          "trustee",
          node.toString());
    }
    results.remove(self);
    results.forEach((peer, result) -> addProbeResult(result, metrics, "trustee", peer.toString()));
    ClockOffsets.computeOffsets(manifest, self, results)
        .forEach(
            (node, offsetMs) -> {
              String help = "How far the clock is ahead of the median of the replicas' clocks.";
              if (node.equals(self)) {
                metrics.addGauge("clock_offset_seconds", help, offsetMs / 1000.0);
              } else {
                metrics.addGauge(
                    "trustee_clock_offset_seconds",
                    help,
                    offsetMs / 1000.0,
                    "trustee",
                    node.toString());
              }
            });
  }

  private static void addProbeResult(PeerProbe.Result result, MetricSet metrics, String... labels) {
    Optional<NodeReport> report = result.report();
    metrics.addFlag(
        "trustee_reachable",
        "Whether the trustee answers for this election.",
        report.isPresent(),
        labels);
    metrics.addFlag(
        "trustee_ready",
        "Whether the trustee reports that it is ready.",
        result.state() == Health.State.READY,
        labels);
    metrics.addFlag(
        "trustee_alarm",
        "Whether the trustee reports an alarm.",
        report.map(NodeReport::alarm).isPresent(),
        labels);
    metrics.addFlag(
        "trustee_other_election",
        "Whether the trustee runs another election.",
        result.state() == Health.State.OTHER_ELECTION,
        labels);
    metrics.addFlag(
        "trustee_other_release",
        "Whether the trustee runs another release.",
        result.findRelease().filter(release -> !release.equals(Release.VERSION)).isPresent(),
        labels);
  }
}
