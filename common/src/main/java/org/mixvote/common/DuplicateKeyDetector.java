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
  private Optional<Hash> lastNonce = Optional.empty();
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

  /** Returns whether a replaced nonce has returned within the last minute. */
  public synchronized boolean hasDuplicateKey(long nowMillis) {
    return returnCount > 0 && nowMillis - lastReturnMillis <= TIMEOUT_MILLIS;
  }

  public synchronized long getReturnCount() {
    return returnCount;
  }
}
