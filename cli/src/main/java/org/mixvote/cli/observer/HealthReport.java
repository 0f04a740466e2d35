package org.mixvote.cli.observer;

import static org.mixvote.cli.observer.StatusReport.formatPastTime;
import static org.mixvote.cli.observer.StatusReport.formatRow;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.Health.Margin;
import org.mixvote.client.status.Health.NodeHealth;
import org.mixvote.client.status.Health.State;
import org.mixvote.client.status.Readiness;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;

/** The nodes' health and the margins of a status document in words. */
record HealthReport(Manifest manifest, ElectionStatus status, Instant now) {
  /** Returns the rows that must precede everything else. */
  String formatAlarms() {
    return formatNodes("ALARM", node -> node.alarm() != null, node -> " reports " + node.alarm())
        + formatNodes("Runs twice", node -> Objects.equals(node.duplicateKey(), true), _ -> "");
  }

  String formatStall() {
    return status.replica().availability().equals("ready") || status.result() != null
        ? ""
        : formatRow(
            "Stalled",
            describeStall() + ". Newest tick: " + formatPastTime(status.boardTimeMs(), now));
  }

  String formatNodeProblems() {
    String release = status.health().release();
    return formatState("Unreachable", State.UNREACHABLE)
        + formatState("Other election", State.OTHER_ELECTION)
        + formatState("Not ready", State.NOT_READY)
        + formatNodes(
            "No consensus link", node -> isRunningWithoutVote(node) && !isConnected(node), _ -> "")
        + formatNodes(
            "Cannot vote", node -> isRunningWithoutVote(node) && isConnected(node), _ -> "")
        + formatNodes(
            "Lacks blobs",
            node -> node.state() == State.READY && Objects.equals(node.lacksBlobs(), true),
            _ -> "")
        + formatNodes(
            "Other release",
            node -> node.release() != null && !node.release().equals(release),
            node -> " runs " + node.release())
        + formatNodes("Missed ceremony", NodeHealth::missedCeremony, _ -> "");
  }

  /** Also checks the document's age, because a cache may answer for a stalled replica. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>(Readiness.listProblems(status));
    boolean isAhead = status.boardTimeMs() > now.toEpochMilli();
    if (status.result() == null && (isAhead || status.replica().availability().equals("ready"))) {
      Readiness.findTickProblem(status.boardTimeMs(), now.toEpochMilli(), manifest.getTimeouts())
          .ifPresent(problem -> problems.add("the " + problem + " by this machine's clock"));
    }
    return problems;
  }

  String formatMargins() {
    List<String> problems = listProblems();
    return formatRow(
            "Margins",
            status.health().margins().stream()
                .map(HealthReport::formatMargin)
                .collect(Collectors.joining("\n")))
        + formatRow("Ready", problems.isEmpty() ? "yes" : "no: " + String.join("; ", problems));
  }

  private String describeStall() {
    int quorumSize = manifest.getLogIdentity().getQuorumSize();
    int connectedCount = status.replica().connectedPeerIndexes().size() + 1;
    long votingCount =
        status.health().nodes().stream()
            .filter(node -> Objects.equals(node.voting(), true))
            .count();
    if (connectedCount < quorumSize) {
      return "the board needs %s connected replicas, and the source counts %s"
          .formatted(quorumSize, connectedCount);
    }
    if (votingCount < quorumSize) {
      return "the board needs %s replicas that can vote, and %s of the %s connected ones can"
          .formatted(quorumSize, votingCount, connectedCount);
    }
    return "enough replicas can vote, but the source is catching up or a clock is wrong";
  }

  private static boolean isRunningWithoutVote(NodeHealth node) {
    return Objects.equals(node.voting(), false)
        && (node.state() == State.READY || node.state() == State.NOT_READY);
  }

  private boolean isConnected(NodeHealth replica) {
    int index = replica.node().index();
    return index == status.replica().index()
        || status.replica().connectedPeerIndexes().contains(index);
  }

  private static String formatMargin(Margin margin) {
    int spareCount = margin.countSpareMembers();
    return "%s has %s of %s %ss and needs %s: %s"
        .formatted(
            margin.threshold(),
            margin.availableCount(),
            margin.memberCount(),
            margin.role(),
            margin.requiredCount(),
            spareCount < 0 ? -spareCount + " MISSING" : spareCount + " spare");
  }

  private String formatState(String label, State state) {
    return formatNodes(
        label,
        node -> node.state() == state,
        node -> " since " + formatPastTime(node.sinceTimeMs(), now));
  }

  /**
   * Gives each node a line. Omits nodes that the manifest lacks, which only a faulty replica
   * reports.
   */
  private String formatNodes(
      String label, Predicate<NodeHealth> condition, Function<NodeHealth, String> suffix) {
    List<TrusteeId> trustees = manifest.getTrustees();
    return formatRow(
        label,
        status.health().nodes().stream()
            .filter(condition.and(node -> trustees.contains(node.node().toTrustee())))
            .map(
                node ->
                    StatusReport.formatOperator(manifest, node.node().toTrustee())
                        + suffix.apply(node))
            .collect(Collectors.joining("\n")));
  }
}
