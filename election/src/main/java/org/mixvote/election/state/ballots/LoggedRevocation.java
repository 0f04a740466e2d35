package org.mixvote.election.state.ballots;

import org.mixvote.election.entry.RevocationReason;

/** The log index, board time and reason of a revocation. */
public record LoggedRevocation(long logIndex, long timeMs, RevocationReason reason) {}
