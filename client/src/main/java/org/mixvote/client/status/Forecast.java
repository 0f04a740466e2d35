package org.mixvote.client.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.ElectionStatus.Node;

/**
 * One replica's expectation, from the close until the outcome. No rule depends on it.
 *
 * @param resultTimeMs absent if the count is blocked, or the replica's view is not recent
 * @param stepCount the number of logged shuffles; below 2, the time rests on a reference machine
 * @param blocked whether fewer nodes work than one of the remaining thresholds needs
 * @param deadlines for each awaited node that is not awaited indefinitely
 */
public record Forecast(
    @Nullable Long resultTimeMs, int stepCount, boolean blocked, List<Deadline> deadlines) {
  /** The latest board time at which this replica ends its present wait for {@code node}. */
  public record Deadline(Node node, long timeMs) {}
}
