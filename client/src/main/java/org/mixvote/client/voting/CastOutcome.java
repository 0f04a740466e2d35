package org.mixvote.client.voting;

import org.mixvote.election.state.rejection.RejectionCode;

/** What a client knows about a ballot that it has sent. */
public sealed interface CastOutcome {
  /** The ballot is saved: the client verified a receipt for exactly its bytes. */
  record Saved(BallotReceipt receipt) implements CastOutcome {}

  /** At least f + 1 replicas signed that the ballot is absent and can never become valid. */
  record Refused(String code, String message) implements CastOutcome {
    /** Uses a local message, because the message in a replica's response is not signed. */
    static Refused of(RejectionCode code) {
      String message =
          switch (code) {
            case POLLS_CLOSED -> "polls have closed";
            case NOT_ON_ROLL -> "the roll index is not on the roll";
            case REVOKED_CREDENTIAL -> "the credential was replaced by a reissued one";
            case REVOKED_INDEX -> "the registrars have revoked this voter's right to vote online";
            case ALREADY_VOTED -> "the credential has voted, and this election allows no revoting";
            case STALE_REPLACED_HASH ->
                "another ballot of this credential was saved after this one was built";
            case REUSED_EPHEMERAL_KEY -> "another ballot has the same encryption randomness";
            case INVALID_SIGNATURE -> "the credential's signature is not valid";
            case INVALID_PROOF -> "the proof of the encryption randomness is not valid";
            default -> "the ballot is not valid";
          };
      return new Refused(code.getName(), message);
    }

    /** Tells whether the ballot names a replaced ballot that is no longer the current one. */
    public boolean isStale() {
      return code.equals(RejectionCode.STALE_REPLACED_HASH.getName());
    }
  }

  /** The ballot is not known to be saved, but may still count. Send the same bytes again. */
  record Unconfirmed(String reason) implements CastOutcome {}
}
