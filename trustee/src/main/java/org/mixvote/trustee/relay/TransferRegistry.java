package org.mixvote.trustee.relay;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.BlobShape;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Cascade;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.tlog.blob.BlobReference;

/**
 * The transfers of the previous, the live and the expected next lease, and the requests that wait
 * for one. Thread-safe.
 */
final class TransferRegistry implements AutoCloseable {
  /** How many minimum hedge delays the transfer of a logged blob may outlast its lease. */
  private static final int TRAILING_HEDGE_COUNT = 3;

  private record Waiter<T>(Supplier<Optional<T>> query, CompletableFuture<T> result) {
    void evaluateQuery() {
      query.get().ifPresent(result::complete);
    }
  }

  private final RelayContext context;
  private final SuspendedRelays suspensions;

  /** Bounded by the request limit of the routes. */
  private final Set<Waiter<?>> waiters = ConcurrentHashMap.newKeySet();

  /** Announced under a lease that has ended, and not logged: at most four for each lease. */
  private final Set<BlobReference> unloggedBlobs = ConcurrentHashMap.newKeySet();

  /** Lets a trustee that is one step behind read from memory. */
  private volatile Optional<LeaseTransfer> previousTransfer = Optional.empty();

  private volatile Optional<LeaseTransfer> liveTransfer = Optional.empty();
  private volatile Optional<LeaseTransfer> nextTransfer = Optional.empty();
  private volatile @Nullable ElectionSnapshot newestSnapshot;
  private boolean isClosed;

  TransferRegistry(RelayContext context) {
    this.context = context;
    this.suspensions = new SuspendedRelays(context.getFaultyTrusteeCount());
  }

  void recordSnapshot(ElectionSnapshot snapshot) {
    if (updateLease(snapshot)) {
      notifyWaiters();
    }
  }

  Optional<LeaseTransfer> findLiveTransfer(TrusteeId holder) {
    return liveTransfer.filter(transfer -> transfer.getHolder().equals(holder));
  }

  /** Returns the transfer of the lease that {@code holder} has or is expected to get next. */
  Optional<LeaseTransfer> findOpenTransfer(TrusteeId holder) {
    // A transfer moves from next to live to previous, so this order of reads never misses it.
    return nextTransfer
        .filter(transfer -> transfer.getHolder().equals(holder))
        .or(() -> findLiveTransfer(holder));
  }

  /** Prefers the oldest, so that a later holder cannot capture the readers of a blob. */
  Optional<LeaseTransfer> findTransfer(Hash blobId) {
    return streamTransfers(blobId).findFirst();
  }

  /** Any holder can announce another's blob too, with other relays. */
  Optional<LeaseTransfer> findTransfer(TrusteeId holder, Hash blobId) {
    return streamTransfers(blobId)
        .filter(transfer -> transfer.getHolder().equals(holder))
        .findFirst();
  }

  /** Selects the relays of this trustee's shuffle of {@code inputHash}. */
  synchronized RelayAssignment assignRelays(Hash inputHash) {
    Cascade cascade = getSnapshot().cascade().orElseThrow();
    List<TrusteeId> slowMixers = cascade.listSlowMixers();
    // Second copies for the successor would only prolong a transfer that a slow link bounds.
    Optional<TrusteeId> successor =
        Stream.of(cascade.predictNextHolder(), cascade.predictSecondHolder())
            .flatMap(Optional::stream)
            .filter(trustee -> allowsEarlyTransfer(trustee) && !trustee.equals(context.self()))
            .findFirst()
            .filter(_ -> !slowMixers.contains(context.self()));
    return RelayAssignment.create(
        context.manifest(),
        context.self(),
        inputHash,
        successor,
        Stream.concat(suspensions.listSuspendedRelays().stream(), slowMixers.stream()));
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
      discardTransfers();
    }
    notifyWaiters();
  }

  private Stream<LeaseTransfer> streamTransfers(Hash blobId) {
    return List.of(nextTransfer, liveTransfer, previousTransfer).reversed().stream()
        .flatMap(Optional::stream)
        .filter(transfer -> transfer.findBlob(blobId).isPresent());
  }

  /** Returns whether the open transfers have changed. */
  private synchronized boolean updateLease(ElectionSnapshot snapshot) {
    if (isClosed || (newestSnapshot != null && snapshot.logSize() <= getSnapshot().logSize())) {
      return false;
    }
    newestSnapshot = snapshot;
    unloggedBlobs.removeIf(snapshot.blobs()::contains);
    List<Optional<LeaseTransfer>> earlier = List.of(liveTransfer, nextTransfer);
    snapshot.cascade().ifPresent(this::updateTransfers);
    if (snapshot.getOutcome().isPresent()) {
      discardTransfers();
    }
    return !earlier.equals(List.of(liveTransfer, nextTransfer));
  }

  private void updateTransfers(Cascade cascade) {
    // A next holder that has announced its predecessor's blob must not hold that blob's readers.
    if (nextTransfer.filter(LeaseTransfer::hasLoggedBlob).isPresent()) {
      discardNextTransfer();
    }
    Optional<Lease> lease = cascade.getLease();
    if (!lease.equals(liveTransfer.flatMap(LeaseTransfer::findLease))) {
      liveTransfer.ifPresent(this::retireTransfer);
      liveTransfer = lease.map(this::startLeasedTransfer);
    }
    Optional<TrusteeId> nextHolder =
        cascade
            .predictNextHolder()
            .filter(holder -> allowsEarlyTransfer(holder) && !cascade.getLeaseHistory().isEmpty());
    if (!nextHolder.equals(nextTransfer.map(LeaseTransfer::getHolder))) {
      discardNextTransfer();
      nextTransfer = nextHolder.map(this::createTransfer);
    }
  }

  private void retireTransfer(LeaseTransfer ended) {
    suspensions.recordLease(ended.getSkippedRelays());
    long trailingMs = TRAILING_HEDGE_COUNT * context.getMinimumHedgeDelay().toMillis();
    context.vertx().setTimer(trailingMs, _ -> discardEndedTransfer(ended));
    ended.endLease(unloggedBlobs);
    previousTransfer.ifPresent(LeaseTransfer::abortDownloads);
    previousTransfer = Optional.of(ended);
  }

  private synchronized void discardEndedTransfer(LeaseTransfer ended) {
    ended.abortDownloads();
    previousTransfer = previousTransfer.filter(previous -> !previous.equals(ended));
  }

  private LeaseTransfer startLeasedTransfer(Lease lease) {
    if (nextTransfer.isPresent() && nextTransfer.get().acceptLease(lease)) {
      liveTransfer = nextTransfer;
      nextTransfer = Optional.empty();
      return liveTransfer.orElseThrow();
    }
    discardNextTransfer();
    LeaseTransfer transfer = createTransfer(lease.holder());
    transfer.acceptLease(lease);
    return transfer;
  }

  private LeaseTransfer createTransfer(TrusteeId holder) {
    return new LeaseTransfer(
        context,
        holder,
        BlobShape.ofShuffle(context.manifest(), getSnapshot().turnout().voterCount()),
        () -> getSnapshot().blobs(),
        suspensions.getRepeatedlyFaultyRelays(),
        getSnapshot().cascade().orElseThrow().listSlowMixers().contains(holder));
  }

  /** Sending early needs secrets that depend on the input, which may never be leased. */
  private boolean allowsEarlyTransfer(TrusteeId holder) {
    return holder.isMixer() && !context.manifest().getShuffleScheme().hasCommitments();
  }

  private ElectionSnapshot getSnapshot() {
    return Objects.requireNonNull(newestSnapshot);
  }

  private void discardNextTransfer() {
    nextTransfer.ifPresent(transfer -> transfer.endLease(unloggedBlobs));
    nextTransfer.ifPresent(LeaseTransfer::abortDownloads);
    nextTransfer = Optional.empty();
  }

  private void discardTransfers() {
    discardNextTransfer();
    liveTransfer.ifPresent(LeaseTransfer::abortDownloads);
    previousTransfer.ifPresent(LeaseTransfer::abortDownloads);
    liveTransfer = Optional.empty();
    previousTransfer = Optional.empty();
  }
}
