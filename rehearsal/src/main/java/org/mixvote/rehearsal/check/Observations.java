package org.mixvote.rehearsal.check;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.AuditReport;
import org.mixvote.client.audit.AuditSummary;
import org.mixvote.client.receipt.ReceiptStatus;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.rehearsal.load.LoadResults;
import org.mixvote.rehearsal.load.RowPlan;

/** Everything that a rehearsal saw, to be compared with what its workload implies. */
public record Observations(
    Manifest manifest,
    RowPlan plan,
    int invalidBallotCount,
    LoadResults load,
    ReceiptAudit.Summary receipts,
    AuditReport audit) {

  public RehearsalReport buildReport(@Nullable Long precomputationMs, long closeToTallyMs) {
    AuditSummary result = AuditSummary.from(audit);
    return new RehearsalReport(
        manifest.getElectionId().toHex(),
        result.outcome(),
        result.verified(),
        result.countedBallotCount(),
        result.invalidBallotCount(),
        result.tally(),
        new RehearsalReport.ReceiptCounts(
            receipts.getCount(ReceiptStatus.COUNTED),
            receipts.getCount(ReceiptStatus.REPLACED),
            receipts.getCount(ReceiptStatus.CONTRADICTED) + receipts.getCount(ReceiptStatus.SAVED)),
        plan.streamCastRows().filter(load::isRefused).count(),
        new RehearsalReport.Latency(
            load.getLatencyMs(50), load.getLatencyMs(99), load.getLatencyMs(100)),
        precomputationMs,
        closeToTallyMs,
        result.acceptedShuffles(),
        result.cheatingMixerIndexes(),
        listFailedChecks());
  }

  private List<String> listFailedChecks() {
    List<String> failures = new ArrayList<>();
    audit.getFailure().ifPresent(failure -> failures.add("the audit failed: " + failure));
    audit
        .election()
        .flatMap(
            election ->
                ExpectedTally.findMismatch(
                    plan,
                    invalidBallotCount,
                    manifest.getMinimumBallotCount(),
                    election.transcript().tally()))
        .ifPresent(failures::add);
    IntSummaryStatistics wrongRows =
        IntStream.range(0, plan.getWorkload().getRowCount())
            .filter(load::hasWrongOutcome)
            .summaryStatistics();
    if (wrongRows.getCount() > 0) {
      failures.add(
          "%s rows were wrongly saved or refused, or got another log index when resent; the first is row %s"
              .formatted(wrongRows.getCount(), wrongRows.getMin()));
    }
    if (receipts.wrongStatusCount() > 0) {
      failures.add(receipts.wrongStatusCount() + " receipts did not check as the workload implies");
    }
    return failures;
  }
}
