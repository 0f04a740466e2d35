package org.mixvote.rehearsal.dress;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.client.status.ElectionStatus.CascadeStep;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.election.manifest.Manifest;

/**
 * One operator's part in the count, from a replica's unsigned status.
 *
 * @param cascade the trustee's final state in the cascade, such as {@code accepted}
 * @param stepMs the board time from its lease to its accepted shuffle
 * @param lostMs the board time of its other leases
 * @param linkRateMbps the slower direction of a mixer's link, as that mixer states it
 */
public record OperatorReport(
    String role,
    int index,
    String name,
    String cascade,
    @Nullable Long stepMs,
    long lostMs,
    @Nullable Integer linkRateMbps) {

  static List<OperatorReport> listOperators(
      Manifest manifest, ElectionStatus status, Map<Node, Integer> linkRatesMbps) {
    return status.trustees().stream()
        .map(
            trustee ->
                describeOperator(
                    manifest.getIdentity(trustee.node().toTrustee()).name(),
                    trustee,
                    status.cascade(),
                    linkRatesMbps.get(trustee.node())))
        .toList();
  }

  static OperatorReport describeOperator(
      String name,
      ElectionStatus.TrusteeStatus trustee,
      List<CascadeStep> steps,
      @Nullable Integer linkRateMbps) {
    Node node = trustee.node();
    Long stepMs = null;
    long lostMs = 0;
    for (CascadeStep step : steps) {
      if (step.node().equals(node) && step.endTimeMs() != null) {
        long durationMs = step.endTimeMs() - step.startTimeMs();
        if (step.outcome().equals("accepted")) {
          stepMs = durationMs;
        } else {
          lostMs += durationMs;
        }
      }
    }
    // A replica shuffles only in place of a mixer, so the status calls an unneeded one absent.
    boolean isUnusedReplica =
        !node.toTrustee().isMixer() && steps.stream().noneMatch(step -> step.node().equals(node));
    return new OperatorReport(
        node.role(),
        node.index(),
        name,
        isUnusedReplica ? "no_lease" : trustee.cascade(),
        stepMs,
        lostMs,
        linkRateMbps);
  }
}
