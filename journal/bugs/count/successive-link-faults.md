# Successive link faults omitted a running mixer

**Found by** a tester (model), in 2 of 2 runs on real processes. A slow mixer's links to three replicas failed for 35 s each, one after the other.
The list was sealed without it, 164 s after the close. The tally was right.

**Cause.** Each replica decided from its own heartbeats to post `Ready`, and neither that entry nor its shuffle expires. Observations from different times added up.
By reading, one failed link sufficed beside two faulty replicas, and `Overdue` entries added up in the same way. On real processes, a mixer whose heartbeats resumed
between the replicas' `Ready` and their shuffles was omitted too.

**Fix.** Replicas poll each other's heartbeat ages while mixing. A replica posts `Ready` or `Overdue` only while 2f + 1 replicas, itself among them, report the mixer
as silent, or when the mixer's budget is spent. A replica that holds a lease withholds its shuffle for a mixer that has returned, and the others suspend its turn.
No state rule changed. In both cases all four mixers then shuffled. A killed mixer was still replaced after 30 s, with two replicas down.

| Option | Result |
| --- | --- |
| Wait while f + 1 peers report a heartbeat | Not built: a replica that reaches too few peers would replace the mixer, and beside two faulty replicas one suffices |
| Wait while any peer reports one | Not built: one faulty replica would make every stopped mixer cost 17 minutes |
| Only withhold the shuffle once heartbeats resume | Not enough: in the tester's case each replica shuffled during its link's failure |
| Wait until a quorum reports silence, and withhold the shuffle | Chosen |

**Cost.** Six small requests from each replica every 1.6 s while mixing. A stopped mixer is replaced up to that interval later; 30 s later if a replica restarts while two are down;
and only after its budget by a replica that reaches fewer than four peers of this release.

**Limits.** A mixer that has lost its last turn cannot return, and nobody can wait for one once f + 1 replicas have shuffled: those are state rules. Faulty replicas can tell a holder that a colluding mixer runs, and the others that it has
stopped. The holder then misses one turn, and no longer waits in its next.

**Tests.** `MixerExtensionsTest`, `ReturningMixerTest`.
