# The voter's state and requests

## Problem

In 0.1.0 each screen kept its own state and wrote to storage as a side effect. One voter saw another's "saved", a code stayed
in the first letter's tab, sending stopped with its screen, and the idle timer paused while a device slept.

## Decision

One pure reducer holds every transition. A store in each tab runs it, starts the tasks that the state needs, and drops the
result of a task whose step has been replaced. The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What do tabs share? | A random session id and the pending ballots, read before every event | The whole state over a `BroadcastChannel`: the next person's new tab would get the last voter's choices, and a frozen tab can miss a message |
| When is a receipt restored? | On a reload within the session, and then checked | Always, with a warning: that was 0.1.0. Never: phones discard tabs |
| Who learns a late outcome? | Whoever enters that voter's codes | The next visitor |
| What does a sign-in show? | "You have already voted", with the time and fingerprint | A green "saved": a voter whose revote was lost would take it for the revote |
| Whence the time? | f + 1 equal answers of `/v1/times` | A receipt for the block's tick: it proves only that some tick precedes the ballot |
| A repeated tap? | An overlay at the tap's position for 1.5 s | The click count, which misses taps 0.8 s apart. Disabling the whole screen, which delays everyone |
| The test code? | The randomness, the answers and a checksum: 64 symbols for two questions | A checksum on the 132 case-sensitive characters. The ciphertext in them was redundant, since the fingerprint binds it |

## What failed

- The property test (150 seeds of 200 actions) found a fault in the first reducer at seed 20. A sign-in's answer that was
  in flight while its tab was hidden was shown as current on return. A return now restarts the lookup.
- Hedges and failovers first had a budget of f each. In simulated time, a board of 7 that refused everything then got 5 casts in
  the first second. With one shared budget it gets 3.
- Reporting each click to the store rendered the page before the radio button's change event, and undid the selection.

The hedge delays come from the latency goals, and are tested only in simulated time.
