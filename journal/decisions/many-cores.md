# The count on 32 cores

**Problem.** Shuffling, proving, verifying and decrypting should run 24 times as fast on 32 cores as on one. **They run 16 to 20 times as fast,** on a machine whose ceiling is 25.

## Result

`ProverBenchmark` on 32 otherwise idle Zen 5 vCPUs, in wall microseconds a ballot. The 32 threads' figure at 4,000,000 is the median of three steps, and the others are one step each.

| Phases | 4,000,000 on one vCPU | On 32 | Speed-up | 40,000,000 on 32 |
| --- | --- | --- | --- | --- |
| Ceiling | 3.545 | 0.141 | 25.1 | 0.131 |
| Factors, re-encryption and encoding | 3.442 | 0.189 | 18.2 | 0.190 |
| Masks, block sums and proof | 6.905 | 0.345 | 20.0 | 0.378 |
| Decoding and verification | 3.363 | 0.190 | 17.7 | 0.187 |
| Decryption share | 9.111 | 0.554 | 16.4 | 0.554 |

Except in encoding, 22 to 30 threads are runnable in these phases, but each needs 1.2 to 1.8 times the CPU time that it needs alone. The vCPUs probably share cores. Ten times the ballots take at most 11.0 times as long here, so
the 14- and 15-fold growth in [the national run](national-run.md) does not come from these loops alone.

While the changes below were made, the machine had a load of 38 to 95 from other work.

## Method

`ProverBenchmark` prints, for each phase, the mean number of threads that ran or waited for a core, from Linux's `schedstat`. Unlike CPU time over wall time, it does not fall merely because
other processes have the cores. It still falls when a preempted thread holds up a barrier. The phase `ceiling` has independent tasks within the caches, and so shows what the machine allows.

40,000,000 ballots on 32 vCPUs at a load of 38 to 49, one run, with the first four changes below:

| Phase | CPU, µs a ballot | Runnable threads | Share of the ceiling's |
| --- | --- | --- | --- |
| Ceiling | | 28.7 | |
| Factors | 1.90 | 23.2 | 81% |
| Decoding and re-encryption, before it read in the order of arrival | 1.93 | 13.5 | 47% |
| Encoding | 0.26 | 12.7 | 44% |
| Masks | 1.25 | 28.6 | 99% |
| Block sums | 2.26 | 23.5 | 82% |
| Proof | 5.47 | 27.9 | 97% |
| Decoding for verification | 1.88 | 11.0 | 38% |
| Verification | 2.35 | 21.7 | 76% |
| Decryption share | 13.12 | 28.0 | 98% |
| The share's proof | 1.09 | 4.7 | 16% |
| Aggregate; the plaintexts' sum | 0.73; 1.00 | 15.6; 14.0 | 54%; 49% |

The heap was not touched beforehand, so the phases that allocate also paid for page faults in single threads.

## Changes

| Serial part | Change |
| --- | --- |
| A barrier after each batch of 32,768 records, which is under 1 ms of 32 threads | `runPipeline` keeps several batches running: an eighth of the threads, and half of them after the run above |
| The pool's lock, taken for each task of 0.2 ms | A worker keeps a foreground job until it has no task left |
| Clearing a segment's arrays, and sorting 16 windows on 32 threads | The next array is cleared meanwhile. From 16 threads on, a verifier's and a decryption's segments overlap. On fewer, a worker that ran a background segment would be missed by the shuffle |
| The permutation's unpredictable branch, which also serialized its cache misses | Draws are selected without a branch, and swapped in a loop of their own. The permutation is the same |
| Hashing the permutation, then clearing the factors | Concurrent |
| Three groups of mask commitments; the prover's segments | One loop; overlapped like the verifier's |

**No gain is shown for any one change.** On 4 vCPUs, the medians of six alternating runs of 2,200,000 ballots differed from those of `0eedd359` by -10% to +6% of each phase's CPU time,
within ranges of 10 to 30%. Runnable threads in decoding went from 3.76 to 3.83. So the critical path of a mixer with 8 cores is not measurably shorter or longer.

## What stands in the way

- A share's proof hashes its shard and its points in one SHA-256 each, as the released formats require. The result does not wait for it, unless slices fail.
- Fisher-Yates is sequential, and the factors must derive from its result.
- One thread reads, copies and, from a disk, hashes a list's chunks. 32 threads decode about 1.2 GB of them a second.
- If 32 vCPUs are 16 cores with two threads each, the ceiling itself may be below 24.
