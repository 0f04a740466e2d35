package org.mixvote.rehearsal.control;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.mixvote.client.status.ElectionStatus;
import org.mixvote.election.participant.TrusteeId;

/** Puts parts of a status report into words. */
public final class StatusText {
  private StatusText() {}

  /** Returns the phase and who is awaited. */
  public static String describeWaiting(ElectionStatus status) {
    List<TrusteeId> awaited =
        status.waiting().nodes().stream().map(ElectionStatus.Node::toTrustee).toList();
    return status.phase().replace('_', ' ')
        + (awaited.isEmpty() ? "" : ": waiting for " + formatNodes(awaited));
  }

  /** Describes a wait for the board's clock. The text changes with every tick. */
  public static String describeTimedWait(ElectionStatus status) {
    return "%s (board time %s)"
        .formatted(status.waiting().nextStep(), Instant.ofEpochMilli(status.boardTimeMs()));
  }

  /** Describes a wait for trustees. The text changes with every lease. */
  public static String describeCount(ElectionStatus status) {
    return "%s (lease count %s)".formatted(describeWaiting(status), status.cascade().size());
  }

  /** Formats nodes as in "mixer 0, 3 and replica 2". */
  public static String formatNodes(Collection<TrusteeId> nodes) {
    return nodes.stream()
        .collect(
            groupingBy(
                TrusteeId::role,
                TreeMap::new,
                mapping(node -> String.valueOf(node.index()), joining(", "))))
        .entrySet()
        .stream()
        .map(group -> group.getKey() + " " + group.getValue())
        .collect(joining(" and "));
  }
}
