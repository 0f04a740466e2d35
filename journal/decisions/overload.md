# A board that is short of CPU

**Problem.** Under CPU overload, replicas refused honest leaders' blocks as censorship, and a saturated board made many small
blocks.

| Cause | Found by | Change |
| --- | --- | --- |
| The whole backlog entered the mempool, aged, and was broadcast to all peers | Reading | A replica admits about a second's worth; the rest waits in priority queues |
| A follower counted the time that it took to verify a proposal, or to send its own entry | Reading | Ages count from the broadcast, and up to the proposal's arrival |
| The leader proposed while old forwarded entries awaited verification | Reading | It waits, if f + 1 peers sent such entries; one peer could otherwise delay every block |
| A broadcast was lost while a stalled replica's links were down, so peers knew only later entries and refused full blocks | Inferred from a test's log | The broadcast is repeated when a peer connects |
| Messages with 2 MiB blocks were retransmitted every 250 ms | Reading | The interval grows with the block |
| Heights followed each other at once, however slow | Block counts | A congested leader pauses |
| A slow board made every request overdue | Reading | A client hedges at most 256 queries at a time |

**Saturating one machine.** `./mixvote demo --voters 300000 --mixers 1 --rate 15000` on 32 vCPUs of a busy host, three alternating
runs of each commit. They were stopped at 135 s, which only two runs of the later commit met. The commits also differ in
arithmetic and JVM options.

| | e3f505e | a6a73e6 |
| --- | --- | --- |
| Casting, of which the schedule takes 22 s | 33.8 s, 34.3 s, unfinished | 27.1–29.4 s |
| Blocks refused as censorship | 2, 0, 2 | None |
| Receipts checked a second | 12,000 | 42,000 |

The check now parses in parallel and overlaps its requests. It also caches 262,144 checkpoints: with 1,024, a long election
paid five signature checks for nearly every receipt, which these short runs are unlikely to show.

**The default demo's casting phase** on three VMs with 2 vCPUs, one run each:

| Commit | VM 1 | VM 2 | VM 3 | Checkpoints in receipts |
| --- | --- | --- | --- | --- |
| 13a0cb1, before these changes | 45.2 s | 36.3 s | | 77–83 |
| The parent of c3c75f3: admission window, pacing, hedge limit, and new JVM options | | 22.6 s | 43.5 s | 24–44 |
| c3c75f3: also pages, the index in memory, previews and cached note encodings | 22.0 s | 20.8 s | 33.1 s | 29–42 |
| 6d9563c | 25.9 s | 19.7 s | | 46–48 |

Without the new JVM options, the window, pacing and hedge limit gave 33 and 36 s against 39 s, on different VMs. So small blocks
were not the main cost. The profile is flat: Netty, Jackson and our own code, all barely compiled, and the compilers
themselves. Previews cost the demo about 1 s of CPU in smaller proof batches.

In two benchmark runs with 9,700,000 ballots, saturation included, no block was refused under overload. Eight refusals remain,
all within two seconds of a lost quorum's return, when a restarted leader lacks the entries that aged meanwhile.

**Rejected.**

- Refusing ballots by the age of the backlog: a refused request costs nearly as much HTTP work as an accepted one, and returns.
- Not forwarding aged entries to a new leader, since their origin broadcast them: a Byzantine origin could send them to the
  followers only, and so depose every honest leader. Built, then removed.
- Previews in every round: they queued 4 MiB a link ahead of a new leader's votes.

**Still open.** Seven replicas in one JVM with 0.4 of a core and no AES intrinsics (C1 only) did not log 20,000 entries within
120 s, in three attempts before the last change: a full block takes longer than the timeout's cap, which then grows only once
in n rounds. With the default compilers the test passes on that machine.
