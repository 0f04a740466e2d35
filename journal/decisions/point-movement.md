# Moving points to and from lanes

**Problem.** The first complete version spent 170 ns on each addition of a 1,000,000-term multi-scalar multiplication
(MSM), against 25 ns of arithmetic. `perf` put the rest on the loads of points. On the development VM (Zen 5), a C
program measured a latency of 200 ns beyond 8 MiB, and 9-21 ns per access when the misses overlap. The scalar copy loop,
with its range checks, was too long for them to overlap.

**Structure.** Terms are sorted by bucket, and each lane walks one bucket. So sums stay in lanes, an addition loads one
point and stores none, lanes never conflict, and a bucket that holds every term is simply cut into runs. Buckets are
reduced by row and column sums, with the same routine.

**Tried.** Indicative ratios of thread CPU time: medians of 7-9 interleaved runs in one JVM, on a shared vCPU.
Differences under 10% are noise. Each row includes the ones above; the first is commit f88593b.

| Change | MSM, 262,144 terms | Fixed base, 32 MiB table |
| --- | --- | --- |
| Scalar copy loop | 1.00 | 1.00 |
| A short loop that touches 128 points first | 0.80 | 0.68 |
| Vector loads with 4 x 4 transposes | 0.73 | 0.69 |
| Digits from one array per word, in vectorized loops | 0.72 | 0.66 |
| Fused subtractions; lanes rotated by array copies | 0.62 | 0.63 |
| Touch loop removed again, as the transposing loop is short enough | 0.65 | 0.65 |

Each of these was measured by itself:

| Change | Effect | Kept |
| --- | --- | --- |
| A point in one cache line instead of two | MSM 0.89, fixed base 0.83 | yes |
| Batches of 1,024 instead of 2,048 | none, at half the workspace | yes |
| MSM chunks of 262,144 instead of 1,000,000 terms | 1.4-1.8 against 1.6-1.7 µs a term, at a quarter of the memory | yes |
| MSM chunks of 16,384 terms, which fit the cache | none: 25 cheaper additions instead of 19 | no |
| A fixed-base table of 3 MiB instead of 32 | none: 21 cheaper additions instead of 15 | no |

Reusing the sort buffers and selecting secret table entries block by block were adopted without a measurement of their
own.

**Wrong guess.** Transparent huge pages did not speed up the random loads, probably because the host's pages stay
small. On these VMs the first touch of memory costs about 4 µs per KiB, so the heap's growth shows in CPU time: page
clearing was 8.8% of a profile of `mixvote benchmark`, and 5.6% with huge pages and `-Xmn128m`.

**Second round,** on 8 busy Zen 5 vCPUs. A C loop needs 10-12 ns for each random cache line beyond 4 MiB, with or
without huge pages, and 13-16 ns if only 32 misses overlap. Java has no prefetch instruction, so that time does not
overlap with arithmetic. Two copies of the same code in one JVM differed by up to 18%, so all ratios are indicative.

| Change | Effect by itself | Kept |
| --- | --- | --- |
| MSM chunks of 2^20 terms again, now with pooled buffers | 8-12% fewer additions (counted); MSM 0.80-0.92 | yes |
| A touch loop over the whole batch, which also looks for the identity | loads 0.84, relative to the squarings in the same profile | yes |
| Batches of 2,048 again | inversions 0.6 µs a ballot less; additions 0.93-0.98 | yes |
| The same for one secret scalar, whose tables then leave the level 2 cache | selection 0.7 to 1.7 µs a ballot | no |
| References transposed once into the order in which lanes read them | none: the time moved into the plan | yes, as several point lists share it |
| Digits sorted directly into that order | none | no |
| A fixed-base table of 5 MiB | none | no |

**Not built.** Buckets that stay in the level 2 cache while points stream past, with a conflict scheduler; buckets kept
across small chunks; a vector store of points. The first two were estimated at 8-16%, the third at 2%.
