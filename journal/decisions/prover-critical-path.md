# The prover's critical path

**Problem.** A count in 180 s leaves 3.9 s for a step. In [the full-size run](bayer-groth-full-size.md), proving alone took 3.9 s, and the factors 1.6 s.
The goals on 8 cores were 2.5 s from the output to its proof, 0.4 s from the last input byte to the output's id, and 1.2 s for the factors.

All figures are from 6 pinned vCPUs of an AMD EPYC (Zen 5) whose other 26 were overloaded. The same code varied by 20% between processes, and by up to
9% between two class loaders of one. "µs" is CPU time for each ballot; half of it is seconds for 4,000,000 ballots on 8 cores.

## Result

3,000,000 ballots on 6 cores stand for 4,000,000 on 8. The input arrived at an even rate from 1.0 to 3.6 s after its id, and nothing else ran. Seconds, over three
alternating processes of three steps each, after a trustee's warm-up:

| | `97755e05` | Now |
| --- | --- | --- |
| Factors | 0.79 to 1.20 | 0.92 to 1.09 |
| Last input byte to the output's id | 0.19 to 0.26 | 0.18 to 0.29 |
| Output's id to the proof's id: median (range) | 3.09 (2.39 to 3.45) | 2.71 (2.46 to 3.01) |
| The same in 28 other steps of the new code, with varied settings | | 2.5 (2.2 to 3.0) |
| Peak live heap of a step of 4,000,000 ballots, with its encoded output and without the tables | 1,564 MiB | 1,319 MiB |

Interleaved in one process, four proofs of 4,000,000 ballots with their block sums at hand took a median of 4.65 µs against 4.95, and the median ratio was 0.98.

So the old code met two goals when undisturbed, and the new proof is at the third, not safely below it. If the masks and block sums cannot run while the input
arrives, they add up to 1.4 s. That is what the first mixer pays: its step needs 5.3 s of all cores, with the decoding.

| Part of the proof | µs | Additions a ballot |
| --- | --- | --- |
| `cB`, with the exponents | 1.0 to 1.2 | 16.5 |
| `cP`, with `D` and `P` | 0.9 to 1.1 | 16.2 |
| Zero and single value arguments | 0.3 | |
| The round | 1.8 to 2.1 | 33 |
| Block sums of the last segment, which cannot start earlier | 0.3 | 4 |

**Roofline.** The six products of an addition take 21 ns in a loop of their own, so these 70 additions need 0.73 s. They take 55 to 60 ns each. In a commitment, products
have 46% of the samples, cache misses on points 19%, sorting 17%, transposing and unpacking 6%, and inversions 4%. A C loop needs 1.5 ns for a random cache line within 8 MiB
and 8 to 10 ns beyond 32 MiB, with or without huge pages.

## Changes, each by itself

| Change | Result | Kept |
| --- | --- | --- |
| Karatsuba's method over the zero argument's rows: about 2,050 products a column instead of 4,290 | 0.48 to 0.25 µs; on AVX2, 1.41 to 0.70 | yes |
| One AVX-512 kernel loads, transposes and unpacks points | Sums and factors: 0.95 to 0.98 of the time | yes |
| Sums read the output through the permutation, instead of from a copy | The same time, without 256 bytes a ballot of garbage | yes |
| `D` in the array of `b`, `R` in that of `P`, folding in place, `kF` encoded when it is read | Time within the noise; most of the saved memory | yes |
| Linked lists instead of the counting sort and the transposed plan | 1.02 to 1.08: following a link misses the cache | no |
| No reference store, and so no G1 fence, in a batch addition | 0.99 to 1.02 | no |
| No touch loop before the new load kernel | 1.06 to 1.13 | no |
| All points within 1 MiB, with wrong results, as a bound on any gain from locality | 0.83 to 0.86 | |
| Batches of 1,024 | 1.01 to 1.03 | no |
| Sums of 500,000, 2,000,000 and 4,000,000 terms | 1.06, 0.97, 0.97 | no |
| Vector shift counts; constants as literals | Products: 1.00 to 1.03; 0.98 to 1.00 | no |
| Both, without the columns' constants, with wrong results | Squaring 0.97, multiplication 0.93 | no |
| Rows aligned to cache lines | 0.97 to 1.00; on AVX2, 0.93 to 1.03 | no |
| A second thread for block sums; a tenth of the background delay | No change: they keep up, with the cores 80% busy | no |
| Eight times the warm-up | The first step compiles for 0.25 s instead of 0.85; no change in its duration | no |

**Wrong guesses.** That the copies and allocations were a tenth of the proof. That a sort with sequential writes is cheaper: the points evict everything from the
level 3 cache, so its random reads went to memory. And that the collector's fence was the 3% that the profile showed beside it.

**Verification did not get faster** beyond the load kernel: 1.7 µs to decode and 1.9 to check and sum, or 3.6 and 3.1 to 3.7 on AVX2. Squarings are 85% of decoding (calculated).

## `round_limit`

Medians of three steps of `ProverBenchmark 4000000 R 3`. The period is calculated for 8 cores and 110 MB/s: the larger of the wire's time, and half of the
sum of that, the proof, and 0.85 s for the last block sums, the encoding and latencies.

| `round_limit` | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Masks and block sums, µs | 3.1 | 2.8 | 2.6 | 2.6 |
| Proof after those, µs | 2.6 | 4.2 | 6.1 | 8.2 |
| Verification without decoding, µs | 1.8 | 1.9 | 2.0 | 2.1 |
| Proof, MB | 136 | 72 | 40 | 24 |
| Wire, s | 3.64 | 3.05 | 2.76 | 2.62 |
| Period, s | 3.64 | **3.05** | 3.33 | 3.79 |

The default stays 1.

## Decompression hints

The prototype's decoder on today's kernels: medians of three runs of 2,000,000 ballots. A hint is the sum of the y coordinates of `k` points.

| `k` | No hint | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Decoding, µs | 1.67 | 0.15 | 0.20 | 0.24 |
| On AVX2 | 3.27 | 0.26 | 0.31 | 0.41 |
| Wire, seconds a step (calculated) | 0 | 1.16 | 0.78 | 0.58 |

**Not shipped.** At the target, `k = 4` frees 0.7 s of cores that have time, and adds 0.58 s to the wire, which sets the period. On AVX2 it frees 1.4 s, but proving sets the period there,
and only one decoding lies in two periods: a gain of about 0.4 s in 9.4 (calculated), and a loss at 250 Mbit/s. An audit has no hints, because the board stores none.

## Not built: 128-bit exponents

Independent 128-bit values, derived from `x`, could replace its powers, as in the Terelius-Wikström proof. That halves `cB` and the first round: a third of the proof's
time, or 0.75 s (calculated), for no further byte. The soundness error of a hash query would grow from 2^-234 to 2^-128, and the protocol would no longer be the one that was
reviewed. The wire sets the period at the target, so the protocol stays. It is the only large gain that is known for the proof.
