package org.mixvote.replica.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.mixvote.board.Board;
import org.mixvote.board.state.BoardStatus;
import org.mixvote.client.query.BoardQueries;
import org.mixvote.election.state.ElectionState;
import org.mixvote.replica.status.Availability;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.transport.admission.FairShareTable;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;
import org.mixvote.transport.http.RouteHandler;

/** Answers 503 instead of answering from a state that is stale, or older than the client's. */
final class FreshnessGate {
  /** A client often has a checkpoint from a faster replica a moment before this one has it. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAXIMUM_WAITING_REQUEST_COUNT = 2048;

  private final Board board;
  private final ElectionState state;
  private final FinalLog finalLog;
  private final BooleanSupplier hasForked;
  private final FairShareTable<Request> waitingRequests = new FairShareTable<>();

  FreshnessGate(Board board, ElectionState state, FinalLog finalLog, BooleanSupplier hasForked) {
    this.board = board;
    this.state = state;
    this.finalLog = finalLog;
    this.hasForked = hasForked;
  }

  /** Returns the newest log size that the client has seen. */
  static long getClientLogSize(Request request) {
    return request.getLongQueryParameter("log_size", 0);
  }

  /** Guards {@code handler}, which may then be called on the consensus thread. */
  RouteHandler guardHandler(RouteHandler handler) {
    return request -> {
      requireReadyBoard();
      long clientLogSize = getClientLogSize(request);
      return finalLog.getStatementLogSize(board, state.getSnapshot().logSize()) >= clientLogSize
          ? handler.handle(request)
          : waitForLogSize(request, clientLogSize).thenCompose(_ -> handler.handle(request));
    };
  }

  /** Like {@link #guardHandler}, for a request that waits for consensus. */
  RouteHandler guardSubmission(RouteHandler handler) {
    RouteHandler guarded = guardHandler(handler);
    return request -> {
      if (hasForked.getAsBoolean()) {
        throw new HttpStatusException(503, "fork_alarm", Availability.FORK_DESCRIPTION);
      }
      BoardStatus status = board.getStatus();
      if (status.isReady() && status.isSlow()) {
        throw new HttpStatusException(503, "slow", Availability.SLOW_DESCRIPTION);
      }
      return guarded.handle(request);
    };
  }

  private void requireReadyBoard() {
    Availability availability = Availability.from(board.getStatus());
    if (availability != Availability.READY && !finalLog.isCertified(board)) {
      throw new HttpStatusException(503, availability.getCode(), availability.getDescription());
    }
  }

  private CompletableFuture<CertifiedCheckpoint> waitForLogSize(Request request, long logSize) {
    if (!board.isReady()
        || !waitingRequests.tryAddRequestItem(
            request.getClientId(), request, MAXIMUM_WAITING_REQUEST_COUNT)) {
      throw createBehindException(logSize);
    }
    return board
        .awaitCertified(logSize)
        .orTimeout(CATCH_UP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> waitingRequests.removeItem(request))
        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(createBehindException(logSize)));
  }

  private HttpStatusException createBehindException(long clientLogSize) {
    return new HttpStatusException(
        503,
        finalLog.isCertified(board) ? BoardQueries.FINAL_LOG_ERROR_CODE : "behind",
        "log_size is "
            + clientLogSize
            + ", but this replica's certified size is "
            + board.getStatus().certifiedSize());
  }
}
