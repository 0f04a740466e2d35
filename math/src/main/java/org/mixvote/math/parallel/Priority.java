package org.mixvote.math.parallel;

/** The order in which threads take the tasks of concurrent jobs. */
public enum Priority {
  FOREGROUND,
  /** Other threads help only when no foreground job has a task left. The caller never waits. */
  BACKGROUND,
  /** Even the caller pauses while other jobs run, and briefly after them. */
  IDLE
}
