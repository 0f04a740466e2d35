package org.mixvote.replica.api;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.mixvote.board.Board;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.replica.admission.BallotAdmission;
import org.mixvote.replica.admission.BallotVerificationQueue;
import org.mixvote.replica.admission.EntryAdmission;
import org.mixvote.replica.peer.PeerReplicas;
import org.mixvote.replica.status.StatusReporter;
import org.mixvote.transport.admission.Activity;
import org.mixvote.transport.admission.ClientId;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.RouteHandler;
import org.mixvote.transport.http.Router;

/** The replica's routes for casting, lookups, entries and status, with their threads. */
public final class ReplicaApi implements AutoCloseable {
  private static final int MAXIMUM_STATUS_REQUEST_COUNT = 1024;
  private static final int MAXIMUM_STATUS_REQUEST_COUNT_PER_CLIENT = 32;
  private static final ClientId LOCAL_TRUSTEE = ClientId.ofName("local");

  private final ApiExecutors executors = ApiExecutors.create();
  private final Router publicRouter =
      new Router()
          .allowCrossOriginRequests()
          .classifyRequests("/v1/credentials/", Activity.VOTING)
          .classifyRequests("/v1/ballots", Activity.VOTING)
          .classifyRequests("/v1/status", Activity.WATCHING)
          // A mirror stands for many watchers. Any other request would earn a client the same rank.
          .classifyRequests("/v1/signed-status?mirror", Activity.OTHER)
          .classifyRequests("/v1/signed-status", Activity.WATCHING);
  private final Router nodeRouter = new Router();
  private final Map<String, LongSupplier> additionalCounters = new ConcurrentHashMap<>();
  private final EntryAdmission entryAdmission;
  private final BallotAdmission ballotAdmission;
  private final TransferThrottle downloadThrottle;
  private final StatementCollector collector;

  public ReplicaApi(
      Board board,
      ElectionState state,
      FinalLog finalLog,
      BooleanSupplier hasForked,
      KeyFile key,
      StatusReporter statusReporter,
      PeerReplicas peers) {
    Manifest manifest = state.getSnapshot().manifest();
    entryAdmission = new EntryAdmission(board, state, executors.receipts());
    ballotAdmission =
        new BallotAdmission(
            entryAdmission,
            state,
            new BallotVerificationQueue(
                state::preverify, executors.verification(), ApiExecutors.THREAD_COUNT),
            executors.admission()::getExecutor,
            BallotAdmission.SHEDDING_THRESHOLD);

    FreshnessGate gate = new FreshnessGate(board, state, finalLog, hasForked);
    AnswerBuilder answers = new AnswerBuilder(board, finalLog, manifest, key);
    collector = new StatementCollector(board, state, answers, peers);
    collector.addNodeRoute(nodeRouter, gate);
    new VoterRoutes(board, state, finalLog, ballotAdmission, answers, collector, executors)
        .addRoutes(publicRouter, gate);
    EntryRoutes entryRoutes = new EntryRoutes(entryAdmission, answers, executors);
    entryRoutes.addPublicRoute(publicRouter, gate);
    new RollChangeRoute(
            board, manifest.requireIndex(key), entryAdmission, answers, executors.publicEntries())
        .addRoute(publicRouter, gate);
    entryRoutes.addNodeRoute(nodeRouter, gate, manifest.getTrustees().size());
    StatusCache statusCache =
        new StatusCache(
            () ->
                statusReporter
                    .buildStatus(
                        finalLog.selectReportedSnapshot(board, state.getSnapshot()),
                        board.getStatus(),
                        collectCounters())
                    .toJson(),
            executors.status());
    RouteHandler statusHandler =
        request ->
            statusCache
                .getDocument(System.nanoTime())
                .thenApply(document -> document.selectResponse(request));
    publicRouter.addGet(
        ElectionStatus.PATH,
        new RequestLimit(
            "status", MAXIMUM_STATUS_REQUEST_COUNT, MAXIMUM_STATUS_REQUEST_COUNT_PER_CLIENT),
        TransferThrottle.createForStatus().throttleHandler(statusHandler));
    downloadThrottle = TransferThrottle.createForDownloads(() -> !finalLog.isCertified(board));
  }

  /** Makes a public download yield to voters, consensus and the cascade. */
  public RouteHandler deprioritizeDownload(RouteHandler handler) {
    return downloadThrottle.throttleHandler(
        request -> {
          ballotAdmission.requireSpareCapacity("downloads");
          return handler.handle(request);
        });
  }

  public Router getPublicRouter() {
    return publicRouter;
  }

  public Router getNodeRouter() {
    return nodeRouter;
  }

  /** Adds a counter to the status document. */
  public void addCounter(String name, LongSupplier value) {
    additionalCounters.put(name, value);
  }

  /** Adds the counter {@code name.KIND} for each of the fixed keys of {@code values}. */
  public void addCounters(String name, Supplier<Map<String, Long>> values) {
    for (String kind : values.get().keySet()) {
      addCounter(name + "." + kind, () -> values.get().getOrDefault(kind, 0L));
    }
  }

  /** See {@link EntryAdmission#hasShuffle}. */
  public boolean hasShuffle(Lease lease) {
    return entryAdmission.hasShuffle(lease);
  }

  /** Submits an entry of the local trustee. The future fails unless the entry is logged. */
  public CompletableFuture<Long> submitLocalEntry(byte[] entry) {
    return CompletableFuture.completedFuture(entry)
        .thenComposeAsync(
            entryAdmission::admitEntry, executors.trusteeEntries().getExecutor(LOCAL_TRUSTEE));
  }

  @Override
  public void close() {
    collector.close();
    executors.close();
  }

  /** Returns the counters of the status document, by {@code NAME} or {@code NAME.KIND}. */
  public Map<String, Long> collectCounters() {
    Map<String, Long> counters = new TreeMap<>(ballotAdmission.getCounters());
    additionalCounters.forEach((name, value) -> counters.put(name, value.getAsLong()));
    Stream.of(publicRouter, nodeRouter)
        .flatMap(router -> router.getLimits().stream())
        .distinct()
        .forEach(
            limit -> {
              counters.merge(
                  "active_requests." + limit.getName(), (long) limit.getActiveCount(), Long::sum);
              counters.merge(
                  "refused_requests." + limit.getName(), limit.getRefusedCount(), Long::sum);
            });
    return counters;
  }
}
