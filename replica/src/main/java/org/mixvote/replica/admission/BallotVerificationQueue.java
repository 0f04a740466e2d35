package org.mixvote.replica.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.transport.admission.ClientId;
import org.mixvote.transport.admission.FairShareTable;
import org.mixvote.transport.http.HttpStatusException;

/**
 * Verifies ballots' cryptography in batches on a fixed number of workers, so that the remaining
 * cores stay available to consensus. Thread-safe.
 *
 * <p>A batch takes first ballots, then revotes, then a few ballots of clients that have recently
 * sent an invalid one. Those clients therefore add little delay for others, while an honest voter
 * who shares their address still makes progress.
 *
 * <p>Each queue serves its clients in round-robin order. A ballot leaves the queue only when the
 * {@link SubmissionWindow} has a slot for it.
 */
public final class BallotVerificationQueue {
  static final int MAXIMUM_BATCH_SIZE = 512;
  static final int MINIMUM_FREE_SLOT_COUNT = 128;
  static final int SUSPECT_BALLOTS_PER_BATCH = 8;
  static final int SUSPECT_QUEUE_CAPACITY = 256;
  static final int REVOTE_QUEUE_CAPACITY = 4096;
  static final int FIRST_BALLOT_QUEUE_CAPACITY = 24_576;

  /** The stateless check of a batch of entries, which returns the failures by list index. */
  @FunctionalInterface
  public interface BatchVerifier {
    Map<Integer, Rejection> verifyBatch(List<byte[]> entries);
  }

  @SuppressWarnings("ArrayRecordComponent") // A private carrier that its futures identify.
  private record Task(
      byte[] entry,
      ClientId clientId,
      CompletableFuture<Optional<Rejection>> result,
      CompletableFuture<?> resolution) {}

  private final BatchVerifier verifier;
  private final Executor executor;
  private final FairShareTable<Task> firstBallots = new FairShareTable<>();
  private final FairShareTable<Task> revotes = new FairShareTable<>();
  private final FairShareTable<Task> suspectBallots = new FairShareTable<>();
  private final SuspectClients suspectClients = new SuspectClients();
  private final SubmissionWindow window;
  private int idleWorkerCount;

  /** Creates a queue that occupies at most {@code workerCount} threads of {@code executor}. */
  public BallotVerificationQueue(BatchVerifier verifier, Executor executor, int workerCount) {
    this(verifier, executor, workerCount, System::nanoTime);
  }

  BallotVerificationQueue(
      BatchVerifier verifier, Executor executor, int workerCount, LongSupplier nanoClock) {
    this.window = new SubmissionWindow(nanoClock);
    this.verifier = verifier;
    this.executor = executor;
    this.idleWorkerCount = workerCount;
  }

  /**
   * Passes the ballot's rejection, if any, to {@code submitter}, and returns its result, until
   * which the ballot occupies a slot. Fails with status 503 if the ballot's queue is full, or if it
   * is not verified within the board's timeout.
   */
  synchronized <T> CompletableFuture<T> verifyBallot(
      byte[] entry,
      boolean isRevote,
      ClientId clientId,
      Function<Optional<Rejection>, CompletableFuture<T>> submitter) {
    CompletableFuture<Optional<Rejection>> result = new CompletableFuture<>();
    CompletableFuture<T> resolution =
        result
            .orTimeout(EntryAdmission.BOARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(
                failure -> CompletableFuture.failedFuture(translateTimeout(failure)))
            .thenCompose(submitter);
    Task task = new Task(entry, clientId, result, resolution);
    if (suspectClients.containsClient(clientId)) {
      enqueueTask(task, suspectBallots, SUSPECT_QUEUE_CAPACITY);
    } else if (isRevote) {
      enqueueTask(task, revotes, REVOTE_QUEUE_CAPACITY);
    } else {
      enqueueTask(task, firstBallots, FIRST_BALLOT_QUEUE_CAPACITY);
    }
    startWorker();
    return resolution;
  }

  private static Throwable translateTimeout(Throwable failure) {
    return failure instanceof TimeoutException
        ? new HttpStatusException(
            503, "overloaded", "the ballot was not verified in time, and has been discarded")
        : failure;
  }

  private void startWorker() {
    if (idleWorkerCount > 0 && canTakeBatch()) {
      executor.execute(this::drainQueues);
      idleWorkerCount--;
    }
  }

  /** Slots become free one by one, and a batch for each would waste most of its time. */
  private boolean canTakeBatch() {
    return firstBallots.countItems() + revotes.countItems() + suspectBallots.countItems() > 0
        && window.countFreeSlots() >= MINIMUM_FREE_SLOT_COUNT;
  }

  private synchronized void releaseSlot(Task task) {
    window.releaseSlot(
        !task.resolution().isCompletedExceptionally() && task.result().join().isEmpty());
    startWorker();
  }

  /** In a full queue, {@code task} displaces a heavier client's or is refused. */
  private static void enqueueTask(Task task, FairShareTable<Task> queue, int capacity) {
    discardExpiredTasks(queue);
    if (!queue.tryAddRequestItem(task.clientId(), task, capacity)) {
      Task refused = queue.findItemOfHeavierClient(task.clientId()).orElse(task);
      if (queue.removeItem(refused)) {
        queue.addItem(task.clientId(), task);
      }
      refused
          .result()
          .completeExceptionally(
              new HttpStatusException(
                  503, "overloaded", capacity + " ballots of this priority await verification"));
    }
  }

  private static void discardExpiredTasks(FairShareTable<Task> queue) {
    while (queue.findOldestItem().filter(task -> task.result().isDone()).isPresent()) {
      queue.removeItem(queue.findOldestItem().orElseThrow());
    }
  }

  private void drainQueues() {
    for (List<Task> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      try {
        completeBatch(batch, verifier.verifyBatch(batch.stream().map(Task::entry).toList()));
      } catch (RuntimeException | OutOfMemoryError failure) {
        // A local failure is an error response, never a rejection.
        batch.forEach(task -> task.result().completeExceptionally(failure));
      }
    }
  }

  private void completeBatch(List<Task> batch, Map<Integer, Rejection> rejections) {
    synchronized (this) {
      rejections.keySet().forEach(index -> suspectClients.addClient(batch.get(index).clientId()));
    }
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).result().complete(Optional.ofNullable(rejections.get(index)));
    }
  }

  /** Returns the next batch; an empty one marks the calling worker as idle. */
  private synchronized List<Task> takeBatch() {
    List<Task> batch = new ArrayList<>();
    List.of(firstBallots, revotes, suspectBallots)
        .forEach(BallotVerificationQueue::discardExpiredTasks);
    if (canTakeBatch()) {
      int batchSize = Math.min(MAXIMUM_BATCH_SIZE, window.countFreeSlots());
      fillBatch(batch, firstBallots, batchSize);
      fillBatch(batch, revotes, batchSize);
      for (int count = 0; count < SUSPECT_BALLOTS_PER_BATCH; count++) {
        suspectBallots.pollItem().ifPresent(batch::add);
      }
    }
    if (batch.isEmpty()) {
      idleWorkerCount++;
    }
    window.acquireSlots(batch.size());
    for (Task task : batch) {
      var _ = task.resolution().whenComplete((_, _) -> releaseSlot(task));
    }
    return batch;
  }

  private void fillBatch(List<Task> batch, FairShareTable<Task> queue, int batchSize) {
    while (batch.size() < batchSize && queue.countItems() > 0) {
      Task task = queue.pollItem().orElseThrow();
      if (suspectClients.containsClient(task.clientId())) {
        enqueueTask(task, suspectBallots, SUSPECT_QUEUE_CAPACITY);
      } else {
        batch.add(task);
      }
    }
  }
}
