# The arithmetic of a merged step

**Problem.** A count in 180 s needs a fifth less CPU time in each step. This round gained about a twentieth.

**Result** of `StepBenchmark 4000000 1 8` on 8 pinned vCPUs of a 32-core Zen 3 (AVX2), in µs a ballot, three alternating runs.

| Phase | Before | After |
| --- | --- | --- |
| Sums, CPU | 4.85, 4.69, 4.83 | 4.05, 4.54, 4.36 |
| Sums, wall | 0.67, 0.66, 0.67 | 0.60, 0.67, 0.66 |
| Decompression and hashing, CPU (unchanged code) | 4.72, 4.41, 5.06 | 4.27, 4.50, 4.62 |
| Decryption share, CPU (unchanged code) | 29.6, 30.8, 29.6 | 29.6, 29.1, 29.7 |

`BatchedInput` now sums whole lists with windows of up to 19 bits, instead of eight segments: 40 additions a ballot instead of 47
(counted). Only three windows run at a time on 8 threads, which bounds the buffers. The phase by itself therefore leaves more idle time
and is no shorter; the gain needs concurrent decompression, which was not measured.

**Profile** before the change (JFR, 2,000,000 ballots, all 32 vCPUs busy).

| Phase | Shares of its samples |
| --- | --- |
| Decompression and hashing | Squarings 81%, multiplications 8%, SHA-256 4%, packing 2% |
| Sums | Products 64%, cache misses 11%, transposing and unpacking 8%, sorting 5%, inversions 2% |
| Share | Products 88%, inversions 3%, table selection 3% |

So encoding each list once, or sharing more sorting, could gain about 1% of a step; neither was built.

**Roofline.** The AVX2 multiplication has 109 operations for the two FMA pipes, or 55 cycles for four lanes, and the squaring 79, or 40 cycles.
At an assumed 3 GHz, a step's 770 products need 2.9 of its 9 µs. C2 adds about 180 moves to the multiplication's 215 arithmetic instructions.

**Tried.** CPU time relative to the old code, interleaved in one JVM. Identical code gave 0.96-1.07, and the runs of the first three rows
also saw a changing load.

| Change, by itself | Ratio | Kept |
| --- | --- | --- |
| Sums of 1,000,000 terms instead of 500,000 | 0.80-1.08 | no |
| 2,000,000 terms | 0.75-1.04 | no |
| 4,000,000 terms, one window for each thread | 0.71-0.86 | with shared windows |
| Gathering each row just before its first product | 0.98-1.02 | no |
| Batches of 1,024 or 4,096 | 0.98-1.02 | no |
| AVX2 kernels in 2 to 9 passes through a scratch array, 28 shapes | multiplication 1.07-1.53, squaring 0.90-1.20 | no |
| AVX2 columns ordered by stores, with each carry's offset cancelled by a bias; best of 8 shapes | multiplication 0.95-0.98, squaring 0.98-0.99, with subtrahends 0.83-0.94 | no |
| AVX-512 (Zen 5, one run): vector shift counts, estimated digit products, offsets whose biases sum to 0 mod p | decompression 0.95-1.02, share 0.98-1.01 | no |

The ordered columns were timed with raised C2 node limits. With the default limits, similar multiplications did not finish their warm-up.

**Wrong guesses.** That instruction counts decide on AVX-512: about a tenth fewer changed nothing. And that short passes avoid spills: C2
still spills in them.
