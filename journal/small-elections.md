# Small elections with the Bayer-Groth proof

**Question.** The proof has fixed costs, and its factors are computed after the close. Does the new default slow small elections down?

**Method.** `./mixvote demo --voters N`, with 7 replicas and 5 mixers on one otherwise idle machine of 32 AMD EPYC vCPUs. `240f5e81` and `f7b48a0c` ran
alternately, three times each. Every audit passed. Figures are medians and ranges.

| Voters | Figure | Terelius-Wikström | Bayer-Groth |
| --- | --- | --- | --- |
| 10,000 | Close-to-tally, s | 4.3 (4.2 to 4.9) | 5.2 (5.0 to 5.2) |
| | Before the opening, s | 9.6 (9.6 to 12.1) | 6.1 (5.8 to 6.8) |
| | Cast p99, ms | 1,072 (726 to 1,113) | 1,154 (1,153 to 1,157) |
| 100,000 | Close-to-tally, s | 12.4 (12.3 to 13.1) | 11.5 (11.3 to 12.0) |
| | Before the opening, s | 26.1 (24.9 to 28.9) | 9.2 (9.1 to 9.7) |
| | Cast p99, ms | 359 (250 to 384) | 575 (555 to 582) |
| Both | CPU seconds | 2,662 (2,579 to 2,811) | 2,061 (2,025 to 2,075) |

**Worse.** 10,000 ballots close 0.9 s later, and the cast p99 of 100,000 rose by 0.2 s. Neither was profiled. The p99 falls in the first seconds of casting (guessed),
which now follow a shorter warm-up of the JVMs.

On 4 cores, the default demo's 17 s were 10.7 s from the first decoded input to the last tally step. The rest probably belongs to the casts, which were 4 s late at the median.

## The profile

**Method.** The same demo at `--rate 1000` on 4 vCPUs of a busy VM, with each thread's CPU time by phase, and JFR on one replica and one mixer. Identical runs differ by 10%.

| 10,000 voters | `240f5e81` | Before | After |
| --- | --- | --- | --- |
| Before the opening, s | 36.3, 36.9 | 35.1, 43.2 | 29.0, 30.0 |
| Close-to-tally, s | 11.0, 12.2 | 12.3, 12.5 | 11.6, 12.0 |
| CPU seconds of 7 replicas until they serve | 37.8 | 37.0 | |

1. The commitments had opened every trustee's blob connections. Without them, replicas did TLS handshakes during the count. `ConnectionDuty` now opens them before the close.
2. Eleven kernels waited for the compiler at once, each running boxed code: 42% of a replica's samples before the opening. Alone, two at a time take 3.3 CPU seconds instead of 5.3; one at a time take 3.1, but over twice as long.
3. The cast p99 falls in the first 4 s, and later seconds have about 100 ms. With 99,999 voters, one replica and one mixer, the load generator used over half of the CPU time of the first 3 s, and its optimizing compiler
   about half of that, in both versions. The first second's p99 was 1.4 to 2.3 s for the release and 2.4 to 3.5 s now, in three runs each. That difference is unexplained.

**Wrong guesses.** That the proof's fixed costs matter: after the warm-up, a first step of 9,500 ballots takes 160 ms on 4 cores, and a warm-up twelve times as large saves 30 ms.
That `CastingWarmUp`, which demos skip, would lower the p99: on these cores it was 3.0 s with it and 2.0 s without, in one run each. That a replica needs more CPU time to start than in the release.

## Again on 32 cores

`240f5e81` and `7e1cdb10` ran the default demo alternately. The host withheld 59 to 1,398 vCPU seconds a run, mostly from the newer build, so **the goal is still not shown**.

| | `240f5e81` | `7e1cdb10` |
| --- | --- | --- |
| Close-to-tally of 10,000 ballots, s | 4.8, 11.8, 5.6 | 7.7, 7.6, 5.3 |
| Of 100,000 | 17.7, 15.3, 14.8 | 22.9, 13.9, 19.5 |
| Cast p99 of 100,000, ms | 470, 1,195, 250 | 3,639, 1,383, 1,658 |
| vCPU seconds withheld | 440, 1,398, 59 | 1,291, 523, 480 |
