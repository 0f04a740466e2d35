package org.mixvote.client.audit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.AuditedElection;
import org.mixvote.audit.facts.ElectionFacts;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.result.NamedTally;
import org.mixvote.election.result.Outcome;
import org.mixvote.election.result.Tally;
import org.mixvote.election.verification.Misconduct;

/** An audit's findings, in the shape of its JSON output. A failed audit reports no result. */
public record AuditSummary(
    boolean verified,
    @Nullable String failure,
    String outcome,
    long countedBallotCount,
    long invalidBallotCount,
    Map<String, NamedTally> tally,
    List<Node> acceptedShuffles,
    List<Integer> cheatingMixerIndexes,
    List<String> misconduct,
    @Nullable ElectionFacts facts,
    List<AuditCheck> checks) {

  public static AuditSummary from(AuditReport report) {
    if (report.election().isEmpty()) {
      return new AuditSummary(
          false,
          report.getFailure().orElseThrow(),
          "unverified",
          0,
          0,
          Map.of(),
          List.of(),
          List.of(),
          List.of(),
          null,
          report.checks());
    }
    AuditedElection election = report.election().get();
    Optional<Tally> tally = election.transcript().tally();
    List<Misconduct> misconduct = election.transcript().misconduct();
    return new AuditSummary(
        report.isVerified(),
        null,
        (tally.isPresent() ? Outcome.CERTIFIED : Outcome.TOO_FEW_BALLOTS).toString(),
        tally.map(Tally::countedBallotCount).orElse(0L),
        tally.map(Tally::invalidBallotCount).orElse(0L),
        tally.map(totals -> totals.toNamedTallies(election.manifest())).orElse(Map.of()),
        election.transcript().acceptedShuffles().stream()
            .map(trustee -> new Node(trustee.role().toString(), trustee.index()))
            .toList(),
        misconduct.stream()
            .map(Misconduct::trustee)
            .filter(TrusteeId::isMixer)
            .map(TrusteeId::index)
            .distinct()
            .sorted()
            .toList(),
        misconduct.stream().map(finding -> finding.trustee() + ": " + finding.message()).toList(),
        election.facts(),
        report.checks());
  }
}
