# A running honest mixer was omitted

**Found by** a review (model), by calculation; the commitment cut-off by a tester (model), by reading.

**How it showed.** A mixer missed both turns (13 s and 19 s), or its grace, and replicas shuffled instead: on a slow link, after a restart,
behind a predecessor that sent its output only to replicas, or with its relays suspended. `testkit/run-slow-mixer link` reproduced it on
the previous release, with 40,000 ballots and 2 Mbit/s: the last mixer was omitted, 68 s from close to tally.

**Cause.** Every limit was a fixed time that assumed a fast mixer and cooperating peers, and the deadline and the commitment cut-off removed
mixers whatever they did. Replicas also posted `Ready` at the close, so nothing could hold the seal back afterwards.

**Fix.** Mixers send heartbeats from their start, and honest replicas withhold `Overdue` and their own `Ready` while those are recent, within one
budget for each mixer. Neither entry is required by a state rule, so running version 2 elections gain this too. New manifests have no deadline
and no cut-off. A mixer posts `Ready` before it computes its factors. `TransferWindow` limits concurrent chunk transfers.

| Option | Result |
| --- | --- |
| Longer turns, in proportion to the list | Not built: every silent mixer would cost the worst honest step, and any fixed speed omits a slower mixer |
| Link probes and waivers | Not built: a probe before the close says nothing about a restart or a predecessor |
| Heartbeats alone | Built first. The lease was kept, but the upload failed three times in a row: 21 chunks shared the link and all exceeded their 30 s timeout |
| Heartbeats and transfer windows | Chosen. `run-slow-mixer starved` (2 Mbit/s, no traffic with other mixers): all 5 mixers shuffled, 240 s from close to tally. `restart` (empty disk): all 5, 315 s |

**Cost.** A mixer that sends heartbeats and never shuffles delays the count by 17 minutes; 13 of them by 3.7 hours, where the bound was 10 minutes.
Without the deadline, each silent mixer costs both turns. Replicas shuffle after the last mixer instead of in between.

**Limits.** A mixer that needs more than the budget, or is down for longer than its turns and the grace, is still omitted. A stored
manifest keeps its deadline and cut-off, which are state rules: there, a mixer whose first `Ready` is more than the grace late can still be omitted.

**Regression, found by a tester (model).** In a stored manifest, one mixer's extension passed the deadline of 420 s, and a ready mixer with only a second
turn was omitted, which the previous release let shuffle. Extensions now end after half of the deadline while such a mixer waits
(`extensionLeavesHalfOfADeadlineToAMixerWithOnlyASecondTurn`; in the tester's case on processes, all five mixers then shuffled). Ending them at once would let a colluder's waiver remove a slow holder.
A staller can still use up that half, so a version 2 deadline remains a way to omit a mixer.

**Open.** Links below 2 Mbit/s needed [another fix](../network/slow-link-transfers.md). The existing scenarios' stallers send no
heartbeats, so no run on processes exhausts the budget.

**Tests.** `OverdueDutyTest`, `MixerExtensionsTest`, `SlowMixerCoalitionTest` (honest steps of up to 500 s), `TransferWindowTest`; the scenarios
`mixer-needs-longer-than-both-turns` and `mixers-restart-in-their-turns`; `testkit/run-slow-mixer`.
