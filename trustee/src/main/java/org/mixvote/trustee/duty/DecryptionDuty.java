package org.mixvote.trustee.duty;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.entry.DecryptionShareMessage;
import org.mixvote.election.entry.ShareShard;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.election.state.time.BoardClock;
import org.mixvote.math.Parallelism;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.pipeline.DecryptionChecker;
import org.mixvote.trustee.slice.ShareSlices;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a decryption share of the sealed list, after verifying how that list came about. It logs
 * the proofs, and sends each shard to one replica after another until one of them has published its
 * plaintexts. The share of a long list is first served in slices, and its shards leave only if
 * those yield no plaintexts.
 */
public final class DecryptionDuty implements Duty {
  private static final Logger LOGGER = LoggerFactory.getLogger(DecryptionDuty.class);

  /** A combiner that sees the entry before the points notices them only at the next block. */
  private static final Duration UPLOAD_WAIT_TIMEOUT = Duration.ofSeconds(1);

  private final DutyContext context;
  private final LostBlobUploader uploader;
  private final SortedMap<Integer, ShardDelivery> deliveries = new TreeMap<>();
  private final SlicedShare slicedShare;
  private boolean hasKeyShare = true;

  public DecryptionDuty(DutyContext context, TrusteeBoard board) {
    this.context = context;
    this.slicedShare = new SlicedShare(context, board);
    this.uploader = new LostBlobUploader(context, board);
  }

  @Override
  public void handleSnapshot(ElectionSnapshot snapshot) throws IOException, InterruptedException {
    if (!context.mayDecrypt(snapshot) || !hasKeyShare) {
      deliveries.values().forEach(ShardDelivery::cancelUploads);
      deliveries.clear();
      if (hasKeyShare && slicedShare.isEnabled(snapshot) && !slicedShare.computeEarly()) {
        recordMissingKeyShare();
      }
      return;
    }
    if (deliveries.size() < snapshot.getShards().size() && !computeShards(snapshot)) {
      return;
    }
    if (snapshot.count().findShare(context.self()).isEmpty()) {
      List<ShareShard> shards = deliveries.values().stream().map(ShardDelivery::getShard).toList();
      context
          .publisher()
          .publishMessage(
              new DecryptionShareMessage(snapshot.getSealedListHash().orElseThrow(), shards));
    }
    resendShards(context.getNewestSnapshot());
  }

  /** Returns false if this trustee has no key share, or the election has ended meanwhile. */
  private boolean computeShards(ElectionSnapshot snapshot)
      throws IOException, InterruptedException {
    StepTimer timer = context.startStep("decrypt", context.self());
    ListHandle sealedList = context.bindSealedList(snapshot);
    timer.endPhase("verify_cascade");
    return slicedShare.isEnabled(snapshot)
        ? computeSlicedShards(snapshot, sealedList, timer)
        : computeAndSendShards(snapshot, sealedList, timer);
  }

  private boolean computeAndSendShards(
      ElectionSnapshot snapshot, ListHandle sealedList, StepTimer timer)
      throws InterruptedException {
    Ceremony ceremony = snapshot.getCeremony(context.self().role());
    int shardCount = snapshot.getShards().size();
    while (deliveries.size() < shardCount) {
      // Trustees start at different shards, so that all replicas receive at the same rate.
      int shardIndex = (context.self().index() + deliveries.size()) % shardCount;
      IndexRange shard = snapshot.getShards().get(shardIndex);
      if (context.getNewestSnapshot().getOutcome().isPresent()) {
        return false;
      }
      Optional<ProvenShare> share =
          context.prover().createDecryptionShare(ceremony, sealedList, shard);
      if (share.isEmpty()) {
        recordMissingKeyShare();
        return false;
      }
      ShardDelivery delivery = createDelivery(shardIndex, share.get());
      delivery.sendToNextReplica(context.getNewestSnapshot().clock());
      deliveries.put(shardIndex, delivery);
    }
    timer.endPhase("prove");
    long deadlineNanos = System.nanoTime() + UPLOAD_WAIT_TIMEOUT.toNanos();
    for (ShardDelivery delivery : deliveries.values()) {
      delivery.awaitUpload(deadlineNanos);
    }
    timer.endStep("upload");
    return true;
  }

  /** The result normally comes before the proofs, and no shard is ever sent. */
  private boolean computeSlicedShards(
      ElectionSnapshot snapshot, ListHandle sealedList, StepTimer timer) {
    Ceremony ceremony = snapshot.getCeremony(context.self().role());
    ShareSlices share = slicedShare.releaseShare(snapshot, sealedList);
    while (!share.isComplete() && context.isDecrypting()) {
      if (!Parallelism.callAtLowPriority(() -> slicedShare.computeNextSlice(share, sealedList))) {
        recordMissingKeyShare();
        return false;
      }
    }
    timer.endPhase("multiply");
    List<IndexRange> shards = snapshot.getShards();
    while (share.isComplete() && deliveries.size() < shards.size() && context.isDecrypting()) {
      int shardIndex = deliveries.size();
      RecordSource points = share.getShard(shardIndex);
      ProvenShare proven =
          Parallelism.callAtLowPriority(
              () ->
                  context
                      .prover()
                      .proveShare(ceremony, sealedList, shards.get(shardIndex), points));
      deliveries.put(shardIndex, createDelivery(shardIndex, proven));
    }
    timer.endStep("prove");
    return deliveries.size() == shards.size();
  }

  private ShardDelivery createDelivery(int shardIndex, ProvenShare share) {
    ElectionSnapshot snapshot = context.getNewestSnapshot();
    int replicaCount = snapshot.manifest().getReplicas().size();
    ShardDelivery delivery =
        new ShardDelivery(context.publisher(), replicaCount, shardIndex, share);
    delivery.restartTimeout(snapshot.clock());
    return delivery;
  }

  private void recordMissingKeyShare() {
    LOGGER.error("{} cannot decrypt: it was dealt an invalid share", context.self());
    hasKeyShare = false;
  }

  private void resendShards(ElectionSnapshot snapshot) throws InterruptedException {
    Manifest manifest = snapshot.manifest();
    BoardClock clock = snapshot.clock();
    if (!snapshot.count().hasShareThresholds(manifest)) {
      deliveries.values().forEach(delivery -> delivery.restartTimeout(clock));
    }
    long timeoutMs =
        manifest.getTimeouts().computeCombinationTimeoutMs(snapshot.turnout().voterCount());
    DecryptionChecker checker = context.pipeline().getDecryptionChecker(snapshot);
    for (Map.Entry<Integer, ShardDelivery> shard : deliveries.entrySet()) {
      ShardDelivery delivery = shard.getValue();
      BooleanSupplier isNeeded = () -> isShardNeeded(checker, snapshot, shard.getKey());
      if (delivery.isUnsent()
          && slicedShare.isShardRequested(shard.getKey())
          && isNeeded.getAsBoolean()) {
        delivery.sendToNextReplica(clock);
      }
      delivery.resendShard(clock, timeoutMs, isNeeded);
    }
  }

  /** Unreadable plaintexts may be lost, and only a replica with the shares can restore them. */
  private boolean isShardNeeded(
      DecryptionChecker checker, ElectionSnapshot snapshot, int shardIndex) {
    try {
      // The probe comes first, because a read of a lost blob blocks until its timeout.
      return hasLostPlaintexts(snapshot, shardIndex)
          || checker.needsPlaintexts(snapshot, shardIndex);
    } catch (UncheckedIOException exception) {
      LOGGER.warn("cannot read the plaintexts of shard {}: {}", shardIndex, exception.toString());
      return true;
    }
  }

  /** The checker reads plaintexts only once, so it cannot detect their later loss. */
  private boolean hasLostPlaintexts(ElectionSnapshot snapshot, int shardIndex) {
    return snapshot.count().getClaims(shardIndex).stream()
        .anyMatch(claim -> !uploader.findLostBlobs(claim.entry().message().getBlobs()).isEmpty());
  }
}
