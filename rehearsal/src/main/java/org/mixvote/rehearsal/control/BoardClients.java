package org.mixvote.rehearsal.control;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.check.ReceiptAudit;
import org.mixvote.rehearsal.load.History;
import org.mixvote.rehearsal.load.LoadGenerator;
import org.mixvote.rehearsal.load.LoadResults;
import org.mixvote.rehearsal.load.PrebuiltBallots;
import org.mixvote.rehearsal.load.PrebuiltChanges;
import org.mixvote.rehearsal.load.RowPlan;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;

/** A rehearsal's connections to the replicas' public listeners. It holds no key. */
public final class BoardClients implements AutoCloseable {
  private static final Duration CAST_TIMEOUT = Duration.ofSeconds(60);

  /**
   * The count is odd: each endpoint takes two contexts, and would otherwise skip half the loops.
   */
  private static final int EVENT_LOOP_COUNT = (Runtime.getRuntime().availableProcessors() / 2) | 1;

  /** Casts need one event loop for about 12,000 a second (journal/decisions/national-run.md). */
  private static final int MAXIMUM_CONNECTION_COUNT = 4;

  private static final int MAXIMUM_IN_FLIGHT_COUNT = 32_768;

  /** What a replica keeps in consensus. In a longer backlog, first ballots starve revotes. */
  private static final int MAXIMUM_IN_FLIGHT_COUNT_PER_REPLICA = 8192;

  private final Vertx vertx = VertxFactory.createVertx(EVENT_LOOP_COUNT);
  private final Manifest manifest;
  private final Duration stallTimeout;
  private final Progress progress;
  private final VoterClient client;

  /** A client has one event loop for each replica, so a small board needs several clients. */
  private final List<VoterClient> castingClients;

  private final int maximumInFlightCount;
  private final BoardConnection board;
  private final BoardMonitor monitor;

  public BoardClients(
      Manifest manifest, List<URI> urls, StallTimeouts stallTimeouts, Progress progress) {
    this.manifest = manifest;
    this.stallTimeout = stallTimeouts.base();
    this.progress = progress;
    castingClients =
        Stream.generate(() -> VoterClient.connect(vertx, manifest, urls))
            .limit(Math.ceilDiv(Math.min(EVENT_LOOP_COUNT, MAXIMUM_CONNECTION_COUNT), urls.size()))
            .toList();
    client = castingClients.getFirst();
    maximumInFlightCount =
        Math.min(MAXIMUM_IN_FLIGHT_COUNT, MAXIMUM_IN_FLIGHT_COUNT_PER_REPLICA * urls.size());
    board = BoardConnection.connectPublic(vertx, manifest, urls);
    monitor = new BoardMonitor(vertx, urls, stallTimeouts, progress);
  }

  public Vertx getVertx() {
    return vertx;
  }

  public VoterClient getVoterClient() {
    return client;
  }

  public BoardMonitor getMonitor() {
    return monitor;
  }

  public CompletableFuture<?> submitEntry(byte[] entry) {
    return board.submitEntry(entry, stallTimeout);
  }

  /** Replicas state the election key only once polls have opened. */
  public BallotContext fetchBallotContext() throws IOException {
    return Futures.await(client.fetchBallotContext(stallTimeout));
  }

  /** Creates a generator that passes each ballot to {@code ballotListener} as it is cast. */
  public LoadGenerator createLoad(
      RowPlan plan,
      PrebuiltBallots ballots,
      PrebuiltChanges changes,
      History history,
      Consumer<Ballot> ballotListener) {
    return new LoadGenerator(
        plan,
        ballots,
        (ballot, attempts, statements) -> {
          ballotListener.accept(ballot);
          return castingClients
              .get(ballot.getRollIndex() % castingClients.size())
              .castBallot(ballot, CAST_TIMEOUT, attempts, statements);
        },
        changes,
        entry -> board.submitEntry(entry, CAST_TIMEOUT),
        history,
        maximumInFlightCount,
        stallTimeout,
        progress);
  }

  public ReceiptAudit.Summary checkReceipts(LoadResults results) throws IOException {
    progress.reportStep("checking every receipt");
    return new ReceiptAudit(client, stallTimeout, progress).checkReceipts(results);
  }

  /** Audits a copy in {@code archiveDirectory} or, without one, the replicas directly. */
  public AuditReport auditBoard(Optional<Path> archiveDirectory) throws IOException {
    if (archiveDirectory.isEmpty()) {
      progress.reportStep("auditing the replicas' board");
      return Audit.auditBoard(board.getSource(), manifest.getElectionId(), progress::reportCount);
    }
    progress.reportStep("archiving the board");
    ArchiveWriter.writeArchive(
        board.getSource(), manifest.getElectionId(), archiveDirectory.get(), progress::reportCount);
    progress.reportStep("auditing the archive");
    try (BoardSource archive = BoardSource.openDirectory(archiveDirectory.get())) {
      return Audit.auditBoard(archive, manifest.getElectionId(), progress::reportCount);
    }
  }

  @Override
  public void close() {
    castingClients.forEach(VoterClient::close);
    board.close();
    vertx.close();
  }
}
