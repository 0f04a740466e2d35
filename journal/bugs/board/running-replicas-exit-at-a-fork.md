# Running replicas exited when a replica of another branch started

**Found by** a tester (model), who rolled six replicas back and later started the seventh. The six exited with `log.fork`, and the seventh stayed up.

**Cause.** A replica compared each peer's first join reply as if it were still starting, however late that came.

**Fix.** After the catch-up, a conflict raises the trustee's fork alarm. The replica stores both checkpoints, refuses ballots and keeps serving.
The comparison waits until its own certified checkpoint is as large as the peer's, so that the pair is evidence.

**Limit.** A replica that receives a decided block of the other branch still stopped, until [a later fix](fork-without-an-alarm.md).

**Test.** `BoardTest#runningReplicaReportsALateConflictingCheckpointAndContinues`.
