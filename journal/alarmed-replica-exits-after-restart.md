# An alarmed replica exited after a restart

- **Found by** a tester (model), who restarted it beside a replica of the other branch of a fork. The runbook says that it keeps serving.
- **Cause.** `ForkDetector` stopped every replica that met a conflict before it had caught up, even one that had stored a fork alarm.
- **Fix.** A replica that starts with a fork alarm stays up.
- **Cost.** It does not vote or become ready until it restarts without the other branch.
- **Test.** `ForkDetectorTest#restartedReplicaWithAForkProofKeepsRunning`. The case was not rerun on processes.
