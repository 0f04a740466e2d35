# The history checker ignored six rules

**Found by** a review (model). A scenario would have passed although a server broke one of these rules.

**Cause.** Four were never modelled. For two, the run recorded no evidence.

| Rule | Check | Test that makes it fire |
| --- | --- | --- |
| Commitment cut-off, `Overdue`, admissible verifiable shares | `commitment_after_cut_off`, `overdue_invalid`, `verifiable_share_invalid` | `EntryCheckerTest`: each such entry that the servers refuse in a random trace. No accepted entry of 90 traces raised an alarm |
| 15 reissues; the share's proof | `reissue_limit_exceeded`, `verifiable_share_unproven` | `EntryCheckerTest` |
| f + 1 signatures on a refusal | `refusal_unsigned`; the history now holds the statements | `HistoryCheckerTest` |
| Verification before decryption | `decryption_before_verification` | `HistoryCheckerTest` |

**Evidence of verification.** The step log was rejected: it has `verify_shuffle` also for a deferred step, and none when another duty verifies.
Each recorded share instead lists the trustee's cache markers, which hash the verified statement. A marker is now written before its finding becomes
visible, or a share could overtake it. With a `StepVerifier` that skipped all proofs, a run on real processes gave this violation and no other.
That run takes 21 s, so it is not in the test suite. A verifier that writes a marker for a false proof shows as `invalid_shuffle_accepted`.

Nine scenarios on real processes raised no false alarm, among them restarts, a full disk, a key that runs twice, refusals and verifiable shares.

**Cost.** A refused row of a rehearsal's history holds f + 1 statements.
