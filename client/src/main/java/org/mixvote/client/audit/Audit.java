package org.mixvote.client.audit;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import org.mixvote.audit.AuditHost;
import org.mixvote.audit.AuditReport;
import org.mixvote.audit.BoardVerifier;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.Hash;
import org.mixvote.transport.Futures;

/** Runs a {@link BoardVerifier} once, or while an election proceeds. */
public final class Audit implements AuditHost {
  private final Thread callerThread = Thread.currentThread();
  private final Optional<Duration> pollInterval;
  private final AuditListener listener;
  private volatile boolean hasEnded;

  private Audit(Optional<Duration> pollInterval, AuditListener listener) {
    this.pollInterval = pollInterval;
    this.listener = listener;
  }

  /** Runs every check once, from the start. */
  public static AuditReport auditBoard(BoardSource source, Hash electionId, AuditListener listener)
      throws InterruptedIOException {
    return auditBoard(source, electionId, AuditOptions.SINGLE_PASS, listener);
  }

  /** Runs every check. A damaged, unreachable or unfinished board yields a failed report. */
  public static AuditReport auditBoard(
      BoardSource source, Hash electionId, AuditOptions options, AuditListener listener)
      throws InterruptedIOException {
    Audit host = new Audit(options.pollInterval(), listener);
    try {
      return BoardVerifier.verifyBoard(
          options.pollInterval().isPresent() ? source.withPolling() : source,
          electionId,
          options.stateFile(),
          host);
    } finally {
      host.hasEnded = true;
    }
  }

  @Override
  public synchronized void reportProgress(String checkName, long completedCount, long totalCount) {
    listener.reportProgress(checkName, completedCount, totalCount);
  }

  @Override
  public boolean awaitRetry(String reason) throws InterruptedIOException {
    if (pollInterval.isEmpty()) {
      return false;
    }
    // Worker threads read blobs too, and the caller's interruption does not reach them.
    if (hasEnded || callerThread.isInterrupted()) {
      throw new InterruptedIOException("the audit was interrupted");
    }
    synchronized (this) {
      listener.reportWaiting(reason);
    }
    Futures.sleep(pollInterval.get());
    return true;
  }
}
