package org.mixvote.trustee;

import static org.mixvote.trustee.schedule.WorkClass.AWAITED;
import static org.mixvote.trustee.schedule.WorkClass.OWN_STEP;
import static org.mixvote.trustee.schedule.WorkClass.PREPARATION;
import static org.mixvote.trustee.schedule.WorkClass.VERIFICATION;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.ForkException;
import org.mixvote.trustee.board.BoardView;
import org.mixvote.trustee.board.TrusteeBoard;
import org.mixvote.trustee.board.ViewFeed;
import org.mixvote.trustee.checkpoint.CheckpointComparison;
import org.mixvote.trustee.checkpoint.CheckpointGuard;
import org.mixvote.trustee.duty.AggregateShareDuty;
import org.mixvote.trustee.duty.BlobRecoveryDuty;
import org.mixvote.trustee.duty.CeremonyDuty;
import org.mixvote.trustee.duty.ConnectionDuty;
import org.mixvote.trustee.duty.DecryptionDuty;
import org.mixvote.trustee.duty.DutyContext;
import org.mixvote.trustee.duty.EarlyReleaseDuty;
import org.mixvote.trustee.duty.EarlyShuffleDuty;
import org.mixvote.trustee.duty.PreparationDuty;
import org.mixvote.trustee.duty.Publisher;
import org.mixvote.trustee.duty.ReceptionDuty;
import org.mixvote.trustee.duty.ShuffleCache;
import org.mixvote.trustee.duty.ShuffleDuty;
import org.mixvote.trustee.duty.ShufflePreparation;
import org.mixvote.trustee.duty.VerificationDuty;
import org.mixvote.trustee.pipeline.CascadePipeline;
import org.mixvote.trustee.prover.SeededProver;
import org.mixvote.trustee.prover.TrusteeProver;
import org.mixvote.trustee.schedule.DutyScheduler;
import org.mixvote.trustee.storage.TrusteeDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One key holder, mixer or replica. Its duties are functions of the certified state and the key
 * file, so a restart with any disk, or a second instance, repeats the same bytes.
 */
public final class Trustee implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Trustee.class);
  private static final Duration CHECKPOINT_PERSISTENCE_INTERVAL = Duration.ofSeconds(5);

  private final TrusteeOptions options;
  private final TrusteeId self;
  private final TrusteeBoard board;
  private final TrusteeDirectory directory;
  private final CheckpointGuard guard;
  private final CascadePipeline pipeline;
  private final ViewFeed views = new ViewFeed();
  private final DutyScheduler scheduler;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile @Nullable Progress progress;

  private record Progress(
      ShufflePreparation precomputation, VerificationDuty verification, ShuffleCache shuffleCache) {
    boolean isPrecomputationFinished(ElectionSnapshot snapshot) {
      return precomputation.isFinished(snapshot)
          && verification.getVerifiedCommitmentCount() >= snapshot.commitments().size();
    }
  }

  private Trustee(
      TrusteeOptions options, TrusteeId self, TrusteeBoard board, TrusteeDirectory directory)
      throws IOException {
    this.options = options;
    this.self = self;
    this.board = board;
    this.directory = directory;
    this.scheduler = new DutyScheduler(self, views, this::handleAlarm);
    this.guard = new CheckpointGuard(board, directory, views);
    this.pipeline =
        new CascadePipeline(
            options.manifest(),
            self,
            board,
            Optional.of(TrusteeDirectory.getCacheDirectory(options.directory())));
  }

  /** Locks the data directory and starts following {@code board}, which may still be offline. */
  public static Trustee start(TrusteeOptions options, TrusteeBoard board) throws IOException {
    TrusteeId self = options.manifest().requireTrustee(options.key());
    TrusteeDirectory directory =
        TrusteeDirectory.open(options.directory(), options.manifest().getElectionId(), self);
    try {
      Trustee trustee =
          new Trustee(options, self, options.decorator().board().apply(board), directory);
      TrusteeDirectory.findForkAlarm(options.directory()).ifPresent(trustee::raiseAlarm);
      trustee.scheduler.startLoop("views", trustee::followBoard);
      return trustee;
    } catch (IOException | RuntimeException exception) {
      directory.close();
      throw exception;
    }
  }

  /** Compares this trustee's log with one peer's checkpoint after every {@code interval}. */
  public void startCheckpointComparison(
      CheckpointComparison.NoteFetcher fetcher, Duration interval) {
    CheckpointComparison comparison =
        new CheckpointComparison(options.manifest(), self, guard, fetcher);
    scheduler.startLoop(
        "checkpoint-comparison",
        () -> {
          Thread.sleep(interval);
          comparison.compareWithNextPeer();
        });
  }

  public Optional<CertifiedCheckpoint> findNewestCheckpoint() {
    return guard.findNewestCheckpoint();
  }

  public Optional<ElectionSnapshot> findNewestSnapshot() {
    return views.findNewestView().map(BoardView::snapshot);
  }

  /** The periodic write of the checkpoint keeps this current. */
  public Optional<IOException> findWriteFailure() {
    return directory.findWriteFailure();
  }

  /** Tells whether {@code blob} is of a step that this trustee will not read again. */
  public boolean isDispensable(BlobReference blob) {
    return pipeline.isDispensable(blob);
  }

  public long getDutyFailureCount() {
    return scheduler.getFailureCount();
  }

  /** Returns the local progress without blocking. */
  public TrusteeStatus getStatus() {
    Progress current = progress;
    Optional<ElectionSnapshot> snapshot = findNewestSnapshot();
    return new TrusteeStatus(
        TrusteeStatus.FORMAT_VERSION,
        options.manifest().getElectionId(),
        self.role(),
        self.index(),
        snapshot.map(ElectionSnapshot::logSize).orElse(0L),
        snapshot.map(ElectionSnapshot::getPhase).orElse(null),
        current != null && current.isPrecomputationFinished(snapshot.orElseThrow()),
        current == null ? 0 : current.verification().getVerifiedCommitmentCount(),
        current == null ? 0 : current.verification().getProcessedShuffleCount(),
        termination.state() == Future.State.FAILED ? termination.exceptionNow().toString() : null);
  }

  /** Stops every duty because of {@code cause}; nothing is published afterwards. */
  public void raiseAlarm(Throwable cause) {
    scheduler.raiseAlarm(cause);
  }

  /** Returns a future that completes on {@link #close}, or fails with the cause of an alarm. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    scheduler.close();
    Optional.ofNullable(progress).ifPresent(current -> current.shuffleCache().close());
    try (directory) {
      guard.persistCheckpoint();
    } catch (IOException exception) {
      LOGGER.warn("closing {} failed: {}", options.directory(), exception.toString());
    }
    termination.complete(null);
  }

  private void followBoard() throws IOException, InterruptedException {
    guard.admitNextView();
    findNewestSnapshot().ifPresent(pipeline::recordSnapshot);
    if (progress == null) {
      progress = startDuties(createContext());
    }
  }

  /** Requires a view, because the secrets depend on the log's first entry. */
  private DutyContext createContext() {

    TrusteeProver prover =
        new SeededProver(
            options.manifest(),
            options.key(),
            views.getFirstEntryHash(),
            pipeline.getProofVerifier());
    return new DutyContext(
        self,
        views,
        new Publisher(board, scheduler::isStopped),
        options.decorator().prover().apply(prover),
        pipeline,
        directory,
        guard);
  }

  private Progress startDuties(DutyContext context) {
    ShufflePreparation precomputation = ShufflePreparation.create(context, board);
    ShuffleCache shuffleCache = new ShuffleCache(context, precomputation);
    VerificationDuty verification = new VerificationDuty(context, board);
    options
        .additionalDuties()
        .apply(context)
        .forEach((name, duty) -> scheduler.startDuty(name, AWAITED, duty));
    scheduler.startDuty("ceremony", AWAITED, new CeremonyDuty(context));
    scheduler.startDuty("precomputation", OWN_STEP, precomputation);
    scheduler.startDuty("preparation", PREPARATION, new PreparationDuty(context));
    scheduler.startDuty("connections", PREPARATION, new ConnectionDuty(board::isBlobStored));
    scheduler.startDuty("verification", VERIFICATION, verification);
    scheduler.startDuty("reception", VERIFICATION, new ReceptionDuty(context, board));
    scheduler.startDuty(
        "early-shuffle",
        OWN_STEP,
        new EarlyShuffleDuty(context, precomputation, shuffleCache, board));
    if (self.isMixer() && precomputation.allowsEarlyRelease()) {
      scheduler.startDuty(
          "early-release", OWN_STEP, new EarlyReleaseDuty(context, shuffleCache, board));
    }
    scheduler.startDuty(
        "shuffle",
        OWN_STEP,
        new ShuffleDuty(
            context,
            precomputation,
            shuffleCache,
            options.mayPostReady(),
            options.isLeaseSuspended(),
            options.hasSlowLink()));
    scheduler.startPermanentDuty(
        "blob-recovery", AWAITED, new BlobRecoveryDuty(context, precomputation, board));
    scheduler.startDuty("decryption", AWAITED, new DecryptionDuty(context, board));
    scheduler.startDuty("aggregate-shares", AWAITED, new AggregateShareDuty(context));
    scheduler.startPermanentDuty(
        "checkpoint-persistence",
        AWAITED,
        _ -> {
          guard.persistCheckpoint();
          Thread.sleep(CHECKPOINT_PERSISTENCE_INTERVAL);
        });
    LOGGER.info("{} follows election {}", self, options.manifest().getElectionId());
    return new Progress(precomputation, verification, shuffleCache);
  }

  private void handleAlarm(Throwable cause) {
    LOGGER.error("ALARM: {} has stopped and publishes nothing more", self, cause);
    if (cause instanceof ForkException fork) {
      try {
        directory.writeForkEvidence(fork, options.manifest().getLogIdentity());
      } catch (IOException exception) {
        LOGGER.error("cannot store the fork evidence in {}", options.directory(), exception);
      }
    }
    termination.completeExceptionally(cause);
  }
}
