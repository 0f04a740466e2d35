# Review of manifest version 2 and the trustee's pipeline

A model that wrote none of the code read the changes since 0.1.0 against P1 to P7 and the coalition table. This is not an audit.
It covered the cascade's schedule with voided steps, merged verification, the restart caches, suspension, the final key, the embargo,
reading without a quorum, and the changes to existing tests.

## Faults

None changes a tally or links a ballot. Each test failed before its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| A voided holder can get the next lease at once. It kept uploading the obsolete output during that turn, because the blob's shape was still allowed | Each stage of the step checks that its own lease is live | `ShuffleDutyTest` |
| A mixer asked one replica at a time for the log. Two silent ones cost three hedge delays: 4.5 s of a 13 s turn | The next holder asks all at once. Doing so for every mixer would verify each checkpoint 280 times | `FollowerTest` |
| Without a quorum, the first status decided whether the log was finished, so a stale replica made a receipt check fail | All replicas are asked | `RecordWithoutQuorumTest` |
| A replica reported a postponement as pending, and deleted it if its predecessor was not logged yet | It waits for the predecessor | `PendingPostponementsTest` |

Asking all replicas at once needed two more rules. The slower ones are not suspected, since that would direct downloads to the fastest.
A truncated segment is refused, since the fastest could otherwise deliver one entry for each round trip.

## Not reproduced

- **An honest mixer can probably be omitted at full size.** Logged blobs are not relayed, and replicas do not serve the holder first. By the
  [model](cascade-deadline.md), a predecessor that sends only to replicas costs its successor the first turn, and 13 of them pass the deadline.
  `CascadeCoalitionTest` fixes the time of an honest step, so it cannot show this. Replicas then shuffle, so P6 holds.
- Without the upload probe, a mixer on 200 Mbit/s needs 15.7 s for the transfer alone, against turns of 13 and 19 s.
- Once f + 1 leaders were slow, round 0 can last 4 s, so a tick can lose 2 s to the 13 s cap. The cap stays: the round timeout also follows
  measured links, so no constant covers it; lost uptime only lengthens waits; and a higher cap lets one outage consume more of the grace.

## Suspicions that reading refuted

| Suspicion | Why not |
| --- | --- |
| Shuffling an unverified input reveals the permutation | Any pair of curve points is a ciphertext, and each new input gets a new generation, voided leases included |
| A deferred or cached step is decrypted unverified | `verifySealedList` needs a finding for every step. A marker hashes the election, key, commitment, keep list and entry |
| A read failure becomes a verdict | `BlobRecords` turns it into an I/O exception, and inputs are decoded outside the check |
| The commitment cut-off lets 13 mixers block the floor | Trustees past their second turn or their grace do not count |
| Stale empty segments starve a follower that asks all replicas | Decoding refuses them |
| Version 1 changed | Its durations, grace, queue order and valid `Ready` bytes are equal to those of 0.1.0 |

The Java state, the second verifier and the history checker grant, void and seal at the same entries. The history checker does not
check the commitment cut-off, and ignores an invalid `Overdue`; both verifiers refuse those.

## Changed tests

| Change | Assessment |
| --- | --- |
| The browser's storage had to contain the pending ballot, instead of only that | Weaker; restored |
| `CheckpointConflictTest` expects an alarm instead of a failed start | As strict: it deletes the checkpoint, so only the evidence can stop the trustee, and no message may leave |
| `one-mixer-too-many-gone` keeps mixers down 20 s longer | Follows the rehearsal's grace, from 10 to 30 s; the expectations are equal. No expected lease count changed |
| Scenarios expect invalid dealers to be accused; the audit must now fail on the skipped equation | Stricter |
| The flood of block requests ends at the outcome | As strict for honest nodes, except that one lagging at the outcome recovers without that flood |
| A rehearsal's stall timeout grew by 8 clock skews | Longer, but it only detects a run that hangs |
