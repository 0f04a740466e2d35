package org.mixvote.benchmarks.casting;

import static org.mixvote.benchmarks.casting.CastingPhases.PEAK_RATE;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.CascadeSettings;
import org.mixvote.election.manifest.ShuffleSettings;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.cluster.ClusterSizing;
import org.mixvote.rehearsal.cluster.LocalDeployment;
import org.mixvote.rehearsal.cluster.NodeLauncher;
import org.mixvote.rehearsal.control.BoardMonitor;
import org.mixvote.rehearsal.control.PollControl;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.control.StallTimeouts;
import org.mixvote.rehearsal.setup.RehearsalElection;
import org.mixvote.rehearsal.workload.WorkloadElection;
import org.mixvote.rehearsal.workload.WorkloadElection.WorkloadQuestion;
import org.mixvote.replica.Replica;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;

/**
 * Measures cast-to-receipt latency over HTTPS on seven replica processes with the default timeouts.
 * Polls open as soon as the key is confirmed, while precomputation is running.
 */
public final class CastingBenchmark implements AutoCloseable {
  private static final int REPLICA_COUNT = 7;
  private static final int MIXER_COUNT = 1;
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(10);

  /** Each client has its own connections, which the replicas spread over their event loops. */
  private static final int CLIENT_COUNT = 4;

  private static final int WARM_UP_RATE = 5000;
  private static final String USAGE =
      """
      usage: CastingBenchmark DATA_DIRECTORY ROLL_SIZE PHASE,... [ADDRESSES.json | NODE_JVM_OPTION...]
      phases: rate=BALLOTS_PER_SECOND storm=BALLOTS_PER_SECOND fill=LOG_SIZE
        leader-only await-commitments overload receipts failover outage""";

  private final Progress progress = new Progress(System.err::println);
  private final Vertx vertx = VertxFactory.createVertx(REPLICA_COUNT);
  private final ClusterDirectory directory;
  private final int rollSize;
  private final int replicaCount;
  private final List<String> phaseNames;

  private CastingBenchmark(Path root, int rollSize, int replicaCount, List<String> phaseNames)
      throws IOException {
    this.directory = ClusterDirectory.create(root);
    this.rollSize = rollSize;
    this.replicaCount = replicaCount;
    this.phaseNames = phaseNames;
  }

  public static void main(String[] arguments)
      throws IOException, InterruptedException, GeneralSecurityException {
    if (arguments.length < 3) {
      System.err.println(USAGE);
      System.exit(2);
    }
    Path root = Path.of(arguments[0]);
    List<String> options = List.of(arguments).subList(3, arguments.length);
    try (CastingBenchmark benchmark =
        new CastingBenchmark(
            root,
            Integer.parseInt(arguments[1]),
            REPLICA_COUNT,
            List.of(arguments[2].split(",", -1)))) {
      warmUpClient(root.resolve("client-warm-up"));
      if (options.size() == 1 && !options.getFirst().startsWith("-")) {
        benchmark.runRemoteCluster(AddressBook.read(Path.of(options.getFirst())));
      } else {
        benchmark.runLocalCluster(options);
      }
    }
  }

  @Override
  public void close() {
    vertx.close();
  }

  /**
   * This JVM stands for many voters' devices, so it compiles its code in another election first.
   */
  private static void warmUpClient(Path root)
      throws IOException, InterruptedException, GeneralSecurityException {
    Properties properties = (Properties) System.getProperties().clone();
    try (CastingBenchmark benchmark =
        new CastingBenchmark(
            root, WARM_UP_RATE * CastingPhases.PHASE_SECONDS, 1, List.of("rate=" + WARM_UP_RATE))) {
      benchmark.runLocalCluster(List.of());
    } finally {
      System.setProperties(properties);
    }
    System.out.println("the load generator is warm");
  }

  private RehearsalElection createElection() {
    List<WorkloadQuestion> questions =
        List.of(new WorkloadQuestion("bridge", List.of("yes", "no")));
    return RehearsalElection.create(
        new WorkloadElection(rollSize, true, 0, false, 0, questions),
        replicaCount,
        MIXER_COUNT,
        Timeouts.DEFAULT,
        CascadeSettings.BASE,
        ShuffleSettings.BAYER_GROTH);
  }

  private void runRemoteCluster(AddressBook addresses) throws IOException, InterruptedException {
    addresses.requireCounts(REPLICA_COUNT, MIXER_COUNT);
    RehearsalElection election = createElection();
    directory.writeElection(election, addresses, _ -> addresses);
    progress.reportStep("start each node with its files from " + directory.root());
    List<URI> urls = addresses.getPublicUrls();
    runPhases(
        new CastingPhases(openPolls(election, urls), new ReplicaControl.Manual(urls, progress)),
        urls);
  }

  private void runLocalCluster(List<String> jvmOptions)
      throws IOException, InterruptedException, GeneralSecurityException {
    RehearsalElection election = createElection();
    ClusterSizing sizing = ClusterSizing.forThisMachine(rollSize, replicaCount, MIXER_COUNT);
    NodeLauncher launcher = HttpsCluster.createLauncher(directory.root(), jvmOptions);
    try (LocalDeployment deployment =
        new LocalDeployment(election, directory, sizing, launcher, progress)) {
      deployment.getCluster().startAllNodes(Replica::initialize);
      List<URI> urls = HttpsCluster.listUrls(deployment.getAddresses());
      runPhases(
          new CastingPhases(
              openPolls(election, urls),
              new ReplicaControl.Local(deployment.getCluster(), directory)),
          urls);
    }
  }

  private Electorate openPolls(RehearsalElection election, List<URI> urls)
      throws IOException, InterruptedException {
    try (BoardConnection board = BoardConnection.connectPublic(vertx, election.manifest(), urls)) {
      new PollControl(
              election, entry -> board.submitEntry(entry, STALL_TIMEOUT), createMonitor(urls))
          .openPolls();
    }
    List<VoterClient> clients =
        Stream.generate(() -> VoterClient.connect(vertx, election.manifest(), urls))
            .limit(CLIENT_COUNT)
            .toList();
    return new Electorate(
        election, Futures.await(clients.getFirst().fetchBallotContext(STALL_TIMEOUT)), clients);
  }

  private void runPhases(CastingPhases phases, List<URI> urls)
      throws IOException, InterruptedException {
    for (String phase : phaseNames) {
      runPhase(phase, phases, urls);
    }
    int castCount = phases.electorate().getCastCount();
    for (URI url : urls) {
      createMonitor(List.of(url))
          .waitUntil(
              status ->
                  Optional.of(status.turnout().ballotCount())
                      .filter(count -> count != castCount)
                      .map(
                          count ->
                              "%s has %s ballots, expected %s".formatted(url, count, castCount)));
    }
    System.out.println("all " + castCount + " ballots have verified receipts and are logged once");
  }

  private void runPhase(String phase, CastingPhases phases, List<URI> urls)
      throws IOException, InterruptedException {
    ElectionStatus status = fetchStatus(urls);
    progress.reportStep(
        "%s with %s ballots logged and %s commitments not yet accepted"
            .formatted(phase, status.turnout().ballotCount(), countPendingCommitments(status)));
    String[] words = phase.split("=", 2);
    switch (words[0]) {
      case "rate" ->
          phases.measureRate("rate", Integer.parseInt(words[1]), CastingPhases.PHASE_SECONDS);
      case "storm" ->
          phases.measureStorm(
              "under storm", Integer.parseInt(words[1]), CastingPhases.PHASE_SECONDS);
      case "fill" -> phases.fillLog(Integer.parseInt(words[1]));
      case "overload" ->
          phases.measureStorm("overload", 3 * PEAK_RATE, 3 * CastingPhases.PHASE_SECONDS);
      case "await-commitments" ->
          createMonitor(urls)
              .waitUntil(
                  newest ->
                      Optional.of(countPendingCommitments(newest))
                          .filter(count -> count > 0)
                          .map(count -> count + " commitments are not yet accepted"));
      case "leader-only" -> {
        List<URI> leaderUrls =
            Collections.nCopies(replicaCount, urls.get(status.replica().leaderIndex()));
        try (VoterClient client =
            VoterClient.connect(vertx, phases.electorate().getManifest(), leaderUrls)) {
          phases
              .electorate()
              .runWithClient(
                  client,
                  () ->
                      phases.measureRate(
                          "leader only", PEAK_RATE, 3 * CastingPhases.PHASE_SECONDS));
        }
      }
      case "receipts" -> phases.measureReceiptChecks();
      case "outage" -> phases.measureOutage(Stream.of(0, 1, 2).map(TrusteeId::ofReplica).toList());
      case "failover" -> {
        TrusteeId leader = TrusteeId.ofReplica(status.replica().leaderIndex());
        phases.measureLeaderDeath(leader);
        phases.measureCatchUp(
            leader, new FutureTask<>(() -> fetchStatus(List.of(urls.get(leader.index())))));
      }
      default -> throw new IllegalArgumentException("unknown phase " + phase + "\n" + USAGE);
    }
  }

  private static long countPendingCommitments(ElectionStatus status) {
    return status.trustees().stream()
        .filter(trustee -> !trustee.commitment().equals("accepted"))
        .count();
  }

  /** Waits until one of the replicas is ready. */
  private ElectionStatus fetchStatus(List<URI> urls) throws IOException, InterruptedException {
    return createMonitor(urls).waitUntil(_ -> Optional.empty());
  }

  private BoardMonitor createMonitor(List<URI> urls) {
    return new BoardMonitor(vertx, urls, StallTimeouts.createUniform(STALL_TIMEOUT), progress);
  }
}
