package org.mixvote.trustee.pipeline;

/** How far this trustee has verified the shuffle of one lease. */
public enum StepStatus {
  /** The shuffle is awaited, in transit, or logged and not yet processed. */
  OPEN,
  /** Its remaining sums are merged into a later step. It is neither valid nor invalid yet. */
  DEFERRED,
  /** It is known to be valid or invalid. */
  CHECKED,
  /** The lease ended without a shuffle. */
  CANCELLED
}
