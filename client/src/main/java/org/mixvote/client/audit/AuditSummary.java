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
    @Nullable LogRoot checkpoint,
    List<AuditCheck> checks) {
  /** The size of a log and its Merkle root in hexadecimal. */
  public record LogRoot(long size, String root) {}

  public static AuditSummary from(AuditReport report) {
    Optional<AuditedElection> election = report.election();
    Optional<Tally> tally = election.flatMap(audited -> audited.transcript().tally());
    return new AuditSummary(
        report.isVerified(),
        report.getFailure().orElse(null),
        election
            .flatMap(audited -> audited.outcomeSnapshot().getOutcome())
            .map(Outcome::toString)
            .orElse("unverified"),
        tally.map(Tally::countedBallotCount).orElse(0L),
        tally.map(Tally::invalidBallotCount).orElse(0L),
        tally
            .map(totals -> totals.toNamedTallies(election.orElseThrow().manifest()))
            .orElse(Map.of()),
        election.stream()
            .flatMap(audited -> audited.transcript().acceptedShuffles().stream())
            .map(Node::of)
            .toList(),
        report.misconduct().stream()
            .map(Misconduct::trustee)
            .filter(TrusteeId::isMixer)
            .map(TrusteeId::index)
            .distinct()
            .sorted()
            .toList(),
        report.misconduct().stream()
            .map(finding -> finding.trustee() + ": " + finding.message())
            .toList(),
        election.map(AuditedElection::facts).orElse(null),
        report
            .checkpoint()
            .map(signed -> new LogRoot(signed.getSize(), signed.getRoot().toHex()))
            .orElse(null),
        report.checks());
  }
}
