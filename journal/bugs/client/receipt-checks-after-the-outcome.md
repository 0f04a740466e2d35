# Receipt checks failed after a staggered shutdown

**Found by** four testers (model) independently, and a review (model). After the result, the replicas stopped some seconds apart and three
were started again. `receipt check` timed out after 30 s, the page said that the service was interrupted, and `status --require-ready` exited 0.

**Cause.** Ticks continue after the outcome, so each copy of the log ends at another checkpoint. Four rules assumed that a newer
checkpoint would always come:

| Rule | Without a quorum |
| --- | --- |
| A client requires every answer to extend the largest checkpoint that it has seen | The shorter replicas can never answer |
| A replica fetches blocks from its peers, but certifies them only with 5 heartbeats | It has the entries, and waits 20 s for their checkpoint |
| The certified checkpoint is not fsynced, and a salvage drops it | The whole log is there, but nothing can be served |
| A status reports the outcome when its block is decided; readiness then has no condition | It reports an outcome that the replica cannot serve |

**Fix.** A replica with the outcome fsyncs its checkpoints, takes larger ones from its peers' join replies, and keeps them in a salvage. If it
is still shorter than the client's checkpoint, it says so at once. Both clients then obtain f + 1 signatures on a final state, and repeat the
request without their checkpoint. A final statement contradicts a receipt whatever its log size, so a finished fork that is shorter still
yields evidence. A status withholds the outcome until its checkpoint is durable. Such a replica is ready, and `--require-ready` needs f + 1 of them.

| Rejected option | Reason |
| --- | --- |
| Stop the ticks after the outcome | Accusations and rejoin nonces still extend the log, and existing disks and receipts already differ |
| Only exchange checkpoints | A receipt can be newer than every restored disk |
| Let one replica's reply lower the client's checkpoint | One faulty replica could switch off the consistency check during the vote |
| A margin for receipt checks in the status | Released clients refuse an unknown threshold, and the runbook's three replicas would have no spare |

**Cost.** One more fsync for each block after the outcome. A lookup with a checkpoint that the replicas lack takes two more round trips.
The released verifier refuses evidence whose final statements end before the receipt's index.

**Limit.** If none of the running replicas ever stored a checkpoint with the outcome, a quorum must run once more. Their status then shows no result.

**Tests.** `FinishedBoardTest`, `CheckpointCertifierTest` and `web/test/finished-board.test.ts`.
