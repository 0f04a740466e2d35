package org.mixvote.trustee.relay;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Committee;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.BlobReference;

/** The transfers of the most recent leases, and the requests that wait for one. Thread-safe. */
final class TransferRegistry implements AutoCloseable {
  /** Lets a trustee that is one step behind read from memory: 98 bytes a ballot for each lease. */
  private static final int RETAINED_LEASE_COUNT = 2;

  /** How many minimum hedge delays the download of a logged blob may outlast its lease. */
  private static final int TRAILING_HEDGE_COUNT = 3;

  private record Waiter<T>(Supplier<Optional<T>> query, CompletableFuture<T> result) {
    void evaluateQuery() {
      query.get().ifPresent(result::complete);
    }
  }

  private final RelayContext context;
  private final SuspendedRelays suspensions;
  private final List<LeaseTransfer> transfers = new CopyOnWriteArrayList<>();

  /** Bounded by the request limit of the routes. */
  private final Set<Waiter<?>> waiters = ConcurrentHashMap.newKeySet();

  /** Announced under a lease that has ended, and not logged: at most two for each lease. */
  private final Set<BlobReference> unloggedBlobs = ConcurrentHashMap.newKeySet();

  private volatile Optional<LeaseTransfer> liveTransfer = Optional.empty();
  private long logSize;
  private boolean isClosed;

  TransferRegistry(RelayContext context) {
    this.context = context;
    Committee mixers = context.manifest().getCommittee(Role.MIXER);
    int faultyMixerCount = mixers.getMembers().size() - mixers.threshold();
    this.suspensions =
        new SuspendedRelays(faultyMixerCount + context.manifest().getLogIdentity().getFaultCount());
  }

  void recordSnapshot(ElectionSnapshot snapshot) {
    if (updateLease(snapshot)) {
      notifyWaiters();
    }
  }

  Optional<LeaseTransfer> findLiveTransfer() {
    return liveTransfer;
  }

  Optional<LeaseTransfer> findLiveTransfer(TrusteeId holder) {
    return liveTransfer.filter(transfer -> transfer.getLease().holder().equals(holder));
  }

  Optional<LeaseTransfer> findTransfer(Hash blobId) {
    return transfers.stream().filter(transfer -> transfer.findBlob(blobId).isPresent()).findFirst();
  }

  boolean isUnlogged(BlobReference reference) {
    return unloggedBlobs.contains(reference);
  }

  /** Returns the first value of {@code query}, which is evaluated after every change. */
  <T> CompletableFuture<T> awaitValue(Supplier<Optional<T>> query) {
    Waiter<T> waiter = new Waiter<>(query, new CompletableFuture<>());
    waiters.add(waiter);
    var _ = waiter.result().whenComplete((_, _) -> waiters.remove(waiter));
    waiter.evaluateQuery();
    return waiter.result();
  }

  /** Must be called after a blob is added to a transfer. */
  void notifyWaiters() {
    waiters.forEach(Waiter::evaluateQuery);
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      liveTransfer = Optional.empty();
      discardTransfers(0);
    }
    notifyWaiters();
  }

  /** Returns whether the live lease has changed. */
  private synchronized boolean updateLease(ElectionSnapshot snapshot) {
    if (isClosed || snapshot.logSize() <= logSize) {
      return false;
    }
    logSize = snapshot.logSize();
    unloggedBlobs.removeIf(snapshot.blobs()::contains);
    boolean hasChanged = replaceLiveTransfer(snapshot);
    if (snapshot.getOutcome().isPresent()) {
      discardTransfers(0);
    }
    return hasChanged;
  }

  private boolean replaceLiveTransfer(ElectionSnapshot snapshot) {
    Optional<Lease> lease = snapshot.cascade().flatMap(Cascade::getLease);
    if (lease.equals(liveTransfer.map(LeaseTransfer::getLease))) {
      return false;
    }
    long trailingMs = TRAILING_HEDGE_COUNT * context.getMinimumHedgeDelay().toMillis();
    liveTransfer.ifPresent(
        ended -> context.vertx().setTimer(trailingMs, _ -> ended.abortDownloads()));
    liveTransfer.ifPresent(ended -> ended.endLease(snapshot.blobs(), unloggedBlobs));
    liveTransfer = lease.map(live -> addTransfer(live, snapshot));
    return true;
  }

  private LeaseTransfer addTransfer(Lease lease, ElectionSnapshot snapshot) {
    Map<TrusteeId, RelayFault> suspendedRelays =
        suspensions.advanceLease(
            transfers.isEmpty() ? Map.of() : transfers.getFirst().getSkippedRelays());

    discardTransfers(RETAINED_LEASE_COUNT - 1);
    transfers.addFirst(new LeaseTransfer(context, lease, snapshot, suspendedRelays));
    return transfers.getFirst();
  }

  private void discardTransfers(int retainedCount) {
    while (transfers.size() > retainedCount) {
      transfers.removeLast().abortDownloads();
    }
  }
}
