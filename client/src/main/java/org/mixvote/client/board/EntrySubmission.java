package org.mixvote.client.board;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.mixvote.election.entry.ShuffleMessage;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.Receipt;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpStatusException;

/** Sends one entry to replica after replica until it has a receipt or a final rejection. */
final class EntrySubmission {
  private static final String PATH = "v1/entries";
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
  private static final Set<Integer> FINAL_STATUS_CODES = Set.of(400, 413, 422);

  private final CheckpointVerifier verifier;
  private final ServerPool<HttpCopy> replicas;
  private final byte[] entry;
  private final long deadlineNanos;
  private final Map<HttpCopy, HttpStatusException> finalRejections = new ConcurrentHashMap<>();
  private final CompletableFuture<Receipt> result = new CompletableFuture<>();

  private EntrySubmission(
      CheckpointVerifier verifier, ServerPool<HttpCopy> replicas, byte[] entry, Duration timeout) {
    this.verifier = verifier;
    this.replicas = replicas;
    this.entry = entry;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  static CompletableFuture<Receipt> start(
      CheckpointVerifier verifier, ServerPool<HttpCopy> replicas, byte[] entry, Duration timeout) {
    EntrySubmission submission = new EntrySubmission(verifier, replicas, entry, timeout);
    BackgroundTasks.runTask(submission::retrySubmission, submission.result, () -> {});
    return submission.result;
  }

  private Receipt retrySubmission() throws IOException {
    // A replica that holds a Shuffle defers its Overdue entry, so all get it at once.
    Duration hedgeDelay = ShuffleMessage.isShuffle(entry) ? Duration.ZERO : HEDGE_DELAY;
    while (true) {
      try {
        return replicas.callNext(hedgeDelay, this::submitToReplica);
      } catch (IOException exception) {
        if (result.isDone() || getRemainingTime().compareTo(HttpStatusException.RETRY_AFTER) < 0) {
          throw new IOException(
              "the entry has no receipt yet and may still be logged: " + exception.getMessage(),
              exception);
        }
        Futures.sleep(HttpStatusException.RETRY_AFTER);
      }
    }
  }

  private Receipt submitToReplica(HttpCopy replica) throws IOException {
    try {
      byte[] response =
          replica.postBytes(PATH, entry, Receipt.MAXIMUM_BYTE_COUNT, getRequestTimeout());
      return replica.decodeResource(PATH, response, this::verifyReceipt);
    } catch (IOException exception) {
      if (exception.getCause() instanceof HttpStatusException status
          && FINAL_STATUS_CODES.contains(status.getStatusCode())) {
        recordFinalRejection(replica, status);
      }
      throw exception;
    }
  }

  private Receipt verifyReceipt(byte[] text) {
    Receipt receipt = Receipt.parseText(verifier.getIdentity(), text);
    receipt.verifyEntry(verifier, entry);
    return receipt;
  }

  private void recordFinalRejection(HttpCopy replica, HttpStatusException status) {
    finalRejections.put(replica, status);
    // A caller that names fewer than f + 1 replicas relies on those.
    if (finalRejections.size()
        >= Math.min(verifier.getIdentity().getWeakQuorumSize(), replicas.getServerCount())) {
      throw new EntryRejectedException(finalRejections.values());
    }
  }

  private Duration getRequestTimeout() {
    return Collections.min(List.of(getRemainingTime(), HttpCopy.REQUEST_TIMEOUT));
  }

  private Duration getRemainingTime() {
    return Duration.ofNanos(deadlineNanos - System.nanoTime());
  }
}
