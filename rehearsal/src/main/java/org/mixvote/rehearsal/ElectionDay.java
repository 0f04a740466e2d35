package org.mixvote.rehearsal;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.archive.ArchiveWriter;
import org.mixvote.client.audit.Audit;
import org.mixvote.client.board.BoardConnection;
import org.mixvote.client.board.BoardSource;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.check.Observations;
import org.mixvote.rehearsal.check.ReceiptAudit;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.control.BoardMonitor;
import org.mixvote.rehearsal.control.Deployment;
import org.mixvote.rehearsal.control.PollControl;
import org.mixvote.rehearsal.control.PrecomputationCheck;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.control.StallTimeouts;
import org.mixvote.rehearsal.load.History;
import org.mixvote.rehearsal.load.LoadGenerator;
import org.mixvote.rehearsal.load.LoadResults;
import org.mixvote.rehearsal.load.PrebuiltBallots;
import org.mixvote.rehearsal.load.PrebuiltChanges;
import org.mixvote.rehearsal.load.RowPlan;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadElection;
import org.mixvote.transport.Futures;
import org.mixvote.transport.VertxFactory;

/** Takes a deployment from its key ceremony through a workload to an audited result. */
public final class ElectionDay implements AutoCloseable {
  private static final Duration CAST_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofMillis(50);

  /** The points at which a harness can act; the rehearsal waits for its listener. */
  public enum Milestone {
    POLLS_OPENED,
    /** The workload's clock is 0. */
    WORKLOAD_STARTED,
    /** From here on the board may close. */
    CLOSE_REQUESTED,
    POLLS_CLOSED,
    OUTCOME_REACHED
  }

  /** What happens while polls are open; they close when it returns. */
  @FunctionalInterface
  public interface PollActivity {
    void run(VoterClient client) throws IOException, InterruptedException;
  }

  private final Deployment deployment;
  private final Manifest manifest;
  private final ClusterDirectory directory;
  private final Duration stallTimeout;
  private final Progress progress;

  /**
   * The count is odd: each endpoint takes two contexts, and would otherwise skip half the loops.
   */
  private final Vertx vertx =
      VertxFactory.createVertx((Runtime.getRuntime().availableProcessors() / 2) | 1);

  private final VoterClient client;
  private final BoardConnection board;
  private final BoardMonitor monitor;
  private final PollControl polls;
  private final AtomicInteger invalidBallotCount = new AtomicInteger();
  private boolean writesArchive = true;

  /** Creates the clients; any step fails once nothing has changed for {@code stallTimeout}. */
  public ElectionDay(
      Deployment deployment, ClusterDirectory directory, Duration stallTimeout, Progress progress) {
    this(deployment, directory, StallTimeouts.createUniform(stallTimeout), progress);
  }

  /** Creates the clients, with a stall timeout that depends on the election's phase. */
  public ElectionDay(
      Deployment deployment,
      ClusterDirectory directory,
      StallTimeouts stallTimeouts,
      Progress progress) {
    this.deployment = deployment;
    this.directory = directory;
    this.stallTimeout = stallTimeouts.base();
    this.progress = progress;
    manifest = deployment.getElection().manifest();
    List<URI> urls = deployment.getAddresses().getPublicUrls();
    client = VoterClient.connect(vertx, manifest, urls);
    board = BoardConnection.connectPublic(vertx, manifest, urls);
    monitor = new BoardMonitor(vertx, urls, stallTimeouts, progress);
    polls =
        new PollControl(
            deployment.getElection(), entry -> board.submitEntry(entry, stallTimeout), monitor);
  }

  public RehearsalReport runWorkload(Workload workload, Consumer<Milestone> listener)
      throws IOException, InterruptedException {
    return runWorkload(workload, listener, _ -> {});
  }

  /** Runs the workload, and passes each ballot to {@code ballotListener} as it is cast. */
  public RehearsalReport runWorkload(
      Workload workload, Consumer<Milestone> listener, Consumer<Ballot> ballotListener)
      throws IOException, InterruptedException {
    RowPlan plan = new RowPlan(workload);
    PrebuiltChanges changes = new PrebuiltChanges(plan, deployment.getElection());
    long precomputationMs = awaitPrecomputation().toMillis();
    PrebuiltBallots ballots = openPolls(plan);
    listener.accept(Milestone.POLLS_OPENED);
    try (History history = new History(directory.getHistoryFile(), manifest, workload)) {
      LoadGenerator load =
          new LoadGenerator(
              plan,
              ballots,
              (ballot, attempts, statements) -> {
                ballotListener.accept(ballot);
                return client.castBallot(ballot, CAST_TIMEOUT, attempts, statements);
              },
              changes,
              entry -> board.submitEntry(entry, CAST_TIMEOUT),
              history,
              stallTimeout,
              progress);
      WorkloadElection election = workload.getElection();
      if (election.scheduledClose()) {
        polls.scheduleClose(election.closeTimeMs());
      }
      history.startClock();
      announceMilestone(Milestone.WORKLOAD_STARTED, history, listener);
      if (!election.scheduledClose()) {
        load.sendTimelyRows();
        announceMilestone(Milestone.CLOSE_REQUESTED, history, listener);
        polls.closePolls();
        announceMilestone(Milestone.POLLS_CLOSED, history, listener);
      }
      FutureTask<LoadResults> lateRows = new FutureTask<>(load::sendRemainingRows);
      Thread.ofPlatform().name("late-rows").daemon().start(lateRows);
      try {
        long closeTimeMs =
            election.scheduledClose()
                ? awaitScheduledClose(history, listener)
                : election.closeTimeMs();
        polls.awaitOutcome();
        long closeToTallyMs = history.getTimeMicros() / 1000 - closeTimeMs;
        announceMilestone(Milestone.OUTCOME_REACHED, history, listener);
        LoadResults results = Futures.await(lateRows);
        progress.reportStep("checking every receipt");
        ReceiptAudit.Summary receipts =
            new ReceiptAudit(client, manifest, stallTimeout, progress)
                .checkReceipts(results.getPlan(), results, history);
        return new Observations(
                manifest,
                results.getPlan(),
                invalidBallotCount.get(),
                results,
                receipts,
                auditBoard())
            .buildReport(precomputationMs, closeToTallyMs);
      } finally {
        lateRows.cancel(/* mayInterruptIfRunning= */ true);
      }
    }
  }

  /** Moves the running workload's scheduled close, without waiting for the board. */
  public void postponeClose(int closeTimeMs) {
    polls.postponeClose(closeTimeMs);
  }

  /** Makes the tally check expect one more invalid ballot, from a voter outside the workload. */
  public void expectInvalidBallot() {
    invalidBallotCount.incrementAndGet();
  }

  /** Makes the audit read the replicas, so that the board need not fit this machine's disk. */
  public void disableArchive() {
    writesArchive = false;
  }

  public VoterClient getClient() {
    return client;
  }

  /** Runs an election whose ballots are not known in advance, and audits its archive. */
  public AuditReport runPolls(PollActivity activity) throws IOException, InterruptedException {
    awaitPrecomputation();
    polls.openPolls();
    activity.run(client);
    polls.closePolls();
    progress.reportStep("polls closed");
    polls.awaitOutcome();
    return auditBoard();
  }

  @Override
  public void close() {
    client.close();
    board.close();
    vertx.close();
  }

  /** Returns the time from the board's first block until the trustees are ready for the polls. */
  private Duration awaitPrecomputation() throws IOException, InterruptedException {
    monitor.waitUntil(_ -> Optional.empty());
    progress.reportStep("key ceremony and precomputation");
    long startNanos = System.nanoTime();
    monitor.waitUntil(new PrecomputationCheck(vertx, deployment)::describePendingWork);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Returns the final closing time on the workload's clock, once polls have closed. */
  private long awaitScheduledClose(History history, Consumer<Milestone> listener)
      throws IOException, InterruptedException {
    long skewMs = manifest.getTimeouts().clockSkewMs();
    while (history.getTimeMicros() / 1000 < polls.getScheduledCloseTimeMs() - skewMs) {
      Thread.sleep(CLOCK_POLL_INTERVAL);
    }
    announceMilestone(Milestone.CLOSE_REQUESTED, history, listener);
    polls.awaitScheduledClose();
    announceMilestone(Milestone.POLLS_CLOSED, history, listener);
    return polls.getScheduledCloseTimeMs();
  }

  /** Ballots are built after the opening, because only then do replicas state the election key. */
  private PrebuiltBallots openPolls(RowPlan plan) throws IOException, InterruptedException {
    progress.reportStep("encrypting " + plan.streamCastRows().count() + " ballots");
    polls.openPolls();
    BallotContext context = Futures.await(client.fetchBallotContext(stallTimeout));
    return PrebuiltBallots.buildBallots(plan, deployment.getElection(), context, directory.root());
  }

  private AuditReport auditBoard() throws IOException {
    if (!writesArchive) {
      progress.reportStep("auditing the replicas' board");
      return Audit.auditBoard(board.getSource(), manifest.getElectionId(), progress::reportCount);
    }
    progress.reportStep("archiving the board");
    ArchiveWriter.writeArchive(
        board.getSource(), manifest.getElectionId(), directory.getArchiveDirectory());
    progress.reportStep("auditing the archive");
    try (BoardSource archive = BoardSource.openDirectory(directory.getArchiveDirectory())) {
      return Audit.auditBoard(archive, manifest.getElectionId(), progress::reportCount);
    }
  }

  private void announceMilestone(Milestone milestone, History history, Consumer<Milestone> listener)
      throws IOException {
    String name = milestone.name().toLowerCase(Locale.ROOT);
    history.recordMilestone(name);
    progress.reportStep(name.replace('_', ' '));
    listener.accept(milestone);
  }
}
