package org.mixvote.board;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.message.Vote;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.Participation;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.testing.ReplicaKeys;
import org.mixvote.board.testing.WriteOnceStateMachine;
import org.mixvote.common.PortAllocator;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.transport.Futures;

/** Boards in this process, on loopback sockets and real disks. */
final class BoardCluster implements AutoCloseable {
  private static final PortAllocator PORTS = new PortAllocator();
  private static final BoardTimeouts TIMEOUTS = new BoardTimeouts(500, 4000, 30_000, 200);

  private final Path rootDirectory;
  private final ReplicaKeys keys;
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final Map<Integer, Board> boards = new TreeMap<>();
  private final Map<Integer, WriteOnceStateMachine> stateMachines = new TreeMap<>();

  BoardCluster(Path rootDirectory, int replicaCount) throws IOException {
    this.rootDirectory = rootDirectory;
    this.keys = new ReplicaKeys(replicaCount, "cluster");
    for (int index = 0; index < replicaCount; index++) {
      Board.initialize(getDirectory(index), getIdentity(), index);
      addresses.add(InetSocketAddress.createUnresolved(PortAllocator.HOST, PORTS.allocatePort()));
    }
  }

  /** Polls {@code condition}; the test's own timeout ends an endless wait. */
  static void waitUntil(BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      Futures.sleep(Duration.ofMillis(10));
    }
  }

  LogIdentity getIdentity() {
    return keys.getIdentity();
  }

  Path getDirectory(int index) {
    return rootDirectory.resolve("replica-" + index);
  }

  Board getBoard(int index) {
    return boards.get(index);
  }

  List<Entry> getAppliedEntries(int index) {
    return stateMachines.get(index).getAppliedEntries();
  }

  void startReplica(int index) throws IOException {
    startReplica(index, UnaryOperator.identity());
  }

  void startReplica(int index, UnaryOperator<ReplicaHost> hostDecorator) throws IOException {
    stateMachines.put(index, new WriteOnceStateMachine());
    boards.put(
        index,
        openBoard(
            index,
            getDirectory(index),
            addresses.get(index),
            stateMachines.get(index),
            hostDecorator));
  }

  /** Starts a second process with the key of {@code index}, on another port and an empty disk. */
  Board startTwin(int index) throws IOException {
    return openBoard(
        index,
        rootDirectory.resolve("twin"),
        InetSocketAddress.createUnresolved(addresses.get(index).getHostString(), 0),
        new WriteOnceStateMachine(),
        UnaryOperator.identity());
  }

  private Board openBoard(
      int index,
      Path directory,
      InetSocketAddress address,
      StateMachine stateMachine,
      UnaryOperator<ReplicaHost> hostDecorator)
      throws IOException {
    BoardOptions options =
        new BoardOptions(
            directory,
            getIdentity(),
            index,
            keys.getKey(index),
            TIMEOUTS,
            Clock.systemUTC(),
            address,
            addresses::get);
    return Board.open(options, stateMachine, hostDecorator);
  }

  void startStoppedReplicas() throws IOException {
    for (int index = 0; index < addresses.size(); index++) {
      if (!boards.containsKey(index)) {
        startReplica(index);
      }
    }
  }

  void startAndAwaitVoting() throws IOException {
    startStoppedReplicas();
    waitUntil(
        () ->
            boards.values().stream()
                .allMatch(
                    board ->
                        board.isReady()
                            && board.getStatus().participation() == Participation.VOTING));
  }

  void stopReplica(int index) {
    boards.remove(index).close();
  }

  void stopAllReplicas() {
    List.copyOf(boards.keySet()).forEach(this::stopReplica);
  }

  /** Returns the votes of the first quorum of replicas. */
  List<Vote> signVotes(VoteStatement statement) {
    byte[] message = statement.toSignedBytes(getIdentity().logId());
    return IntStream.range(0, getIdentity().getQuorumSize())
        .mapToObj(index -> new ReplicaSignature(index, keys.getKey(index).sign(message)))
        .map(signature -> new Vote(statement, signature))
        .toList();
  }

  RocksBoardStore openStore(int index) throws IOException {
    return RocksBoardStore.open(getDirectory(index), new StoreOwner(getIdentity().logId(), index));
  }

  void removeDisk(int index) throws IOException {
    Files.move(getDirectory(index), rootDirectory.resolve("removed-" + index));
  }

  @Override
  public void close() {
    stopAllReplicas();
  }
}
