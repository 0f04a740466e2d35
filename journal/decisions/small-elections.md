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

## Where the time goes

**Method.** The nodes' step logs and the clients' history, on an idle VM of 32 vCPUs (family 25, AVX2). Medians of three alternating runs, in seconds; the runs are in
[the manual](../../docs/performance.md#demos). The earlier 7.6 and 19.5 s were mostly the host's noise: on a calm Zen 5 machine, `09a546b2` took 5.0 and 10.8 s in one run each.

| Phase | 10,000: `240f5e81` | `877b7c96` | 100,000: `240f5e81` | `877b7c96` |
| --- | --- | --- | --- | --- |
| Closing time to the decoded input | 1.23 | 0.18 | 1.53 | 0.41 |
| Five steps | 1.81 | 2.64 | 7.28 | 5.82 |
| Last verdicts and shares | 0.71 | 0.70 | 3.24 | 2.90 |
| Combination, aggregate shares and result | 0.66 | 0.78 | 1.20 | 0.99 |

**The closing tick.** An idle leader proposed only after the tick interval, so the count began a second after a rehearsal's close, and up to a second after a scheduled one.
It now proposes at the closing time. That gains 1.05 s by itself, and is why 10,000 ballots are level with the release.

**Still worse.** The five steps of 10,000 ballots take 0.8 s longer. A proof has about 320 row commitments whatever the list, and takes 0.16 to 0.32 s beside eleven verifiers, against 0.04 to 0.16 s.
Such a list is not relayed either, so no mixer starts early. With 100,000 ballots, twelve nodes that multiply their shares on the same 32 cores take 2.3 s in both versions.

**Casting.** In the first 4 s, compilers used 52 of 78 CPU seconds: 40 in the replicas, and 10 in the load generator (one run on a busy machine).
`CastingWarmUp` skipped rolls below 100,000 and shared hosts, and sent one request at a time. It now runs with four cores for each replica, and concurrently. It does not reach consensus or the generator.
The cast p50 of 10,000 voters is lower than the release's in five of six pairs of runs, but the p99 is not distinguishable. An earlier series, of `0e7e21e7`:

| | `240f5e81` | `0e7e21e7` |
| --- | --- | --- |
| Close-to-tally of 10,000, s | 4.5, 4.4, 4.4 | 4.2, 4.0, 4.4 |
| Cast p50; p99, ms | 482, 304, 229; 1,163, 947, 623 | 136, 118, 284; 800, 780, 1,145 |
| Close-to-tally of 100,000, s | 13.5, 12.7, 13.4 | 10.2, 10.6, 9.9 |
| Cast p99, ms | 467, 284, 356 | 365, 176, 318 |

**Also changed,** without a run of their own: `ConnectionWarmer` serves every relayed list, and `CountWarmUp` uses the count's list types, combines shares and sums plaintexts.

**Wrong guesses.** That the prover and the verifier are cold at the close. In one JVM on 3 cores, the first proof of 9,500 ballots after the warm-up took 118 and 127 ms, and the next three 90 to 136 ms. With 95,000 it took 499 and 649 ms, against 277 to 628.
The count's own compilation was 40 of 109 CPU seconds with 30,000 voters, twice the arithmetic workers' time; what it compiles was not determined. Link probes do not run below 500,000 voters.

**Not done.** Warming up the load generator would lower the p99 without helping a voter.
