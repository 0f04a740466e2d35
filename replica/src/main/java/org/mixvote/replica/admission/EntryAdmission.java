package org.mixvote.replica.admission;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.mixvote.board.Board;
import org.mixvote.board.state.Entry;
import org.mixvote.board.state.SubmissionResult;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.state.cascade.Lease;
import org.mixvote.election.state.rejection.Rejection;
import org.mixvote.election.state.rejection.RejectionCode;
import org.mixvote.transport.http.HttpStatusException;

/** Submits entries to the board idempotently. Its methods block briefly and are thread-safe. */
public final class EntryAdmission {
  /** How long a request waits for the board. The entry stays pending afterwards. */
  public static final Duration BOARD_TIMEOUT = Duration.ofSeconds(20);

  private final Board board;
  private final ElectionState state;
  private final Executor executor;
  private final AtomicInteger completedLeaseNumber = new AtomicInteger(-1);

  /** Creates an admission that handles the board's rejections on {@code executor}. */
  public EntryAdmission(Board board, ElectionState state, Executor executor) {
    this.board = board;
    this.state = state;
    this.executor = executor;
  }

  /**
   * Verifies an entry on the calling thread, submits it, and returns its log index. The future
   * fails with {@link HttpStatusException} or a timeout unless the entry is logged.
   */
  public CompletableFuture<Long> admitEntry(byte[] bytes) {
    Entry entry = Entry.of(bytes);
    return findLoggedEntry(entry)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> verifyAndSubmit(entry, bytes))
        .thenApply(
            admission ->
                switch (admission) {
                  case Admission.Accepted accepted -> accepted.logIndex();
                  case Admission.Rejected rejected -> throw rejected.toException(Map.of());
                });
  }

  /**
   * Tells whether an admissible {@code Shuffle} for {@code lease} was submitted to this replica.
   */
  public boolean hasShuffle(Lease lease) {
    return completedLeaseNumber.get() == lease.number();
  }

  private CompletableFuture<Admission> verifyAndSubmit(Entry entry, byte[] bytes) {
    Optional<Rejection> rejection = Optional.ofNullable(state.preverify(List.of(bytes)).get(0));
    if (rejection.isEmpty()) {
      state
          .findLeaseOfShuffle(bytes)
          .ifPresent(lease -> completedLeaseNumber.accumulateAndGet(lease.number(), Math::max));
    }
    return submitUnlessRejected(entry, rejection);
  }

  Optional<Admission> findLoggedEntry(Entry entry) {
    OptionalLong index = board.findIndex(entry.getLeafHash());
    return index.isPresent()
        ? Optional.of(new Admission.Accepted(index.getAsLong(), true))
        : Optional.empty();
  }

  /** Submits {@code entry}, whose cryptography has been verified unless there is a rejection. */
  CompletableFuture<Admission> submitUnlessRejected(Entry entry, Optional<Rejection> rejection) {
    if (rejection.isPresent()) {
      return CompletableFuture.completedFuture(confirmRejection(entry, rejection.get()));
    }
    return board
        .submit(entry)
        .orTimeout(BOARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(result -> convertResult(entry, result));
  }

  /** Runs on the consensus thread. */
  private CompletableFuture<Admission> convertResult(Entry entry, SubmissionResult result) {
    return switch (result) {
      case SubmissionResult.Logged logged ->
          CompletableFuture.completedFuture(new Admission.Accepted(logged.index(), false));
      case SubmissionResult.Rejected rejected ->
          CompletableFuture.supplyAsync(
              () ->
                  confirmRejection(
                      entry,
                      new Rejection(
                          RejectionCode.fromName(rejected.rejection().code()),
                          rejected.rejection().message())),
              executor);
      case SubmissionResult.Overloaded _ ->
          throw new HttpStatusException(
              503, "overloaded", "too many entries are pending on this replica");
      case SubmissionResult.Unavailable unavailable ->
          throw new HttpStatusException(503, "rejoining", unavailable.reason());
    };
  }

  /**
   * Looks the entry up again. The state rejects a logged entry too, and this one may have been
   * logged between the first lookup and the check that rejected it.
   */
  private Admission confirmRejection(Entry entry, Rejection rejection) {
    long logSize = state.getSnapshot().logSize();
    return findLoggedEntry(entry).orElseGet(() -> new Admission.Rejected(rejection, logSize));
  }
}
