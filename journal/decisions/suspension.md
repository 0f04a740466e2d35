# An outage across the close

**Problem.** The first tick after an outage closed the polls, so a signed postponement was refused and a partial result was
decrypted. The postponement failed in the case for which it exists.

## What is an outage

A coalition within the trust model must not be able to suspend an election. The longest gap that f replicas can cause: a block
with the earliest tick stays undecided for their f rounds, and the next comes in their last round with the latest tick. The
threshold is 2 × (skew + tick interval + (f + 1) rounds), and at least 40 s. That sum is 36 s for 7 replicas, but 100 s for 31,
so a fixed 40 s would have been wrong. `TickCoalitionTest` runs this attack on the real consensus with offsets of 4 s and got
a gap of 16.7 s. With offsets of 4.8 s the attacker lost the lead at once.

## Uptime

| Most that a tick adds | Judgement |
| --- | --- |
| 3 s | A leader that stands still and then jumps 10 s is credited 3 s: 198 s of uptime in 600 s on release 0.1.0 |
| 2 × skew + tick interval, 11 s | The leader can also propose as round 0 expires, 2 s later, and lose 2 s in 13 |
| That plus round 0's longest timeout, 13 s | Chosen |

The price: an outage now consumes up to 13 s of a lease or of the grace, and a lease is one skew longer.

## Details that the first design missed

- A rehearsal closes with a time that has passed. After any outage that would have suspended it, so only the tick that first
  reaches the closing time can suspend.
- A postponement keeps the window. It may have been signed long before the board returned, and leave voters only seconds.
- Replicas without a quorum answered 503, so nothing was ever pending. Their mempool would not do either, since repairing an
  outage usually restarts them. They now store a signed postponement on disk.
- `postpone propose` took a board time past the closing time for a close, and needed f + 1 replicas.
- A postponement without a sequence number would need no knowledge of the board. It was not built: an abandoned proposal would
  stay valid for ever.
