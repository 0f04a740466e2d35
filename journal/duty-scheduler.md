# Scheduling a trustee's duties

**Problem.** Seven duties chose their own priorities through three helpers, once for a whole computation. The order of urgency was written nowhere and had no test.

| Option | Result |
| --- | --- |
| One thread that takes the most urgent item | Rejected. A lease holder or a replica can make a duty wait, which must hold up no other (`DutyCaptureTest`). Every read of a blob would have to become asynchronous |
| A dispatcher that starts duties on pooled threads | Rejected. It has as many threads whenever it matters, and one more hand-over |
| **A thread for each duty, and one policy for the cores** | `Trustee` lists each duty with its `WorkClass`. `PriorityPolicy` maps class and state to a priority before every parallel loop, and `JobQueue` picks the next job. Neither reads a clock |

No speed was measured. The monitors of `CascadePipeline` remain, so a mixer's own step can still wait for a paused duty that is decoding its logged input.
The first step always reads such a list, so its holder's preparation runs in the foreground.
