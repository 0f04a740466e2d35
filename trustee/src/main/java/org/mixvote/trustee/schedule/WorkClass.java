package org.mixvote.trustee.schedule;

/** What a duty computes, in descending order of urgency. */
public enum WorkClass {
  /** This trustee's own shuffle, for which every other trustee waits. */
  OWN_STEP,
  /** Verdicts, shares and whatever else the seal or the result waits for. */
  AWAITED,
  /** A mixer's verification, which must only have ended before it decrypts. */
  VERIFICATION,
  /** Work whose result a later duty would otherwise compute itself. */
  PREPARATION
}
