package org.mixvote.replica.admission;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.mixvote.transport.admission.ClientId;

/** The clients that have recently sent a ballot with invalid cryptography. Not thread-safe. */
final class SuspectClients {
  private static final int CAPACITY = 65_536;
  private static final long SUSPICION_NANOS = Duration.ofSeconds(60).toNanos();

  private final SequencedMap<ClientId, Long> failureTimes = new LinkedHashMap<>();

  void addClient(ClientId clientId) {
    failureTimes.putLast(clientId, System.nanoTime());
    if (failureTimes.size() > CAPACITY) {
      failureTimes.pollFirstEntry();
    }
  }

  boolean containsClient(ClientId clientId) {
    Long failureTime = failureTimes.get(clientId);
    return failureTime != null && System.nanoTime() - failureTime < SUSPICION_NANOS;
  }
}
