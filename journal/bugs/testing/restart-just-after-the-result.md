# One restarted replica hung a test after the result

**Found by** CI, in a submission that it refused: `ReplicaClusterTest.oneRestartedReplicaProvesTheResultAndTheCountedBallot` timed out after 300 s. That test
stopped all replicas once replica 3 showed a final signed status, restarted it alone, and waited for that status again.

**Cause.** That submission served the signed status from memory at once, and wrote it to `final-status.json` only in its next round, up to 250 ms later. A
replica that stopped in between needed its peers' signatures again. In seven runs on 2 loaded cores, some of which stopped replica 3 first, the file was missing
after the stop in six. The five of those that ran to their timeout hung, and the run with the file passed. In the hung run that was examined, the certified checkpoint covered the whole
log, so the first guess, a missing checkpoint, was wrong.

**The released code** has no such file, but had the same mistake: its status reported the outcome before the checkpoint that serves it was certified and fsynced.
With the checkpoint taken away, a restarted replica showed the result and answered no voter.

**Fix.** The status withholds the outcome until that checkpoint is durable ([receipt-checks-after-the-outcome.md](../client/receipt-checks-after-the-outcome.md)). On real
processes, seven replicas and four mixers got SIGKILL as soon as the first replica reported the result. That replica then started alone 10 times, and with two
others 10 times. All 20 receipt checks said `counted`. SIGKILL keeps unsynced writes, so only `CheckpointCertifierTest` covers the fsync.

**Test.** `FinishedBoardTest.outcomeIsReportedOnlyWithItsCheckpoint`.
