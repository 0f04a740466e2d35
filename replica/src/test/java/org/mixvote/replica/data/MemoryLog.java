package org.mixvote.replica.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.mixvote.common.Hash;
import org.mixvote.election.participant.Role;
import org.mixvote.election.testing.MemoryTree;
import org.mixvote.election.testing.TestElection;
import org.mixvote.tlog.LogReader;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;

/** A log in memory whose every append is certified by all replicas. */
final class MemoryLog implements LogReader {
  private final TestElection election;
  private final List<byte[]> entries = new ArrayList<>();
  private final MemoryTree tree = new MemoryTree();
  private Optional<CertifiedCheckpoint> certified = Optional.empty();

  MemoryLog(TestElection election) {
    this.election = election;
  }

  /** Returns ticks long before polls open, which are valid in ascending order. */
  static List<byte[]> createTicks(long fromTime, long toTime) {
    return LongStream.range(fromTime, toTime)
        .mapToObj(time -> new Tick(time + 1).toEntry())
        .toList();
  }

  synchronized CertifiedCheckpoint appendEntries(List<byte[]> newEntries) {
    entries.addAll(newEntries);
    MerkleHash.hashLeaves(newEntries).forEach(tree::append);
    certified =
        Optional.of(
            election.certifyTree(tree, IntStream.range(0, election.getKeys(Role.REPLICA).size())));
    return certified.get();
  }

  @Override
  public synchronized Optional<CertifiedCheckpoint> getCertifiedCheckpoint() {
    return certified;
  }

  @Override
  public synchronized byte[] readEntry(long index) {
    return entries.get((int) index);
  }

  @Override
  public synchronized OptionalLong findIndex(Hash leafHash) {
    return LongStream.range(0, tree.getSize())
        .filter(index -> tree.readNode(0, index).equals(leafHash))
        .findFirst();
  }

  @Override
  public synchronized Hash readNode(int level, long index) {
    return tree.readNode(level, index);
  }
}
