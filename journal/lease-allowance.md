# One lease policy, and an allowance for each mixer

**Problem.** The decisions that can omit a mixer were spread over `OverdueDuty`, `TurnTimer` and `MixerExtensions`, and the simulator had a rule of its own. Each mixer with
heartbeats could hold the count for 17 minutes. `stall-bound.md` has the variants that failed in the model.

**Built.** `LeasePolicy` takes views, heartbeats and a clock, and answers the three questions of a replica: post `Overdue`, post `Ready`, withhold its own shuffle. Each simulated
replica runs it, and a new invariant requires every mixer that neither cheats nor stalls in the sealed cascade. Under version 4 it charges `Allowances`; older manifests keep their budget.

| Question | Choice | Why |
| --- | --- | --- |
| Is the allowance a state rule? | No. The manifest has an optional `allowance_ms`, and replicas measure it | The log cannot show durations that no leader controls |
| Which gap is charged? | Only one between two views that both show the lease | Charging the gap in which a lease ended would bill an honest mixer for a stalled board |
| Refund of a censored entry | One G(f) is added while the replica holds a valid shuffle | It is the existing rule for turns, and needs no record of when the entry arrived |
| Does a first `Ready` join the back of the queue? | Not built. The queue stays in manifest order | A waiver already moves a slow mixer to the back, and under an allowance it costs that mixer no time. Arrival order would make the cascade's order a race |

**Not measured.** The least default, 90 s, is 1.5 times the model's 61 s for the minimum machine under attack. No such machine has been timed, and nothing yet makes a slow mixer
post a waiver, stop relaying or put its own input first.
