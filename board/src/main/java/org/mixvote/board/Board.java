package org.mixvote.board;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.mixvote.board.environment.BoardLimits;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.environment.ReplicaSettings;
import org.mixvote.board.recovery.DiskAdoption;
import org.mixvote.board.runtime.ReplicaRuntime;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.DiskProgress;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.board.storage.StoredLog;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.LogReader;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;

/**
 * One replica of the append-only, Byzantine fault tolerant log. Thread-safe. Its futures and
 * listeners run on the consensus thread, so their continuations must not block.
 */
public final class Board implements LogReader, AutoCloseable {
  private final ReplicaRuntime runtime;
  private final RocksBoardStore store;
  private final StoredLog log;

  private Board(ReplicaRuntime runtime, RocksBoardStore store) {
    this.runtime = runtime;
    this.store = store;
    this.log = store.getLog();
  }

  /** Writes the genesis marker, which declares that this replica has never voted in this log. */
  public static void initialize(Path directory, LogIdentity identity, int replicaIndex)
      throws IOException {
    try (RocksBoardStore store = openStore(directory, identity, replicaIndex)) {
      if (!store.isNew()) {
        throw new IOException("directory " + directory + " already holds a board");
      }
      store.writeDiskStatus(DiskStatus.GENESIS);
      store.sync();
    }
  }

  /** Declares that {@code directory} comes from a backup, and may lack votes that were sent. */
  public static void markRestored(Path directory, LogIdentity identity, int replicaIndex)
      throws IOException {
    try (RocksBoardStore store = openStore(directory, identity, replicaIndex)) {
      store.writeDiskStatus(DiskStatus.STALE);
      store.sync();
    }
  }

  /** Returns the progress of a stopped replica, for choosing the donor of {@link #adoptCopy}. */
  public static DiskProgress readProgress(Path directory, LogIdentity identity, int replicaIndex)
      throws IOException {
    try (RocksBoardStore store = openStore(directory, identity, replicaIndex)) {
      return DiskAdoption.readProgress(store);
    }
  }

  /**
   * Turns a copy of another replica's directory into that of {@code replicaIndex}, after the loss
   * of more than f disks. See {@link DiskAdoption#adoptCopy} for the conditions that make this
   * safe.
   */
  public static void adoptCopy(Path directory, LogIdentity identity, int replicaIndex)
      throws IOException {
    try (RocksBoardStore store =
        RocksBoardStore.openCopy(directory, new StoreOwner(identity.logId(), replicaIndex))) {
      DiskAdoption.adoptCopy(store);
    }
  }

  /**
   * Locks the directory, replays its log into the empty {@code stateMachine}, and starts to rejoin.
   * A directory without the genesis marker, or a missing one, is an empty disk.
   */
  public static Board open(BoardOptions options, StateMachine stateMachine) throws IOException {
    return open(options, stateMachine, UnaryOperator.identity());
  }

  /** Opens a board whose core reaches clocks and peers through {@code hostDecorator}. */
  public static Board open(
      BoardOptions options, StateMachine stateMachine, UnaryOperator<ReplicaHost> hostDecorator)
      throws IOException {
    ReplicaSettings settings =
        new ReplicaSettings(
            options.identity(),
            options.replicaIndex(),
            options.timeouts(),
            BoardLimits.forTimeouts(options.timeouts()));
    RocksBoardStore store =
        openStore(options.directory(), options.identity(), options.replicaIndex());
    try {
      ReplicaRuntime runtime =
          new ReplicaRuntime(
              settings, options.signingKey(), options.clock(), store, stateMachine, hostDecorator);
      runtime.start(options.listenAddress(), options.peerAddresses());
      return new Board(runtime, store);
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  /**
   * Submits an entry that the caller has passed through {@link StateMachine#preverify}. Idempotent.
   * The result has no timeout; cancelling it or timing it out does not withdraw the entry.
   */
  public CompletableFuture<SubmissionResult> submit(Entry entry) {
    return runtime.submitEntry(entry);
  }

  /** Returns the number of decided entries, which may exceed the applied and certified sizes. */
  public long getLogSize() {
    return log.getSize();
  }

  @Override
  public OptionalLong findIndex(Hash leafHash) {
    return readLog(() -> log.findIndex(leafHash));
  }

  @Override
  public byte[] readEntry(long index) {
    return readLog(() -> log.readEntry(index));
  }

  /** Returns the index of the tick that starts the block with the entry at {@code index}. */
  public long findBlockStart(long index) {
    return readLog(() -> log.findBlockStart(index));
  }

  @Override
  public Hash readNode(int level, long index) {
    return readLog(() -> log.readNode(level, index));
  }

  @Override
  public Optional<CertifiedCheckpoint> getCertifiedCheckpoint() {
    return runtime.getPublisher().getCheckpoint();
  }

  /** Completes with a checkpoint of at least {@code minimumSize}, or fails if the board stops. */
  public CompletableFuture<CertifiedCheckpoint> awaitCertified(long minimumSize) {
    return runtime.getPublisher().awaitCheckpoint(minimumSize);
  }

  /**
   * Completes if the log has forked, with a {@link ForkException} if two certified checkpoints show
   * that. A board that has caught up continues.
   */
  public CompletableFuture<VerificationException> awaitFork() {
    return runtime.awaitFork();
  }

  /** Adds a listener for later checkpoints. An exception from it stops the board. */
  public void addCheckpointListener(Consumer<CertifiedCheckpoint> listener) {
    runtime.getPublisher().addCheckpointListener(listener);
  }

  /**
   * Fills the empty {@code directory} with a consistent copy of this board's, while consensus
   * continues. Call {@link #markRestored} on the copy before any use.
   */
  public void writeSnapshot(Path directory) {
    store.writeSnapshot(directory);
  }

  /** Returns how many connections the consensus listener has refused, by reason. */
  public Map<String, Long> getConnectionRefusalCounts() {
    return runtime.getConnectionRefusalCounts();
  }

  /** Returns whether this replica may answer clients. */
  public boolean isReady() {
    return getStatus().isReady();
  }

  public BoardStatus getStatus() {
    return runtime.getStatus();
  }

  /** Completes after {@link #close}, or exceptionally after a failure such as a full disk. */
  public CompletableFuture<Void> getTermination() {
    return runtime.getTermination();
  }

  @Override
  public void close() {
    runtime.requestStop(Optional.empty());
    runtime.awaitTermination();
  }

  private static RocksBoardStore openStore(Path directory, LogIdentity identity, int replicaIndex)
      throws IOException {
    return RocksBoardStore.open(directory, new StoreOwner(identity.logId(), replicaIndex));
  }

  /** Damage stops the board; the next start repairs it from peers. */
  private <T> T readLog(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (DamagedStoreException damage) {
      runtime.requestStop(Optional.of(damage));
      throw damage;
    }
  }
}
