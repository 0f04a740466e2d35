package org.mixvote.trustee.relay;

import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;

/**
 * What the transfers of one trustee share.
 *
 * @param chunkExecutor hashes and schedules chunks
 * @param storageExecutor waits for the disk, so that relaying does not
 * @param readExecutor reads stored chunks again, without waiting for the writes of later ones
 */
record RelayContext(
    Vertx vertx,
    Manifest manifest,
    TrusteeId self,
    RelayPeers peers,
    RelayStorage storage,
    ExecutorService chunkExecutor,
    ExecutorService storageExecutor,
    ExecutorService readExecutor) {

  private static final int HOP_COUNT = 2;
  private static final int TRUSTEES_PER_ROUND_TIMEOUT = 15;

  /** Returns how many mixers and replicas together may be faulty. */
  int getFaultyTrusteeCount() {
    Committee mixers = manifest.getCommittee(Role.MIXER);
    return mixers.getMembers().size()
        - mixers.threshold()
        + manifest.getLogIdentity().getFaultCount();
  }

  /** Returns one consensus round timeout for each of a chunk's hops. */
  Duration getTransitTime() {
    return getRoundTimeout().multipliedBy(HOP_COUNT);
  }

  /**
   * Exceeds the transit time if there are many trustees, because a chunk queues behind its copies
   * for all others. Needless hedges overload the replicas.
   */
  Duration getMinimumHedgeDelay() {
    int timeoutCount = manifest.getTrustees().size() / TRUSTEES_PER_ROUND_TIMEOUT;
    return getTransitTime().plus(getRoundTimeout().multipliedBy(timeoutCount));
  }

  Duration getRoundTimeout() {
    return Duration.ofMillis(manifest.getTimeouts().roundTimeoutMs());
  }
}
