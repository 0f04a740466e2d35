package org.mixvote.replica;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.mixvote.board.Board;
import org.mixvote.board.BoardOptions;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Participation;
import org.mixvote.board.storage.IncompleteSalvageException;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ElectionState;
import org.mixvote.math.Parallelism;
import org.mixvote.replica.api.CastingWarmUp;
import org.mixvote.replica.api.FinalLog;
import org.mixvote.replica.api.ReplicaApi;
import org.mixvote.replica.api.TransferThrottle;
import org.mixvote.replica.data.DataService;
import org.mixvote.replica.duty.CertifiedViews;
import org.mixvote.replica.duty.HeartbeatRoute;
import org.mixvote.replica.duty.LeasePolicy;
import org.mixvote.replica.duty.LocalBoard;
import org.mixvote.replica.duty.ReplicaDuties;
import org.mixvote.replica.peer.PeerReplicas;
import org.mixvote.replica.status.ForecastLog;
import org.mixvote.replica.status.RecentSnapshots;
import org.mixvote.replica.status.SignedStatusService;
import org.mixvote.replica.status.StatusReporter;
import org.mixvote.replica.status.TurnoutHistory;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.admission.DescriptorBudget;
import org.mixvote.transport.http.CertificateAuthorities;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.trustee.node.NodeMonitor;
import org.mixvote.trustee.node.ResourceStack;
import org.mixvote.trustee.node.TrusteeNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running replica: the board, the blob store, the HTTP API and the replica's trustee duties. */
public final class Replica implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final int MAXIMUM_START_ATTEMPT_COUNT = 3;
  private static final long FORK_CHECK_INTERVAL_MS = 1000;

  private final ReplicaConfiguration configuration;
  private final Manifest manifest;
  private final ResourceStack resources = new ResourceStack();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile @Nullable PublicListener publicListener;
  private volatile List<String> publicRoutes = List.of();

  private Replica(ReplicaConfiguration configuration) {
    this.configuration = configuration;
    this.manifest = configuration.manifest();
  }

  /**
   * Marks {@code dataDirectory} as the disk of a replica that has never voted. Call it once, before
   * the first start, and never for a replacement disk: that one must rejoin as empty.
   */
  public static void initialize(Path dataDirectory, Manifest manifest, KeyFile key)
      throws IOException {
    Board.initialize(
        getBoardDirectory(dataDirectory),
        manifest.getLogIdentity(),
        ReplicaConfiguration.requireReplicaIndex(manifest, key));
  }

  public static Path getBlobDirectory(Path dataDirectory) {
    return dataDirectory.resolve("blobs");
  }

  public static Path getTrusteeDirectory(Path dataDirectory) {
    return dataDirectory.resolve("trustee");
  }

  public static Path getBoardDirectory(Path dataDirectory) {
    return dataDirectory.resolve("board");
  }

  /**
   * Replays the log and binds all listeners, with {@code clock} as the source of ticks. The replica
   * answers clients once it has rejoined.
   */
  public static Replica start(
      ReplicaConfiguration configuration, ReplicaDecorator decorator, Clock clock)
      throws IOException {
    for (int attempt = 1; attempt < MAXIMUM_START_ATTEMPT_COUNT; attempt++) {
      try {
        return startOnce(configuration, decorator, clock);
      } catch (IncompleteSalvageException shortfall) {
        LOGGER.warn("{}, so the log is replayed again", shortfall.getMessage());
      }
    }
    return startOnce(configuration, decorator, clock);
  }

  private static Replica startOnce(
      ReplicaConfiguration configuration, ReplicaDecorator decorator, Clock clock)
      throws IOException {
    Replica replica = new Replica(configuration);
    try {
      replica.startServices(decorator, clock);
      return replica;
    } catch (IOException | RuntimeException exception) {
      replica.close();
      throw exception;
    }
  }

  /**
   * Returns a future that completes on {@link #close}, and fails if the board stops on an error.
   */
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /** Stops admitting clients, and waits while consensus still runs for their pending receipts. */
  public void drainRequests() throws InterruptedIOException {
    Objects.requireNonNull(publicListener).drainRequests();
  }

  /** Returns the routes of the public listener, each of which docs/openapi.yaml must describe. */
  List<String> getPublicRoutes() {
    return publicRoutes;
  }

  @Override
  public void close() {
    resources.close();
    termination.complete(null);
  }

  private void startServices(ReplicaDecorator decorator, Clock clock) throws IOException {
    DescriptorBudget.ofProcess(manifest.getTrustees().size())
        .requireSufficientLimit(/* isReplica= */ true);
    Roll roll = Roll.read(configuration.rollFile());
    ElectionState state = new ElectionState(manifest, roll);
    CertifiedViews views = new CertifiedViews();
    TurnoutHistory turnoutHistory = new TurnoutHistory();
    RecentSnapshots recentSnapshots = new RecentSnapshots();
    FinalLog finalLog = new FinalLog();
    ForkAlarm forkAlarm =
        new ForkAlarm(
            manifest.requireTrustee(configuration.key()),
            getTrusteeDirectory(configuration.dataDirectory()));
    Consumer<ElectionSnapshot> snapshotListener = views::recordSnapshot;
    Board board =
        openBoard(
            new ElectionStateMachine(
                state,
                snapshotListener
                    .andThen(turnoutHistory::recordSnapshot)
                    .andThen(recentSnapshots::recordSnapshot)
                    .andThen(finalLog::recordSnapshot),
                forkAlarm::isRaised,
                new DueOrders(configuration.dataDirectory(), state)),
            decorator,
            clock);

    Vertx vertx =
        createVertx(ListenerLimits.PUBLIC.eventLoopCount() + ListenerLimits.NODE.eventLoopCount());
    KeyFile key = configuration.key();
    Path directory = configuration.dataDirectory();
    DataService data =
        DataService.start(
            vertx,
            manifest,
            configuration.addresses(),
            key,
            roll,
            getBlobDirectory(directory),
            new DataService.LocalState(
                board, state::getSnapshot, () -> board.isReady() || finalLog.isCertified(board)));
    resources.addResource(data);
    board.addCheckpointListener(data::recordCheckpoint);
    board.addCheckpointListener(views::recordCheckpoint);
    // After the outcome, too few replicas may be running to certify another checkpoint.
    if (finalLog.isCertified(board)) {
      board.getCertifiedCheckpoint().ifPresent(views::recordCheckpoint);
    }
    board.addCheckpointListener(
        _ -> Parallelism.setBackgroundRestricted(state.getSnapshot().schedule().isOpen()));
    resources.addResource(
        CastingWarmUp.start(vertx, board, state, key, configuration.addresses().getAddressBook()));

    NodeMonitor monitor = new NodeMonitor(vertx, manifest, configuration.addresses(), key, clock);
    resources.addResource(monitor);
    board.addCheckpointListener(_ -> forkAlarm.recordObservations(monitor.collectObservations()));
    // A fork can halt the board, which then certifies no further checkpoint.
    vertx.setPeriodic(
        FORK_CHECK_INTERVAL_MS, _ -> forkAlarm.recordObservations(monitor.collectObservations()));
    LeasePolicy leasePolicy = ReplicaDuties.createLeasePolicy(manifest);
    StatusReporter reporter =
        new StatusReporter(configuration.getReplicaIndex(), turnoutHistory, monitor, leasePolicy);
    ForecastLog forecastLog =
        new ForecastLog(
            manifest.requireTrustee(key),
            snapshot -> reporter.buildForecast(snapshot, board.getStatus()),
            Thread::startVirtualThread);
    board.addCheckpointListener(_ -> forecastLog.recordSnapshot(state.getSnapshot()));
    PeerReplicas peers = new PeerReplicas(vertx, manifest, configuration.addresses(), key);
    resources.addResource(peers);
    ReplicaApi api = createApi(board, state, finalLog, forkAlarm, reporter, peers);
    SignedStatusService signedStatus =
        new SignedStatusService(
            vertx,
            board,
            manifest,
            key,
            directory,
            recentSnapshots,
            () ->
                reporter.buildReport(
                    finalLog.selectReportedSnapshot(board, state.getSnapshot()), board.getStatus()),
            peers);
    resources.addResource(signedStatus);
    signedStatus.addRoutes(api.getPublicRouter(), api.getNodeRouter());
    monitor.addReportRoute(api.getNodeRouter());
    addRoutes(api, data, state);
    PendingOrders postponements = PendingOrders.start(directory, board, state);
    resources.addResource(postponements);
    api.getPublicRouter()
        .decorateHandlers(
            "/v1/entries",
            handler -> postponements.decorateHandler(handler, configuration.getReplicaIndex()));
    data.getRelay().addRoutes(api.getNodeRouter(), decorator.trustee().relay());
    HeartbeatRoute.addRoute(api.getNodeRouter(), manifest, leasePolicy.getHeartbeats());
    decorator.nodeRoutes().accept(api.getNodeRouter());
    PublicListener listener = startPublicListener(vertx, api, clock);
    startNodeListener(vertx, api);

    LocalBoard localBoard =
        new LocalBoard(manifest, key, views, board, data, api::submitLocalEntry, api::hasShuffle);
    ReplicaDuties duties =
        ReplicaDuties.start(
            vertx,
            manifest,
            configuration.addresses(),
            key,
            getTrusteeDirectory(directory),
            localBoard,
            leasePolicy,
            decorator.trustee());
    resources.addResource(duties);
    var _ = board.awaitFork().thenAccept(duties.getTrustee()::raiseAlarm);
    api.addCounter("shares_checked", () -> duties.hasCheckedShares() ? 1 : 0);
    Supplier<ElectionStatus> status =
        () ->
            reporter.buildStatus(
                finalLog.selectReportedSnapshot(board, state.getSnapshot()),
                board.getStatus(),
                api.collectCounters());
    monitor.startMonitoring(
        duties.getTrustee(),
        directory,
        new ReplicaAdmin(
            board, finalLog, forkAlarm, data, status, leasePolicy, listener, configuration));
    LOGGER.info(
        "replica {} of election {} serves {}",
        configuration.getReplicaIndex(),
        manifest.getElectionId(),
        configuration.getOwnAddresses().publicUrl());
  }

  private Board openBoard(
      ElectionStateMachine stateMachine, ReplicaDecorator decorator, Clock clock)
      throws IOException {
    Timeouts timeouts = manifest.getTimeouts();
    BoardOptions options =
        new BoardOptions(
            getBoardDirectory(configuration.dataDirectory()),
            manifest.getLogIdentity(),
            configuration.getReplicaIndex(),
            configuration.key().getSigningKey(),
            new BoardTimeouts(
                timeouts.roundTimeoutMs(),
                timeouts.censorshipTimeoutMs(),
                timeouts.clockSkewMs(),
                timeouts.tickIntervalMs()),
            clock,
            convertAddress(configuration.getOwnAddresses().getConsensusListener()),
            index ->
                convertAddress(
                    configuration.addresses().getAddressBook().replicas().get(index).consensus()));
    Board board = Board.open(options, stateMachine, decorator.host());
    resources.addResource(board);
    var _ =
        board
            .getTermination()
            .handle((_, failure) -> failure != null && termination.completeExceptionally(failure));
    return board;
  }

  private void addRoutes(ReplicaApi api, DataService data, ElectionState state) {
    data.addPublicRoutes(api.getPublicRouter());
    for (String prefix : List.of("blob/", "tile/", BoardPaths.SEGMENT)) {
      api.getPublicRouter().decorateHandlers("/" + prefix, api::deprioritizeDownload);
    }
    data.addNodeRoutes(api.getNodeRouter());
    TransferThrottle throttle =
        TransferThrottle.createForTrustees(() -> state.getSnapshot().schedule().isOpen());
    api.getNodeRouter().decorateHandlers("/blob", throttle::throttleHandler);
    Supplier<List<URI>> publicUrls =
        () -> configuration.addresses().getAddressBook().getPublicUrls();
    configuration
        .votingPage()
        .ifPresent(page -> page.addRoutes(api.getPublicRouter(), manifest, publicUrls));
  }

  private ReplicaApi createApi(
      Board board,
      ElectionState state,
      FinalLog finalLog,
      ForkAlarm forkAlarm,
      StatusReporter reporter,
      PeerReplicas peers) {
    ReplicaApi api =
        new ReplicaApi(
            board, state, finalLog, forkAlarm::isRaised, configuration.key(), reporter, peers);
    resources.addResource(api);
    api.addCounter(
        "voting", () -> board.getStatus().participation() == Participation.VOTING ? 1 : 0);
    api.addCounters("refused_consensus_connections", board::getConnectionRefusalCounts);
    api.addCounter("pending_entries", () -> board.getStatus().pendingEntryCount());
    return api;
  }

  private PublicListener startPublicListener(Vertx vertx, ReplicaApi api, Clock clock)
      throws IOException {
    PublicListener listener =
        PublicListener.start(
            vertx,
            configuration,
            new CertificateValidator(
                () -> configuration.getOwnAddresses().publicUrl(),
                CertificateAuthorities::listTrustedIssuers,
                clock),
            api);
    resources.addResource(listener);
    publicListener = listener;
    publicRoutes = api.getPublicRouter().listRoutes();
    return listener;
  }

  private void startNodeListener(Vertx vertx, ReplicaApi api) throws IOException {
    Address address =
        configuration
            .addresses()
            .getAddressBook()
            .getNodeListener(manifest.requireTrustee(configuration.key()));
    HttpListener listener =
        TrusteeNode.startNodeListener(
            vertx, manifest, configuration.key(), address, api.getNodeRouter());
    resources.addResource(listener::close);
    api.addCounters("refused_node_connections", listener::getRefusalCounts);
  }

  private Vertx createVertx(int eventLoopCount) {
    Vertx vertx = VertxFactory.createVertx(eventLoopCount);
    resources.addResource(() -> vertx.close().await());
    return vertx;
  }

  private static InetSocketAddress convertAddress(Address address) {
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }
}
