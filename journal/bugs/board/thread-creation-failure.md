# A transient failure to create a thread disabled a replica

**Found by** a tester (model), in two runs on real processes. `pthread_create` failed for 8 s around the close. A replica then failed every verification and left uploads
unanswered until its restart, while it reported ready. Mixers exited with an alarm.

**Cause.** Pool threads exit when idle, so any submission can throw `OutOfMemoryError`. A cached future of `OracleInput` kept that error, `FairExecutor` kept a task without
a runner, a request kept its permit, and the blob replicator and the log follower died.

**Fix.** The pools that start threads on demand share `RetryingThreadPool`, which submits the task again every 200 ms from a thread that it started in advance.
In the tester's cases, the count then finished without a restart.

| Option | Result |
| --- | --- |
| Catch the error in each caller | Not built: dozens of call sites would each have to undo their state |
| Let the submission block until a thread starts | Not built: event loops and the consensus thread submit tasks |
| Delay the task | Chosen |

**Cost.** One idle thread in each process.

**Limits.** A node that can never start a thread again waits instead of exiting; only the JVM's warnings in its log say why. Threads outside these pools, such as those of
a node's start, a kernel's warm-up, Vert.x and the JDK, are not covered.

**Test.** `RetryingThreadPoolTest`.
