package org.mixvote.board.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.StateMachine;
import org.mixvote.common.Hash;
import org.mixvote.tlog.cache.CacheSegment;
import org.mixvote.tlog.cache.EntrySummary;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleHash;

/** The decided log. It is the only writer of blocks, and only ever appends. */
public final class Ledger {
  private final ReplicaContext context;
  private final StateMachine stateMachine;
  private MerkleFrontier frontier = new MerkleFrontier();
  private Hash root = MerkleHash.EMPTY_ROOT;
  private long height;
  private int lastAuthorIndex;
  private long lastTickMillis;
  private long lastTickGapMillis;
  private long previousTickGapMillis;

  private Ledger(ReplicaContext context, StateMachine stateMachine) {
    this.context = context;
    this.stateMachine = stateMachine;
  }

  /**
   * Replays the stored blocks into {@code stateMachine}. At the first damaged block it truncates
   * the store, which makes the disk stale; catch-up then fetches the rest from peers.
   */
  public static Ledger load(ReplicaContext context, StateMachine stateMachine) {
    Ledger ledger = new Ledger(context, stateMachine);
    try {
      ledger.replayBlocks();
      ledger.verifyCompleteness();
    } catch (DamagedStoreException damage) {
      context.getStore().truncateBlocks(ledger.height, damage);
    }
    // Writes can outlive a process without an fsync, and this replica is about to rely on them.
    context.syncStore();
    return ledger;
  }

  /**
   * Stores at most {@link BlockResponse#MAXIMUM_BLOCK_COUNT} consecutive blocks with valid commit
   * certificates, using one fsync. Then it applies each and passes it to {@code listener}. It
   * ignores all blocks from the first that extends another log, which takes more than f faults.
   */
  public void appendBlocks(List<CertifiedBlock> blocks, Consumer<CertifiedBlock> listener) {
    MerkleFrontier extended = frontier.copy();
    int storedCount = 0;
    for (CertifiedBlock decided : blocks) {
      Block block = decided.block();
      if (!block.getPreviousRoot().equals(extended.computeRoot())) {
        break;
      }
      block.getEntries().forEach(entry -> extended.append(entry.getLeafHash()));
      context.getStore().appendBlock(decided);
      storedCount++;
    }
    // The commit point: after a crash from here on, load() replays these blocks.
    context.syncStore();
    for (CertifiedBlock decided : blocks.subList(0, storedCount)) {
      stateMachine.apply(getSize(), decided.block().getEntries());
      advanceHead(decided.block());
      listener.accept(decided);
    }
  }

  /** Returns the number of decided blocks, which is the height of the next one. */
  public long getHeight() {
    return height;
  }

  public long getSize() {
    return frontier.getSize();
  }

  public Hash getRoot() {
    return root;
  }

  public boolean isExtendedBy(Block block) {
    return block.getPreviousRoot().equals(root);
  }

  /** See {@link StateMachine#isFinal}. */
  public boolean isFinal() {
    return stateMachine.isFinal();
  }

  public long getLastTickMillis() {
    return lastTickMillis;
  }

  /** Returns the smaller of the last two gaps between ticks, which one outage does not raise. */
  public long getSustainedTickGapMillis() {
    return Math.min(lastTickGapMillis, previousTickGapMillis);
  }

  /** Returns the leader of {@code round} at the next height. */
  public int getLeaderIndex(int round) {
    return Math.floorMod((long) lastAuthorIndex + round, context.getReplicaCount());
  }

  private void replayBlocks() {
    try {
      context.getStore().replayCachedBlocks(this::replaySegment);
    } catch (DamagedStoreException damage) {
      // The check of a segment reads only its end, so the blocks before that may be intact.
      replayUncachedBlocks();
      throw damage;
    }
    replayUncachedBlocks();
  }

  /**
   * A block is stored before it is verified, so the previous run may have crashed or failed on the
   * last batch. The stored checkpoint covers applied blocks only.
   */
  private void replayUncachedBlocks() {
    long verifiedHeight = context.getStore().getBlockCount() - BlockResponse.MAXIMUM_BLOCK_COUNT;
    long verifiedSize = readCertifiedSizeIfIntact();
    if (height > 0) {
      lastAuthorIndex = context.getStore().readBlock(height - 1).block().getAuthorIndex();
    }
    context
        .getStore()
        .readBlocks(
            height,
            decided ->
                replayBlock(decided.block(), height < verifiedHeight || getSize() < verifiedSize));
  }

  private void replaySegment(CacheSegment segment) {
    long firstIndex = getSize();
    for (List<EntrySummary> block : segment.batches()) {
      stateMachine.replaySummaries(firstIndex, block);
      firstIndex += block.size();
      advanceHeight(Tick.fromEntry(block.getFirst().copyBody()).timeMillis());
    }
    frontier = segment.end().frontier().copy();
    root = frontier.computeRoot();
  }

  /** Leaves a damaged record to {@link #verifyCompleteness}, so that it costs no stored block. */
  private long readCertifiedSizeIfIntact() {
    try {
      return readCertifiedSize();
    } catch (DamagedStoreException _) {
      return 0;
    }
  }

  private long readCertifiedSize() {
    return context.getStore().readCheckpoint().map(CertifiedCheckpoint::getSize).orElse(0L);
  }

  private void replayBlock(Block block, boolean isVerified) {
    if (!isExtendedBy(block)) {
      throw new DamagedStoreException("the stored " + block + " does not extend root " + root);
    }
    if (isVerified) {
      stateMachine.replay(getSize(), block.getEntries());
    } else {
      stateMachine.apply(getSize(), block.getEntries());
    }
    advanceHead(block);
  }

  /** Votes and checkpoints are written after the blocks below them. */
  private void verifyCompleteness() {
    long voteHeight = context.getStore().readVoteRecord().height();
    long certifiedSize = readCertifiedSize();
    if (voteHeight > height || certifiedSize > getSize()) {
      throw new DamagedStoreException(
          "the stored log ends at height %s, below vote height %s or certified size %s"
              .formatted(height, voteHeight, certifiedSize));
    }
  }

  private void advanceHead(Block block) {
    block.getEntries().forEach(entry -> frontier.append(entry.getLeafHash()));
    root = frontier.computeRoot();
    lastAuthorIndex = block.getAuthorIndex();
    advanceHeight(block.getTimeMillis());
    context
        .getStore()
        .cacheBlock(
            block.getEntries().stream()
                .map(
                    entry ->
                        EntrySummary.of(entry.getLeafHash(), stateMachine.summarizeEntry(entry)))
                .toList(),
            frontier.copy());
  }

  private void advanceHeight(long tickMillis) {
    previousTickGapMillis = lastTickGapMillis;
    lastTickGapMillis = height == 0 ? 0 : tickMillis - lastTickMillis;
    lastTickMillis = tickMillis;
    height++;
  }
}
