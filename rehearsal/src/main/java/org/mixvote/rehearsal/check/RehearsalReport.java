package org.mixvote.rehearsal.check;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.election.result.NamedTally;

/**
 * The result of a rehearsal, in the shape of its JSON output. The outcome, the counts, the tally
 * and the shuffles come from the audit of the archive, never from the workload.
 *
 * @param precomputationMs absent in a dress rehearsal, which may begin after it
 * @param failedChecks every way in which the election differed from a correct one
 */
public record RehearsalReport(
    String electionId,
    String outcome,
    boolean auditVerified,
    long countedBallotCount,
    long invalidBallotCount,
    Map<String, NamedTally> tally,
    ReceiptCounts receipts,
    long refusedCastCount,
    Latency castLatencyMs,
    @Nullable Long precomputationMs,
    long closeToTallyMs,
    List<Node> acceptedShuffles,
    List<Integer> cheatingMixerIndexes,
    List<String> failedChecks) {

  /** How the receipts of the saved casts checked after the count. */
  public record ReceiptCounts(long counted, long replaced, long missing) {}

  /** Milliseconds from a cast's scheduled time to its verified receipt. */
  public record Latency(double p50, double p99, double max) {}
}
