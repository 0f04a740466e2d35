# The second verifier on 32 threads, and at 2^26 voters

**Problem.** It had run only on 2 threads, refused Terelius-Wikström elections above 250,000 voters, and had never seen a roll above 1,000,000.
All figures are from 32 EPYC vCPUs (family 26) with a load average of 30 to 90 from other work, where the CPU time of one job varied by 30%.

## Where the time goes

1,000,000 voters, 2 Bayer-Groth shuffles, 32 threads. The process got at most 18 cores.

| Phase | Wall | CPU | Main thread | Peak resident memory |
| --- | --- | --- | --- | --- |
| Roll and log | 63 s | 910 s | 43 s | 2.1 GiB |
| Both shuffles | 99 s | 1,480 s | 4 s | 6.8 GiB |
| Decryption | 43 s | 350 s | 3 s | 5.1 GiB |

At 4,000,000 voters and 40 shuffles this gives 34 CPU hours, 96% of them in shuffles; the earlier run on 2 threads gave 26. The main thread limits only
the replay, to about 3 minutes at that size. Its profile is flat, so it was left alone. A run of 4,000,000 voters needs 11,000 CPU seconds even with 2 shuffles, which were not free.

| What kept threads idle | Change | Gain |
| --- | --- | --- |
| A proof's product argument is one task, and both pending proofs reached it at the same time | The next proofs' arguments run during the current proofs' lists | Avoids about 25 s with 30 idle threads for each pair of shuffles at 4,000,000 voters (calculated) |
| Shards were checked one by one, each with 9 segments; the run above used 8 cores there | Several shards at once | Not measured |

The pipeline also raised a failed read before the pending results of earlier items, so the reported failure could depend on `--threads`. It now keeps the order.

## Arithmetic

Three processes on one core at the same time, each with 5 sums of 32,768 terms. Alternating runs were useless under this load: one gave the new code as slower.

| Sum of products | CPU time for each term |
| --- | --- |
| One inversion for each round of additions | 128 µs |
| Batches of 512 additions, with plain BigInt operators | 113 µs |
| And signed digits | 109 µs |

A whole run of 40,000 voters and 1 shuffle gained only 3%, 3% and 11% in three such pairs, because ballots and decompression dominate it.
The guess had been 40% for the sum. A multiplication takes 80 ns and its `%` 210 ns, so six of each remain most of an addition.

Not taken: `ECDH.setPublicKey` decompresses in 30 µs instead of 44, but is deprecated. A smaller young generation gained nothing. Field arithmetic in WebAssembly
should be about five times as fast (estimated), but the goal does not need it, and it would be the least readable part of a program that exists to be read.

## Terelius-Wikström proofs in segments

The challenges hash decompressed points in order. Workers now encode segments as byte trees, the main thread hashes them, and a second pass sums the equations.
So every point is decompressed twice. The generators, and the kept points of each pending shuffle, take 33 bytes a voter.
260,000 voters with 8 commitments and 1 shuffle took 163 s, 1,978 CPU seconds and 7.6 GiB on 32 threads: about 0.7 ms for each voter and proof, against 0.5 ms before on another machine.

## Engine limits at 2^26 voters

Parts were run alone at that size with Node.js 20; a whole election was not.

| Part | Result |
| --- | --- |
| The roll, 2,214,592,512 bytes in one array, and the search for repeated keys | Finds a repetition at the last index; 139 s, 4.7 GiB |
| The current ballots and the input list of 2^27 records | Correct at both ends of both halves; 30 s, 7.4 GiB |
| A proof's head with 2^20 columns, the commitment key and the first equation | Fits a heap of 1 GiB, now that a sum of more than 65,536 terms is split; 212 s |
| Reissued keys | Were in a `Map`, which holds 2^24 entries. They are now outside the heap |

The page needed no change: it reads 9 digits and uses no 32-bit operator on an index. A test votes as number 67,108,863.

The import cycle in `web/src/verifier` was already broken. A planted type-only import failed oxlint's `import/no-cycle`, which `./test lint` runs.

## 4,000,000 voters

An `ElectionBenchmark` archive with 8 shuffles was verified once at `d403a9e4`, under `SCHED_IDLE` beside fault scenarios and builds: 1,809 s, 22,917 CPU seconds and 9.1 GiB. The log took 234 s.
Five times that CPU time, which overstates the log and the decryption, is 32 hours, or 60 minutes of 32 vCPUs. A run with 40 shuffles was stopped after 7 minutes, because it slowed the fault scenarios beside it.
