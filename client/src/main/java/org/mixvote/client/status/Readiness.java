package org.mixvote.client.status;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.mixvote.client.status.Health.NodeHealth;
import org.mixvote.election.manifest.Timeouts;
import org.mixvote.election.participant.TrusteeId;

/**
 * Decides from one replica's status whether the election would survive one more failure or, after
 * the outcome, whether voters can check their receipts.
 */
public final class Readiness {
  private static final long MAXIMUM_LAG_MS = 30_000;

  private Readiness() {}

  /**
   * Returns how far the newest tick is from {@code nowMs}, if it is outdated or in the future.
   * Ticks never go back, so the board stays ahead after the replicas' clocks were.
   */
  public static Optional<String> findTickProblem(long tickTimeMs, long nowMs, Timeouts timeouts) {
    long ageMs = nowMs - tickTimeMs;
    return Math.abs(ageMs) > MAXIMUM_LAG_MS + timeouts.clockSkewMs() + timeouts.tickIntervalMs()
        ? Optional.of(
            "newest tick is %s s %s"
                .formatted(Math.abs(ageMs) / 1000, ageMs > 0 ? "old" : "in the future"))
        : Optional.empty();
  }

  /** Returns the reasons why it would not, or an empty list. */
  public static List<String> listProblems(ElectionStatus status) {
    List<String> problems = new ArrayList<>();
    Health health = status.health();
    if (status.result() == null && !status.replica().availability().equals("ready")) {
      problems.add("the source is not ready");
    }
    if (status.result() != null && !canCheckReceipts(health)) {
      problems.add("too few replicas for receipt checks");
    }
    for (NodeHealth node : health.nodes()) {
      TrusteeId trustee = node.node().toTrustee();
      if (node.alarm() != null) {
        problems.add(trustee + " reports an alarm");
      }
      if (Objects.equals(node.duplicateKey(), true)) {
        problems.add("the key of " + trustee + " runs twice");
      }
      if (node.release() != null && !node.release().equals(health.release())) {
        problems.add(trustee + " runs another release");
      }
    }
    health.margins().stream()
        .filter(margin -> !margin.hasMargin())
        .forEach(
            margin ->
                problems.add(
                    "%s %ss for %s"
                        .formatted(
                            margin.countSpareMembers() < 0 ? "too few" : "no spare",
                            margin.role(),
                            margin.threshold())));
    return problems;
  }

  /** A receipt check needs the statements of f + 1 of the 3f + 1 replicas. */
  private static boolean canCheckReceipts(Health health) {
    List<NodeHealth> replicas =
        health.nodes().stream().filter(node -> !node.node().toTrustee().isMixer()).toList();
    return 3 * replicas.stream().filter(node -> node.state() == Health.State.READY).count()
        >= replicas.size();
  }
}
