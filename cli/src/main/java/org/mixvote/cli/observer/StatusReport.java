package org.mixvote.cli.observer;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mixvote.cli.TallyText;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Forecast;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ballots.RollChanges;
import org.mixvote.election.state.time.Cancellation;

/** A status document in words, with the names of the operators concerned. */
record StatusReport(Manifest manifest, ElectionStatus status) {
  private static final int LABEL_WIDTH = 19;

  String toText(Instant now) {
    ElectionStatus.Turnout turnout = status.turnout();
    ElectionStatus.ReplicaStatus source = status.replica();
    HealthReport health = new HealthReport(manifest, status, now);
    String text =
        health.formatAlarms()
            + formatRow("Phase", status.phase().replace('_', ' '))
            + health.formatStall()
            + formatNodes(
                "Awaited", status.waiting().nodes().stream().map(ElectionStatus.Node::toTrustee))
            + formatRow("Since", formatPastTime(status.waiting().sinceTimeMs(), now))
            + formatRow("Next", status.waiting().nextStep())
            + formatForecast()
            + formatRow(
                "Polls",
                formatTime(status.openTimeMs()) + " to " + formatTime(status.closeTimeMs()))
            + formatRow(
                "Turnout",
                "%s of %s voters, with %s ballots"
                    .formatted(turnout.voterCount(), turnout.rollSize(), turnout.ballotCount()))
            + formatOrders()
            + health.formatNodeProblems()
            + formatProblemNodes()
            + health.formatMargins()
            + formatRow(
                "Source",
                "replica %s (%s; release %s; log size %s; the leader is replica %s), not verified"
                    .formatted(
                        source.index(),
                        source.availability(),
                        status.health().release(),
                        source.logSize(),
                        source.leaderIndex()));
    ElectionStatus.Result result = status.result();
    return result == null
        ? text
        : text
            + formatRow("Outcome", result.outcome())
            + "\n"
            + TallyText.formatTally(result.tally());
  }

  private String formatForecast() {
    Forecast forecast = status.forecast();
    if (forecast == null) {
      return "";
    }
    return formatRow(
            "Awaited until",
            forecast.deadlines().stream()
                .filter(deadline -> manifest.getTrustees().contains(deadline.node().toTrustee()))
                .map(
                    deadline ->
                        "%s at the latest: %s"
                            .formatted(
                                formatTime(deadline.timeMs()),
                                formatOperator(manifest, deadline.node().toTrustee())))
                .collect(Collectors.joining("\n")))
        + formatRow(
            "Result",
            "%s, according to replica %s"
                .formatted(describeResultTime(forecast), status.replica().index()));
  }

  private static String describeResultTime(Forecast forecast) {
    if (forecast.blocked()) {
      return "the count cannot finish until the missing nodes under Margins return; saved ballots are safe";
    }
    Long timeMs = forecast.resultTimeMs();
    return timeMs == null
        ? "no forecast while the source is stalled"
        : "expected at about " + formatTime(timeMs);
  }

  private String formatOrders() {
    RollChanges changes = Objects.requireNonNullElse(status.rollChanges(), RollChanges.NONE);
    Cancellation cancellation = status.cancellation();
    return (changes.equals(RollChanges.NONE)
            ? ""
            : formatRow(
                "Roll",
                "%s reissues, %s revocations for paper, %s as ineligible"
                    .formatted(
                        changes.reissueCount(), changes.paperCount(), changes.ineligibleCount())))
        + (cancellation == null
            ? ""
            : formatRow(
                "Cancelled",
                formatTime(cancellation.timeMs())
                    + ": "
                    + cancellation.reason().replaceAll("\\p{Cc}", " ")));
  }

  private String formatProblemNodes() {
    boolean expectsCommitments =
        Set.of("awaiting_opening", "voting", "mixing").contains(status.phase());
    return formatNodes(
            "No commitment",
            selectTrustees(trustee -> expectsCommitments && trustee.commitment().equals("none")))
        + formatNodes(
            "Excluded",
            selectTrustees(
                trustee ->
                    trustee.commitment().equals("rejected")
                        || trustee.cascade().equals("excluded")))
        + formatNodes(
            "Timed out", selectTrustees(trustee -> trustee.cascade().equals("out_of_attempts")));
  }

  private Stream<TrusteeId> selectTrustees(Predicate<ElectionStatus.TrusteeStatus> condition) {
    return status.trustees().stream().filter(condition).map(trustee -> trustee.node().toTrustee());
  }

  /** Omits nodes that the manifest lacks, which only a faulty replica reports. */
  private String formatNodes(String label, Stream<TrusteeId> nodes) {
    return formatRow(
        label,
        nodes
            .filter(manifest.getTrustees()::contains)
            .map(node -> formatOperator(manifest, node))
            .collect(Collectors.joining(", ")));
  }

  static String formatOperator(Manifest manifest, TrusteeId node) {
    return "%s (%s)".formatted(node, manifest.getIdentity(node).name());
  }

  static String formatRow(String label, String value) {
    return value.isEmpty()
        ? ""
        : label + ":" + value.indent(LABEL_WIDTH).substring(label.length() + 1);
  }

  static String formatPastTime(long timeMs, Instant now) {
    if (timeMs == 0) {
      return "none yet";
    }
    Duration age = Duration.ofMillis(Math.max(0, now.toEpochMilli() - timeMs));
    return "%s (%s h %s min %s s ago)"
        .formatted(formatTime(timeMs), age.toHours(), age.toMinutesPart(), age.toSecondsPart());
  }

  private static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
