# One schedule for fast, slow and hostile mixers

**Problem.** The four close-to-tally goals must hold with the same settings. They pull against each other, because a hostile mixer can
imitate a slow one. A link of 200 Mbit/s needs 10.6 s for a list and 5.1 s for a reply. In 0.1.0, a measured election of 1,000 ballots and
16 mixers took 11 s, 80 s with one staller and 348 s with five.

The tables are calculated or modelled for the target, assuming 4 s a step and 20 to 24 s for the start and the end.

| Option | Ten slow mixers (goal 360 s) | 13 mixers and 2 replicas (goal 600 s) |
| --- | --- | --- |
| One timeout of 8 s | All ten are omitted | About 520 s |
| One timeout of 40 s, in manifest order | 410 s | About 940 s |
| Two turns; the second ones share a budget of 240 s | 330 s | About 690 s |
| Two turns and one deadline, with leases that follow the logged proof | 335 s | 585 s |

| Case under the last option | Seconds | Goal |
| --- | --- | --- |
| No failure | 40 x 4 + 24 = 184; 177 with steps of 3.8 s | 180 |
| Ten slow | 30 x 4 + 11 + 10 x 18 + 24 = 335 | 360 |
| Three crash; three cheat | 268; 247 | 300 |
| Three stall twice and stop relaying | 184 + 3 x 32.6 + 16 = 298 | 300 |
| The worst | 30 x 8.8 + 15 x 18.6 + 42 = 585; a random search found 580 | 600 |

Under full attack an honest step takes 8.8 s, and 11.8 s at most, which leaves 1.2 s of its turn for a pause. Without failures, waiting for each verdict
takes 240 s and leasing early without merged sums 211 s. Without waivers, ten slow mixers take 467 s and two are omitted.

**Still over the goals.** Three mixers that combine stalling, a late `Ready` and cheating reach 334 s. Deliberately lagging relays add up to
100 s. Today's relay alone takes 4.7 to 5.8 s among 46 receivers, so measure the new one first. With 0.1% loss and 1,500-byte packets, loss-based
TCP carries about 11 Mbit/s a connection, so the relay needs BBR or many connections.

## What failed

| First draft | Why |
| --- | --- |
| Stallers share one wait, so that five cost at most twice one | A staller can send everything but the last byte. Only a deadline bounds that |
| A turn ends only if bytes are late | A holder sends them all, never posts `Shuffle`, and blocks the tally forever |
| Turns of 8 s, lost after 3 s without progress | Cold first steps took 8.3 to 11.1 s. Hostile relays push a third of the chunks onto the replicas and so remove 19 honest mixers |
| Batches of 8 that end at staggered steps, with challenges and bisection | Replicas never post 3 equal verdicts. A window of 4 is as fast, in 5 GB instead of 9 |
| One `Shuffle` for each trustee and input | A cheater logs a list with a false proof, and a colluder then proves it. The voided honest mixer can never answer |
| Rolling the state back on a rejection | It reuses a generation on two inputs, which reveals the permutation |
| First turns are always granted | Seven late `Ready` entries after the deadline take about 700 s |
| Commitments end at the close | Fifteen in the last second take 450 s of the replicas' uplinks |
| A deadline that follows the measured pace | Relays and leaders can raise it |
| Waiving by the speed of the commitment's upload | Forty concurrent uploads get 175 Mbit/s each, so everybody waives |
| Rotating the leader after the close | It keeps electing crashed and hostile replicas |
| Leasing one input to two mixers | It doubles every download |
| Relaying only live steps | A holder that serves a valid output only to five replicas costs 29 s, and its successor's turn |

## As built

Both manifest versions run one `Cascade`; `CascadeRules` holds their differences. `CascadeCoalitionTest` runs the real rules with modelled
times (honest steps of 8.8 s): 100 random coalitions of 13 mixers and 2 replicas all seal within 558 s, and remove no honest mixer.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How is a waiver encoded? | A new entry type or a trailing field: entries are decoded without the manifest | The high byte of the `u16` attempt, which version 1 never set |
| First turns before second turns | The queue's order alone, with waivers at the back: a voided first turn lands behind them | A second sort key |
| How does a voided mixer answer a repeated input? | The same entry: the log holds each entry once | The attempt in `Shuffle` counts voided leases too |
| How do verifiers name a shuffle? | By entry hash in every interface | By author, with voided ones in a separate list. Caches use the entry hash |
| A voided step that is being verified | Cancel it: the deferred sums may already include it | Let it finish, and never start one |
| An invalid step after a deferred, undecided one | Leave that one deferred: verdicts decide in order, so neither would be decided | Check its sums at once |
| Which gap in the log is a lost quorum? | 5 s: two stalling leaders could restart a turn forever. 13 s: a shorter outage consumes a whole turn | 5 s once for each lease, then 13 s |
| How long does a received `Shuffle` defer `Overdue`? | While any submission is in flight: a holder could repeat invalid ones | Only if the state admits it, and for the 13 s that f leaders can censor it |
| Who is "out of turns" for the commitment cut-off? | The status: below a floor turns continue, so one staller among exactly 21 commitments would block the other 19 for 100 turns | Anyone past the second turn |
| The cut-off in a rehearsal | 1 ms a voter: a rehearsal of 4,000,000 votes for 5 minutes, so it would end at the opening | None |
| Doubling below a floor | Three times, as in version 1: the longest turn would shrink from 864 s to 152 s | Five times, to 608 s |

**Wrong guess.** That an upload stops with its lease. It checked only that its shape was still expected, which holds when a voided holder gets
the next lease at once. The obsolete proof and upload then consumed that turn.

**Not built.** The upload probe: a mixer gets a waiver only by a late `Ready`, although the log accepts an explicit one.
The model's 8.8 s also assumes that the relay delivers each holder's input on time.
