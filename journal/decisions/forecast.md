# The forecast of the result

**Problem.** The status named the awaited node, but neither until when it is awaited nor when the result would come.

**Decision.** Each replica computes both from its own view, so they are claims and stay outside the signed text: a deadline depends on heartbeats and on a local clock.

| Term | Estimate | Why |
| --- | --- | --- |
| A step | The mean over all adjacent pairs, without the first step | Two mixers overlap, so single intervals alternate. The median would miss the long tail: 6.0 s against a mean of 6.9 s in [the first full-size run](bayer-groth-full-size.md) |
| A stalled step | Pairs above three times the lower quartile are left out | Among the first five steps, one stall is in two of the three pairs, so the median is no scale |
| The last verdict and decryption | Three steps | 2.9 in that run. On AVX2 it was 6.5, because of one slow replica |
| Before the second step | 0.3 s and 1 µs a ballot | Nothing is measured yet |

**Measured.** One `demo` with 20,000 ballots, 12 mixers and 4 replicas, all on 3 shared cores, took 27.9 s from the close. The forecast was 79% and 75% short after steps 0 and 1,
4% after step 2 and 13% after step 5; steps grew from 1.5 to 2 s. `benchmarks/full_size_report.py` prints this comparison for a full-size run.

**Wrong guess.** That the deadline of a failed mixer is also its expected wait. One that was paused just before the close still had recent heartbeats, so with 4 mixers
the result was announced 18 minutes ahead and came after 35 s. The deadline is still that bound, but the forecast now assumes the grace or the turn until it has passed.
