package org.mixvote.trustee.relay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.mixvote.common.Hash;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.blob.BlobReference;

/**
 * Opens the relay's connections before the count of a relayed list, and keeps them open. With
 * handshakes and uncompiled TLS code, the first transfer takes twice as long, and its relays look
 * faulty. Thread-safe.
 */
final class ConnectionWarmer {
  static final int PADDING_BYTE_COUNT = 256 << 10;

  /** For the chunk requests of two transfers. */
  private static final int MAXIMUM_CONNECTION_COUNT = 6;

  /** A shorter list keeps one request in flight for each of an output and its reply. */
  private static final int MINIMUM_CONNECTION_COUNT = 2;

  private static final int MAXIMUM_CONNECTIONS_ROLL_SIZE = 500_000;

  /** Below the time for which an idle connection is kept. */
  private static final Duration INTERVAL = Duration.ofSeconds(45);

  private final RelayContext context;
  private final int connectionCount;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile boolean hasRun;
  private volatile long startTimeNanos;

  ConnectionWarmer(RelayContext context) {
    this.context = context;
    connectionCount = countConnections(context.manifest(), context.manifest().getRollSize());
  }

  /** Returns the connections to each peer: 0 if even a list of the whole roll is not relayed. */
  static int countConnections(Manifest manifest, int rollSize) {
    RecordLayout layout = RecordLayout.CIPHERTEXT_LIST;
    if (rollSize >= MAXIMUM_CONNECTIONS_ROLL_SIZE) {
      return MAXIMUM_CONNECTION_COUNT;
    }
    BlobReference longestList =
        new BlobReference(Hash.compute(), layout.getRecordSize(), layout.getRecordCount(rollSize));
    return StripePlan.isStriped(manifest, longestList) ? MINIMUM_CONNECTION_COUNT : 0;
  }

  /** Starts a round of requests, to one peer at a time, if one is due. Does not block. */
  void recordSnapshot(ElectionSnapshot snapshot) {
    if (connectionCount == 0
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
            .limit(connectionCount)
            .toArray(CompletableFuture<?>[]::new));
  }
}
