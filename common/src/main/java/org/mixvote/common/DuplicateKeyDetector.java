package org.mixvote.common;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Detects two processes with one key, from the nonces that they chose at their starts. A restart
 * changes the nonce too, but the process that it replaces never returns. Thread-safe.
 */
public final class DuplicateKeyDetector {
  private static final int REPLACED_NONCE_COUNT = 4;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final SequencedSet<Hash> replacedNonces = new LinkedHashSet<>();
  private final SequencedSet<Hash> seenNonces = new LinkedHashSet<>();
  private Optional<Hash> lastNonce = Optional.empty();
  private long newestStartMillis;
  private long lastReturnMillis;
  private long returnCount;

  public synchronized void recordNonce(Hash nonce, long nowMillis) {
    if (lastNonce.isPresent() && !lastNonce.get().equals(nonce)) {
      if (replacedNonces.remove(nonce)) {
        returnCount++;
        lastReturnMillis = nowMillis;
      }
      replacedNonces.add(lastNonce.get());
      if (replacedNonces.size() > REPLACED_NONCE_COUNT) {
        replacedNonces.removeFirst();
      }
    }
    lastNonce = Optional.of(nonce);
  }

  /**
   * Records a request that may have been delayed beyond its sender's death. It counts only if it
   * was sent after the newest process appeared.
   *
   * @param sentAfterMillis the time of the last reply that the sender had received
   */
  public synchronized void recordRequest(Hash nonce, long sentAfterMillis, long nowMillis) {
    if (seenNonces.add(nonce)) {
      newestStartMillis = nowMillis;
      if (seenNonces.size() > REPLACED_NONCE_COUNT + 1) {
        seenNonces.removeFirst();
      }
    }
    if (sentAfterMillis >= newestStartMillis) {
      recordNonce(nonce, nowMillis);
    }
  }

  /** Returns whether a replaced nonce has returned within the last minute. */
  public synchronized boolean hasDuplicateKey(long nowMillis) {
    return returnCount > 0 && nowMillis - lastReturnMillis <= TIMEOUT_MILLIS;
  }

  public synchronized long getReturnCount() {
    return returnCount;
  }
}
