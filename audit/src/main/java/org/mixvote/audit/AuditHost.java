package org.mixvote.audit;

import java.io.InterruptedIOException;

/** The caller of an audit, which observes it and does its waiting. Calls come from any thread. */
public interface AuditHost {
  /** Reports the progress of a check in its own unit: entries for the log, chunks for blobs. */
  void reportProgress(String checkName, long completedCount, long totalCount);

  /** Waits for an unfinished or unavailable board, or returns false if the audit must not wait. */
  boolean awaitRetry(String reason) throws InterruptedIOException;
}
