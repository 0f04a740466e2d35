package org.mixvote.rehearsal.dress;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Health;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.check.Observations;
import org.mixvote.rehearsal.check.ReceiptAudit;
import org.mixvote.rehearsal.check.RehearsalReport;
import org.mixvote.rehearsal.control.BoardClients;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.rehearsal.control.StatusText;
import org.mixvote.rehearsal.load.History;
import org.mixvote.rehearsal.load.LoadResults;
import org.mixvote.rehearsal.load.PrebuiltBallots;
import org.mixvote.rehearsal.load.PrebuiltChanges;
import org.mixvote.rehearsal.load.RowPlan;
import org.mixvote.rehearsal.setup.VoterCredentials;
import org.mixvote.rehearsal.workload.Workload;

/**
 * Casts a workload in a running rehearsal election, and checks its count. It holds no node's key,
 * so polls open and close at the times that the board has.
 */
public final class DressRehearsal {
  /** The keys of any rehearsal, and each operator's part. */
  public record Report(@JsonUnwrapped RehearsalReport rehearsal, List<OperatorReport> operators) {}

  private static final Set<String> PHASES_BEFORE_OPENING =
      Set.of("key_ceremony", "awaiting_opening");

  /** These end at a time of the board's clock, however long the board is idle until then. */
  private static final Set<String> TIMED_PHASES =
      Set.of("awaiting_opening", "voting", "suspended", "embargoed");

  private final VoterCredentials credentials;
  private final Manifest manifest;
  private final BoardClients clients;
  private final DressDirectory directory;
  private final Progress progress;

  /** A status omits the rate of a mixer that has stopped, so each one's last rate is kept. */
  private final Map<ElectionStatus.Node, Integer> linkRatesMbps = new HashMap<>();

  public DressRehearsal(
      VoterCredentials credentials,
      BoardClients clients,
      DressDirectory directory,
      Progress progress) {
    this.credentials = credentials;
    this.manifest = credentials.manifest();
    this.clients = clients;
    this.directory = directory;
    this.progress = progress;
  }

  /** Without {@code archiveDirectory}, the audit reads the replicas. */
  public Report runWorkload(
      Workload workload, Optional<Path> archiveDirectory, boolean writesHistory)
      throws IOException, InterruptedException {
    RowPlan plan = new RowPlan(workload);
    PrebuiltChanges changes = new PrebuiltChanges(plan, credentials);
    try (PrebuiltBallots ballots = prepareBallots(plan);
        History history =
            new History(
                Optional.of(directory.findNextHistoryFile()).filter(_ -> writesHistory),
                manifest,
                workload)) {
      history.startClock();
      progress.reportStep("workload started");
      LoadResults results =
          clients.createLoad(plan, ballots, changes, history, _ -> {}).sendRemainingRows();
      reportEndOfWorkload(results);
      ElectionStatus status =
          clients
              .getMonitor()
              .waitUntil(newest -> describeWait(newest, !newest.phase().equals("finished")));
      progress.reportStep("outcome reached");
      ReceiptAudit.Summary receipts = clients.checkReceipts(results);
      AuditReport audit = clients.auditBoard(archiveDirectory);
      return new Report(
          new Observations(manifest, results.getPlan(), 0, results, receipts, audit)
              .buildReport(/* precomputationMs= */ null, computeCloseToTallyMs(audit)),
          OperatorReport.listOperators(manifest, status, linkRatesMbps));
    }
  }

  /** Waits for the opening, and returns the ballots of an earlier run or new, durable ones. */
  private PrebuiltBallots prepareBallots(RowPlan plan) throws IOException, InterruptedException {
    Path file = directory.getBallotsFile();
    if (Files.exists(file)) {
      progress.reportStep("resuming: every row is sent again, with the ballots in " + file);
      return PrebuiltBallots.openFile(plan, file);
    }
    requireUnusedPolls(
        clients
            .getMonitor()
            .waitUntil(
                status -> describeWait(status, PHASES_BEFORE_OPENING.contains(status.phase()))),
        plan.getWorkload());
    progress.reportStep("encrypting " + plan.streamCastRows().count() + " ballots");
    return PrebuiltBallots.createFile(
        plan, credentials, clients.fetchBallotContext(), file, progress);
  }

  private static void requireUnusedPolls(ElectionStatus status, Workload workload) {
    if (!status.phase().equals("voting")) {
      throw new VerificationException(
          "rehearsal.phase", "the phase is %s, expected open polls".formatted(status.phase()));
    }
    if (status.turnout().ballotCount() > 0) {
      throw new VerificationException(
          "rehearsal.turnout",
          "the board has %s ballots, expected 0, so the tally could not be checked; to resume a run, name its data directory"
              .formatted(status.turnout().ballotCount()));
    }
    long durationMs = workload.getElection().closeTimeMs();
    long remainingMs = status.closeTimeMs() - status.boardTimeMs();
    if (durationMs > remainingMs) {
      throw new VerificationException(
          "rehearsal.duration",
          "the workload takes %s s, but polls close in %s s; raise --rate, or postpone the close"
              .formatted(Math.ceilDiv(durationMs, 1000), remainingMs / 1000));
    }
  }

  private void reportEndOfWorkload(LoadResults results) {
    progress.reportStep(
        results.getLateRowCount() > 0
            ? "warning: %s rows arrived after the close, and were refused"
                .formatted(results.getLateRowCount())
            : "every row is resolved; to close polls early, %s replica operators sign 'postpone propose --closing-time now'"
                .formatted(manifest.getLogIdentity().getQuorumSize()));
  }

  /** Records the link rates in {@code status}, and describes the wait if {@code isPending}. */
  private Optional<String> describeWait(ElectionStatus status, boolean isPending) {
    for (Health.NodeHealth node : status.health().nodes()) {
      if (node.linkRateMbps() != null) {
        linkRatesMbps.put(node.node(), node.linkRateMbps());
      }
    }
    if (!isPending) {
      return Optional.empty();
    }
    if (status.phase().equals("key_ceremony")) {
      return Optional.of(StatusText.describeWaiting(status));
    }
    return Optional.of(
        TIMED_PHASES.contains(status.phase())
            ? StatusText.describeTimedWait(status)
            : StatusText.describeCount(status));
  }

  /** Uses the board's clock, because a resumed run may not have seen the close. */
  private static long computeCloseToTallyMs(AuditReport audit) {
    return audit
        .election()
        .map(
            election ->
                election.outcomeSnapshot().clock().timeMs()
                    - election.facts().schedule().closedTimeMs())
        .orElse(0L);
  }
}
