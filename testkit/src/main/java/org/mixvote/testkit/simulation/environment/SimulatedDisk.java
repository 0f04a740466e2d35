package org.mixvote.testkit.simulation.environment;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.mixvote.board.environment.BoardStore;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.state.Entry;
import org.mixvote.common.Hash;
import org.mixvote.testkit.simulation.plan.Fault;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.merkle.MerkleFrontier;
import org.mixvote.tlog.merkle.MerkleProofs;

/** An in-memory {@link BoardStore} that can lose unsynced writes, roll back and be damaged. */
public final class SimulatedDisk implements BoardStore {
  /** Unwinds the core from inside an fsync. */
  static final class PowerLossException extends RuntimeException {}

  private record Version(
      DiskStatus status,
      VoteRecord votes,
      Optional<CertifiedCheckpoint> checkpoint,
      int blockCount) {
    static Version ofStalePrefix(int blockCount) {
      return new Version(DiskStatus.STALE, VoteRecord.ofHeight(0), Optional.empty(), blockCount);
    }
  }

  private static final int NO_HEIGHT = -1;

  private final EventScheduler scheduler;
  private final Consumer<Block> blockListener;
  private final Runnable syncListener;

  /** The contents after each write, oldest first. */
  private final List<Version> versions = new ArrayList<>(List.of(Version.ofStalePrefix(0)));

  private final List<CertifiedBlock> blocks = new ArrayList<>();
  private final Map<Hash, Integer> indexesByLeafHash = new HashMap<>();
  private int syncedVersionIndex;
  private int damagedHeight = NO_HEIGHT;
  private boolean isPowerLossPending;

  SimulatedDisk(EventScheduler scheduler, Consumer<Block> blockListener, Runnable syncListener) {
    this.syncListener = syncListener;
    this.scheduler = scheduler;
    this.blockListener = blockListener;
  }

  public int getSyncedBlockCount() {
    return damagedHeight == NO_HEIGHT
        ? versions.get(syncedVersionIndex).blockCount()
        : damagedHeight;
  }

  public void setPowerLossPending(boolean isPending) {
    isPowerLossPending = isPending;
  }

  /** Keeps a random prefix of the writes since the last fsync. */
  void dropUnsyncedWrites() {
    isPowerLossPending = false;
    int versionIndex =
        syncedVersionIndex + scheduler.drawInteger(versions.size() - syncedVersionIndex);
    if (versionIndex < versions.size() - 1) {
      scheduler.recordFault(Fault.UNSYNCED_WRITE_LOSS);
      restoreVersion(versionIndex);
    }
  }

  /** Returns to an earlier version; often a recent one, whose height is still undecided. */
  public void rollBackWrites() {
    int maximumCount = scheduler.drawBoolean(50) ? Math.min(4, versions.size()) : versions.size();
    restoreVersion(versions.size() - 1 - scheduler.drawInteger(maximumCount));
  }

  public void damageBlock() {
    damagedHeight = scheduler.drawInteger(blocks.size());
  }

  @Override
  public DiskStatus readDiskStatus() {
    return versions.getLast().status();
  }

  @Override
  public void writeDiskStatus(DiskStatus status) {
    versions.add(new Version(status, readVoteRecord(), readCheckpoint(), blocks.size()));
  }

  @Override
  public VoteRecord readVoteRecord() {
    return versions.getLast().votes();
  }

  @Override
  public void writeVoteRecord(VoteRecord voteRecord) {
    versions.add(new Version(readDiskStatus(), voteRecord, readCheckpoint(), blocks.size()));
  }

  @Override
  public Optional<CertifiedCheckpoint> readCheckpoint() {
    return versions.getLast().checkpoint();
  }

  @Override
  public void writeCheckpoint(CertifiedCheckpoint checkpoint) {
    versions.add(
        new Version(readDiskStatus(), readVoteRecord(), Optional.of(checkpoint), blocks.size()));
  }

  @Override
  public long getBlockCount() {
    return blocks.size();
  }

  @Override
  public CertifiedBlock readBlock(long height) {
    if (height == damagedHeight) {
      throw new DamagedStoreException("the block at height " + height + " is damaged");
    }
    return blocks.get(Math.toIntExact(height));
  }

  @Override
  public void appendBlock(CertifiedBlock decided) {
    blockListener.accept(decided.block());
    blocks.add(decided);
    for (Entry entry : decided.block().getEntries()) {
      indexesByLeafHash.put(entry.getLeafHash(), indexesByLeafHash.size());
    }
    versions.add(new Version(readDiskStatus(), readVoteRecord(), readCheckpoint(), blocks.size()));
  }

  @Override
  public OptionalLong findIndex(Hash leafHash) {
    Integer index = indexesByLeafHash.get(leafHash);
    return index == null ? OptionalLong.empty() : OptionalLong.of(index);
  }

  @Override
  public Hash readRoot(long size) {
    return computeRoot(0, size);
  }

  @Override
  public List<Hash> buildConsistencyProof(long oldSize, long newSize) {
    return MerkleProofs.buildConsistencyProof(
        (level, index) -> computeRoot(index << level, 1L << level), oldSize, newSize);
  }

  @Override
  public void truncateBlocks(long blockCount, DamagedStoreException damage) {
    damagedHeight = NO_HEIGHT;
    versions.set(0, Version.ofStalePrefix(Math.toIntExact(blockCount)));
    restoreVersion(0);
  }

  @Override
  public void sync() {
    if (isPowerLossPending) {
      scheduler.recordFault(Fault.CRASH_BEFORE_FSYNC);
      throw new PowerLossException();
    }
    syncedVersionIndex = versions.size() - 1;
    syncListener.run();
  }

  private Hash computeRoot(long firstIndex, long entryCount) {
    MerkleFrontier frontier = new MerkleFrontier();
    blocks.stream()
        .flatMap(decided -> decided.block().getEntries().stream())
        .skip(firstIndex)
        .limit(entryCount)
        .forEach(entry -> frontier.append(entry.getLeafHash()));
    return frontier.computeRoot();
  }

  private void restoreVersion(int versionIndex) {
    syncedVersionIndex = versionIndex;
    versions.subList(versionIndex + 1, versions.size()).clear();
    while (blocks.size() > versions.getLast().blockCount()) {
      blocks
          .removeLast()
          .block()
          .getEntries()
          .forEach(entry -> indexesByLeafHash.remove(entry.getLeafHash()));
    }
  }
}
