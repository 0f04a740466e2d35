# A replica with a fork alarm exited after a restart

**Found by** a tester (model), who restarted it beside a replica of the other branch.

**Cause.** A conflict stopped every replica that had not caught up since its start. The board did not know of the stored alarm.

**Fix.** A replica that starts with a fork alarm stays up. Without an alarm, a starting replica with a conflict still stops.

**Rejected.** Staying up with any fork proof: a disk of a longer, foreign log builds one itself, and must still stop.

**Limits.** After such a conflict the replica neither votes nor becomes ready. The fix was not rerun on real processes.

**Test.** `ForkDetectorTest#restartedReplicaWithAForkProofKeepsRunning`, whose replica now starts with the alarm, as the tester's did.
