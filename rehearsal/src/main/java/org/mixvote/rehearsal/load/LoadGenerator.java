package org.mixvote.rehearsal.load;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.OptionalInt;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.mixvote.client.query.Attempt;
import org.mixvote.client.statement.SignedStatement;
import org.mixvote.client.voting.CastOutcome;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.rehearsal.control.Progress;
import org.mixvote.tlog.checkpoint.Receipt;

/**
 * Replays a workload as an open-loop load: a row is sent when it is due, whatever other voters are
 * waiting for, and again until it has a receipt or a final refusal. Latency runs from the scheduled
 * time, so a row that waits for the in-flight limit still counts in full. One thread at a time may
 * use an instance.
 */
public final class LoadGenerator {
  private static final long MAXIMUM_WAIT_MS = 10;

  /** Sends one ballot, and reports each request and the statements of a refusal. */
  @FunctionalInterface
  public interface BallotSender {
    CompletableFuture<CastOutcome> sendBallot(
        Ballot ballot, Consumer<Attempt> attempts, Consumer<SignedStatement> statements);
  }

  /** Handles the answer to one request, on the generator's thread. */
  @FunctionalInterface
  private interface Completion {
    void handleAnswer() throws IOException;
  }

  private final RowPlan plan;
  private final PrebuiltBallots ballots;
  private final BallotSender sender;
  private final PrebuiltChanges changes;
  private final Function<byte[], CompletableFuture<Receipt>> changeSender;
  private final History history;
  private final Duration stallTimeout;
  private final Progress progress;
  private final RowScheduler scheduler;
  private final LoadResults results;
  private final BlockingQueue<Completion> completions;
  private final int maximumInFlightCount;
  private int inFlightCount;
  private int resolvedRowCount;
  private long lastProgressMicros;

  public LoadGenerator(
      RowPlan plan,
      PrebuiltBallots ballots,
      BallotSender sender,
      PrebuiltChanges changes,
      Function<byte[], CompletableFuture<Receipt>> changeSender,
      History history,
      int maximumInFlightCount,
      Duration stallTimeout,
      Progress progress) {
    this.plan = plan;
    this.ballots = ballots;
    this.sender = sender;
    this.changes = changes;
    this.changeSender = changeSender;
    this.history = history;
    this.maximumInFlightCount = maximumInFlightCount;
    completions = new ArrayBlockingQueue<>(maximumInFlightCount);
    // A rate-limited revote waits for one interval even on a healthy board.
    this.stallTimeout =
        stallTimeout.plusMillis(plan.getWorkload().getElection().revoteIntervalMs());
    this.progress = progress;
    scheduler = new RowScheduler(plan);
    results = new LoadResults(plan);
  }

  /** Returns once the close time has passed and every earlier cast and roll change has resolved. */
  public void sendTimelyRows() throws IOException, InterruptedException {
    sendRowsUntil(() -> scheduler.canClosePolls(getTimeMs()));
  }

  /** Sends the remaining rows and waits for them. Polls must have closed, or do so on schedule. */
  public LoadResults sendRemainingRows() throws IOException, InterruptedException {
    scheduler.markPollsClosed();
    sendRowsUntil(() -> resolvedRowCount == plan.getWorkload().getRowCount());
    if (plan.getWorkload().getElection().scheduledClose()) {
      results.markLateRows();
    }
    return results;
  }

  private void sendRowsUntil(BooleanSupplier isFinished) throws IOException, InterruptedException {
    while (!isFinished.getAsBoolean()) {
      sendDueRows();
      long waitMs = Math.clamp(scheduler.getNextDueTimeMs() - getTimeMs(), 1, MAXIMUM_WAIT_MS);
      Completion completion = completions.poll(waitMs, TimeUnit.MILLISECONDS);
      if (completion != null) {
        completion.handleAnswer();
      }
      progress.reportPeriodically(
          () ->
              "voting: %s of %s rows resolved, %s ballots saved, %s in flight"
                  .formatted(
                      resolvedRowCount,
                      plan.getWorkload().getRowCount(),
                      results.getSavedCastCount(),
                      inFlightCount));
    }
  }

  private void sendDueRows() throws IOException {
    if (inFlightCount == 0) {
      lastProgressMicros = history.getTimeMicros();
    }
    while (inFlightCount < maximumInFlightCount) {
      OptionalInt row = scheduler.pollRow(getTimeMs());
      if (row.isEmpty()) {
        return;
      }
      inFlightCount++;
      sendRow(row.getAsInt());
    }
  }

  private void sendRow(int rowIndex) throws IOException {
    if (plan.isRollChange(rowIndex)) {
      sendChange(rowIndex);
    } else {
      sendBallot(rowIndex);
    }
  }

  private void sendBallot(int rowIndex) throws IOException {
    Ballot ballot = ballots.getBallot(plan.getEntryRow(rowIndex));
    history.recordRequest(rowIndex, ballot);
    Collection<Attempt> attempts = new ConcurrentLinkedQueue<>();
    Collection<SignedStatement> statements = new ConcurrentLinkedQueue<>();
    CompletableFuture<CastOutcome> outcome =
        sender.sendBallot(ballot, attempts::add, statements::add);
    var _ =
        outcome.whenComplete(
            (_, _) -> {
              long timeMicros = history.getTimeMicros();
              completions.add(
                  () -> {
                    history.recordOutcome(
                        rowIndex, timeMicros, outcome.join(), attempts, statements);
                    handleCastOutcome(rowIndex, timeMicros, outcome.join());
                  });
            });
  }

  private void sendChange(int rowIndex) throws IOException {
    byte[] entry = changes.getEntry(rowIndex);
    history.recordChangeRequest(rowIndex, entry);
    var _ =
        changeSender
            .apply(entry)
            .handle(ChangeOutcome::of)
            .thenAccept(
                outcome -> {
                  long timeMicros = history.getTimeMicros();
                  completions.add(() -> handleChangeOutcome(rowIndex, timeMicros, outcome));
                });
  }

  private void handleCastOutcome(int rowIndex, long timeMicros, CastOutcome outcome)
      throws IOException {
    if (outcome instanceof CastOutcome.Unconfirmed unconfirmed) {
      requireRecentProgress(unconfirmed.reason());
      sendBallot(rowIndex);
      return;
    }
    results.recordFinalOutcome(rowIndex, timeMicros, outcome);
    resolveRow(rowIndex, timeMicros);
  }

  private void handleChangeOutcome(int rowIndex, long timeMicros, ChangeOutcome outcome)
      throws IOException {
    history.recordChangeOutcome(rowIndex, timeMicros, outcome);
    if (outcome instanceof ChangeOutcome.Unconfirmed unconfirmed) {
      requireRecentProgress(unconfirmed.reason());
      sendChange(rowIndex);
      return;
    }
    results.recordChangeOutcome(rowIndex, outcome);
    resolveRow(rowIndex, timeMicros);
  }

  private void resolveRow(int rowIndex, long timeMicros) {
    inFlightCount--;
    resolvedRowCount++;
    lastProgressMicros = timeMicros;
    if (!plan.isResend(rowIndex)) {
      scheduler.resolveRow(rowIndex);
    }
  }

  private void requireRecentProgress(String reason) throws IOException {
    if (history.getTimeMicros() - lastProgressMicros > 1000 * stallTimeout.toMillis()) {
      throw new IOException(
          "none of %s pending rows was answered for %s s: %s"
              .formatted(inFlightCount, stallTimeout.toSeconds(), reason));
    }
  }

  private long getTimeMs() {
    return history.getTimeMicros() / 1000;
  }
}
