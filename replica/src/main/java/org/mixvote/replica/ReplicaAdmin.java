package org.mixvote.replica;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.mixvote.board.Board;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Participation;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Health;
import org.mixvote.common.Directories;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.replica.api.FinalLog;
import org.mixvote.replica.data.DataService;
import org.mixvote.replica.duty.LeasePolicy;
import org.mixvote.replica.status.Availability;
import org.mixvote.replica.status.BoardMetrics;
import org.mixvote.replica.status.ReplicaClocks;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;
import org.mixvote.trustee.node.AdminExtension;
import org.mixvote.trustee.node.MetricSet;
import org.mixvote.trustee.storage.TrusteeDirectory;

/**
 * A replica's additions to the admin listener: readiness, status, metrics and snapshots for
 * backups.
 */
public final class ReplicaAdmin implements AdminExtension {
  public static final String SNAPSHOT_PATH = "/v1/snapshot";

  private static final int MAXIMUM_STATUS_REQUEST_COUNT = 16;

  private final Board board;
  private final FinalLog finalLog;
  private final ForkAlarm forkAlarm;
  private final DataService data;
  private final Supplier<ElectionStatus> statusSource;
  private final LeasePolicy leasePolicy;
  private final PublicListener publicListener;
  private final ReplicaConfiguration configuration;

  ReplicaAdmin(
      Board board,
      FinalLog finalLog,
      ForkAlarm forkAlarm,
      DataService data,
      Supplier<ElectionStatus> statusSource,
      LeasePolicy leasePolicy,
      PublicListener publicListener,
      ReplicaConfiguration configuration) {
    this.board = board;
    this.finalLog = finalLog;
    this.forkAlarm = forkAlarm;
    this.data = data;
    this.statusSource = statusSource;
    this.leasePolicy = leasePolicy;
    this.publicListener = publicListener;
    this.configuration = configuration;
  }

  /**
   * Returns the directory that a POST to {@link #SNAPSHOT_PATH} fills. The caller must create it
   * first, and thereby proves write access to the data directory.
   */
  public static Path getSnapshotDirectory(Path dataDirectory) {
    return dataDirectory.resolve("backup-snapshot");
  }

  @Override
  public boolean canExtendWait(TrusteeId mixer) {
    return leasePolicy.isAwaitedWhileAbsent(mixer);
  }

  @Override
  public Optional<Throwable> findAlarm() {
    return forkAlarm.isRaised()
        ? Optional.of(TrusteeDirectory.createReportedForkAlarm())
        : Optional.empty();
  }

  @Override
  public boolean isServingFinalLog() {
    return finalLog.isCertified(board);
  }

  @Override
  public Optional<String> findFinalLogProblem() {
    return publicListener.hasExpiredCertificate()
        ? Optional.of("the public listener's certificate has expired")
        : Optional.empty();
  }

  @Override
  public boolean lacksBlobs() {
    return data.lacksBlobs();
  }

  @Override
  public List<Path> listSeparateDirectories() {
    return List.of(
        Replica.getBlobDirectory(configuration.dataDirectory()),
        Replica.getBoardDirectory(configuration.dataDirectory()));
  }

  @Override
  public Optional<IOException> findWriteFailure() {
    return data.findWriteFailure();
  }

  @Override
  public Optional<String> findReadinessProblem() {
    BoardStatus status = board.getStatus();
    Availability availability =
        status.participation() == Participation.VOTING
            ? Availability.from(status)
            : Availability.REJOINING;
    if (availability == Availability.READY && status.isSlow()) {
      return Optional.of(Availability.SLOW_DESCRIPTION);
    }
    int replicaIndex = configuration.getReplicaIndex();
    return availability == Availability.READY
        ? new ReplicaClocks(configuration.manifest(), replicaIndex, status)
            .findProblem(TrusteeId.ofReplica(replicaIndex))
        : Optional.of(availability.getDescription());
  }

  @Override
  public void collectMetrics(MetricSet metrics) {
    BoardMetrics.collectMetrics(
        board.getStatus(), configuration.manifest().getLogIdentity().getQuorumSize(), metrics);
    metrics.addFlag(
        "certificate_stale",
        "Whether the certificate files' current content was refused.",
        publicListener.isCertificateStale());
    metrics.addFlag(
        "certificate_invalid",
        "Whether a client would refuse the certificate in use.",
        !publicListener.listCertificateDefects().isEmpty());
    publicListener
        .findCertificateExpiry()
        .ifPresent(
            expiry ->
                metrics.addTime(
                    "certificate_expiry",
                    "The expiry of the certificate in use.",
                    expiry.toEpochMilli()));
    ElectionStatus document = statusSource.get();
    metrics.addFlag(
        "finished", "Whether this replica's log holds the outcome.", document.result() != null);
    document.replica().counters().forEach((key, value) -> addStatusCounter(metrics, key, value));
    document.health().margins().forEach(margin -> addMargin(metrics, margin));
  }

  @Override
  public void addRoutes(Router router) {
    router.addGet(
        ElectionStatus.PATH,
        new RequestLimit("status", MAXIMUM_STATUS_REQUEST_COUNT),
        RouteHandler.runOn(
            Thread::startVirtualThread, _ -> Response.ofJson(statusSource.get().toJson())));
    router.addPost(
        SNAPSHOT_PATH,
        0,
        new RequestLimit("snapshot", 1),
        RouteHandler.runOn(
            task -> Thread.ofPlatform().name("snapshot").daemon().start(task),
            _ -> writeSnapshot()));
  }

  private static void addMargin(MetricSet metrics, Health.Margin margin) {
    String[] labels = {
      "threshold", margin.threshold().toString(), "committee", margin.role().toString()
    };
    metrics.addGauge(
        "threshold_margin",
        "How many more members may fail; negative below the threshold.",
        margin.countSpareMembers(),
        labels);
    metrics.addGauge(
        "threshold_full_margin",
        "The margin with every member available.",
        margin.memberCount() - margin.requiredCount(),
        labels);
  }

  private static void addStatusCounter(MetricSet metrics, String key, long value) {
    String[] parts = key.split("\\.", 2);
    String name = parts[0];
    String help = "The value " + name + " of the status document.";
    String[] labels = parts.length == 1 ? new String[0] : new String[] {"kind", parts[1]};
    if (name.startsWith("refused_") || name.startsWith("rejected_")) {
      metrics.addCounter(name, help, value, labels);
    } else {
      metrics.addGauge(name, help, value, labels);
    }
  }

  private Response writeSnapshot() throws IOException {
    Path directory = getSnapshotDirectory(configuration.dataDirectory());
    if (!Directories.isEmptyDirectory(directory)) {
      throw new HttpStatusException(
          409, "no_snapshot_directory", "expected the empty directory " + directory);
    }
    board.writeSnapshot(directory);
    return Response.ofNoContent();
  }
}
