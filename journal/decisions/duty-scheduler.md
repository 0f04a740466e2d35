# Scheduling a trustee's duties

**Problem.** Seven duties chose their own priorities through three helpers, once for a whole computation. The order of urgency was written nowhere and had no test.

| Option | Result |
| --- | --- |
| One thread that takes the most urgent item | Rejected. A lease holder or a replica can make a duty wait, which must hold up no other (`DutyCaptureTest`). Every read of a blob would have to become asynchronous |
| A dispatcher that starts duties on pooled threads | Rejected. It has as many threads whenever it matters, and one more hand-over |
| **A thread for each duty, and one policy for the cores** | `Trustee` lists each duty with its `WorkClass`. `PriorityPolicy` maps class and state to a priority before every parallel loop, and `JobQueue` picks the next job. Neither reads a clock |

**Wrong guess.** That paused verification still slows a mixer's step. With 2,000,000 ballots on 4 cores, its tasks took at most 0.2 CPU seconds after the factors, and up to 1.6 while they began,
because a running task is not preempted. Longer delays before idle tasks gained nothing.

No speed was compared with the former priorities. The monitors of `CascadePipeline` remain, so a mixer's own step can still wait for a paused duty that is decoding its logged input.
The first step always reads such a list, so its holder's preparation runs in the foreground.
