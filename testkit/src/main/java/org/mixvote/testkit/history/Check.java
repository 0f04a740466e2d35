package org.mixvote.testkit.history;

/** Every kind of violation, with the promise that it breaks. */
enum Check {
  RECEIPT_INVALID("P1", "the receipt does not prove the sent entry into its checkpoint"),
  SAVED_BALLOT_LOST("P1", "the final log lacks the saved entry at the receipt's index"),
  BALLOT_NOT_SENT("P1", "no client sent this ballot"),
  BALLOT_CREDENTIAL("P1", "the ballot's key is not that of its roll index"),
  BALLOT_SIGNATURE("P1", "the credential's signature is invalid"),
  REISSUE_UNAUTHORIZED("P1", "the reissue lacks a registrar's signature or proof"),
  REISSUE_INVALID("P1", "the reissue follows the close, replaces another key, or reuses one"),
  REISSUE_LIMIT_EXCEEDED("P1", "the roll index has already had 15 reissues"),
  ROLL_CHANGE_NOT_SENT("P1", "no registrar sent this reissue or revocation"),
  REFUSED_ROLL_CHANGE_LOGGED("P1", "the reissue or revocation was refused, but is in the log"),
  REVOCATION_UNAUTHORIZED("P1", "the revocation lacks a registrar's signature"),
  REVOCATION_INVALID(
      "P1", "the revocation is unknown to this version, follows the close, or names another key"),
  REVOCATION_AFTER_BALLOT("P1", "the revoked roll index has a ballot"),
  REVOKED_INDEX_USED("P1", "the entry names a roll index that is revoked"),
  CANCELLATION_UNAUTHORIZED("P1", "the cancellation lacks a quorum of valid signatures"),
  CANCELLATION_INVALID(
      "P1",
      "the cancellation is unknown to this version, or follows an outcome or the release of shares"),
  ENTRY_AFTER_CANCELLATION("P1", "the election is cancelled"),
  BALLOT_REPLACEMENT("P1", "the ballot may not replace the credential's current ballot"),
  BALLOT_ORDER("P1", "the ballot displaces one that its voter cast later"),
  TALLY_DIFFERS_FROM_VOTES("P1", "the totals differ from the voters' latest logged answers"),
  CHECKPOINT_UNCERTIFIED("P2", "the checkpoint lacks a quorum of valid signatures"),
  CHECKPOINT_FORK("P2", "another root is known for the checkpoint's size"),
  LOG_TRUNCATED("P2", "the final log is shorter than a checkpoint read before the outcome"),
  REPLICA_STALE("P2", "the replica went back behind a size that it and a quorum had served"),
  ENTRY_SIGNATURE("P3", "the author's signature is invalid"),
  SHUFFLE_WITHOUT_LEASE("P3", "the shuffle matches no live lease"),
  ENTRY_OF_OTHER_PROOF("P3", "the entry does not belong to the manifest's shuffle proof"),
  COMMITMENT_AFTER_CUT_OFF("P3", "commitments have ended, and the shuffle floor needs no more"),
  OVERDUE_INVALID("P3", "the entry is not a replica's first Overdue for the live lease"),
  INVALID_SHUFFLE_ACCEPTED("P3", "the board accepted an invalid shuffle"),
  VALID_SHUFFLE_REJECTED("P3", "the board rejected a valid shuffle"),
  HONEST_TRUSTEE_EXCLUDED("P3", "the board rejected a proof of an honest trustee"),
  HONEST_VERDICT_OVERRULED("P3", "an honest replica's verdict differs from the board's decision"),
  HONEST_TRUSTEE_ACCUSED("P3", "an honest replica accused an honest trustee"),
  RETRY_NOT_IDEMPOTENT("P4", "an earlier receipt for the same ballot has another log index"),
  REFUSED_BALLOT_LOGGED("P4", "the ballot has a final refusal, but is in the log"),
  REFUSAL_UNJUSTIFIED("P4", "the final log does not justify the refusal's code"),
  REFUSAL_UNSIGNED("P4", "fewer than f + 1 replicas signed this refusal of this ballot"),
  CAST_UNRESOLVED("P4", "the election ended, but the row has no receipt and no final refusal"),
  REVOTE_RATE_EXCEEDED("P4", "the revote exceeds its credential's rate limit"),
  TICK_ORDER("P4", "the tick sets the board time back"),
  BALLOT_OUTSIDE_POLLS("P4", "the ballot is logged while polls are not open"),
  RESCHEDULE_UNAUTHORIZED("P4", "the reschedule lacks a quorum of valid signatures"),
  RESCHEDULE_INVALID(
      "P4", "the reschedule follows the close, is out of sequence, or has forbidden times"),
  CLOSE_CONFIRMATION_UNAUTHORIZED("P4", "the confirmation lacks a quorum of valid signatures"),
  CLOSE_CONFIRMATION_INVALID("P4", "the confirmation does not name the current suspension"),
  EMBARGO_EXTENSION_INVALID(
      "P4", "the extension lacks a quorum, is not later, or follows the embargo"),
  DECRYPTION_UNDER_EMBARGO("P4", "decryption starts before the embargo has ended"),
  RESULT_UNPROVEN("P4", "a result is logged before this shard has proven plaintexts"),
  RECORD_UNREADABLE("P5", "the archived board or a record of the run is incomplete or malformed"),
  OUTCOME_MISSING("P5", "clients saw an outcome that the log does not reach"),
  TALLY_DIFFERS_FROM_PLAINTEXTS("P5", "the totals differ from the proven plaintexts"),
  DEAL_INVALID("P6", "the deal fails a public check"),
  DEAL_AFTER_CONFIRMATION("P6", "the deal would change a confirmed key"),
  COMPLAINT_UNPROVEN("P6", "the complaint accuses a dealer without proving an invalid share"),
  VERIFIABLE_SHARE_INVALID("P6", "the share is not admissible, or contradicts its deal"),
  VERIFIABLE_SHARE_UNPROVEN("P6", "the dealer does not prove that the recipient can decrypt"),
  BALLOT_PROOF("P6", "the ballot does not prove knowledge of its randomness"),
  BALLOT_COPIED("P6", "an earlier ballot has the same ephemeral key"),
  DECRYPTION_BEFORE_SEAL("P6", "decryption starts before the cascade is sealed"),
  DECRYPTION_BEFORE_VERIFICATION("P6", "the trustee decrypts before it has verified this shuffle"),
  DECRYPTION_OF_CANCELLED_ELECTION("P6", "the trustee decrypts an election that is cancelled"),
  DECRYPTION_OF_OTHER_LIST("P6", "the decrypted list is not the sealed list"),
  SHUFFLE_SENT_BEFORE_LEASE("P6", "shuffle data left before a certified lease on its input"),
  SHUFFLE_SENT_OUT_OF_TURN("P6", "shuffle data left ahead of a lease, but its mixer was not next"),
  SHUFFLE_SENT_BEFORE_PROOF("P6", "shuffle data left before the list and the proof of its input"),
  FACTORS_REUSED("P6", "shuffles of two inputs share factors, which reveals the permutation"),
  ENTRY_DUPLICATED("P7", "the entry is logged twice"),
  SECOND_SHUFFLE(
      "P7", "the trustee sent two different outputs or Terelius-Wikström proofs for one input"),
  SEND_UNRECORDED("P7", "the entry is missing from the record of what its author sent");

  final String promise;
  final String failure;

  Check(String promise, String failure) {
    this.promise = promise;
    this.failure = failure;
  }
}
