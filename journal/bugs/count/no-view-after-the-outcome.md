# A finished replica that restarted without a quorum never checked its shares

**Found by** a tester (model), after the runbook's shutdown: `shares_checked` stayed 0, and the `phase` metric was missing.

**Cause.** The trustee got a view only with a newly certified checkpoint, and f + 1 replicas certify none.

**Fix.** If the stored checkpoint covers the outcome, the trustee starts from it. Before the outcome it still waits for a new one, so that no duty acts on an old state.

**Cost.** Such a replica verifies the count again after a restart, as it does with a quorum.

**Test.** `FinishedBoardTest#replicaWithoutAQuorumChecksItsShares`.
