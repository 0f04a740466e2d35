# One lease policy, and an allowance for each mixer

**Problem.** The decisions that can omit a mixer were spread over `OverdueDuty`, `TurnTimer` and `MixerExtensions`, and the simulator had a rule of its own. Each mixer with
heartbeats could hold the count for 17 minutes. `stall-bound.md` has the variants that failed in the model.

**Built.** `LeasePolicy` takes views, heartbeats and a clock, and answers the three questions of a replica: post `Overdue`, post `Ready`, withhold its own shuffle. Each simulated
replica runs it, and a new invariant requires every mixer that neither cheats nor stalls in the sealed cascade. Under version 4 it charges `Allowances`; older manifests keep their budget.

| Question | Choice | Why |
| --- | --- | --- |
| Is the allowance a state rule? | No. The manifest has an optional `allowance_ms`, and replicas measure it | The log cannot show durations that no leader controls |
| Which gap is charged? | Only one between two views that both show the lease. The open gap counts for `Overdue`, but is not kept | Charging the gap in which a lease ended would bill an honest mixer for a stalled board |
| Refund of a censored entry | One G(f) is added while the replica holds a valid shuffle | It is the existing rule for turns, and needs no record of when the entry arrived |
| Does a first `Ready` join the back of the queue? | Only after `censorship_timeout_ms` since the close | That keeps the next holder stable after the first step. Pure arrival order would make every cascade's order a race, on which the colluding scenarios depend |
| How do others know that a mixer is slow? | By its waiver, with no new flag | It already sorts behind every first turn, in all three verifiers. Liars gain only that they need not relay, which they can refuse anyway. If over half have one, the lease names none, so 13 liars can make 8 slow mixers relay again |
| How does a mixer know? | It probes 8 other mixers, or its operator says so | Slow cores cost the same wherever they are in the queue, so only the link counts |

## The minimum machine under attack

No such machine was timed as a whole. Three cores of a shared machine were available.

| Method | Result |
| --- | --- |
| `run-slow-mixer starved`, **scaled**: 100,000 ballots on 6.25 Mbit/s, real processes, once, on overloaded cores | A step of **111 s**: 22 s to the output, and 87 s for about 6.4 copies. One chunk outlasts the hedge delay at this scale, so it is pessimistic |
| `SlowHolderBenchmark`: the bytes of 4,000,000 ballots, 7 replicas and 6 mixers, a link emulated in the process; a third of the relays hostile. Two warm runs | **63 s** and 5.2 copies, both times |
| The same, with only f + 1 backups asking the holder, and direct uploads waiting for an idle link | **41 and 40 s**, 2.7 copies. The two changes were not timed apart |

The model had assumed at most five copies. In fact any replica could draw every chunk from the holder, and a faulty one could get a second copy by reporting a failure.
So the 90 s did not keep the promise, and 1.5 times the 111 s would have let 13 mixers stall for 36 minutes. The relay was changed instead; the scaled run was not repeated.

The default stays 90 s: 9 s to fetch the input (calculated), 8.7 s for the output on AVX2 (measured at full size) and 41 s are 59 s, and the proof overlaps the upload. The successor's direct chunks came
later and can add 0.43 copy, or 5 s, which leaves a factor of 1.4. At the limit of f + 2.43 copies a step takes 68 s (calculated).

**A warning.** In the benchmark's cold first run, beside 47 other processes, receivers fell 30 s behind without any attack, and the holder sent 10.4 copies in 164 s before the change and 5.3 in 116 s after it.
With less contention it sent 1.0. The allowance does not cover replicas that slow. Nor does it cover flooding the holder's link.

A first link probe in a new process read 250 Mbit/s, shaped with `tc`, as 164 and 214 Mbit/s, so `preflight` reports its second. That was not measured again.

## The worst coalition

`run-coalition-search`, with 120 uniform strategies and 100 variants, verdicts after 10 s and one honest mixer that needs 60 s. No strategy omitted an honest mixer.
In the worst, each mixer spends its allowance, stays absent until the last verdict, and logs a false shuffle in its second turn.

| Leaders delay every entry by | The seal, **simulated** |
| --- | --- |
| 0.5 s | 1,802 s |
| 5 s | 2,047 s |
| 13 s, which is G(f) | 2,678 s |

The last two need faulty leaders to stay in office, or honest ones to fail again and again; consensus replaces a slow leader and keeps a timely one.

| Change | By itself |
| --- | --- |
| An allowance ends between two views | 143 s less at G(f) |
| Replicas check a staller's shuffle at once | About 280 s less, if that brings verdicts from 30 s to 10 s. Both times are assumptions |
| A replica's turn lasts both turns | 38 s **more** in the search. But on overloaded cores, honest replicas had lost 8 turns and 137 s in one run |
| An `Overdue` that also ends the second turn | Not built: a new state rule, for one entry's delay for each colluder |

Hill climbing from a random strategy stopped 100 s short, at valid shuffles before the seal, so the search starts from the worst uniform one.

## With real processes

**40 mixers and 7 replicas on three cores, with 200 voters and the target's timeouts,** once each. Each tally was exact, and every honest mixer shuffled. The second and third runs shared their cores with builds.
The last column is **calculated**: the stalls, plus 27 steps of 5 to 8 s, 30 s for the replicas and 28 s of decryption from `count-under-faults.md`, and 10 s for each false shuffle.

| Scenario | Stalls | Close-to-tally | At full size | Goal |
| --- | --- | --- | --- | --- |
| `stalling-thirteen-silent-mixers` | 448 s | 598 s | 641 to 722 s | 600 s, **missed** |
| `stalling-thirteen-mixers-send-heartbeats` | 1,191 s | 1,435 s | 1,384 to 1,465 s | 1,500 s |
| `stalling-coalition` | 1,238 s | 1,603 s | 1,551 to 1,632 s | 1,800 s |

The silent mixers post `Ready` twice, so each costs both turns. Dead ones would cost at most their first. The coalition is weaker than the search's, whose 1,802 s and the decryption **miss** 30 minutes by about 30 s:
its mixers use one turn, and its replicas stall no lease.

**Repeated on release 0.3.0,** two at a time on six busy cores, the three scenarios took 525, 1,272 and 1,336 s. `stalling-thirteen-dead-mixers` took 366 s, and 257 s alone on those cores; its 13 first turns of 13 s give 362 to 443 s at full size by the same calculation.
