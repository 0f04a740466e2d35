package org.mixvote.common;

/** Receives the progress of long work, from any thread. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = (_, _, _) -> {};

  void reportCount(String task, long completedCount, long totalCount);
}
