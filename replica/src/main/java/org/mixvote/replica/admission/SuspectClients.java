package org.mixvote.replica.admission;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.mixvote.transport.admission.ClientId;

/**
 * The clients that have recently sent a ballot with invalid cryptography. A second one in a network
 * makes the whole network suspect, since one sender can use all of its addresses. Not thread-safe.
 */
final class SuspectClients {
  private static final int CAPACITY = 65_536;
  private static final long SUSPICION_NANOS = Duration.ofSeconds(60).toNanos();

  private record Suspicion(ClientId clientId, boolean coversNetwork, long startNanos) {}

  private final SequencedMap<String, Suspicion> suspicionsByNetwork = new LinkedHashMap<>();

  void addClient(ClientId clientId) {
    boolean coversNetwork =
        findSuspicion(clientId)
            .filter(previous -> previous.coversNetwork() || !previous.clientId().equals(clientId))
            .isPresent();
    suspicionsByNetwork.putLast(
        clientId.groups().getFirst(), new Suspicion(clientId, coversNetwork, System.nanoTime()));
    if (suspicionsByNetwork.size() > CAPACITY) {
      suspicionsByNetwork.pollFirstEntry();
    }
  }

  boolean containsClient(ClientId clientId) {
    return findSuspicion(clientId)
        .filter(suspicion -> suspicion.coversNetwork() || suspicion.clientId().equals(clientId))
        .isPresent();
  }

  /** Returns the unexpired suspicion in the network of {@code clientId}. */
  private Optional<Suspicion> findSuspicion(ClientId clientId) {
    return Optional.ofNullable(suspicionsByNetwork.get(clientId.groups().getFirst()))
        .filter(suspicion -> System.nanoTime() - suspicion.startNanos() < SUSPICION_NANOS);
  }
}
