package org.mixvote.client.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.client.status.ElectionStatus.TurnoutSample;
import org.mixvote.client.status.ElectionStatus.Waiting;

/**
 * One replica's claims beside a {@link LogStatus}.
 *
 * @param availability {@code ready}, {@code rejoining} or {@code no_recent_tick}
 * @param health lists only the nodes that are not ready or have an alarm
 */
public record ReplicaReport(
    String availability,
    long logSize,
    long boardTimeMs,
    List<TurnoutSample> history,
    Waiting waiting,
    Health health,
    @Nullable Forecast forecast) {}
