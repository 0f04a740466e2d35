# After a fork, running replicas exited or stalled without an alarm

**Found by** a tester (model), who rolled back three of four replicas, cast ballots, and then started the fourth. Both cases repeated on real processes.

| The fourth replica's branch | The three running replicas | Cause |
| --- | --- | --- |
| Fewer entries, more blocks | Exited with status 1 | They fetched its next block, and `Ledger` threw on the consensus thread |
| More entries | Stalled, with no alarm and no evidence | Its join replies showed their lost votes, so they stopped voting. They could not compare its larger checkpoint, and it exited on theirs without telling anyone |

A third cause hid behind these: `ForkAlarm` was evaluated only at a new checkpoint, so a halted replica ignored every reported fork.

**Fix.** Only the holder of the longer log can compare two checkpoints, so it sends a fork proof: both checkpoints, its root at the smaller size, and
a consistency proof for that root. Any replica can verify it, raises the alarm with the evidence, and relays it. A starting replica still stops, but four
round timeouts later, so that its proof leaves first. A running replica drops a decided block of another log and exchanges checkpoints with its sender. If that
yields no proof, it raises the alarm without evidence. `ForkAlarm` is also evaluated every second.

In the rerun, the three stayed up in both cases, stored both checkpoints and answered casts with `fork_alarm`.

**Rejected.** An alarm for a missing vote and a larger checkpoint: one rolled-back or duplicated replica sees the same without a fork.
Believing the late replica's word: one Byzantine replica could then stop the casting.

**Cost.** Consensus message 12, which is sent only after a fork. A replica of an earlier release closes its link at each one. A board that has lost its quorum
serves the status, but no `/checkpoint`, as in any outage; the evidence is in each `fork-evidence/`.

**Tests.** `ForkDetectorTest`, `BoardTest#runningReplicasGetEvidenceFromALateReplicaOfALongerFork`, `ForkAlarmTest#replicaOfAHaltedBoardActsOnReportedForks`.

**Limits.** An alarmed replica exited after a restart, until [a later fix](alarmed-replica-exits-after-restart.md). An earlier build stays disconnected, since each new link repeats the proof.
