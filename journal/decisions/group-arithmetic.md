# Group arithmetic in Java

**Problem.** Forty shuffles of 4,000,000 ballots in five minutes allow about 12 µs of CPU per ballot and step on 8
cores. Verificatum with its native library took 386 µs to shuffle after precomputation and 660 µs to verify.

**Options**, per multiplication in P-256's field, from prototypes on one noisy Zen 5 vCPU with JDK 25:

| Option | Time |
| --- | --- |
| Bouncy Castle | 39 ns |
| Plain Java, 5 limbs of 52 bits | 35 ns |
| Vector API, 9 signed limbs of 29 bits, AVX-512 | 4.6-6.1 ns |
| The same on AVX2 | 23 ns; 14 ns with unsigned 32-bit operands |
| Operands sign-extended from 32 bits | 9.5-17 ns; 20 ns on AVX2 |
| No vector bounds checks | no gain |

**Wrong guess.** Six multiplications predicted 21 ns for a batch-affine addition. The first prototype took 198 ns, and
80-90 ns once points were packed: moving them costs more than adding them.

**Choice.** The Vector API with one element per lane, and batch-affine addition. P-256 lets Verificatum's verifier
check our proofs; Ristretto was not measured. The decisions that followed are in [field-kernels.md](field-kernels.md),
[point-movement.md](point-movement.md) and [kernel-warm-up.md](kernel-warm-up.md).

**Result** at commit 8153fd7, from `./mixvote benchmark --ballots 1000000`. The unit is one operation of
`openssl speed ecdhp256` on the same machine.

| Machine | Step cost (goal 0.57) | Decryption share (goal 0.3) |
| --- | --- | --- |
| 32-core Zen 3 (AVX2), 1 thread, three runs; 52-56 µs an operation | 65-66 µs: 1.2 | 31-32 µs: 0.58 |
| The same, 8 threads, three runs beside those | 71-83 µs: 1.3-1.5 | 37-42 µs: 0.7-0.8 |
| Overloaded Zen 5 vCPU (AVX-512), commit 7eb522e, 500,000 ballots, one indicative run | 58 µs: 0.96 | 22 µs: 0.36 |

Eight threads ran a step 4.5 to 6.1 times as fast as one, and a decryption share 5.7 to 6.5 times. Both cost goals are
missed, and no idle AVX-512 machine was available.

**Distance to the roofline.** On Zen 3, 56% of the benchmark's profile is in the multiplication and squaring kernels, 9%
in first touches of the heap and 8% in loading points. A step's 3,200 products would take an estimated 18 µs at the AVX2
roofline, of the 31 µs that the goal allows. A step has 7 fixed-base multiplications, 14 multi-scalar multiplications and
5 decompressions per ballot, and the benchmark adds the derivation of the generators, so on AVX2 the goal needs fewer
operations as well as faster ones. Equal points under equal scalars, the worst input for buckets, took 2.06 µs a term
against 2.25 µs for random input (one JMH run, 1,000,000 terms).

## Second round

From commit 1bc2a08 to ee319bb, a step of 1,000,000 ballots on 8 Zen 5 vCPUs went from 50-60 to 34-38 µs a ballot, and a
decryption share from 20-21 to 15-17 (three alternating runs). On one Zen 3 thread the step went from 62-70 to 52-53 µs.
Part of this is a longer warm-up, not faster code: the compiler's share of the measured step fell from about 2 µs to 0.6,
and less heap growth falls into it. Without either effect, in CPU µs per element on 8 busy vCPUs (medians of nine
interleaved runs in one JVM; a range is two copies of the same code):

| Commit | Decompression | 3 MSMs, 152 bits | MSM, 256 bits | Fixed base | One secret scalar |
| --- | --- | --- | --- | --- | --- |
| Before | 1.42 | 3.4-3.8 | 1.7-2.0 | 1.3-1.5 | 20-23 |
| 81304c3: limbs in doubles, larger chunks and batches | 1.29 | 2.8 | 1.6 | 1.2 | 20 |
| 39aabd9: 52-bit limbs | 1.12 | 2.2 | 1.3 | 1.0-1.1 | 16-17 |

| Other change | Gain by itself, from profiles |
| --- | --- |
| Scalar arrays in rows, instead of an object for each result | about 2 µs a ballot to 1 |
| Reading records while the last batch is decoded, hashing `B` while `B'` is computed, and waiting callers that help nested jobs (together) | idle time of 8 threads from 19% of a step to 11%; 17% and 28% in two later runs, the second mostly from page faults |

**Profile** of a step of 1,000,000 ballots on one Zen 5 thread, in µs a ballot. The roofline is 13.7 vector operations
per ns and 11 ns for a random cache line, both measured, times estimated counts.

| Part | Measured | Roofline |
| --- | --- | --- |
| About 2,000 multiplications and 2,150 squarings | 13.4 | 7 |
| Loading about 350 points | 5.4 | 3.9 |
| First touch of the growing heap | 2.6 (0.1-15 in other runs) | 0 |
| SHA-256 of about 2,500 bytes, and AES | 1.9 | 1.8 |
| Sorting digits | 1.1 | |
| Compiler and collector | 0.9 | 0 |
| Inversions, storing and encoding points, scalars, copies | 4.0 | |
| Total; the goal allows 25 on an idle core | 29.3 | |

**What failed.**

- The 8 vCPUs were suspected to be 4 cores. `openssl speed -multi 8` ran 9 times as fast as one process just before, so
  they are not each other's siblings. The speed of each varies by up to a factor of two, most likely with other tenants
  on its sibling thread; one thread often gets a better core than the average of eight. The "one thread" also hashes
  on a second one, which lowers every speedup by about 6%.
- `-XX:MaxHeapFreeRatio=100`, a young generation of 64 or 256 MiB and the serial collector gained nothing above the noise.

**Not built.** A Bos-Coster chain for the Lagrange combination saves 70-130 of 230-470 additions (counted), but
decompressing and verifying 30 shares costs as much as 1,500. A Jacobi symbol before each generator's square root could
save at most 0.7 µs.
