package org.mixvote.transport.admission;

/** The rank of a connection that awaits its handshake, highest first. */
enum Priority {
  /** The client has signed in, so its next request is probably a cast. */
  VOTER,

  /** The client has made some request. */
  VISITOR,

  NEWCOMER,

  /** The client's last requests were all polls of the status. */
  WATCHER;

  boolean hasBegun() {
    return this == VOTER || this == VISITOR;
  }
}
