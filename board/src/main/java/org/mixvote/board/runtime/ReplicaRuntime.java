package org.mixvote.board.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Clock;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.mixvote.board.core.ReplicaCore;
import org.mixvote.board.environment.Authenticator;
import org.mixvote.board.environment.DamagedStoreException;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.environment.ReplicaHost;
import org.mixvote.board.environment.ReplicaSettings;
import org.mixvote.board.network.PeerLinks;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.StateMachine;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.board.storage.RocksBoardStore;
import org.mixvote.common.Hash;
import org.mixvote.common.VerificationException;
import org.mixvote.tlog.key.SigningKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ReplicaCore} on its own thread. Any failure stops it, and nothing is sent after
 * that.
 */
public final class ReplicaRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRuntime.class);

  private record Snapshot(BoardStatus status, long monotonicMillis) {}

  private final ResultPublisher publisher = new ResultPublisher();
  private final CompletableFuture<Optional<Throwable>> stopCause = new CompletableFuture<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final CompletableFuture<VerificationException> fork = new CompletableFuture<>();
  private final Thread thread =
      Thread.ofPlatform().name("board-consensus").daemon().unstarted(this::runLoop);
  private final ReplicaSettings settings;
  private final SigningKey signingKey;
  private final RocksBoardStore store;
  private final Inbox inbox;
  private final PeerLinks links;
  private final SystemHost host;
  private final ReplicaCore core;
  private final StatusLogger statusLogger;
  private volatile Snapshot snapshot;

  /** Takes ownership of {@code store}, and replays it into {@code stateMachine}. */
  public ReplicaRuntime(
      ReplicaSettings settings,
      SigningKey signingKey,
      Clock clock,
      RocksBoardStore store,
      StateMachine stateMachine,
      UnaryOperator<ReplicaHost> hostDecorator)
      throws IOException {
    this.settings = settings;
    this.signingKey = signingKey;
    this.store = store;
    inbox = new Inbox(settings.identity().getReplicaCount());
    links = new PeerLinks(settings, inbox);
    host = new SystemHost(clock, links, inbox, publisher);
    try {
      Authenticator authenticator =
          new KeyAuthenticator(settings.identity(), settings.replicaIndex(), signingKey);
      core =
          new ReplicaCore(
              new ReplicaContext(settings, hostDecorator.apply(host), authenticator, store),
              stateMachine,
              Hash.generateNonce());
      store.readCheckpoint().ifPresent(publisher::publishCheckpoint);
    } catch (RuntimeException exception) {
      closeResources();
      throw exception;
    }
    snapshot = new Snapshot(core.getStatus(), host.getMonotonicMillis());
    statusLogger =
        new StatusLogger(
            settings.replicaIndex(),
            snapshot.status(),
            links::getRecentAddresses,
            (level, line) -> LOGGER.atLevel(level).log(line));
  }

  public Map<String, Long> getConnectionRefusalCounts() {
    return links.getRefusalCounts();
  }

  /** Starts the links and the thread. After a failure the runtime is closed. */
  public void start(InetSocketAddress listenAddress, IntFunction<InetSocketAddress> peerAddresses)
      throws IOException {
    try {
      links.start(signingKey, listenAddress, peerAddresses);
    } catch (IOException | RuntimeException exception) {
      closeResources();
      throw exception;
    }
    thread.start();
  }

  public CompletableFuture<SubmissionResult> submitEntry(Entry entry) {
    CompletableFuture<SubmissionResult> result = publisher.awaitSubmission(entry.getLeafHash());
    if (!result.isDone() && !inbox.trySubmit(entry)) {
      result.complete(new SubmissionResult.Overloaded());
    }
    return result;
  }

  public ResultPublisher getPublisher() {
    return publisher;
  }

  /** Returns the last status, as not ready if the thread has stopped, or was blocked or paused. */
  public BoardStatus getStatus() {
    Snapshot last = snapshot;
    boolean isRunning =
        !stopCause.isDone()
            && host.getMonotonicMillis() - last.monotonicMillis()
                <= settings.timeouts().getStalenessMillis();
    return isRunning ? last.status() : last.status().withoutReadiness();
  }

  public CompletableFuture<VerificationException> awaitFork() {
    return fork.copy();
  }

  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /** Makes the thread stop; the first {@code failure}, or its absence, decides the termination. */
  public void requestStop(Optional<Throwable> failure) {
    stopCause.complete(failure);
    inbox.wakeConsumer();
  }

  /** Waits until all resources are released, unless the consensus thread itself calls it. */
  public void awaitTermination() {
    if (!Thread.currentThread().equals(thread)) {
      termination.handle((_, _) -> true).join();
    }
  }

  private void runLoop() {
    try {
      while (!stopCause.isDone()) {
        long deadlineMillis = core.runStep();
        publishStatus();
        core.findFork().ifPresent(fork::complete);
        inbox.deliverInputs(core, deadlineMillis - host.getMonotonicMillis());
      }
    } catch (InterruptedException | RuntimeException | Error failure) {
      requestStop(Optional.of(failure));
    }
    terminate(stopCause.join());
  }

  private void publishStatus() {
    Snapshot current = new Snapshot(core.getStatus(), host.getMonotonicMillis());
    snapshot = current;
    statusLogger.logChanges(current.status(), current.monotonicMillis());
  }

  private void terminate(Optional<Throwable> failure) {
    try {
      failure.ifPresent(cause -> LOGGER.error("The board stops after a failure", cause));
      publisher.stop();
      try {
        if (failure.filter(DamagedStoreException.class::isInstance).isPresent()) {
          store.deleteCache();
        }
      } finally {
        closeResources();
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot close the board's links or store", exception);
    } finally {
      failure.ifPresentOrElse(termination::completeExceptionally, () -> termination.complete(null));
    }
  }

  private void closeResources() throws IOException {
    try (store;
        links) {
      host.stopBackgroundTasks();
    }
  }
}
