package org.mixvote.trustee.duty;

import java.io.IOException;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.MemoryBlob;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a connection for blobs open to each replica until the close, by asking for a blob that none
 * has. Otherwise each trustee's first upload and download in the count waits for TLS handshakes.
 */
public final class ConnectionDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionDuty.class);

  /** Below the time for which an idle connection is kept. */
  static final long INTERVAL_MS = 45_000;

  private static final BlobReference EMPTY_BLOB = MemoryBlob.of(1, new byte[0]).getReference();

  /** Asks every replica whether it stores a blob. */
  @FunctionalInterface
  public interface BlobProbe {
    boolean isBlobStored(BlobReference reference) throws IOException;
  }

  private final BlobProbe probe;
  private long nextProbeTimeMs;

  public ConnectionDuty(BlobProbe probe) {
    this.probe = probe;
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) {
    long timeMs = snapshot.clock().timeMs();
    if (snapshot.getElectionKey().isEmpty()
        || snapshot.schedule().hasClosed()
        || timeMs < nextProbeTimeMs) {
      return;
    }
    nextProbeTimeMs = timeMs + INTERVAL_MS;
    try {
      probe.isBlobStored(EMPTY_BLOB);
    } catch (IOException exception) {
      LOGGER.debug("some replicas did not answer a blob probe: {}", exception.toString());
    }
  }
}
