package org.mixvote.election.state.time;

/** The log index, board time and reason of the entry that cancelled the election. */
public record Cancellation(long logIndex, long timeMs, String reason) {}
