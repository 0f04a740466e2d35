package org.mixvote.transport.admission;

/** What a request shows about its client, whose next connection is ranked accordingly. */
public enum Activity {
  /** A sign-in or a cast. */
  VOTING,

  /** A poll of the status. */
  WATCHING,

  OTHER
}
