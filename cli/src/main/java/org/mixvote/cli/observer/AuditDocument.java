package org.mixvote.cli.observer;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.mixvote.audit.AuditCheck;
import org.mixvote.audit.facts.FactsText;
import org.mixvote.cli.TallyText;
import org.mixvote.client.audit.AuditSummary;
import org.mixvote.common.Hash;
import org.mixvote.trustee.node.Release;

/** The report of docs/specification/report.md: an audit's findings, and what was audited when. */
record AuditDocument(
    int formatVersion,
    String program,
    String time,
    List<String> sources,
    String electionId,
    @JsonUnwrapped AuditSummary summary) {
  private static final int FORMAT_VERSION = 1;

  /** The rules that a mirror or a network can break for a valid election. */
  private static final Set<String> READ_RULES =
      Set.of(
          "file.missing",
          "file.unavailable",
          "file.size",
          "checkpoint.encoding",
          "log.root",
          "log.tile",
          "log.bundle",
          "blob.descriptor",
          "blob.chunk");

  static AuditDocument create(
      Instant time, List<String> sources, Hash electionId, AuditSummary summary) {
    return new AuditDocument(
        FORMAT_VERSION,
        "mixvote audit " + Release.VERSION,
        time.truncatedTo(ChronoUnit.SECONDS).toString(),
        sources,
        electionId.toHex(),
        summary);
  }

  String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add("Report of %s at %s".formatted(program, time));
    lines.add("Election id: " + electionId);
    lines.add("Sources: " + String.join(", ", sources) + "\n");
    summary.checks().forEach(check -> lines.add(formatCheck(check)));
    if (summary.facts() != null) {
      lines.add("\n" + String.join("\n", FactsText.formatFacts(summary.facts())));
    }
    summary.misconduct().forEach(finding -> lines.add("Misconduct by " + finding));
    lines.add(
        summary.verified()
            ? "\nThe election is verified: %s, %s ballots counted (%s invalid).\n\n%s"
                .formatted(
                    summary.outcome(),
                    summary.countedBallotCount(),
                    summary.invalidBallotCount(),
                    TallyText.formatTally(summary.tally()))
            : "\nThe election is NOT verified.");
    return String.join("\n", lines);
  }

  private static String formatCheck(AuditCheck check) {
    if (!check.passed() && READ_RULES.contains(check.brokenRule())) {
      return "FAILED read: %s\nBroken rule: %s\nThe check %s is incomplete, because no source has supplied this file intact."
          .formatted(check.detail(), check.brokenRule(), check.name());
    }
    return check.passed()
        ? "ok     %s: %s".formatted(check.name(), check.detail())
        : "FAILED %s: %s\nBroken rule: %s"
            .formatted(check.name(), check.detail(), check.brokenRule());
  }
}
