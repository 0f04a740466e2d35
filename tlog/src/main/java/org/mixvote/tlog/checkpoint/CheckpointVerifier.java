package org.mixvote.tlog.checkpoint;

import java.util.LinkedHashSet;
import org.mixvote.tlog.LogIdentity;

/**
 * Verifies certified checkpoints and caches recent successes, so that the receipts of one block
 * cost one verification. The cache key includes the signatures. Thread-safe.
 */
public final class CheckpointVerifier {
  private static final int CACHE_CAPACITY = 1024;

  private final LogIdentity identity;
  private final LinkedHashSet<CertifiedCheckpoint> verifiedCheckpoints = new LinkedHashSet<>();

  public CheckpointVerifier(LogIdentity identity) {
    this.identity = identity;
  }

  public LogIdentity getIdentity() {
    return identity;
  }

  public void verify(CertifiedCheckpoint checkpoint) {
    if (!isCached(checkpoint)) {
      checkpoint.verify(identity);
      addToCache(checkpoint);
    }
  }

  private synchronized boolean isCached(CertifiedCheckpoint checkpoint) {
    return verifiedCheckpoints.contains(checkpoint);
  }

  private synchronized void addToCache(CertifiedCheckpoint checkpoint) {
    verifiedCheckpoints.add(checkpoint);
    if (verifiedCheckpoints.size() > CACHE_CAPACITY) {
      verifiedCheckpoints.removeFirst();
    }
  }
}
