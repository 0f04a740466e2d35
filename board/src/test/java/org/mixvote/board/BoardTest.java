package org.mixvote.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.board.BoardCluster.waitUntil;
import static org.mixvote.board.testing.WriteOnceStateMachine.createEntry;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.JoinReply;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.DiskProgress;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Participation;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.testing.TestDisks;
import org.mixvote.common.Directories;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.transport.Futures;

@Timeout(120)
class BoardTest {
  @TempDir Path directory;

  @Test
  void singleReplicaAnswersRetriesAndRejectionsAcrossRestart() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 1)) {
      cluster.startAndAwaitVoting();
      Receipt receipt = logEntry(cluster, 0, createEntry("key", "first"));
      cluster.stopReplica(0);
      cluster.startAndAwaitVoting();

      assertThat(logEntry(cluster, 0, createEntry("key", "first")).getIndex())
          .isEqualTo(receipt.getIndex());
      assertRejected(cluster.getBoard(0), createEntry("key", "second"), "written");
      assertRejected(cluster.getBoard(0), Entry.of(new Tick(1).toEntry()), "entry.reserved_type");
    }
  }

  @Test
  void sevenReplicasLogEveryPendingEntryOnceWhenTheLeaderStops() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 7)) {
      cluster.startAndAwaitVoting();
      int leaderIndex = cluster.getBoard(0).getStatus().leaderIndex();
      int followerIndex = (leaderIndex + 3) % 7;
      List<Entry> entries =
          IntStream.range(0, 20_000)
              .mapToObj(index -> createEntry("key" + index, "x".repeat(260)))
              .toList();
      List<CompletableFuture<SubmissionResult>> results =
          entries.stream().map(cluster.getBoard(followerIndex)::submit).toList();
      cluster.stopReplica(leaderIndex);

      for (int index = 0; index < entries.size(); index++) {
        long logIndex = ((SubmissionResult.Logged) Futures.await(results.get(index))).index();
        assertThat(cluster.getBoard(followerIndex).readEntry(logIndex))
            .isEqualTo(entries.get(index).getBytes());
      }
      cluster.removeDisk(leaderIndex);
      cluster.startAndAwaitVoting();
      List<Entry> recovered =
          cluster.getAppliedEntries(leaderIndex).stream()
              .filter(entry -> !entry.isBoardEntry())
              .toList();
      assertThat(recovered).hasSameSizeAs(entries);
      assertThat(Set.copyOf(recovered)).isEqualTo(Set.copyOf(entries));
      assertThat(findNonceSigners(cluster, leaderIndex)).containsExactly(leaderIndex);
    }
  }

  @Test
  void intactDisksRestartTogetherWithoutNonces() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 4)) {
      Receipt receipt = logEntryAndStopCluster(cluster);
      cluster.startAndAwaitVoting();

      assertReceiptIsInLog(cluster, 3, receipt);
      assertThat(findNonceSigners(cluster, 3)).isEmpty();
    }
  }

  @Test
  void restoredDiskVotesOnlyAfterItsNonce() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 4)) {
      Receipt receipt = logEntryAndStopCluster(cluster);
      Board.markRestored(cluster.getDirectory(2), cluster.getIdentity(), 2);
      cluster.startAndAwaitVoting();

      assertReceiptIsInLog(cluster, 2, receipt);
      assertThat(findNonceSigners(cluster, 2)).containsExactly(2);
    }
  }

  @Test
  void diskOfALongerForkStopsAtThePeersCheckpoints() throws IOException {
    try (BoardCluster fork = new BoardCluster(directory.resolve("fork"), 4);
        BoardCluster cluster = new BoardCluster(directory, 4)) {
      createLongLog(fork);
      cluster.startAndAwaitVoting();
      cluster.stopReplica(3);
      cluster.removeDisk(3);
      Files.move(fork.getDirectory(3), cluster.getDirectory(3));

      cluster.startReplica(3);

      assertThatThrownBy(cluster.getBoard(3).getTermination()::join)
          .hasMessageContaining("log.fork")
          .hasMessageContaining("a peer holds the certified checkpoint");
    }
  }

  @Test
  void runningReplicaReportsALateConflictingCheckpointAndContinues() throws IOException {
    try (BoardCluster fork = new BoardCluster(directory.resolve("fork"), 4);
        BoardCluster cluster = new BoardCluster(directory, 4)) {
      fork.startAndAwaitVoting();
      Optional<CertifiedCheckpoint> conflicting = fork.getBoard(3).getCertifiedCheckpoint();
      fork.stopAllReplicas();
      for (int index = 0; index < 3; index++) {
        cluster.startReplica(index);
      }
      BoardCluster.waitUntil(
          () -> IntStream.range(0, 3).allMatch(index -> cluster.getBoard(index).isReady()));
      Board board = cluster.getBoard(0);

      cluster.startReplica(3, host -> replaceReplyCheckpoint(host, conflicting));
      CompletableFuture.anyOf(board.awaitFork(), board.getTermination()).join();

      ForkException evidence = (ForkException) board.awaitFork().join();
      assertThat(evidence.getFirst()).isEqualTo(conflicting.orElseThrow());
      assertThat(evidence.getSecond().getSize())
          .isGreaterThanOrEqualTo(evidence.getFirst().getSize());
      assertThat(Futures.await(board.submit(createEntry("key", "value"))))
          .isInstanceOf(SubmissionResult.Logged.class);
    }
  }

  @Test
  void runningReplicasGetEvidenceFromALateReplicaOfALongerFork() throws Exception {
    try (BoardCluster fork = new BoardCluster(directory.resolve("fork"), 4);
        BoardCluster cluster = new BoardCluster(directory, 4)) {
      createLongLog(fork);
      cluster.removeDisk(3);
      Files.move(fork.getDirectory(3), cluster.getDirectory(3));
      for (int index = 0; index < 3; index++) {
        cluster.startReplica(index);
      }
      waitUntil(() -> IntStream.range(0, 3).allMatch(index -> cluster.getBoard(index).isReady()));

      cluster.startReplica(3);

      for (int index = 0; index < 3; index++) {
        ForkException evidence = (ForkException) cluster.getBoard(index).awaitFork().get();
        assertThat(evidence.getFirst().getSize()).isLessThan(2000);
        assertThat(evidence.getSecond().getSize()).isGreaterThan(2000);
        assertThat(cluster.getBoard(index).getTermination()).isNotDone();
      }
    }
  }

  @Test
  void corruptedDiskIsRepairedFromPeers() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 4)) {
      Receipt receipt = logEntryAndStopCluster(cluster);
      TestDisks.corruptFiles(cluster.getDirectory(1), ".log", receipt.getEntry());
      cluster.startAndAwaitVoting();

      assertReceiptIsInLog(cluster, 1, receipt);
      assertThat(findNonceSigners(cluster, 1)).containsExactly(1);
    }
  }

  @Test
  void threeLostDisksHaltTheBoardUntilOneAdoptsACopy() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 7)) {
      Receipt receipt = logEntryAndStopCluster(cluster);
      for (int index = 0; index < 3; index++) {
        cluster.removeDisk(index);
      }
      cluster.startStoppedReplicas();
      waitUntil(
          () ->
              IntStream.range(0, 3)
                  .allMatch(
                      index ->
                          cluster.getBoard(index).getStatus().participation()
                              == Participation.AWAITING_NONCE));
      cluster.stopAllReplicas();

      NavigableMap<DiskProgress, Integer> survivors = new TreeMap<>();
      for (int index = 3; index < 7; index++) {
        survivors.put(
            Board.readProgress(cluster.getDirectory(index), cluster.getIdentity(), index), index);
      }
      Files.move(cluster.getDirectory(0), directory.resolve("stale"));
      Directories.copyDirectory(
          cluster.getDirectory(survivors.lastEntry().getValue()), cluster.getDirectory(0));
      Board.adoptCopy(cluster.getDirectory(0), cluster.getIdentity(), 0);
      cluster.startAndAwaitVoting();

      assertReceiptIsInLog(cluster, 0, receipt);
      assertThat(findNonceSigners(cluster, 0)).containsOnly(1, 2);
    }
  }

  /** Replicas 0 to 4 committed block 0, and only replica 1, whose disk is damaged, decided it. */
  @Test
  void adopterVotesAlthoughADamagedDiskHoldsItsLostVote() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 7)) {
      Entry entry = createEntry("decided", "before the loss");
      Entry tick = Entry.of(new Tick(System.currentTimeMillis()).toEntry());
      Block block = new Block(0, 0, MerkleHash.EMPTY_ROOT, List.of(tick, entry));
      List<Vote> prepares = cluster.signVotes(VoteStatement.ofBlock(VotePhase.PREPARE, 0, block));
      List<Vote> commits = cluster.signVotes(VoteStatement.ofBlock(VotePhase.COMMIT, 0, block));
      for (int index = 3; index < 5; index++) {
        try (RocksBoardStore store = cluster.openStore(index)) {
          store.writeVoteRecord(
              VoteRecord.ofHeight(0)
                  .withVote(prepares.get(index))
                  .withVote(commits.get(index))
                  .withPrepared(certifyBlock(block, prepares)));
        }
      }
      for (int index = 0; index < 3; index++) {
        cluster.removeDisk(index);
      }
      try (RocksBoardStore store = cluster.openStore(1)) {
        store.appendBlock(certifyBlock(block, commits));
      }
      Directories.copyDirectory(cluster.getDirectory(3), cluster.getDirectory(0));
      Board.adoptCopy(cluster.getDirectory(0), cluster.getIdentity(), 0);

      // The adopter needs four replies, so replica 1 is among them.
      for (int index = 0; index < 5; index++) {
        cluster.startReplica(index);
      }
      waitUntil(() -> cluster.getBoard(0).getStatus().participation() != Participation.JOINING);
      cluster.stopReplica(0);
      try (RocksBoardStore store = cluster.openStore(0)) {
        assertThat(store.readDiskStatus().isIntact()).isTrue();
      }
      cluster.startAndAwaitVoting();

      logEntry(cluster, 6, createEntry("decided later", "after the loss"));
      assertThat(cluster.getAppliedEntries(6)).contains(entry);
    }
  }

  @Test
  void peerCountsAKeyThatRunsTwice() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 4);
        Board _ = cluster.startTwin(1)) {
      cluster.startReplica(0);
      cluster.startReplica(1);

      waitUntil(() -> cluster.getBoard(0).getStatus().peers().getFirst().duplicateKeyCount() > 0);

      assertThat(cluster.getBoard(1).getStatus().peers())
          .allMatch(peer -> peer.duplicateKeyCount() == 0);
    }
  }

  @Test
  void initializeRefusesAnExistingBoard() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 1)) {
      assertThatThrownBy(() -> Board.initialize(cluster.getDirectory(0), cluster.getIdentity(), 0))
          .hasMessageContaining("already holds a board");
    }
  }

  @Test
  void failureOnTheConsensusThreadStopsTheBoardAndReleasesItsWaiters() throws IOException {
    try (BoardCluster cluster = new BoardCluster(directory, 1)) {
      cluster.startAndAwaitVoting();
      Board board = cluster.getBoard(0);
      CompletableFuture<CertifiedCheckpoint> checkpoint = board.awaitCertified(Long.MAX_VALUE);
      board.addCheckpointListener(
          _ -> {
            throw new UncheckedIOException(new IOException("No space left on device"));
          });

      assertThatThrownBy(() -> Futures.await(board.getTermination()))
          .hasMessage("No space left on device");
      assertThat(checkpoint).isCompletedExceptionally();
      assertThat(board.isReady()).isFalse();
      assertThat(Futures.await(board.submit(createEntry("key", "value"))))
          .isInstanceOf(SubmissionResult.Unavailable.class);
    }
  }

  private static void createLongLog(BoardCluster cluster) throws IOException {
    cluster.startAndAwaitVoting();
    for (CompletableFuture<SubmissionResult> result :
        IntStream.range(0, 2000)
            .mapToObj(index -> cluster.getBoard(3).submit(createEntry("key" + index, "x")))
            .toList()) {
      assertThat(Futures.await(result)).isInstanceOf(SubmissionResult.Logged.class);
    }
    cluster.stopAllReplicas();
  }

  private static ReplicaHost replaceReplyCheckpoint(
      ReplicaHost host, Optional<CertifiedCheckpoint> checkpoint) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("sendMessage") && arguments[1] instanceof JoinReply reply) {
            arguments[1] = new JoinReply(reply.nonce(), checkpoint, reply.newestVote());
          }
          return method.invoke(host, arguments);
        };
    return (ReplicaHost)
        Proxy.newProxyInstance(
            ReplicaHost.class.getClassLoader(), new Class<?>[] {ReplicaHost.class}, handler);
  }

  private static CertifiedBlock certifyBlock(Block block, List<Vote> votes) {
    return new CertifiedBlock(block, 0, votes.stream().map(Vote::signature).toList());
  }

  private static Receipt logEntryAndStopCluster(BoardCluster cluster) throws IOException {
    cluster.startAndAwaitVoting();
    Receipt receipt = logEntry(cluster, 1, createEntry("before", "the restart"));
    cluster.stopAllReplicas();
    return receipt;
  }

  private static Receipt logEntry(BoardCluster cluster, int replicaIndex, Entry entry)
      throws IOException {
    Board board = cluster.getBoard(replicaIndex);
    long index = ((SubmissionResult.Logged) Futures.await(board.submit(entry))).index();
    Receipt receipt = board.buildReceipt(index, board.getCertifiedCheckpoint().orElseThrow());
    receipt.verifyEntry(new CheckpointVerifier(cluster.getIdentity()), entry.getBytes());
    return receipt;
  }

  private static void assertReceiptIsInLog(BoardCluster cluster, int replicaIndex, Receipt receipt)
      throws IOException {
    CertifiedCheckpoint earlier = receipt.getCheckpoint();
    CertifiedCheckpoint later =
        logEntry(cluster, replicaIndex, createEntry("after", "the restart")).getCheckpoint();
    MerkleProofs.verifyConsistency(
        earlier.getSize(),
        earlier.getRoot(),
        later.getSize(),
        later.getRoot(),
        MerkleProofs.buildConsistencyProof(
            cluster.getBoard(replicaIndex), earlier.getSize(), later.getSize()));
    assertThat(logEntry(cluster, replicaIndex, Entry.of(receipt.getEntry())).getIndex())
        .isEqualTo(receipt.getIndex());
  }

  private static void assertRejected(Board board, Entry entry, String expectedCode)
      throws IOException {
    assertThat(Futures.await(board.submit(entry)))
        .isInstanceOfSatisfying(
            SubmissionResult.Rejected.class,
            rejected -> assertThat(rejected.rejection().code()).isEqualTo(expectedCode));
  }

  private static List<Integer> findNonceSigners(BoardCluster cluster, int replicaIndex) {
    return cluster.getAppliedEntries(replicaIndex).stream()
        .flatMapToInt(entry -> Preverifier.findNonceSigner(entry).stream())
        .boxed()
        .toList();
  }
}
