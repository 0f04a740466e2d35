# Review of the last changes before release 0.3.0

A model that did not write these changes read them. This is no independent audit.

**Read.** `BlobReconciler`, `NodeConnector`, the merges and deletions, the bounds in `Residue`, the simulator's rules, `RefusalProof`, `LogTracker`, the deletion of cache files,
`RunPolicy`, the preview's coalitions, the report of a node of 0.1.0, linked directories, the revalidation of downloads in both verifiers,
and the admission's cutoff and pacing after a restart.

| Defect | Fix | Test, which failed before |
| --- | --- | --- |
| A repeated `change-roll submit` kept only receipts. If the board did not answer, it replaced proven refusals with `pending` | It keeps the proofs too | `ChangeRollCommandTest` |
| A request that failed during a lookup marked the next address as failed, so a client with concurrent requests returned to a dead port forwarder | A new address starts without a failure | `AddressSelectorTest` |

**Left open,** from reading alone:

- A submitter can report a revocation that it has logged as `already_revoked`. The report names the logged reason, and the manual lets officials act on it.
- After a cancellation, `already_voted` still says that the ballot counts.
- Each refused revocation costs one lookup. No batch with many refusals was timed.
- Until a voter resumes a session, an overload sets the newcomers' pace from full handshakes, which cost more with an RSA certificate. That pace outlasts the overload.
- A backlog of watchers alone is no longer reset, so it holds its connections until their timeout.
- The simulator's directed plans no longer run manifest version 2. Its consensus timeouts are the same, and 60 random seeds still run it.

**Wrong guess:** that `LogTracker` newly stalls `archive --follow` when an update fails and only a shorter source remains. The stall that a trial produced is the older refusal to overwrite part of a longer log.
