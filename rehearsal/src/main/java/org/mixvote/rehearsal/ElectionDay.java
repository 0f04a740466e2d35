package org.mixvote.rehearsal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.check.Observations;
import org.mixvote.rehearsal.check.ReceiptAudit;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.cluster.ClusterDirectory;
import org.mixvote.rehearsal.control.BoardClients;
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

/** Takes a deployment from its key ceremony through a workload to an audited result. */
public final class ElectionDay implements AutoCloseable {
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
  private final Progress progress;
  private final BoardClients clients;
  private final BoardMonitor monitor;
  private final PollControl polls;
  private final AtomicInteger invalidBallotCount = new AtomicInteger();
  private boolean writesArchive = true;
  private boolean writesHistory = true;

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
    this.progress = progress;
    manifest = deployment.getElection().manifest();
    clients =
        new BoardClients(
            manifest, deployment.getAddresses().getPublicUrls(), stallTimeouts, progress);
    monitor = clients.getMonitor();
    polls = new PollControl(deployment.getElection(), clients::submitEntry, monitor);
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
    PrebuiltChanges changes = new PrebuiltChanges(plan, deployment.getElection().getCredentials());
    long precomputationMs = awaitPrecomputation().toMillis();
    Optional<Path> historyFile = Optional.of(directory.getHistoryFile()).filter(_ -> writesHistory);
    try (PrebuiltBallots ballots = openPolls(plan);
        History history = new History(historyFile, manifest, workload)) {
      listener.accept(Milestone.POLLS_OPENED);
      LoadGenerator load = clients.createLoad(plan, ballots, changes, history, ballotListener);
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
      FutureTask<LoadResults> lateRows =
          new FutureTask<>(
              () -> {
                try (ballots) {
                  return load.sendRemainingRows();
                }
              });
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
        ReceiptAudit.Summary receipts = clients.checkReceipts(results);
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

  /** Omits the history file; every check stays. */
  public void disableHistory() {
    writesHistory = false;
  }

  public VoterClient getClient() {
    return clients.getVoterClient();
  }

  /** Runs an election whose ballots are not known in advance, and audits its archive. */
  public AuditReport runPolls(PollActivity activity) throws IOException, InterruptedException {
    awaitPrecomputation();
    polls.openPolls();
    activity.run(getClient());
    polls.closePolls();
    progress.reportStep("polls closed");
    polls.awaitOutcome();
    return auditBoard();
  }

  @Override
  public void close() {
    clients.close();
  }

  /** Returns the time from the board's first block until the trustees are ready for the polls. */
  private Duration awaitPrecomputation() throws IOException, InterruptedException {
    monitor.waitUntil(_ -> Optional.empty());
    progress.reportStep("key ceremony and precomputation");
    long startNanos = System.nanoTime();
    monitor.waitUntil(new PrecomputationCheck(clients.getVertx(), deployment)::describePendingWork);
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
    return PrebuiltBallots.buildBallots(
        plan,
        deployment.getElection().getCredentials(),
        clients.fetchBallotContext(),
        directory.root());
  }

  private AuditReport auditBoard() throws IOException {
    return clients.auditBoard(
        Optional.of(directory.getArchiveDirectory()).filter(_ -> writesArchive));
  }

  private void announceMilestone(Milestone milestone, History history, Consumer<Milestone> listener)
      throws IOException {
    String name = milestone.name().toLowerCase(Locale.ROOT);
    history.recordMilestone(name);
    progress.reportStep(name.replace('_', ' '));
    listener.accept(milestone);
  }
}
