package org.mixvote.replica.duty;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.MemoryTree;
import org.mixvote.election.testing.TestElection;
import org.mixvote.replica.data.ReplicaBlobs;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.trustee.relay.Announcements;
import org.mixvote.trustee.slice.SliceExchange;
import org.mixvote.trustee.slice.SliceRequest;

/** A board without consensus: it certifies each valid entry at once, on a clock that tests set. */
final class InMemoryBoard {
  private final TestElection election;
  private final ElectionDriver driver;
  private final MemoryTree tree = new MemoryTree();
  private final CertifiedViews views = new CertifiedViews();
  private final Set<Hash> leafHashes = new HashSet<>();
  private final Map<BlobReference, Blob> blobs = new ConcurrentHashMap<>();
  private final Map<TrusteeId, Map<BlobReference, Blob>> receivedBlobs = new ConcurrentHashMap<>();

  /** The received blobs that count as missing, because their latest read failed. */
  final Set<BlobReference> failedReads = ConcurrentHashMap.newKeySet();

  /** Replaces the answers of {@code peer}. */
  interface SliceFault {
    CompletableFuture<byte[]> apply(
        TrusteeId peer, SliceRequest request, CompletableFuture<byte[]> answer);
  }

  volatile SliceFault sliceFault = (_, _, answer) -> answer;

  /** Selects the requests that reach no peer. */
  volatile Predicate<SliceRequest> isRequestLost = _ -> false;

  /** Unless a test lowers this, no list is decrypted in slices. */
  volatile int minimumSlicedBallotCount = Integer.MAX_VALUE;

  private final Map<TrusteeId, CompletableFuture<SliceExchange.Handler>> sliceHandlers =
      new ConcurrentHashMap<>();

  InMemoryBoard(TestElection election) {
    this.election = election;
    this.driver = new ElectionDriver(election);
    storeBlob(election.getRoll().toBlob());
    certifyLog();
  }

  LocalBoard connectTrustee(TrusteeId trustee) {
    return new LocalBoard(
        election.getManifest(),
        election.getKey(trustee),
        views,
        this::readNode,
        new TrusteeBlobs(trustee),
        this::submitEntry,
        /* hasShuffle= */ _ -> false);
  }

  ElectionSnapshot getSnapshot() {
    return driver.getSnapshot();
  }

  /** Applies {@code update} as one block. */
  synchronized void updateLog(Consumer<ElectionDriver> update) {
    update.accept(driver);
    certifyLog();
  }

  synchronized CertifiedCheckpoint signCheckpoint() {
    return election.certifyTree(
        tree, IntStream.range(0, election.getManifest().getLogIdentity().getQuorumSize()));
  }

  StoredBlob storeBlob(Blob blob) {
    blobs.put(blob.getReference(), blob);
    return election.acknowledgeBlob(blob.getReference());
  }

  boolean hasBlob(BlobReference reference) {
    return blobs.containsKey(reference);
  }

  void deleteBlob(BlobReference reference) {
    blobs.remove(reference);
  }

  boolean hasReceivedBlobs() {
    return receivedBlobs.values().stream().anyMatch(received -> !received.isEmpty());
  }

  void deleteReceivedBlobs() {
    receivedBlobs.values().forEach(Map::clear);
  }

  Blob openBlob(BlobReference reference) throws IOException {
    return Optional.ofNullable(blobs.get(reference))
        .orElseThrow(() -> new IOException("blob " + reference.id() + " is not stored"));
  }

  private synchronized Hash readNode(int level, long index) {
    return tree.readNode(level, index);
  }

  private synchronized CompletableFuture<?> submitEntry(byte[] entry) {
    if (!leafHashes.contains(MerkleHash.hashLeaf(entry))) {
      var rejection = driver.getState().beginSpeculation().tryAppend(entry);
      if (rejection.isPresent()) {
        return CompletableFuture.failedFuture(new IOException(rejection.get().message()));
      }
      driver.appendEntry(entry);
      certifyLog();
    }
    return CompletableFuture.completedFuture(null);
  }

  private void certifyLog() {
    driver.getLog().stream()
        .skip(tree.getSize())
        .map(MerkleHash::hashLeaf)
        .forEach(
            leafHash -> {
              tree.append(leafHash);
              leafHashes.add(leafHash);
            });
    views.recordSnapshot(driver.getSnapshot());
    views.recordCheckpoint(signCheckpoint());
  }

  private Map<BlobReference, Blob> getReceivedBlobs(TrusteeId trustee) {
    return receivedBlobs.computeIfAbsent(trustee, _ -> new ConcurrentHashMap<>());
  }

  /** Completes when {@code trustee} releases the slices of its share. */
  CompletableFuture<SliceExchange.Handler> getSliceHandler(TrusteeId trustee) {
    return sliceHandlers.computeIfAbsent(trustee, _ -> new CompletableFuture<>());
  }

  private final class TrusteeSlices implements SliceExchange {
    private final TrusteeId self;

    TrusteeSlices(TrusteeId self) {
      this.self = self;
    }

    @Override
    public int getMinimumBallotCount() {
      return minimumSlicedBallotCount;
    }

    @Override
    public void serveRequests(Hash listHash, Handler handler) {
      getSliceHandler(self).complete(handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        TrusteeId peer, SliceRequest request, int maximumByteCount) {
      if (isRequestLost.test(request)) {
        return new CompletableFuture<>();
      }
      return sliceFault.apply(
          peer,
          request,
          getSliceHandler(peer).thenCompose(handler -> handler.handleRequest(self, request)));
    }
  }

  /** Only its recipient can read a blob that was sent off the board. */
  private final class TrusteeBlobs implements ReplicaBlobs {
    private final Map<BlobReference, Blob> received;

    private final SliceExchange sliceExchange;

    TrusteeBlobs(TrusteeId trustee) {
      sliceExchange = new TrusteeSlices(trustee);
      received = getReceivedBlobs(trustee);
    }

    @Override
    public BlobReader getBlobReader() {
      return reference ->
          received.containsKey(reference)
              ? Objects.requireNonNull(received.get(reference))
              : openBlob(reference);
    }

    @Override
    public CompletableFuture<StoredBlob> uploadBlob(Blob blob) {
      return CompletableFuture.completedFuture(storeBlob(blob));
    }

    @Override
    public boolean isBlobStored(BlobReference reference) {
      return hasBlob(reference);
    }

    @Override
    public CompletableFuture<?> sendBlob(int replicaIndex, Blob blob) {
      getReceivedBlobs(TrusteeId.ofReplica(replicaIndex)).put(blob.getReference(), blob);
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public Announcements getAnnouncements(Lease lease) {
      return Announcements.ofEndedLease(List.of());
    }

    @Override
    public void announceSeed(Hash seed) {}

    @Override
    public SliceExchange getSliceExchange() {
      return sliceExchange;
    }

    @Override
    public boolean hasLocalBlob(BlobReference reference) {
      return received.containsKey(reference) && !failedReads.contains(reference);
    }

    @Override
    public boolean verifyLocalBlob(BlobReference reference) {
      return received.containsKey(reference);
    }
  }
}
