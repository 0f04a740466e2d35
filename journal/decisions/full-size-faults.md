# Faults at full size

**Questions that one machine cannot answer.** With 4,000,000 ballots and 40 mixers, how long does the count take if one mixer is killed, one restarts with an empty disk,
one cheats and the leader dies, and does the restarted mixer shuffle? How long does it take if ten mixers have 250 Mbit/s, and do all ten shuffle? The goals are 5 and 6 minutes.
Both depend on each trustee's own link and cores, so each needs the 48 machines of the target.

A first cluster of 48 had only AVX2, where cores bound the count and neither goal can be shown; it was given back unused. **A cheaper question first:** what does each fault cost, and
does any of them stall the count? That needs full-size lists, but only 20 mixers, of which four are slow.

## All faults at once, with 20 mixers

`09a546b2` on family 25 with AVX-512, whose hosts withheld 7% of the median mixer's cores and 46% of one's. **Close-to-tally was 455 s, and the tally was exact.** The restarted mixer and the four slow
ones shuffled, and the killed and the cheating mixer did not. Receipts were not checked. Half of the time, the computing threads ran under `SCHED_IDLE`, which gained nothing: a proof took about 2 s to arrive either way.

| Fault | Seconds | Why |
| --- | --- | --- |
| Slow mixers relayed the first shuffle | 14 for an output, instead of 5 | The first lease is granted before any waiver is logged, and it named the slow mixers. The holder now reads them from its newest state |
| The leader died | Not visible | |
| A mixer cheated | 15 for its step, 8 to the verdict, and 5 to fill the pipeline again | |
| A mixer restarted with an empty disk | **74** of waiting | It needed 160 s for the log, on one core and at 70 Mbit/s. With 40 mixers its allowance of 90 s could have run out |
| A mixer was killed | 13 | Its first turn |
| Each slow mixer | 23 to 34 | See below |
| Three replicas shuffled for the omitted mixers | 44 | They send nothing ahead of their leases |

## A slow holder

**Question.** A holder with 250 Mbit/s needed 20 s for an output of 8.5 s, and its interface counted twice the bytes. Do fewer chunks in flight cure that? It depends on the round trip, which this
kernel cannot add, and on the number of relays: 47 machines of 2 cores with `RelayBenchmark`.

A first attempt measured nothing: the benchmark had been broken since announcements name the leased list, and it was not rehearsed. The second ran once for each window, and the link's limit is 10.8 s.

| Chunks in flight | 5 | 8 | **12** | 20 | 72 | 12, growing with prompt receipts |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds for the output and the proof | 16.4 | 14.0 | **13.1** | 14.0 | 14.5 | 16.4 |
| MB sent, for 336 | 354 | 372 | 393 | 475 | 504 | 529 |

**Wrong guess:** that a full link delays receipts. This one drops packets instead, so a window that grows until receipts are late never stops. A slow holder's window is fixed at 12, and its successor takes no second copies.

## Ten slow mixers

Two more clusters of 48 had only AVX2. The first was given back, and the second was used.
`a60e73a1` ran once, with 10% revotes. **Close-to-tally was 461 s, all 40 mixers shuffled, and the tally was exact.** The goal of 360 s is missed on these machines, whose CPU time alone is 298 s.
An `audit --follow` on the driver verified the election 16 s after the result. The cluster was given back before the driver had reported on the receipts.

| Phase | Seconds | What bounds it |
| --- | --- | --- |
| 30 fast mixers | 274, or 8.7 a step | Cores: 5.3 s from the first byte to the next output, 10 s for the proof and 1.7 s for its transfer make two steps |
| 10 slow mixers | 148, or 14.8 a step; they took 23 to 34 before | Their links, which need 10.8 s. Receiving the first input took 10 s more |
| The last verdicts | 6 | |
| Decryption | 33 | Cores, 72% busy |

| Phase, in seconds from the close | Half | 90% | Last |
| --- | --- | --- | --- |
| Input decoded | 4.1 | 4.7 | 6.9 |
| All shuffles verified, 37 fast trustees | 428.2 | 429.2 | 429.9 |
| Slices combined | 455.9 | 459.7 | 460.5 |

In the cascade, the median mixer computed for 61% of its cores' time, spent 8% in the kernel and tunnel, and idled for 30%. Mixers had at most 4.9 GiB resident, and replicas 5.6. The slow mixers had verified
6 to 8 shuffles at the seal, and decryption did without them. The forecast was 30% too late until they began. With the 5.8 s a step and 10 s of decryption that family 26 had without faults, the count would take about 340 s (calculated).

## Three failing mixers and the leader

`5ee886af` ran once, again with AVX2 only. **Close-to-tally was 531 s; the goal of 300 s is missed.** The tally was exact, no receipt was missing, and the audit by URL verified the election in about 425 s.
The restarted mixer shuffled, the cheater was named, and three replicas shuffled. The median trustee's CPU time alone is 350 s on these machines. The median step took 10.8 s, against 8.7 s in the run above; that difference is not explained.

| Fault | Seconds | Why |
| --- | --- | --- |
| The leader died at 23 s | About 4 | |
| A mixer restarted with an empty disk | 0 | It followed the board 61 s after the kill, instead of 165 s, long before its turn |
| A mixer cheated | 48 without an accepted step, and about 10 to fill the pipeline again | Two replicas rejected it after 10 s, and the third after 36 s. Three later steps were voided |
| A mixer was killed | 13 | Its successor had already computed its own shuffle, and needed 6 s where a start from nothing took 19 |
| Three replicas shuffled | 56, with the wait for their `Ready` | |

| Phase, in seconds from the close | Half | 90% | Last |
| --- | --- | --- | --- |
| Input decoded | 4.2 | 5.1 | 78.9, the restarted mixer |
| All 42 shuffles verified | 501.6 | 502.6 | 509.1 |
| Slices combined | 525.3 | 528.5 | 528.8 |

In the cascade, the median mixer computed for 62% of its cores' time, spent 7% in the kernel and tunnel, and idled for 29%. Mixers had at most 5.0 GiB resident, and replicas 5.8. At 25,000 casts a second, the p99 was 12 s.

**What stands in the way.** Cores, on these machines. On family 26 the faults would cost about 80 s (calculated), so 300 s also needs a count of 220 s without faults.

**Built afterwards, and not measured at this size.** A replica closes its run as soon as another logs a negative verdict, which would have saved up to 25 s. A replica that has rejected an accepted shuffle is ignored,
so it cannot force every run to one step.

**Not tried.** Replicas could send ahead of their leases, as mixers do.

**Not measured.** What re-encrypting in the order of arrival gains by itself. No count without faults has run since, and none on the processors of the earlier runs with AVX-512.
