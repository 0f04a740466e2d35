package org.mixvote.trustee.relay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;

/**
 * Opens the relay's connections before the count of a large election, and keeps them open. With
 * handshakes and uncompiled TLS code, the first transfer takes twice as long, and its relays look
 * faulty. Thread-safe.
 */
final class ConnectionWarmer {
  static final int PADDING_BYTE_COUNT = 256 << 10;

  /** The transfers of a smaller roll use few connections. */
  private static final int MINIMUM_ROLL_SIZE = 500_000;

  /** For the chunk requests of two transfers. */
  private static final int CONNECTION_COUNT = 6;

  /** Below the time for which an idle connection is kept. */
  private static final Duration INTERVAL = Duration.ofSeconds(45);

  private final RelayContext context;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile boolean hasRun;
  private volatile long startTimeNanos;

  ConnectionWarmer(RelayContext context) {
    this.context = context;
  }

  /** Starts a round of requests, to one peer at a time, if one is due. Does not block. */
  void recordSnapshot(ElectionSnapshot snapshot) {
    if (context.manifest().getRollSize() < MINIMUM_ROLL_SIZE
        || snapshot.getElectionKey().isEmpty()
        || snapshot.schedule().hasClosed()
        || (hasRun && System.nanoTime() - startTimeNanos < INTERVAL.toNanos())
        || !isRunning.compareAndSet(false, true)) {
      return;
    }
    byte[] padding = new byte[hasRun ? 0 : PADDING_BYTE_COUNT];
    startTimeNanos = System.nanoTime();
    hasRun = true;
    List<TrusteeId> peers = new ArrayList<>(context.manifest().getTrustees());
    peers.remove(context.self());
    Collections.shuffle(peers);
    CompletableFuture<?> round = CompletableFuture.allOf();
    for (TrusteeId peer : peers) {
      round =
          round
              .thenComposeAsync(_ -> warmConnections(peer, padding), context.chunkExecutor())
              .handle((_, _) -> true);
    }
    var _ = round.whenComplete((_, _) -> isRunning.set(false));
  }

  private CompletableFuture<Void> warmConnections(TrusteeId peer, byte[] padding) {
    return CompletableFuture.allOf(
        Stream.generate(() -> context.peers().sendPadding(peer, padding))
            .limit(CONNECTION_COUNT)
            .toArray(CompletableFuture<?>[]::new));
  }
}
