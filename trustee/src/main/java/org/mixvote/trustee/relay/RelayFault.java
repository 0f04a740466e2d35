package org.mixvote.trustee.relay;

/** Why a receiver skips a relay, from the least to the most severe. */
enum RelayFault {
  /** It delivers its chunks, but far behind the other relays. */
  LAGGING,
  /** It has refused, altered or not yet answered a request. */
  FAILED
}
