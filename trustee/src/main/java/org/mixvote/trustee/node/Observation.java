package org.mixvote.trustee.node;

import java.util.Optional;
import java.util.OptionalLong;
import org.mixvote.client.status.Health;

/** The newest probe of a node, and the local time at which the node entered that state. */
public record Observation(PeerProbe.Result result, long sinceTimeMs) {
  static Observation createInitial(long timeMs) {
    return new Observation(
        new PeerProbe.Result(
            Health.State.UNREACHABLE, Optional.empty(), OptionalLong.empty(), Optional.empty()),
        timeMs);
  }

  Observation withResult(PeerProbe.Result next, long timeMs) {
    return new Observation(next, next.state() == result.state() ? sinceTimeMs : timeMs);
  }
}
