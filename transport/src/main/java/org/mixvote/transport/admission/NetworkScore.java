package org.mixvote.transport.admission;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.mixvote.common.Hash;

/**
 * The order in which all replicas admit newcomers, without communication. If each chose by itself,
 * a client that needs several replicas would rarely get them all, and each partial admission would
 * be wasted. The score belongs to a network, so that nobody can choose it with an address.
 */
final class NetworkScore {
  /** Far above a think time, so that an admitted voter's next replica admits it too. */
  static final Duration PERIOD = Duration.ofMinutes(10);

  private NetworkScore() {}

  static double computeCurrentScore(ClientId client) {
    return computeScore(client, System.currentTimeMillis());
  }

  /** Returns a value in [0, 1), of which the lowest goes first. It falls to 0 once in a period. */
  static double computeScore(ClientId client, long epochMillis) {
    long periodMillis = PERIOD.toMillis();
    Hash hash = Hash.compute(client.getNetwork().getBytes(StandardCharsets.UTF_8));
    long offsetMillis = Integer.toUnsignedLong(ByteBuffer.wrap(hash.toBytes()).getInt());
    return (double) Math.floorMod(offsetMillis - epochMillis, periodMillis) / periodMillis;
  }
}
